package worktree_test

import (
	"fmt"
	"testing"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/value"
)

func TestImportAfterAPullRepeatsNoRevertedImportOfAnotherClone(t *testing.T) {
	urls, ctx := mustInitRemote(t), t.Context()
	first := &workingDirectory{t, mustClone(t, urls), t.TempDir()}
	first.writeFile("gain", "1.00")
	first.importFiles(ImportOptions{})
	first.commitStaged()
	mustReturn(first.repository.Push(ctx, PushOptions{}))
	second := &workingDirectory{t, mustClone(t, urls), first.path}
	second.importFiles(ImportOptions{})
	second.writeFile("gain", "9.80")
	second.importFiles(ImportOptions{})
	second.commitStaged()
	mustReturn(second.repository.Revert(ctx, "HEAD", PickOptions{}))
	second.commitValue("other", "1")
	mustReturn(second.repository.Push(ctx, PushOptions{}))

	mustReturn(first.repository.Pull(ctx, PullOptions{}))
	if result, _ := first.exportFiles(ExportOptions{}); result.SkippedCount != 1 {
		t.Fatalf("export = %+v, expected one kept file", result)
	}
	for range 2 {
		first.importFiles(ImportOptions{}, "gain:conflict")
	}
	first.expectValue("gain", "1.00")
	first.importFiles(ImportOptions{Force: true})
	first.expectValue("gain", "9.80")
}

func TestFileMayReturnToAValueFromBeforeItsRecordedVersion(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	for index, state := range []string{"idle", "running", "idle", "running"} {
		w.writeFile("state", state)
		w.importFiles(ImportOptions{})
		w.commitStaged()
		w.commitValue("other", fmt.Sprint(index))
		w.expectValue("state", state)
	}
	w.commitValue("state", "stopped")
	mustReturn(w.exportFiles(ExportOptions{}))
	w.commitValue("later", "1")
	w.writeFile("state", "running")
	w.importFiles(ImportOptions{})
	w.expectValue("state", "running")
}

func TestExportedFileMayReturnToAnEarlierValueBesideAKeptFile(t *testing.T) {
	w := newWorkingDirectory(t)
	w.writeFile("notes", "edited")
	for _, state := range []string{"off", "normal", "service"} {
		w.commitValue("state", state)
		if result, _ := w.exportFiles(ExportOptions{}); result.SkippedCount != 1 {
			t.Fatalf("export = %+v, expected one kept file", result)
		}
	}
	w.writeFile("state", "normal")
	w.importFiles(ImportOptions{})
	w.expectValue("state", "normal")
}

func TestCorruptEarlierTreeStopsNoImport(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"gain": "1.00"})}
	w.importFiles(ImportOptions{})
	w.commitStaged()
	w.commitCorruptTree()
	w.writeFile("gain", "1.01")
	w.importFiles(ImportOptions{})
	w.expectValue("gain", "1.01")
}

// commitCorruptTree adds a commit whose tree is unreadable, and then one with the current tree.
func (w *workingDirectory) commitCorruptTree() {
	ctx := w.t.Context()
	head := mustReturn(w.repository.ReadCommit(ctx, "HEAD"))
	invalidTree, parent := mustReturn(value.WriteBytes(getWorktree(w.repository).Objects, []byte("no node"))).Hash, head.Hash
	for index, root := range []Hash{invalidTree, head.Tree} {
		commit := object.Commit{Tree: root, Parents: []Hash{parent}, Generation: head.Generation + 1 + int64(index)}
		parent = mustReturn(getWorktree(w.repository).Objects.Write(object.KindCommit, commit.Encode()))
	}
	setHead := func(commit Hash) {
		mustSucceed(getWorktree(w.repository).Store.UpdateRefs([]store.RefUpdate{{Name: repo.BranchNamespace + "main", New: commit}}))
	}
	setHead(parent)
	w.t.Cleanup(func() { setHead(head.Hash) }) // an earlier cleanup verifies the repository
}
