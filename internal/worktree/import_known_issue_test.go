package worktree_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/knownissue"
)

// Two programs each write "0.9" and close the file. One has finished, and the other will later append "7". The files have
// the same bytes and times, and no writer, so an import cannot stage the first and skip the second.
func TestFileOfPausedWriterThatClosedItIsSkipped(t *testing.T) {
	runInFuture(t, func(t *testing.T) {
		w := &workingDirectory{t, mustInit(t), t.TempDir()}
		w.writeFile("finished", "0.9")
		w.writeFile("paused", "0.9")
		_, _ = w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{}) // a skip would be ErrIncomplete
		w.expectValue("finished", "0.9")
		var failure error
		if content, isStaged := readAllValues(t, w.repository, Staged)["paused"]; isStaged {
			failure = fmt.Errorf("the import staged the partial content %q", content)
		}
		knownissue.ExpectFailure(t, "KB17", "staged the partial content", failure)
		w.writeFile("paused", "0.97")
		w.importFiles(ImportOptions{})
		w.expectValue("paused", "0.97")
	})
}

// The first clone and the directory have the same bytes as if the file had been edited and never imported, so it must be staged.
// A rollback of the first clone that keeps its inodes has the same effect as the second clone.
func TestKnownIssueImportOfAnotherCloneIsUnseen(t *testing.T) {
	urls, ctx := mustInitRemote(t), t.Context()
	first := &workingDirectory{t, mustClone(t, urls), createDirectory(t, map[string]string{"gain": "1.00"})}
	first.importFiles(ImportOptions{})
	first.commitStaged()
	mustReturn(first.repository.Push(ctx, PushOptions{}))
	second := &workingDirectory{t, mustClone(t, urls), first.path}
	second.importFiles(ImportOptions{})
	second.writeFile("gain", "9.80")
	second.importFiles(ImportOptions{})
	second.commitStaged()
	mustReturn(second.repository.Revert(ctx, "HEAD", PickOptions{}))
	mustReturn(second.repository.Push(ctx, PushOptions{}))
	knownissue.ExpectFailure(t, "KB18", "staged the outdated", first.checkImportOmits("gain", "9.80"))
}

// The store was born before the commit of its record, and no copy has rewritten its lock file, as after a second `cp -ru`.
func TestKnownIssueIncrementalBackupOfRelease03KeepsItsVersions(t *testing.T) {
	requireBirthTimes(t)
	w := &workingDirectory{t, mustClone(t, mustInitRemote(t)), t.TempDir()}
	getWorktree(w.repository).GetTime = func() time.Time { return time.Now().Add(time.Hour) }
	w.commitValue("gain", "1.00")
	mustReturn(w.exportFiles(ExportOptions{}))
	w.convertToRelease03(mustReturn(w.repository.Resolve(t.Context(), "HEAD")), Hash{})
	w.removeStoreID()
	backupDirectory := t.TempDir()
	mustSucceed(os.CopyFS(backupDirectory, os.DirFS(w.repository.Directory())))
	w.writeFile("gain", "9.80")
	w.importFiles(ImportOptions{})
	w.commitStaged()
	mustReturn(w.repository.Revert(t.Context(), "HEAD", PickOptions{}))
	mustReturn(w.repository.Push(t.Context(), PushOptions{}))

	restored := &workingDirectory{t, mustReturn(Open(backupDirectory, Options{})), w.path}
	defer restored.repository.Close()
	failureBeforePull := restored.checkImportOmits("gain", "9.80")
	mustSucceed(restored.repository.Reset(t.Context()))
	mustReturn(restored.repository.Pull(t.Context(), PullOptions{}))
	mustSucceed(restored.checkImportOmits("gain", "9.80"))
	knownissue.ExpectFailure(t, "XM6", "staged the outdated", failureBeforePull)
}
