package worktree_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "github.com/cuvela/bkv"
)

// prepareOutdatedCopy exports "1" and then "2" as day/a. The result replaces the subdirectory with a copy that has "1".
func (w *workingDirectory) prepareOutdatedCopy() (restoreCopy func()) {
	w.commitValue("day/a", "1")
	mustReturn(w.exportFiles(ExportOptions{}))
	copied := w.copyDirectory()
	w.commitValue("day/a", "2")
	mustReturn(w.exportFiles(ExportOptions{}))
	return func() {
		mustSucceed(errors.Join(os.RemoveAll(filepath.Join(w.path, "day")), os.Rename(filepath.Join(copied.path, "day"), filepath.Join(w.path, "day"))))
	}
}

func TestDiscardedDeletionKeepsDirectoryID(t *testing.T) {
	w := newWorkingDirectory(t)
	restoreCopy := w.prepareOutdatedCopy()
	mustSucceed(os.RemoveAll(filepath.Join(w.path, "day")))
	w.importFiles(ImportOptions{DeleteMissing: true})
	mustSucceed(w.repository.Reset(t.Context()))
	restoreCopy()
	w.importFiles(ImportOptions{}, "day/a:conflict")
}

func TestPutFileMakesNoVersionOfRelease03Valid(t *testing.T) {
	w := newWorkingDirectory(t)
	restoreCopy := w.prepareOutdatedCopy()
	w.convertToRelease03(Hash{})
	mustSucceed(w.repository.PutFile(t.Context(), "notes", filepath.Join(w.path, "notes"), strings.NewReader("0")))
	restoreCopy()
	w.importFiles(ImportOptions{}, "day/a:conflict")
}

func TestSiblingDirectoriesKeepTheirVersions(t *testing.T) {
	parent := createDirectory(t, map[string]string{"results/gain": ""})
	source := &workingDirectory{t, mustInit(t), filepath.Join(parent, "results")}
	mirror := &workingDirectory{t, source.repository, filepath.Join(parent, "lab")}
	for _, content := range []string{"1", "2", "3"} {
		source.writeFile("gain", content)
		source.importFiles(ImportOptions{Prefix: "lab/17/results/"})
		source.commitStaged()
		if _, err := mirror.exportFiles(ExportOptions{Prefix: "lab/", StripPrefix: true}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestSubdirectoryExportedUnderAnotherPathIsNoEdit(t *testing.T) {
	w := newWorkingDirectory(t)
	w.prepareOutdatedCopy()
	moved, options := &workingDirectory{t, w.repository, filepath.Join(t.TempDir(), "moved")}, ExportOptions{Prefix: "day/", StripPrefix: true}
	mustSucceed(os.Rename(filepath.Join(w.path, "day"), moved.path))
	mustReturn(moved.exportFiles(options))
	w.commitValue("day/a", "withdrawn")
	mustReturn(moved.exportFiles(options))
	w.commitValue("day/a", "2")
	mustSucceed(os.Rename(moved.path, filepath.Join(w.path, "day")))
	w.importFiles(ImportOptions{}, "day/a:conflict")
}

func TestRevertOfImportThatRelease03CommittedSurvives(t *testing.T) {
	w := newWorkingDirectory(t)
	w.writeFile("notes", "withdrawn")
	w.importFiles(ImportOptions{})
	head := mustReturn(getWorktree(w.repository).ReadHead(t.Context()))
	committed := head
	committed.Commit, committed.Tree = mustReturn(getWorktree(w.repository).WriteCommit(t.Context(), head.StagedTree, head.Commit, "import")), head.StagedTree
	mustSucceed(getWorktree(w.repository).WriteHead(head, committed))
	mustReturn(w.repository.Revert(t.Context(), "HEAD", PickOptions{}))
	w.importFiles(ImportOptions{}, "notes:conflict")
}

func TestForcedImportOnAnotherBranchRestoresNoDeletedKey(t *testing.T) {
	w := newWorkingDirectory(t).copyDirectory()
	mustSucceed(w.repository.Delete(t.Context(), "notes"))
	w.commitStaged()
	mustReturn(w.repository.SwitchToNewBranch(t.Context(), "trial", "HEAD"))
	w.importFiles(ImportOptions{Force: true})
	w.commitStaged()
	mustReturn(w.repository.Switch(t.Context(), "main"))
	w.importFiles(ImportOptions{}, "notes:conflict")
}

func TestDirectoryReplacedDuringExportGetsNoVersions(t *testing.T) {
	w := newWorkingDirectory(t)
	restoreCopy := w.prepareOutdatedCopy()
	w.commitValue("day/a", "3")
	finishExport := w.startExport("day/a", true)
	restoreCopy()
	finishExport()
	w.importFiles(ImportOptions{}, "day/a:conflict")
}

func TestFileThatExportFoundEqualDropsNoRowOnAnotherBranch(t *testing.T) {
	w := newWorkingDirectory(t)
	mustReturn(w.repository.SwitchToNewBranch(t.Context(), "trial", "HEAD"))
	w.writeFile("cal.csv", "id,gain\n1,11\n2,0\n3,0\n")
	w.commitValue("cal.csv", w.readFile("cal.csv"))
	mustReturn(w.exportFiles(ExportOptions{}))
	mustReturn(w.repository.Switch(t.Context(), "main"))
	w.writeFile("cal.csv", "id,gain\n1,11\n2,0\n3,33\n")
	w.importFiles(ImportOptions{}, "cal.csv:conflict")
}

func TestImportThatAnotherMergedCountsAsCommitted(t *testing.T) {
	first := newWorkingDirectory(t)
	second := &workingDirectory{t, first.repository, t.TempDir()}
	mustReturn(second.exportFiles(ExportOptions{}))
	first.writeFile("cal.csv", "id,gain\n1,11\n2,0\n3,0\n")
	second.writeFile("cal.csv", "id,gain\n1,0\n2,0\n3,33\n")
	first.importFiles(ImportOptions{})
	second.importFiles(ImportOptions{})
	first.commitStaged()
	if _, err := first.exportFiles(ExportOptions{}); err != nil || first.readFile("cal.csv") != "id,gain\n1,11\n2,0\n3,33\n" {
		t.Errorf("ExportDirectory = %v and left %q, expected the merged table", err, first.readFile("cal.csv"))
	}
}
