package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
	"github.com/cuvela/bkv/internal/vfs"
)

func mustSucceed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// writeKeys exports each key with itself as the value, and returns the skipped keys in order. Any regular file is replaceable.
func writeKeys(t *testing.T, directory string, keys []string) (skipped []string) {
	return writeKeysWithForce(t, directory, keys, false)
}

func writeKeysWithForce(t *testing.T, directory string, keys []string, isForced bool) (skipped []string) {
	objects := &object.Memory{}
	destination, err := OpenDestination(directory)
	mustSucceed(t, err)
	result, err := destination.Write(t.Context(), segment.NewReader(objects, tree.EmptyRoot), func(yield func(tree.Entry, error) bool) {
		for _, key := range slices.Sorted(slices.Values(keys)) {
			if ref, err := value.WriteBytes(objects, []byte(key)); !yield(tree.Entry{Key: []byte(key), Value: ref}, err) {
				return
			}
		}
	}, WriteOptions{
		IsForced: isForced,
		GetReplaceable: func(ctx context.Context, key string) (value.Ref, error) {
			return hashFile(ctx, os.OpenFile, filepath.Join(directory, key)), nil
		},
		AddProgress:   func(int64) {},
		ReportSkipped: func(key, _ string, _ bool) { skipped = append(skipped, key) },
	})
	mustSucceed(t, err, destination.Close())
	if int(result.WrittenCount+result.UnchangedCount)+len(skipped) != len(keys) {
		t.Fatalf("Write = %+v and skipped %d of %d keys", result, len(skipped), len(keys))
	}
	slices.Sort(skipped)
	return skipped
}

// importResult is the outcome of reading a Source.
type importResult struct {
	source   *Source
	contents map[string]string
	skipped  map[string]SkipCause
}

func readSource(t *testing.T, directory string, objects object.ReadWriter) importResult {
	result := importResult{contents: map[string]string{}, skipped: map[string]SkipCause{}}
	var err error
	result.source, err = NewSource(directory, staging.Target{Objects: objects, Root: tree.EmptyRoot}, ReadOptions{
		GetHistory:    func(context.Context, string) (History, error) { return History{}, nil },
		AddProgress:   func(int64) {},
		ReportSkipped: func(file SkippedFile) { result.skipped[file.Path] = file.Cause },
	})
	mustSucceed(t, err)
	for entry, err := range result.source.Read(t.Context()) {
		mustSucceed(t, err)
		if entry.IsObservation {
			continue
		}
		content, err := value.ReadAll(t.Context(), objects, entry.Value, 1<<30)
		mustSucceed(t, err)
		result.contents[string(entry.Key)] = string(content)
	}
	return result
}

func readFiles(t *testing.T, directory string) (contents map[string]string, skipped []string) {
	result := readSource(t, directory, &object.Memory{})
	return result.contents, slices.Sorted(maps.Keys(result.skipped))
}

