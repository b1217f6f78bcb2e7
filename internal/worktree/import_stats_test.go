package worktree_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	. "github.com/cuvela/bkv"
)

// scanFiles imports w as a watcher does, and expects it to read expectedCount files.
func (w *workingDirectory) scanFiles(expectedCount int64, expectedSkipped ...string) ImportResult {
	w.t.Helper()
	var readCount atomic.Int64
	result := w.importFiles(ImportOptions{
		UseStatCache: true, CommitMessage: "scan", AppendOnly: []string{"*.log"}, AddProgress: func(int64) { readCount.Add(1) },
	}, expectedSkipped...)
	if readCount.Load() != expectedCount {
		w.t.Fatalf("the import read %d files, expected %d", readCount.Load(), expectedCount)
	}
	return result
}

func TestStatCacheReadsOnlyChangedFiles(t *testing.T) {
	t.Parallel()
	runInFuture(t, func(t *testing.T) {
		w := newWorkingDirectory(t)
		w.writeFile("run.log", "1\n")
		w.scanFiles(4)
		if result := w.scanFiles(0); result.KeyCount != 4 || !result.Commit.IsZero() {
			t.Errorf("result = %+v, expected 4 keys and no commit", result)
		}
		w.commitValue("cal.csv", "pulled")
		w.scanFiles(0, "cal.csv:stale")

		// A replacement with the same size and modification time.
		path := filepath.Join(w.path, "notes")
		modificationTime := mustReturn(os.Stat(path)).ModTime()
		w.writeFile("replacement", "1")
		mustSucceed(os.Rename(filepath.Join(w.path, "replacement"), path))
		mustSucceed(os.Chtimes(path, modificationTime, modificationTime))
		w.scanFiles(1, "cal.csv:stale")
		expectValue(t, w.repository, "HEAD", "notes", "1")
	})
}

func TestStatCacheTrustsNoFileWithinTheResolutionOfItsTimes(t *testing.T) {
	t.Parallel()
	runInFuture(t, func(t *testing.T) {
		w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"gain": "1"})}
		mustSucceed(os.Chtimes(filepath.Join(w.path, "gain"), time.Time{}, time.Now().Add(-time.Second)))
		w.scanFiles(1)
		w.scanFiles(1)
		time.Sleep(time.Minute)
		w.scanFiles(1)
		w.scanFiles(0)
	})
}

func TestStatCacheHidesNoFileOfADiscardedImportOrAnotherBranch(t *testing.T) {
	t.Parallel()
	runInFuture(t, func(t *testing.T) {
		w := newWorkingDirectory(t)
		mustReturn(w.repository.CreateBranch(t.Context(), "other", "HEAD"))
		w.writeFile("notes", "edited")
		w.writeFile("run.log", "1\n")
		w.importFiles(ImportOptions{UseStatCache: true})
		mustSucceed(w.repository.Reset(t.Context()))
		w.scanFiles(2)
		mustReturn(w.repository.Switch(t.Context(), "other"))
		w.scanFiles(1)
		expectFiles(t, w.path, readAllValues(t, w.repository, "HEAD"))
	})
}

func TestCommittingImportLeavesOtherChangesStaged(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	other := &workingDirectory{t, w.repository, createDirectory(t, map[string]string{"draft": "only copy"})}
	other.importFiles(ImportOptions{})
	mustSucceed(w.repository.PutBytes(t.Context(), "cal.csv", []byte("id,gain\n1,11\n2,0\n3,0\n")))
	w.writeFile("cal.csv", initialTable+"4,0\n")
	for _, content := range []string{"1", "2"} {
		w.writeFile("notes", content)
		w.importFiles(ImportOptions{CommitMessage: "scan"}, "cal.csv:conflict")
		if values := readAllValues(t, w.repository, "HEAD"); len(values) != 3 || values["notes"] != content || values["cal.csv"] != initialTable {
			t.Fatalf("the commit has %q", values)
		}
	}
	w.expectValue("draft", "only copy")
	mustSucceed(w.repository.Reset(t.Context()))
	other.importFiles(ImportOptions{})
	w.importFiles(ImportOptions{})
	expectStaged(t, w.repository, map[string]string{RulesKey: tableRules, "draft": "only copy", "notes": "2", "cal.csv": initialTable + "4,0\n"})
}
