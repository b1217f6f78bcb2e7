package worktree_test

import (
	"os"
	"testing"

	. "github.com/cuvela/bkv"
)

func TestImportOfCopiedDirectoryKeepsNewerChanges(t *testing.T) {
	original := newWorkingDirectory(t)
	copied := original.copyDirectory()
	const pulledTable = "id,gain\n1,11\n2,0\n3,0\n"
	original.commitValue("cal.csv", pulledTable)
	copied.writeFile("cal.csv", "id,gain\n1,0\n2,0\n3,33\n")
	copied.writeFile("notes", "1")
	for range 2 {
		copied.importFiles(ImportOptions{}, "cal.csv:conflict", "notes:conflict")
		copied.expectValue("cal.csv", pulledTable)
		copied.expectValue("notes", "0")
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
		if result, err := w.exportFiles(ExportOptions{}); err == nil || result.SkippedCount != 2 {
			t.Errorf("ExportDirectory = %+v, %v; expected two skipped keys", result, err)
		}
		expectFiles(t, w.path, map[string]string{RulesKey: tableRules, "cal.csv": initialTable, "notes": "edited"})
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

func TestImportOfRelocatedDirectoryUndoesNoChange(t *testing.T) {
	for name, updateOriginal := range map[string]func(*workingDirectory){
		"renamed":            func(w *workingDirectory) { mustSucceed(os.RemoveAll(w.path)) },
		"exported again":     func(w *workingDirectory) { mustReturn(w.exportFiles(ExportOptions{DeleteMissing: true})) },
		"exported elsewhere": func(w *workingDirectory) { w.path = w.t.TempDir(); mustReturn(w.exportFiles(ExportOptions{})) },
	} {
		t.Run(name, func(t *testing.T) {
			original := newWorkingDirectory(t)
			copied := original.copyDirectory()
			mustSucceed(original.repository.Delete(t.Context(), "notes"))
			expected := map[string]string{RulesKey: tableRules, "added": "1", "added-twice": "1", "cal.csv": "pulled"}
			for key, content := range expected {
				original.commitValue(key, content)
			}
			updateOriginal(original)
			copied.writeFile("added-twice", "2")
			copied.writeFile("new", "3")
			expected["new"] = "3"
			for range 2 {
				copied.importFiles(ImportOptions{DeleteMissing: true},
					"added:conflict", "added-twice:conflict", "cal.csv:conflict", "notes:conflict")
				expectStaged(t, copied.repository, expected)
			}
			if _, err := copied.exportFiles(ExportOptions{}); err == nil || copied.readFile("added-twice") != "2" {
				t.Errorf("ExportDirectory = %v; expected it to keep and report the edited file", err)
			}
		})
	}
}

func TestImportOfCopiedDirectoryKeepsARevert(t *testing.T) {
	original := newWorkingDirectory(t)
	original.commitValue("notes", "wrong")
	mustReturn(original.exportFiles(ExportOptions{}))
	copied := original.copyDirectory()
	original.commitValue("notes", "0")
	mustReturn(original.exportFiles(ExportOptions{}))
	copied.importFiles(ImportOptions{}, "notes:conflict")
}

func TestGeneratedDirectoriesReplaceEachOtherOnlyWithForce(t *testing.T) {
	w := newWorkingDirectory(t)
	for _, content := range []string{"1", "2", "3"} {
		w.path = createDirectory(t, map[string]string{"result": content})
		if content != "1" {
			w.importFiles(ImportOptions{Prefix: "lab/", DeleteMissing: true}, "result:conflict")
		}
		w.importFiles(ImportOptions{Prefix: "lab/", DeleteMissing: true, Force: true})
		w.commitStaged()
		w.expectValue("lab/result", content)
	}
}

func (w *workingDirectory) copyDirectory() *workingDirectory {
	copied := &workingDirectory{w.t, w.repository, w.t.TempDir()}
	mustSucceed(os.CopyFS(copied.path, os.DirFS(w.path)))
	return copied
}
