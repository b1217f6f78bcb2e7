package worktree_test

import (
	"os"
	"path/filepath"
	"strings"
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
	w.commitValue("notes", "other")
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

// stageImportAsRelease03 imports an edit of the file "notes", calls changeStaged, and stores the record as release 0.3 does.
func (w *workingDirectory) stageImportAsRelease03(content string, changeStaged func()) {
	commit, committedFiles := mustReturn(w.repository.Resolve(w.t.Context(), "HEAD")), w.readRecord().Files
	w.writeFile("notes", content)
	w.importFiles(ImportOptions{})
	changeStaged()
	w.convertToRelease03(commit, committedFiles)
}

func TestExportKeepsOverwrittenImportOfRelease03(t *testing.T) {
	for _, isExportedFirst := range []bool{false, true} {
		w := newWorkingDirectory(t)
		w.stageImportAsRelease03("only copy", func() {})
		if isExportedFirst {
			mustReturn(w.exportFiles(ExportOptions{}))
		}
		w.commitValue("notes", "other")
		w.expectKeptByExport(ExportOptions{}, "notes", "only copy")
	}
}

func TestExportKeepsImportThatRelease03Overwrote(t *testing.T) {
	w := newWorkingDirectory(t)
	w.stageImportAsRelease03("only copy", func() { mustSucceed(w.repository.Put(t.Context(), "notes", strings.NewReader("other"))) })
	w.commitStaged()
	w.expectKeptByExport(ExportOptions{}, "notes", "only copy")
}

func TestTableThatRelease03ImportedIsReplacedOnlyIfItsEditIsCommitted(t *testing.T) {
	const editedTable = "id,gain\n1,0\n2,0\n3,33\n"
	for stagedTable, containsEdit := range map[string]bool{"id,gain\n1,11\n2,0\n3,33\n": true, "id,gain\n1,11\n2,0\n3,0\n": false} {
		w := newWorkingDirectory(t)
		commit, committedFiles := mustReturn(w.repository.Resolve(t.Context(), "HEAD")), w.readRecord().Files
		w.writeFile("cal.csv", editedTable)
		w.importFiles(ImportOptions{})
		mustSucceed(w.repository.Put(t.Context(), "cal.csv", strings.NewReader(stagedTable)))
		w.convertToRelease03(commit, committedFiles)
		w.commitStaged()
		if !containsEdit {
			w.expectKeptByExport(ExportOptions{}, "cal.csv", editedTable)
		} else if mustReturn(w.exportFiles(ExportOptions{})); w.readFile("cal.csv") != stagedTable {
			t.Errorf("the file is %q, expected the merged table", w.readFile("cal.csv"))
		}
	}
}
