package worktree_test

import (
	"os"
	"testing"

	. "github.com/cuvela/bkv"
)

func TestImportIntoARestoredCloneUndoesNoRevert(t *testing.T) {
	for _, isPulledFirst := range []bool{true, false} {
		urls := mustInitRemote(t)
		w := &workingDirectory{t, mustClone(t, urls), createDirectory(t, map[string]string{"run.log": "monday\n"})}
		saveFile := func(content string) {
			w.writeFile("gain", content)
			w.importFiles(ImportOptions{})
			w.commitStaged()
			mustReturn(w.repository.Push(t.Context(), PushOptions{}))
		}
		saveFile("1.00\n")
		backupDirectory := t.TempDir()
		mustSucceed(os.CopyFS(backupDirectory, os.DirFS(w.repository.Directory())))
		saveFile("9.80\n")
		analyst := mustClone(t, urls)
		mustReturn(analyst.Revert(t.Context(), "HEAD", PickOptions{}))
		mustReturn(analyst.Push(t.Context(), PushOptions{}))

		restored := &workingDirectory{t, mustReturn(Open(backupDirectory, Options{})), w.path}
		if isPulledFirst {
			mustReturn(restored.repository.Pull(t.Context(), PullOptions{}))
		}
		restored.importFiles(ImportOptions{}, "gain:conflict")
		restored.writeFile("run.log", "monday\ntuesday\n") // it was equal to its key, so it has a version again
		restored.importFiles(ImportOptions{}, "gain:conflict")
		restored.expectValue("gain", "1.00\n")
		restored.expectValue("run.log", "monday\ntuesday\n")
		mustSucceed(restored.repository.Close())
	}
}

func TestUnrecordedFileRestoresNoDeletedKey(t *testing.T) {
	const composedName, decomposedName = "m\u00fcller.csv", "mu\u0308ller.csv"
	for name, seeFile := range map[string]func(*workingDirectory){
		"copy with an NFD name": func(w *workingDirectory) {
			mustReturn(w.exportFiles(ExportOptions{}))
			w.path = createDirectory(t, map[string]string{decomposedName: "corrected\n"})
		},
		"conflict": func(w *workingDirectory) {
			w.writeFile(composedName, "faulty\n")
			w.importFiles(ImportOptions{}, composedName+":conflict")
		},
		"conflict with the staged deletion": func(w *workingDirectory) {
			w.writeFile(decomposedName, "corrected\n")
			mustSucceed(w.repository.Delete(t.Context(), composedName))
			w.importFiles(ImportOptions{}, composedName+":conflict")
			mustSucceed(w.repository.Reset(t.Context()))
		},
		"too large": func(w *workingDirectory) {
			w.writeFile(composedName, "faulty\n")
			w.importFiles(ImportOptions{MaxSize: 1}, composedName+":too-large")
		},
		"kept by an export": func(w *workingDirectory) {
			w.writeFile(composedName, "faulty\n")
			w.expectKeptByExport(ExportOptions{}, composedName, "faulty\n")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := &workingDirectory{t, mustInit(t), t.TempDir()}
			w.commitValue(composedName, "corrected\n")
			seeFile(w)
			mustSucceed(w.repository.Delete(t.Context(), composedName))
			w.commitStaged()
			w.importFiles(ImportOptions{}, composedName+":conflict")
		})
	}
}
