package worktree_test

import (
	"os"
	"path/filepath"
	"testing"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
)

func TestBackupRestoredAfterDeletionOnAnotherBranchConflicts(t *testing.T) {
	w := newWorkingDirectory(t)
	restoreCopy := w.prepareOutdatedCopy()
	mustReturn(w.repository.SwitchToNewBranch(t.Context(), "trial", "HEAD"))
	mustSucceed(os.RemoveAll(filepath.Join(w.path, "day")))
	w.importFiles(ImportOptions{DeleteMissing: true})
	w.commitStaged()
	mustReturn(w.repository.Switch(t.Context(), "main"))
	restoreCopy()
	w.importFiles(ImportOptions{}, "day/a:conflict")
	w.expectValue("day/a", "2")
}

func TestPrefixOfEqualLengthIsNoAlias(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"test/gain": "2", "prod/gain": "1"})}
	w.importFiles(ImportOptions{})
	w.commitStaged()
	subdirectory := &workingDirectory{t, w.repository, filepath.Join(w.path, "test")}
	subdirectory.importFiles(ImportOptions{Prefix: "prod/", Force: true})
	w.commitStaged()
	mustReturn(w.exportFiles(ExportOptions{}))
	expectFiles(t, w.path, map[string]string{"test/gain": "2", "prod/gain": "2"})
}

func TestSlowExportKeepsOriginOfConcurrentImport(t *testing.T) {
	w := newWorkingDirectory(t)
	ctx := t.Context()
	w.commitValue("notes", "found")
	w.writeFile("notes", "found")
	x := mustReturn(getWorktree(w.repository).OpenRecorder(t, w.path))
	entries := pipeline.IterateSlice([]tree.Entry{{Key: []byte("notes"), Value: mustReturn(x.GetSnapshot().FindValue(ctx, "notes"))}})
	found := mustReturn(tree.Apply(ctx, getWorktree(w.repository).Store, tree.EmptyRoot, entries))
	x.GetRecord().Files = mustReturn(tree.Apply(ctx, getWorktree(w.repository).Store, x.GetRecord().Files, entries))
	w.importFiles(ImportOptions{})
	w.writeFile("notes", "only copy")
	w.importFiles(ImportOptions{})
	w.overwriteImport("notes", "other")
	w.commitStaged()
	mustSucceed(x.WriteRecord(ctx, func(index *baseline.Index) error {
		return index.RecordFound(ctx, *x.GetMapping(), found, x.GetSnapshot().Commit)
	}))
	w.expectKeptByExport(ExportOptions{}, "notes", "only copy")
}

func TestImportMergedIntoAnotherFilesContentCountsAsCommitted(t *testing.T) {
	const mergedTable = "id,gain\n1,11\n2,0\n3,33\n"
	first := newWorkingDirectory(t)
	second := &workingDirectory{t, first.repository, t.TempDir()}
	mustReturn(second.exportFiles(ExportOptions{}))
	first.writeFile("cal.csv", "id,gain\n1,11\n2,0\n3,0\n")
	second.writeFile("cal.csv", mergedTable)
	first.importFiles(ImportOptions{})
	second.importFiles(ImportOptions{})
	first.commitStaged()
	if _, err := first.exportFiles(ExportOptions{}); err != nil || first.readFile("cal.csv") != mergedTable {
		t.Errorf("ExportDirectory = %v and left %q, expected the merged table", err, first.readFile("cal.csv"))
	}
}

func TestKilledExportUnderAnotherPathIsNoEdit(t *testing.T) {
	w := newWorkingDirectory(t)
	moved := &workingDirectory{t, w.repository, filepath.Join(t.TempDir(), "moved")}
	mustSucceed(os.Rename(w.path, moved.path))
	mustReturn(moved.exportFiles(ExportOptions{}))
	w.commitValue("notes", "withdrawn")
	moved.startExport("notes", true)
	w.commitValue("notes", "0")
	mustSucceed(os.Rename(moved.path, w.path))
	w.importFiles(ImportOptions{}, "notes:conflict")
}
