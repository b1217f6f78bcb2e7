package worktree_test

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// oldFileTime is the modification time of the files of createDirectory.
var oldFileTime = time.Unix(1e9, 0)

// createDirectory returns a new directory with files, which maps relative paths to contents.
func createDirectory(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		mustSucceed(os.MkdirAll(filepath.Dir(path), 0o777))
		mustSucceed(os.WriteFile(path, []byte(content), 0o666))
		mustSucceed(os.Chtimes(path, oldFileTime, oldFileTime))
	}
	return directory
}

// expectFiles checks the relative paths and contents of all files under directory.
func expectFiles(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	actual, root := map[string]string{}, os.DirFS(directory)
	mustSucceed(fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			actual[path] = string(mustReturn(fs.ReadFile(root, path)))
		}
		return err
	}))
	if !maps.Equal(actual, expected) {
		t.Fatalf("the files are %+q, expected %+q", actual, expected)
	}
}

func expectStaged(t *testing.T, repository *Repository, expected map[string]string) {
	t.Helper()
	if actual := readAllValues(t, repository, Staged); !maps.Equal(actual, expected) {
		t.Fatalf("the staged values are %+q, expected %+q", actual, expected)
	}
}

// initWithValues returns a new repository in which values are staged.
func initWithValues(t *testing.T, values map[string]string) *Repository {
	repository := mustInit(t)
	mustSucceed(repository.Update(t.Context(), func(batch *Batch) error {
		for key, content := range values {
			mustSucceed(batch.PutBytes(key, []byte(content)))
		}
		return nil
	}))
	return repository
}

// runInFuture runs test with a fake clock that is two hours ahead, so that every file is that old.
func runInFuture(t *testing.T, test func(*testing.T)) {
	// The process-wide compressor must not create its channels under the fake clock.
	_, _, err := pack.DecodeRecord(pack.AppendRecord(nil, object.KindBlob, make([]byte, 1000)))
	mustSucceed(err)
	startTime := time.Now().Add(2 * time.Hour)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime))
		test(t)
	})
}

func TestImportKeepsKeysOfSkippedFiles(t *testing.T) { runInFuture(t, checkKeysOfSkippedFiles) }

func checkKeysOfSkippedFiles(t *testing.T) {
	expected := map[string]string{}
	for _, name := range strings.Fields("a.tmp absent.tmp cache/x large recent link linked/x .git/config .bkv/x") {
		expected["lab/1/"+name] = "old"
	}
	expected["lab/17/a"] = "old"
	repository := initWithValues(t, expected)
	mustSucceed(repository.PutBytes(t.Context(), "lab/1/linked.csv", nil))

	files := map[string]string{"large": "12345"}
	for _, name := range strings.Fields("a.csv future a.tmp cache/x recent .git/config") {
		files[name] = "1234"
	}
	directory := createDirectory(t, files)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	mustSucceed(errors.Join(os.Symlink("a.csv", getPath("link")), os.Symlink("cache", getPath("linked"))))
	mustSucceed(os.Chtimes(getPath("recent"), time.Now(), time.Now().Add(-time.Minute)))
	mustSucceed(os.Chtimes(getPath("future"), time.Now(), time.Now().Add(24*time.Hour)))

	result := mustReturn(repository.ImportDirectory(t.Context(), directory, ImportOptions{
		Prefix: "lab/1/", DeleteMissing: true, MaxDeleteCount: new(int64(1)),
		Exclude: []string{"*.tmp", "cache/"}, MinAge: time.Hour, MaxSize: 4, Force: true,
	}))
	expected["lab/1/a.csv"], expected["lab/1/future"] = "1234", "1234"
	expectStaged(t, repository, expected)
	causes := map[string]SkipCause{}
	for _, skipped := range result.Skipped {
		causes[skipped.Path] = skipped.Cause
	}
	expectedCauses := map[string]SkipCause{
		"a.tmp": SkipExcluded, "cache": SkipExcluded, "large": SkipTooLarge, "recent": SkipTooRecent,
		"link": SkipNotRegular, "linked": SkipNotRegular, ".git": SkipReserved,
	}
	if !maps.Equal(causes, expectedCauses) || result.SkippedCount != int64(len(causes)) {
		t.Errorf("skipped %d files: %q; expected %q", result.SkippedCount, causes, expectedCauses)
	}
}

