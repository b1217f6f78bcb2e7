package filetree

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

func TestCheckWindowsName(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"gain>2.csv", "log 12:00.csv", `a\b`, "a?", "tab\t", "aux.csv", "nul", "Com1 .txt", "lpt²", "end.", "end "} {
		if checkWindowsName(name) == "" {
			t.Errorf("%q is accepted", name)
		}
	}
	for _, name := range []string{"auxiliary.csv", "com10", "com", ".hidden", "a.nul", "25°C", ".."} {
		if reason := checkWindowsName(name); reason != "" {
			t.Errorf("%q is refused: %s", name, reason)
		}
	}
}

func TestNameInAnotherCaseKeepsItsKeyOnlyIfCaseIsIgnored(t *testing.T) {
	t.Parallel()
	objects := &object.Memory{}
	createTree := func(keys ...string) object.Hash {
		root, err := tree.Apply(t.Context(), objects, tree.EmptyRoot, pipeline.Convert(pipeline.IterateSlice(keys), func(key string) tree.Entry {
			return tree.Entry{Key: []byte(key), Value: value.Ref{Hash: object.Hash{1}}}
		}))
		mustSucceed(t, err)
		return root
	}
	// The key of the file "renamed" has changed its case since that file was recorded.
	roots := []object.Hash{createTree("Day/a", "RENAMED", "Run1.CSV"), createTree("renamed")}
	entries, err := fstest.MapFS{"day/a": {}, "new": {}, "renamed": {}, "run1.csv": {}}.ReadDir(".")
	mustSucceed(t, err)
	for ignoresCase, expected := range map[bool][]string{true: {"Day", "new", "renamed", "Run1.CSV"}, false: {"day", "new", "renamed", "run1.csv"}} {
		if names, err := chooseKeyNames(t.Context(), objects, roots, "", entries, ignoresCase, nil); err != nil || !slices.Equal(names, expected) {
			t.Errorf("ignoresCase=%t: %q, %v; expected %q", ignoresCase, names, err, expected)
		}
	}
}

// On a file system that ignores case, Read yields the file of the key "Gains.csv" as "gains.csv".
func TestKeyWhosePathLeadsToAFileIsNotMissing(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	mustSucceed(t, os.WriteFile(filepath.Join(directory, "Gains.csv"), nil, 0o666))
	time.Sleep(2 * minStablePeriod) // a younger file also counts as created during the listing
	source, err := NewSource(directory, staging.Target{}, ReadOptions{})
	if mustSucceed(t, err); source.IsMissing("Gains.csv") || !source.IsMissing("other.csv") {
		t.Error("expected only other.csv to be missing")
	}
}

func TestOnlyAnErrorOfTheFileSystemEndsAnExport(t *testing.T) {
	t.Parallel()
	const sharingViolation = syscall.Errno(32) // on Windows
	for cause, isSkipped := range map[error]bool{syscall.ENOENT: true, syscall.EROFS: true, sharingViolation: true, syscall.ENOSPC: false, syscall.EIO: false} {
		if reason := describePathError(&os.LinkError{Op: "rename", Err: cause}); (reason != "") != isSkipped {
			t.Errorf("%v has the reason %q", cause, reason)
		}
	}
}

// On Windows, the link cannot be deleted while another program has the original open.
func TestNextExportDeletesTheLinkToAFileThatWasNotReplaced(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	lockName := temporaryPrefix + "KILLED"
	linkName := (&Destination{lockName: lockName}).newDisplacedName("gain", value.Ref{}, value.Ref{})
	mustSucceed(t, os.WriteFile(filepath.Join(directory, "gain"), []byte("gain"), 0o666), os.WriteFile(filepath.Join(directory, lockName), []byte{0}, 0o666),
		os.Link(filepath.Join(directory, "gain"), filepath.Join(directory, linkName)))
	writeKeys(t, directory, []string{"gain"})
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 {
		t.Errorf("the entries are %v, %v; expected one", entries, err)
	}
}

func TestMarkerFileIsNoKeyAndKeepsNoDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeKeys(t, directory, []string{"day/a"})
	mustSucceed(t, writeMarkerFile(directory, []byte("1")), writeMarkerFile(directory, []byte("2")), writeMarkerFile(filepath.Join(directory, "day"), []byte("3")))
	if contents, skipped := readFiles(t, directory); len(contents) != 1 || len(skipped) != 0 {
		t.Errorf("the import read %q and skipped %q, expected one file", contents, skipped)
	}
	d, err := OpenDestination(directory)
	mustSucceed(t, err)
	_, err = d.DeleteObsolete(t.Context(), []string{""}, DeleteOptions{
		IsForced: true, ReportResult: func(_, _ string) {},
		SelectObsolete: func(_ context.Context, paths []string) ([]string, error) { return paths, nil },
	})
	text := make([]byte, 1)
	mustSucceed(t, err, d.Close(), readMarkerFile(directory, text))
	if _, err := os.Stat(filepath.Join(directory, "day")); !errors.Is(err, fs.ErrNotExist) || string(text) != "2" {
		t.Errorf("the emptied directory has the error %v, and the marker is %q", err, text)
	}
}
