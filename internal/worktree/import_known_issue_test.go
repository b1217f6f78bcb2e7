package worktree_test

import (
	"fmt"
	"testing"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/filetree"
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

// A second clone imports an edit from a directory that keeps no marker, and reverts it. The first clone then has the same record, file
// and key as if that edit were new, and its declaration says that it is.
func TestKnownIssueSecondCloneOfAnExclusiveDirectoryIsNoticed(t *testing.T) {
	t.Parallel()
	urls, ctx := mustInitRemote(t), t.Context()
	first := &workingDirectory{t, mustClone(t, urls), createDirectory(t, map[string]string{"gain": "1.00"})}
	if filetree.GetDirectoryID(first.path) == (filetree.DirectoryID{}) {
		t.Skip("the file system has neither birth times nor stable inodes")
	}
	first.importFiles(ImportOptions{Exclusive: true, CommitMessage: "first"})
	mustReturn(first.repository.Push(ctx, PushOptions{}))
	second := &workingDirectory{t, mustClone(t, urls), first.path}
	second.writeFile("gain", "9.80")
	second.importFiles(ImportOptions{Force: true, CommitMessage: "second"})
	second.removeMarker()
	mustReturn(second.repository.Revert(ctx, "HEAD", PickOptions{}))
	mustReturn(second.repository.Push(ctx, PushOptions{}))
	_, _ = first.repository.ImportDirectory(ctx, first.path, ImportOptions{}) // a conflict would be ErrIncomplete
	var failure error
	if content := readAllValues(t, first.repository, Staged)["gain"]; content != "1.00" {
		failure = fmt.Errorf("the import staged the reverted edit %q", content)
	}
	knownissue.ExpectFailure(t, "N26", "staged the reverted edit", failure)
}
