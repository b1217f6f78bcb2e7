package bkv

import (
	"os"
	"testing"
)

func TestImportOfCopiedDirectoryKeepsNewerChanges(t *testing.T) {
	original := newWorkingDirectory(t)
	copied := &workingDirectory{t, original.repository, t.TempDir()}
	mustSucceed(os.CopyFS(copied.path, os.DirFS(original.path)))
	const pulledTable = "id,gain\n1,11\n2,0\n3,0\n"
	original.commitValue("cal.csv", pulledTable)
	copied.writeFile("cal.csv", "id,gain\n1,0\n2,0\n3,33\n")
	copied.writeFile("notes", "1")
	for range 2 {
		copied.importFiles(ImportOptions{}, "cal.csv:conflict")
		copied.expectValue("cal.csv", pulledTable)
		copied.expectValue("notes", "1")
	}
	copied.importFiles(ImportOptions{Force: true})
	copied.expectValue("cal.csv", copied.readFile("cal.csv"))
}

func TestExportKeepsEditedFileOfRenamedDirectory(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("cal.csv", "pulled")
	w.commitValue("notes", "pulled")
	w.writeFile("notes", "edited")
	mustSucceed(os.Rename(w.path, w.path+"-renamed"))
	w.path += "-renamed"
	for range 2 {
		if result, err := w.exportFiles(ExportOptions{}); err == nil || result.SkippedCount != 1 {
			t.Errorf("ExportDirectory = %+v, %v; expected one skipped key", result, err)
		}
		expectFiles(t, w.path, map[string]string{RulesKey: tableRules, "cal.csv": "pulled", "notes": "edited"})
	}
}

func TestFileMergedOnAnotherBranchConflicts(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("cal.csv", "id,gain\n1,11\n2,0\n3,0\n")
	mustReturn(w.repository.CreateBranch(t.Context(), "topic", "HEAD"))
	mustReturn(w.repository.Switch(t.Context(), "topic"))
	w.writeFile("cal.csv", "id,gain\n1,0\n2,0\n3,33\n")
	w.importFiles(ImportOptions{})
	w.commitStaged()
	mustReturn(w.repository.Switch(t.Context(), "main"))
	// A merge from the imported version would stage row 2 without row 3.
	w.writeFile("cal.csv", "id,gain\n1,0\n2,22\n3,33\n")
	w.importFiles(ImportOptions{}, "cal.csv:conflict")
}
