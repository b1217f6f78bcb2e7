package worktree_test

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/filetree"
)

// replaceFileSync must not be used in a parallel test.
func replaceFileSync(t *testing.T, syncFile func(*os.File) error) {
	original := filetree.SyncOpenFile
	filetree.SyncOpenFile = syncFile
	t.Cleanup(func() { filetree.SyncOpenFile = original })
}

func TestPowerLossAfterAnImportIsNoEdit(t *testing.T) {
	for _, usesStatCache := range []bool{false, true} {
		var durableContents sync.Map
		replaceFileSync(t, func(file *os.File) error {
			content, _ := os.ReadFile(file.Name()) // it fails for a directory
			durableContents.Store(filepath.Base(file.Name()), string(content))
			return nil
		})
		files := map[string]string{"result.csv": "0.97\n", "run.log": "1\n2\n"}
		w := &workingDirectory{t, mustInit(t), createDirectory(t, files)}
		options := ImportOptions{AppendOnly: []string{"*.log"}, UseStatCache: usesStatCache, CommitMessage: "scan"}
		w.importFiles(options)
		for name := range files {
			content, _ := durableContents.LoadOrStore(name, "")
			w.writeFile(name, content.(string))
		}
		w.importFiles(options)
		for name, content := range files {
			w.expectValue(name, content)
		}
	}
}

func TestFileThatCannotBeSyncedStopsNoOther(t *testing.T) {
	isFailing := true
	replaceFileSync(t, func(file *os.File) error {
		if isFailing && filepath.Base(file.Name()) == "a" {
			return syscall.EIO
		}
		return nil
	})
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"a": "1", "b": "2"})}
	w.importFiles(ImportOptions{}, "a:unreadable")
	expectStaged(t, w.repository, map[string]string{"b": "2"})
	isFailing = false
	w.importFiles(ImportOptions{})
	expectStaged(t, w.repository, map[string]string{"a": "1", "b": "2"})
}
