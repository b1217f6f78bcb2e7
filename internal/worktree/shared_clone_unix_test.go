//go:build unix

package worktree_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/repo"
)

// walkStore calls visit for the store's directory, and for each entry under it.
func (w *workingDirectory) walkStore(visit func(path string, mode fs.FileMode)) {
	mustSucceed(filepath.Walk(repo.GetStoreDirectory(w.repository.Directory()), func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			visit(path, info.Mode())
		}
		return err
	}))
}

func newGroupClone(t *testing.T) *workingDirectory {
	w := &workingDirectory{t, mustInit(t), t.TempDir()}
	w.commitValue("gain", "1.00")
	w.walkStore(func(path string, mode fs.FileMode) {
		if mode.IsDir() {
			mode |= fs.ModeSetgid | 0o010
		}
		mustSucceed(os.Chmod(path, mode|0o060))
	})
	return w
}

func TestNewFilesOfAGroupCloneAreWritableByTheGroup(t *testing.T) {
	w := newGroupClone(t)
	for index := range 2000 { // the import replaces the manifest
		w.writeFile(fmt.Sprint("run", index), fmt.Sprint(index))
	}
	w.importFiles(ImportOptions{})
	w.commitStaged()
	w.walkStore(func(path string, mode fs.FileMode) {
		if mode&0o060 != 0o060 {
			t.Errorf("%s has the mode %v, expected the group to read and write it", path, mode)
		}
	})
}

func TestImportOfAnExportKeepsAGroupCloneOpen(t *testing.T) {
	w := newGroupClone(t)
	mustReturn(w.exportFiles(ExportOptions{}))
	w.importFiles(ImportOptions{})
	for path, expected := range map[string]fs.FileMode{filepath.Join(w.path, "gain"): 0o640, repo.GetStoreDirectory(w.repository.Directory()): 0o770} {
		if mode := mustReturn(os.Stat(path)).Mode().Perm(); mode != expected {
			t.Errorf("%s has the mode %v, expected %v", path, mode, expected)
		}
	}
}

func TestJSONLinesExportKeepsALinkOrAPipe(t *testing.T) {
	w := newWorkingDirectory(t)
	link, pipe := filepath.Join(w.path, "link.jsonl"), filepath.Join(w.path, "pipe.jsonl")
	mustSucceed(errors.Join(os.Symlink("target", link), syscall.Mkfifo(pipe, 0o600)))
	snapshot := mustReturn(w.repository.OpenSnapshot(t.Context(), "HEAD"))
	for _, path := range []string{link, pipe} {
		for _, isForced := range []bool{false, true} {
			_, err := snapshot.ExportJSONLinesFile(t.Context(), path, ExportOptions{Force: isForced})
			if isReplaced := mustReturn(os.Lstat(path)).Mode().IsRegular(); isReplaced != isForced || (err == nil) != isForced {
				t.Errorf("export to %s with Force = %t returned %v, and isReplaced = %t", path, isForced, err, isReplaced)
			}
		}
	}
}

func TestDirectoriesOutsideAStoreFollowTheUmask(t *testing.T) {
	w := newWorkingDirectory(t)
	project := t.TempDir()
	mustSucceed(errors.Join(os.Chmod(project, fs.ModeSetgid|0o770), os.Mkdir(filepath.Join(project, "control"), 0o777)))
	w.path = filepath.Join(project, "export")
	mustReturn(w.exportFiles(ExportOptions{}))
	if mode, expected := mustReturn(os.Stat(w.path)).Mode(), mustReturn(os.Stat(filepath.Join(project, "control"))).Mode(); mode != expected {
		t.Errorf("the export has the mode %v, expected %v", mode, expected)
	}
}
