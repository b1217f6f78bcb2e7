package filetree

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

func mustSucceed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// writeKeys exports each key with itself as the value, and returns the skipped keys in order.
func writeKeys(t *testing.T, directory string, keys []string) (skipped []string) {
	objects := &object.Memory{}
	fileCount, err := Write(t.Context(), directory, objects, func(yield func(tree.Entry, error) bool) {
		for _, key := range slices.Sorted(slices.Values(keys)) {
			if ref, err := value.WriteBytes(objects, []byte(key)); !yield(tree.Entry{Key: []byte(key), Value: ref}, err) {
				return
			}
		}
	}, WriteOptions{AddProgress: func(int64) {}, ReportSkipped: func(key, _ string) { skipped = append(skipped, key) }})
	if mustSucceed(t, err); int(fileCount)+len(skipped) != len(keys) {
		t.Fatalf("wrote %d and skipped %d of %d keys", fileCount, len(skipped), len(keys))
	}
	slices.Sort(skipped)
	return skipped
}

func readFiles(t *testing.T, directory string) (contents map[string]string, skipped []string) {
	objects, contents := &object.Memory{}, map[string]string{}
	for entry, err := range Read(t.Context(), directory, objects, ReadOptions{AddProgress: func(int64) {}, ReportSkipped: func(path string) { skipped = append(skipped, path) }}) {
		mustSucceed(t, err)
		content, err := value.ReadAll(t.Context(), objects, entry.Value, 1<<20)
		mustSucceed(t, err)
		contents[string(entry.Key)] = string(content)
	}
	slices.Sort(skipped)
	return contents, skipped
}

func TestWriteReportsKeysThatCannotBeFiles(t *testing.T) {
	parent := t.TempDir()
	valid := []string{"a", "a.txt", "a b/é/x", "b/c", "b/d/e", "..x", strings.Repeat("n", maxNameSize)}
	invalid := []string{"a/b", "a/c/d", "b/c/d", ".", "..", "../x", "b/../../x", "b//x", "b/", "./x", filepath.ToSlash(parent) + "/x", ".bkv/format", "b/.BKV/x", strings.Repeat("n", maxNameSize+1)}
	slices.Sort(invalid)
	expected := map[string]string{}
	for _, key := range valid {
		expected["target/"+key] = key
	}
	for range 2 { // the second export replaces every file
		if skipped := writeKeys(t, filepath.Join(parent, "target"), slices.Concat(valid, invalid)); !slices.Equal(skipped, invalid) {
			t.Errorf("skipped %q, expected %q", skipped, invalid)
		}
		if actual, _ := readFiles(t, parent); !maps.Equal(actual, expected) {
			t.Errorf("files are %q, expected %q", actual, expected)
		}
	}
}

func TestLinksAreNotFollowedOutOfDirectory(t *testing.T) {
	target, outside := t.TempDir(), t.TempDir()
	outsideFile := filepath.Join(outside, "file")
	mustSucceed(t, os.WriteFile(outsideFile, []byte("original"), 0o666), os.Link(outsideFile, filepath.Join(target, "hard")),
		os.Symlink(outside, filepath.Join(target, "directory-link")), os.Symlink(outsideFile, filepath.Join(target, "file-link")),
		os.Mkdir(filepath.Join(target, "directory"), 0o777), os.WriteFile(filepath.Join(target, "file"), nil, 0o666))
	if _, skipped := readFiles(t, target); !slices.Equal(skipped, []string{"directory-link", "file-link"}) {
		t.Errorf("import skipped %q, expected the two symbolic links", skipped)
	}
	expectedSkipped := []string{"directory", "directory-link/file", "directory-link/new/x", "file/x", "file/y"}
	if skipped := writeKeys(t, target, append([]string{"file-link", "hard"}, expectedSkipped...)); !slices.Equal(skipped, expectedSkipped) {
		t.Errorf("export skipped %q, expected %q", skipped, expectedSkipped)
	}
	if actual, _ := readFiles(t, outside); !maps.Equal(actual, map[string]string{"file": "original"}) {
		t.Errorf("the outside directory holds %q", actual)
	}
	if actual, _ := readFiles(t, target); !maps.Equal(actual, map[string]string{"file": "", "file-link": "file-link", "hard": "hard"}) {
		t.Errorf("the target directory holds %q", actual)
	}
}

func TestKeysThatDifferInCaseCollide(t *testing.T) {
	checker := pathChecker{foldedKeys: map[object.Hash]struct{}{}}
	if checker.findObstacle("Run.csv") != "" || checker.findObstacle("run.csv") == "" {
		t.Fatal("expected only the second key to be refused")
	}
}

func TestReadRefusesNameThatIsNotUTF8(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "caf\xe9"), nil, 0o666); err != nil {
		t.Skip("the file system refuses the name:", err)
	}
	for _, err := range Read(t.Context(), directory, &object.Memory{}, ReadOptions{}) {
		if errors.Is(err, failure.ErrInvalid) {
			return
		}
	}
	t.Fatal("Read yielded no ErrInvalid")
}
