package worktree_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	. "github.com/cuvela/bkv"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/repo"
)

// openForAppending returns the file name of w, which stays open until the test ends.
func (w *workingDirectory) openForAppending(name string) *os.File {
	file := mustReturn(os.OpenFile(filepath.Join(w.path, name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666))
	w.t.Cleanup(func() { mustSucceed(file.Close()) })
	return file
}

func TestWriterThroughAnotherPathIsFound(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"run.log": "1\n"})}
	other := &workingDirectory{t, nil, t.TempDir()}
	mustSucceed(os.Link(filepath.Join(w.path, "run.log"), filepath.Join(other.path, "run.log")))
	mustReturn(other.openForAppending("run.log").WriteString("2\n3"))
	w.importFiles(ImportOptions{})
	w.expectValue("run.log", "1\n2\n")
}

func TestExportFindsWriterThatOpensFileLater(t *testing.T) {
	w := newWorkingDirectory(t)
	w.commitValue("notes", "new")
	openFile := sync.OnceFunc(func() { w.openForAppending("notes") })
	w.expectKeptByExport(ExportOptions{Prefix: "notes", AddProgress: func(int64) { openFile() }}, "notes", "0")
}

func TestPrivateInputFileClosesRepository(t *testing.T) {
	for name, storeFile := range map[string]func(*Repository, *os.File) error{
		"import": func(r *Repository, file *os.File) error {
			return getError(r.ImportJSONLines(t.Context(), file, ImportOptions{}))
		},
		"put": func(r *Repository, file *os.File) error { return r.Put(t.Context(), "a", file) },
	} {
		for _, test := range []struct {
			mode, expectedMode os.FileMode
			isUnlinked         bool
		}{{0o600, 0o700, false}, {0o644, 0o755, false}, {0o600, 0o755, true}} {
			t.Run(fmt.Sprint(name, test), func(t *testing.T) {
				repository := mustInit(t)
				storeDirectory := repo.GetStoreDirectory(repository.Directory())
				path := filepath.Join(createDirectory(t, map[string]string{"input": `{"key":"a","value":"1"}`}), "input")
				mustSucceed(os.Chmod(storeDirectory, 0o755))
				mustSucceed(os.Chmod(path, test.mode))
				file := mustReturn(os.Open(path))
				defer file.Close()
				if test.isUnlinked { // as a shell's here-document is
					mustSucceed(os.Remove(path))
				}
				mustSucceed(storeFile(repository, file))
				if mode := mustReturn(os.Stat(storeDirectory)).Mode().Perm(); mode != test.expectedMode {
					t.Errorf("the repository has the mode %04o, expected %04o", mode, test.expectedMode)
				}
			})
		}
	}
}

func TestFileWithOnlyAWritableMappingIsUnfinished(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"gain": "0.9"})}
	file := mustReturn(os.OpenFile(filepath.Join(w.path, "gain"), os.O_RDWR, 0))
	mapping := mustReturn(syscall.Mmap(int(file.Fd()), 0, 3, syscall.PROT_WRITE, syscall.MAP_SHARED))
	mustSucceed(file.Close())
	w.importFiles(ImportOptions{}, "gain:changing")
	mustSucceed(syscall.Munmap(mapping))
}

// A program that deletes a table, and pauses while it writes it again, leaves the same file. Its first lines must not replace
// the complete table.
func TestRotatedLogWithOpenWriterIsImportedAtOnce(t *testing.T) {
	w := &workingDirectory{t, mustInit(t), createDirectory(t, map[string]string{"run.log": "monday\n"})}
	w.importFiles(ImportOptions{})
	mustSucceed(os.Remove(filepath.Join(w.path, "run.log")))
	mustReturn(w.openForAppending("run.log").WriteString("tuesday\npartial"))
	_, err := w.repository.ImportDirectory(t.Context(), w.path, ImportOptions{})
	knownissue.ExpectFailure(t, "TF8", "1 of 1 files could not be imported", err)
}