func TestImportRefusesUnsafeOptions(t *testing.T) {
	values := map[string]string{"lab/1/a": "1", "lab/1/b": "1", "lab/17/a": "17"}
	repository := initWithValues(t, values)
	newFile := map[string]string{"c": "1"}
	for name, test := range map[string]struct {
		files   map[string]string
		options ImportOptions
	}{
		"partial name":   {newFile, ImportOptions{Prefix: "lab/1", DeleteMissing: true}},
		"empty input":    {nil, ImportOptions{Prefix: "lab/1/", DeleteMissing: true}},
		"all excluded":   {newFile, ImportOptions{Prefix: "lab/1/", DeleteMissing: true, Exclude: []string{"c"}}},
		"over maximum":   {newFile, ImportOptions{Prefix: "lab/1/", DeleteMissing: true, MaxDeleteCount: new(int64(1))}},
		"maximum of 0":   {newFile, ImportOptions{Prefix: "lab/17/", DeleteMissing: true, MaxDeleteCount: new(int64)}},
		"invalid prefix": {newFile, ImportOptions{Prefix: "\xff/"}},
		"empty pattern":  {newFile, ImportOptions{Exclude: []string{""}}},
		"negative age":   {newFile, ImportOptions{MinAge: -1}},
		"negative size":  {newFile, ImportOptions{MaxSize: -1}},
	} {
		directoryOptions := test.options
		directoryOptions.Force = test.options.MaxDeleteCount != nil // without it, no key of a new directory is deleted
		_, err := repository.ImportDirectory(t.Context(), createDirectory(t, test.files), directoryOptions)
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: ImportDirectory = %v, expected ErrInvalid", name, err)
		}
		lines := strings.Repeat(`{"key":"c","value":"1"}`, len(test.files))
		_, err = repository.ImportJSONLines(t.Context(), strings.NewReader(lines), test.options)
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: ImportJSONLines = %v, expected ErrInvalid", name, err)
		}
		expectStaged(t, repository, values)
	}
	_, err := repository.ImportDirectory(t.Context(), filepath.Join(t.TempDir(), "absent"), ImportOptions{})
	if !errors.Is(err, ErrInvalid) || !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("import of an absent directory = %v, expected ErrInvalid and fs.ErrNotExist", err)
	}
}

func TestImportMatchesKeysInOtherNormalizationForms(t *testing.T) {
	const composed, decomposed = "Z\u00fcrich", "Zu\u0308rich"
	type values = map[string]string
	for name, test := range map[string]struct {
		keys, files, expected values
		warningCount          int
	}{
		"NFC to NFD": {values{composed: "old"}, values{decomposed: "new"}, values{composed: "new"}, 0},
		"NFD to NFC": {values{decomposed: "old"}, values{composed: "new"}, values{decomposed: "new"}, 0},
		"ohm sign":   {values{"5\u2126": "old"}, values{"5\u03a9": "new"}, values{"5\u2126": "new"}, 0},
		"new key":    {nil, values{decomposed: "new"}, values{decomposed: "new"}, 0},
		"directory": {
			values{composed + "/" + decomposed: "old"},
			values{decomposed + "/" + composed: "new", decomposed + "/added": "1"},
			values{composed + "/" + decomposed: "new", composed + "/added": "1"}, 0,
		},
		"both forms": {
			values{composed: "0"}, values{composed: "1", decomposed: "2"}, values{composed: "1", decomposed: "2"}, 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			repository, directory := initWithValues(t, test.keys), createDirectory(t, test.files)
			for _, deleteMissing := range []bool{false, true} {
				options := ImportOptions{DeleteMissing: deleteMissing, Force: !deleteMissing}
				result := mustReturn(repository.ImportDirectory(t.Context(), directory, options))
				expectStaged(t, repository, test.expected)
				if len(result.Warnings) != test.warningCount {
					t.Errorf("warnings = %q, expected %d", result.Warnings, test.warningCount)
				}
			}
		})
	}
}