func TestWriteReportsKeysThatCannotBeFiles(t *testing.T) {
	parent := t.TempDir()
	valid := []string{"a", "a.txt", "a b/é/x", "b/c", "b/d/e", "..x", strings.Repeat("n", maxNameSize)}
	invalid := []string{"a/b", "a/c/d", "b/c/d", ".", "..", "../x", "b/../../x", "b//x", "b/", "./x", filepath.ToSlash(parent) + "/x", ".bkv/format", "b/.BKV/x", strings.Repeat("n", maxNameSize+1)}
	invalid = append(invalid, ".git", ".git/config", "b/.GIT/hooks/x", "b/.git. /x", "GIT~1/config", ".g\u200cit/config",
		temporaryPrefix+"X")
	slices.Sort(invalid)
	expected := map[string]string{}
	for _, key := range valid {
		expected["target/"+key] = key
	}
	for range 2 { // the second export finds every file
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
	keys := append([]string{"file-link", "hard"}, expectedSkipped...)
	if skipped := writeKeys(t, target, keys); !slices.Equal(skipped, slices.Insert(slices.Clone(expectedSkipped), 3, "file-link")) {
		t.Errorf("export skipped %q, expected %q and the symbolic link", skipped, expectedSkipped)
	}
	if skipped := writeKeysWithForce(t, target, keys, true); !slices.Equal(skipped, expectedSkipped) {
		t.Errorf("export skipped %q, expected %q", skipped, expectedSkipped)
	}
	if actual, _ := readFiles(t, outside); !maps.Equal(actual, map[string]string{"file": "original"}) {
		t.Errorf("the outside directory holds %q", actual)
	}
	if actual, _ := readFiles(t, target); !maps.Equal(actual, map[string]string{"file": "", "file-link": "file-link", "hard": "hard"}) {
		t.Errorf("the target directory holds %q", actual)
	}
}

func TestWriteFollowsNoLinkIntoReservedDirectory(t *testing.T) {
	directory := t.TempDir()
	metadata, link := filepath.Join(directory, ".git"), filepath.Join(directory, "link")
	mustSucceed(t, os.Mkdir(metadata, 0o777), os.Symlink(".git", link))
	if skipped := writeKeys(t, directory, []string{"link/config"}); len(skipped) != 1 {
		t.Errorf("skipped %q, expected the key", skipped)
	}
	t.Chdir(link)
	for _, path := range []string{metadata, link, filepath.Join(link, "new", "hooks"), ".", "hooks"} {
		if _, err := OpenDestination(path); !errors.Is(err, failure.ErrInvalid) {
			t.Errorf("OpenDestination(%q) = %v, expected ErrInvalid", path, err)
		}
	}
	if entries, err := os.ReadDir(metadata); err != nil || len(entries) > 0 {
		t.Errorf(".git holds %v, %v; expected nothing", entries, err)
	}
}

func TestEquivalentPathsCollideOnlyWhereFileSystemIgnoresDifference(t *testing.T) {
	for _, test := range []struct {
		first, second                     string
		ignoresCase, ignoresNormalization bool
		isCollision                       bool
	}{
		{"Run.csv", "run.csv", true, false, true},
		{"Run.csv", "run.csv", false, true, false},
		{"\u00b5m", "\u03bcm", true, false, true},
		{"Zu\u0308rich/a", "Z\u00fcrich/a", false, true, true},
		{"ZU\u0308RICH", "z\u00fcrich", true, true, true},
		{"Zu\u0308rich", "Z\u00fcrich", true, false, false},
	} {
		checker := pathChecker{foldedPaths: map[object.Hash]bool{}}
		checker.ignoresCase, checker.ignoresNormalization = test.ignoresCase, test.ignoresNormalization
		if checker.checkPath(test.first) != "" || (checker.checkPath(test.second) != "") != test.isCollision {
			t.Errorf("%+v: wrong result", test)
		}
	}
}

func TestWriteDeletesTemporaryFilesOfKilledExportOnly(t *testing.T) {
	directory := t.TempDir()
	startExport := func() (*Destination, string) {
		destination, err := OpenDestination(directory)
		mustSucceed(t, err)
		t.Cleanup(func() { mustSucceed(t, destination.Close()) })
		parent, err := new(directoryCursor).openSubdirectory(destination.root, "runs")
		mustSucceed(t, err)
		defer parent.Close()
		scratchDirectory := destination.createTemporaryDirectory(parent)
		temporary, err := destination.writeTemporary(parent, scratchDirectory, nil, &WriteOptions{}, func(io.Writer) error { return nil })
		mustSucceed(t, err)
		return destination, filepath.Join("runs", temporary.name)
	}
	running, runningPath := startExport()
	killed, killedPath := startExport()
	killed.unlock()
	if contents, skipped := readFiles(t, directory); len(contents)+len(skipped) > 0 {
		t.Errorf("an import read %q and skipped %q, expected it to ignore temporary files", contents, skipped)
	}
	writeKeys(t, directory, []string{"a"})
	for path, isExpected := range map[string]bool{
		runningPath: true, running.lockName: true, killedPath: false, killed.lockName: false,
	} {
		if _, err := os.Stat(filepath.Join(directory, path)); (err == nil) != isExpected {
			t.Errorf("stat %s: %v; expected it to exist: %t", path, err, isExpected)
		}
	}
}

func TestLockFileOfAnExportThatWasKilledAtItsStartIsDeleted(t *testing.T) {
	directory := t.TempDir()
	mustSucceed(t, os.WriteFile(filepath.Join(directory, temporaryPrefix+"KILLED"), nil, 0o666))
	writeKeys(t, directory, []string{"a"})
	if entries, err := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("the directory has %v (error %v), expected only the exported file", entries, err)
	}
}

func TestConcurrentExportsKeepTheirLockFiles(t *testing.T) {
	directory := t.TempDir()
	var exports errgroup.Group
	for range 4 {
		exports.Go(func() (err error) {
			for count := 0; count < 500 && err == nil; count++ {
				d, openErr := OpenDestination(directory)
				if openErr != nil {
					return openErr
				}
				_, err = d.root.Lstat(d.lockName)
				err = errors.Join(err, d.Close())
			}
			return err
		})
	}
	mustSucceed(t, exports.Wait())
}

func TestFileIsAbsentUntilComplete(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "big.bin")
	err := WriteFile(t.Context(), path, WriteOptions{}, func(output io.Writer) error {
		_, err := io.WriteString(output, "first half")
		mustSucceed(t, err)
		if _, err := os.Stat(path); err == nil {
			t.Error("the incomplete file has its final name")
		}
		return io.ErrUnexpectedEOF
	})
	if entries, _ := os.ReadDir(directory); !errors.Is(err, io.ErrUnexpectedEOF) || len(entries) > 0 {
		t.Errorf("WriteFile = %v and left %v, expected the error and no file", err, entries)
	}
}

func TestLargeDirectoryKeepsNoScratchDirectory(t *testing.T) {
	directory, keys := t.TempDir(), make([]string, maxCommitBatchLength+100)
	for index := range keys {
		keys[index] = fmt.Sprintf("%05d", index)
	}
	writeKeys(t, directory, keys)
	names, err := vfs.OS.ListDirectory(directory)
	if err != nil || !slices.Equal(names, keys) {
		t.Fatalf("the directory has %d entries (%v), expected the %d keys", len(names), err, len(keys))
	}
	contents, _ := readFiles(t, directory)
	for _, key := range keys {
		if contents[key] != key {
			t.Fatalf("%s contains %q, expected its name", key, contents[key])
		}
	}
}
