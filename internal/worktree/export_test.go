package worktree_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/refname"
)

func openSnapshotWithValues(t *testing.T, values map[string]string) *Snapshot {
	return mustReturn(initWithValues(t, values).OpenSnapshot(t.Context(), Staged))
}

// openSnapshotAfterImport imports and commits directory, and returns a later version that has only values.
func openSnapshotAfterImport(t *testing.T, directory string, values map[string]string) *Snapshot {
	repository := mustInit(t)
	mustReturn(repository.ImportDirectory(t.Context(), directory, ImportOptions{}))
	mustReturn(repository.Commit(t.Context(), "import"))
	mustReturn(repository.DeletePrefix(t.Context(), ""))
	mustSucceed(repository.Update(t.Context(), func(batch *Batch) error {
		for key, content := range values {
			mustSucceed(batch.PutBytes(key, []byte(content)))
		}
		return nil
	}))
	return mustReturn(repository.OpenSnapshot(t.Context(), Staged))
}

func TestExportReplacesOnlyFilesThatDiffer(t *testing.T) {
	large := strings.Repeat("x", 1<<20)
	values := map[string]string{"equal": "1", "equal-large": large, "same-size": "1", "same-size-large": large + "1"}
	for index := range 600 { // more files and directories than are synced one by one
		values[fmt.Sprintf("runs/%d/a", index)] = "2"
	}
	existing := map[string]string{"equal": "1", "equal-large": large, "same-size": "0", "same-size-large": large + "0"}
	directory := createDirectory(t, existing)
	for name := range existing {
		mustSucceed(os.Chmod(filepath.Join(directory, name), 0o660))
	}
	result := mustReturn(openSnapshotAfterImport(t, directory, values).ExportDirectory(t.Context(), directory, ExportOptions{}))
	if result.KeyCount != int64(len(values)) || result.UnchangedCount != 2 {
		t.Errorf("result = %+v, expected %d keys and 2 unchanged files", result, len(values))
	}
	expectFiles(t, directory, values)
	for name := range existing {
		info := mustReturn(os.Stat(filepath.Join(directory, name)))
		if info.ModTime().Equal(oldFileTime) != strings.HasPrefix(name, "equal") || info.Mode().Perm() != 0o660 {
			t.Errorf("%s has the modification time %v and the mode %v", name, info.ModTime(), info.Mode())
		}
	}
}

func TestExportOfEqualJSONLinesKeepsFile(t *testing.T) {
	files := map[string]string{"all.jsonl": `{"key":"a","value":"1"}` + "\n"}
	directory := createDirectory(t, files)
	path := filepath.Join(directory, "all.jsonl")
	snapshot := openSnapshotWithValues(t, map[string]string{"a": "1"})
	mustReturn(snapshot.ExportJSONLinesFile(t.Context(), path, ExportOptions{}))
	expectFiles(t, directory, files)
	if modified := mustReturn(os.Stat(path)).ModTime(); !modified.Equal(oldFileTime) {
		t.Errorf("the modification time is %v, expected %v", modified, oldFileTime)
	}
}

func TestExportDeletesOnlySelectedFiles(t *testing.T) {
	files := map[string]string{}
	for _, path := range strings.Fields("a.csv lab/1/old/b.csv lab/1/notes.txt lab/1/.git/b.csv lab/17/b.csv") {
		files[path] = "local"
	}
	directory := createDirectory(t, files)
	snapshot := openSnapshotAfterImport(t, directory, map[string]string{"lab/1/a.csv": "", "lab/2/a.csv": "", "lab/2/": ""})
	for _, options := range []ExportOptions{
		{Prefix: "lab/1", DeleteMissing: true},
		{Prefix: "lab/17/", DeleteMissing: true},
		{Prefix: "typo/", StripPrefix: true, DeleteMissing: true},
		{Prefix: "lab/1", StripPrefix: true},
		{Prefixes: []string{"lab/1/", "lab/2/"}, StripPrefix: true},
		{StripPrefix: true},
		{Match: []string{""}},
	} {
		if _, err := snapshot.ExportDirectory(t.Context(), directory, options); !errors.Is(err, ErrInvalid) {
			t.Errorf("export with %+v = %v, expected ErrInvalid", options, err)
		}
		expectFiles(t, directory, files)
	}
	for _, options := range []ExportOptions{{DeleteMissing: true}, {Prefix: "lab/2/", StripPrefix: true}} {
		if _, err := snapshot.ExportJSONLines(t.Context(), io.Discard, options); !errors.Is(err, ErrInvalid) {
			t.Errorf("export of JSON Lines with %+v = %v, expected ErrInvalid", options, err)
		}
	}
	options := ExportOptions{Prefixes: []string{"lab/2/", "lab/1/"}, Match: []string{"*.csv"}, DeleteMissing: true}
	mustReturn(snapshot.ExportDirectory(t.Context(), directory, options))
	delete(files, "lab/1/old/b.csv")
	maps.Copy(files, map[string]string{"lab/1/a.csv": "", "lab/2/a.csv": ""})
	expectFiles(t, directory, files)
	if _, err := os.Stat(filepath.Join(directory, "lab/1/old")); err == nil {
		t.Error("the emptied directory still exists")
	}
}

func TestListMatchingAgreesWithFilteredList(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	generateText := func(alphabet string, length int) string {
		characters := []rune(alphabet)
		text := make([]rune, length)
		for index := range text {
			text[index] = characters[random.IntN(len(characters))]
		}
		return string(text)
	}
	values := map[string]string{}
	for range 500 {
		values[generateText("aé/", 1+random.IntN(5))] = ""
	}
	snapshot := openSnapshotWithValues(t, values)
	for range 500 {
		prefix := generateText("aé/", random.IntN(3))
		patterns := []string{generateText("aé/*?", 1+random.IntN(4)), generateText("aé/*?", 1+random.IntN(4))}
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(key string) bool {
			isMatch := refname.Match(patterns[0], key) || refname.Match(patterns[1], key)
			return !isMatch || !strings.HasPrefix(key, prefix)
		})
		var actual []string
		for _, entry := range collectItems(snapshot.ListMatching(t.Context(), prefix, patterns...)) {
			actual = append(actual, entry.Key)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("ListMatching(%q, %q) = %q, expected %q", prefix, patterns, actual, expected)
		}
	}
}