func TestLazyImportStoresOnlyChangedValues(t *testing.T) {
	urls, ctx := mustInitRemote(t), t.Context()
	source := mustClone(t, urls)
	files := map[string]string{}
	for _, size := range []int{2 << 10, 2 << 20} {
		files[fmt.Sprint("kept-", size)] = strings.Repeat("k", size)
		files[fmt.Sprint("changed-", size)] = strings.Repeat("c", size)
	}
	options := ImportOptions{Prefix: "lab/"}
	mustReturn(source.ImportDirectory(ctx, createDirectory(t, files), options))
	mustReturn(source.Commit(ctx, "results"))
	mustReturn(source.Push(ctx, PushOptions{}))

	var lines strings.Builder
	for name, content := range files {
		files[name] = strings.ReplaceAll(content, "c", "n")
		fmt.Fprintf(&lines, `{"value":%q,"key":%q}`+"\n", files[name], name)
	}
	directory := createDirectory(t, files)
	for _, runImport := range []func(*Repository) (ImportResult, error){
		func(r *Repository) (ImportResult, error) {
			return r.ImportDirectory(ctx, directory, ImportOptions{Prefix: options.Prefix, Force: true})
		},
		func(r *Repository) (ImportResult, error) {
			return r.ImportJSONLines(ctx, strings.NewReader(lines.String()), options)
		},
	} {
		lazy, _, err := Clone(ctx, urls, t.TempDir(), CloneOptions{Lazy: true})
		mustSucceed(err)
		t.Cleanup(func() { mustSucceed(lazy.Close()) })
		if result := mustReturn(runImport(lazy)); result.ModifiedCount != 2 {
			t.Errorf("result = %+v, expected 2 modified keys", result)
		}
		for _, entry := range collectItems(mustReturn(lazy.OpenSnapshot(ctx, Staged)).List(ctx, "")) {
			if isStored := mustReturn(getWorktree(lazy).Store.Has(entry.Hash)); isStored != strings.Contains(entry.Key, "changed") {
				t.Errorf("the value of %q is stored: %t", entry.Key, isStored)
			}
			expectValue(t, lazy, Staged, entry.Key, files[strings.TrimPrefix(entry.Key, "lab/")])
		}
	}
}

// TestRandomDirectoriesAreMirrored imports random trees in turn, and exports each to the same directory.
func TestRandomDirectoriesAreMirrored(t *testing.T) {
	ctx, random := t.Context(), rand.New(rand.NewPCG(7, 8))
	repository, output := initWithValues(t, map[string]string{"lab/17/a": "other"}), t.TempDir()
	var previous map[string]string
	for range 30 {
		files := map[string]string{"index": "1"}
		addRandomFiles(random, files, "", 3)
		var expected ImportResult
		for path, content := range files {
			if old, found := previous[path]; !found {
				expected.AddedCount++
			} else if old != content {
				expected.ModifiedCount++
			}
		}
		expected.KeyCount = int64(len(files))
		expected.DeletedCount = int64(len(previous)-len(files)) + expected.AddedCount
		importOptions := ImportOptions{Prefix: "lab/1/", DeleteMissing: true, Force: true}
		imported := mustReturn(repository.ImportDirectory(ctx, createDirectory(t, files), importOptions))
		expected.Warnings = imported.Warnings
		if fmt.Sprint(imported) != fmt.Sprint(expected) || int64(len(imported.Warnings)) != expected.DeletedCount {
			t.Fatalf("import = %+v, expected %+v", imported, expected)
		}

		exportOptions := ExportOptions{Prefix: "lab/1/", StripPrefix: true, DeleteMissing: true}
		snapshot := mustReturn(repository.OpenSnapshot(ctx, Staged))
		exported := mustReturn(snapshot.ExportDirectory(ctx, output, exportOptions))
		unchangedCount := expected.KeyCount - expected.AddedCount - expected.ModifiedCount
		if exported.DeletedCount != expected.DeletedCount || exported.UnchangedCount != unchangedCount {
			t.Fatalf("export = %+v after import = %+v", exported, imported)
		}
		expectFiles(t, output, files)
		previous = files
	}
	expectValue(t, repository, Staged, "lab/17/a", "other")
}

// addRandomFiles makes each of a few names under prefix a file, a directory or absent.
func addRandomFiles(random *rand.Rand, files map[string]string, prefix string, depth int) {
	for _, name := range []string{"a", "a.b", "a b", "\u00e9"} {
		switch kind := random.IntN(4); {
		case kind == 0 && depth > 0:
			addRandomFiles(random, files, prefix+name+"/", depth-1)
		case kind > 1:
			files[prefix+name] = []string{"", "1", "2"}[random.IntN(3)]
		}
	}
}

func TestImportOfOnlyHiddenFilesDeletesNothing(t *testing.T) {
	repository := mustReturn(Init(t.TempDir(), Options{}))
	defer repository.Close()
	for index := range 3 {
		commitKey(t, repository, fmt.Sprint("lab/", index), "value")
	}
	for _, name := range []string{".DS_Store", "Thumbs.db", ".Trashes/501/old.csv"} {
		directory := t.TempDir()
		mustSucceed(os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o777))
		mustSucceed(os.WriteFile(filepath.Join(directory, name), nil, 0o666))
		_, err := repository.ImportDirectory(t.Context(), directory, ImportOptions{Prefix: "lab/", DeleteMissing: true})
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("import of only %s = %v, expected ErrInvalid", name, err)
		}
	}
}
