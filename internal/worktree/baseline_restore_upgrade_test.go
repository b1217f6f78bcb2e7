package worktree_test

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/rules"
)

func requireBirthTimes(t *testing.T) {
	if id := filetree.GetDirectoryID(t.TempDir()); id.BirthTime == 0 || id.Inode == 0 {
		t.Skip("the file system has no birth times or no stable inodes")
	}
}

// waitForLaterBirthTime returns once a new file is born after the current time, and after every existing file.
func waitForLaterBirthTime(t *testing.T) {
	for startTime := time.Now().UnixNano(); filetree.GetDirectoryID(t.TempDir()).BirthTime <= startTime; {
		time.Sleep(time.Millisecond)
	}
}

// checkImportAfterRestore copies a clone of release 0.3, and imports into that copy an edit that has since been reverted.
func checkImportAfterRestore(t *testing.T, keepsTimes bool) error {
	requireBirthTimes(t)
	urls := mustInitRemote(t)
	w := &workingDirectory{t, mustClone(t, urls), t.TempDir()}
	if keepsTimes { // the commits are dated after the copy, so only the file times reveal it
		getWorktree(w.repository).GetTime = func() time.Time { return time.Now().Add(time.Hour) }
	}
	saveFile := func(content string) {
		w.writeFile("gain", content)
		w.importFiles(ImportOptions{Force: true})
		w.commitStaged()
		mustReturn(w.repository.Push(t.Context(), PushOptions{}))
	}
	saveFile("1.00\n")
	w.convertToRelease03(mustReturn(w.repository.Resolve(t.Context(), "HEAD")), Hash{})
	w.removeStoreID()
	backupDirectory := t.TempDir()
	mustSucceed(os.CopyFS(backupDirectory, os.DirFS(w.repository.Directory())))
	if keepsTimes {
		mustSucceed(filepath.WalkDir(backupDirectory, func(path string, _ fs.DirEntry, err error) error {
			return cmp.Or(err, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
		}))
	}
	saveFile("9.80\n")
	analyst := mustClone(t, urls)
	mustReturn(analyst.Revert(t.Context(), "HEAD", PickOptions{}))
	mustReturn(analyst.Push(t.Context(), PushOptions{}))

	restored := mustReturn(Open(backupDirectory, Options{}))
	defer restored.Close()
	mustReturn(restored.Pull(t.Context(), PullOptions{}))
	_, _ = restored.ImportDirectory(t.Context(), w.path, ImportOptions{}) // a conflict would be ErrIncomplete
	if gain := readAllValues(t, restored, Staged)["gain"]; gain != "1.00\n" {
		return fmt.Errorf("the import staged the reverted value %q", gain)
	}
	return nil
}

func TestRestoredBackupOfRelease03UndoesNoRevert(t *testing.T) {
	if err := checkImportAfterRestore(t, true); err != nil {
		t.Error(err)
	}
}

func TestBackupOfRelease03WithoutItsTimesUndoesNoRevert(t *testing.T) {
	if err := checkImportAfterRestore(t, false); err != nil {
		t.Error(err)
	}
}

func TestOriginalCloneOfRelease03KeepsItsVersions(t *testing.T) {
	requireBirthTimes(t)
	for name, test := range map[string]struct {
		commitAge    time.Duration
		hasLockFiles bool
	}{"by the order of its files": {time.Hour, true}, "by the time of its commit": {-time.Hour, false}} {
		t.Run(name, func(t *testing.T) {
			w := &workingDirectory{t, mustInit(t), t.TempDir()}
			getWorktree(w.repository).GetTime = func() time.Time { return time.Now().Add(-test.commitAge) }
			waitForLaterBirthTime(t)
			w.commitValue("run.log", "monday\n")
			waitForLaterBirthTime(t)
			mustReturn(w.exportFiles(ExportOptions{}))
			w.convertToRelease03(mustReturn(w.repository.Resolve(t.Context(), "HEAD")), Hash{})
			w.removeStoreID()
			if !test.hasLockFiles {
				mustSucceed(os.Remove(getWorktree(w.repository).Store.GetManifestLockPath()))
			}
			w.writeFile("run.log", "monday\ntuesday\n")
			w.importFiles(ImportOptions{})
			w.expectValue("run.log", "monday\ntuesday\n")
		})
	}
}

// Release 0.3 reads any version that is small enough for a rule, and fails if no such object exists.
func TestUnknownVersionIsTooLargeForARule(t *testing.T) {
	if baseline.Unknown.Size <= rules.MaxValueSize {
		t.Errorf("the size is %d, expected more than %d", baseline.Unknown.Size, rules.MaxValueSize)
	}
}

// A backup that `rsync -a` has refreshed has the same files and times, and there the import must conflict.
func TestKnownIssueMovedCloneOfRelease03LosesItsVersions(t *testing.T) {
	requireBirthTimes(t)
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	getWorktree(w.repository).GetTime = func() time.Time { return time.Now().Add(time.Hour) } // the commit follows the move
	w.commitValue("run.log", "monday\n")
	mustReturn(w.exportFiles(ExportOptions{}))
	w.convertToRelease03(mustReturn(w.repository.Resolve(t.Context(), "HEAD")), Hash{})
	w.removeStoreID()
	mustSucceed(os.Chtimes(getWorktree(w.repository).Store.GetManifestLockPath(), time.Time{}, time.Now().Add(-time.Hour)))
	w.writeFile("run.log", "monday\ntuesday\n")
	result, err := w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{})
	if errors.Is(err, ErrIncomplete) && len(result.Skipped) == 1 {
		err = fmt.Errorf("the growing log is skipped as a %s", result.Skipped[0].Cause)
	}
	knownissue.ExpectFailure(t, "WG4", "skipped as a conflict", err)
}
