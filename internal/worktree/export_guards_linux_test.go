package worktree_test

import (
	"os"
	"path/filepath"
	"testing"

	. "github.com/cuvela/bkv"
)

func TestExportKeepsFileThatIsOpenForWriting(t *testing.T) {
	w := newWorkingDirectory(t)
	writer := mustReturn(os.OpenFile(filepath.Join(w.path, "notes"), os.O_WRONLY|os.O_APPEND, 0))
	defer writer.Close()
	w.commitValue("notes", "pulled")
	if result, err := w.exportFiles(ExportOptions{}); err == nil || result.SkippedCount != 1 {
		t.Errorf("ExportDirectory = %+v, %v; expected one skipped key", result, err)
	}
	mustReturn(writer.WriteString("1"))
	if content := w.readFile("notes"); content != "01" {
		t.Errorf("the file has %q, expected the appended byte", content)
	}
	mustReturn(w.exportFiles(ExportOptions{Force: true}))
}

func TestFileInPrivateDirectoryIsExportedAsPrivate(t *testing.T) {
	w := newWorkingDirectory(t)
	mustSucceed(os.Mkdir(filepath.Join(w.path, "secret"), 0o700))
	mustSucceed(os.Mkdir(filepath.Join(w.path, "secret/nested"), 0o755))
	w.writeFile("secret/nested/login", "password")
	w.importFiles(ImportOptions{})
	w.path = t.TempDir()
	mustReturn(w.exportFiles(ExportOptions{}))
	if mode := mustReturn(os.Stat(filepath.Join(w.path, "secret/nested/login"))).Mode(); mode != 0o600 {
		t.Errorf("the exported file has the mode %v, expected 0600", mode)
	}
}

func TestImportKeepsKeysUnderDirectoryWithoutFiles(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("disk/day1/a", "1")
	mustReturn(w.exportFiles(ExportOptions{}))
	mustSucceed(os.RemoveAll(filepath.Join(w.path, "disk/day1")))
	mustSucceed(os.Mkdir(filepath.Join(w.path, "disk/day2"), 0o755)) // as `mkdir -p` does on a bare mount point
	w.importFiles(ImportOptions{DeleteMissing: true}, "disk:"+string(SkipEmptyDirectory))
	w.expectValue("disk/day1/a", "1")
}
