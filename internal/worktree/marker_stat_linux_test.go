package worktree_test

import (
	"os"
	"path/filepath"
	"testing"

	. "github.com/cuvela/bkv"
)

// breakStat makes a stat of path fail with ELOOP until restore is called.
func breakStat(path string) (restore func()) {
	mustSucceed(os.Rename(path, path+".moved"))
	mustSucceed(os.Symlink(path, path))
	return func() {
		mustSucceed(os.Remove(path))
		mustSucceed(os.Rename(path+".moved", path))
	}
}

func TestFailedStatOfADirectoryDuringAnImportKeepsItsVersions(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	w.writeFile("notes", "first")
	var restore func()
	_, err := w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{CommitMessage: "scan", PrepareCommit: func(_, message string) (string, error) {
		restore = breakStat(w.path)
		return message, nil
	}})
	if restore(); err == nil {
		t.Error("the import has succeeded, expected the error of the stat")
	}
	w.writeFile("notes", "second")
	w.importFiles(ImportOptions{})
	w.expectValue("notes", "second")
}

func TestDirectoryThatFailsEveryStatStopsNoImport(t *testing.T) {
	t.Parallel()
	w := newWorkingDirectory(t)
	mustSucceed(os.Mkdir(filepath.Join(w.path, "mount"), 0o777))
	w.writeFile("mount/result", "first")
	w.importFiles(ImportOptions{CommitMessage: "scan"})
	restore := breakStat(filepath.Join(w.path, "mount"))
	w.writeFile("notes", "second")
	_, _ = w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{Exclude: []string{"*.moved"}}) // the link is skipped
	w.expectValue("notes", "second")
	restore()
	w.writeFile("mount/result", "second")
	w.importFiles(ImportOptions{})
	w.expectValue("mount/result", "second")
}
