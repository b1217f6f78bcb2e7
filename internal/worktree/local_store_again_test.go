package worktree_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/repo"
)

func TestUnchangedPutReplacesCorruptRecord(t *testing.T) {
	const content = "a value that is stored twice"
	directory := t.TempDir()
	repository := mustReturn(Init(directory, Options{}))
	commitKey(t, repository, "a", content)
	mustSucceed(repository.Close())
	packPath := filepath.Join(repo.GetStoreDirectory(directory), "packs", "000000")
	data := mustReturn(os.ReadFile(packPath))
	data[bytes.Index(data, []byte(content))] ^= 1
	mustSucceed(os.WriteFile(packPath, data, 0o666))

	repository = mustReturn(Open(directory, Options{}))
	if _, err := repository.Get(t.Context(), Staged, "a"); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Get = %v, expected ErrCorrupt", err)
	}
	mustSucceed(errors.Join(repository.PutBytes(t.Context(), "a", []byte(content)), repository.Close()))
	repository = mustReturn(Open(directory, Options{}))
	defer repository.Close()
	expectValue(t, repository, Staged, "a", content)
}

func TestLazyImportReplacesCorruptRecord(t *testing.T) {
	const content = "a value that is imported twice"
	directory := t.TempDir()
	repository, _, err := Clone(t.Context(), mustInitRemote(t), directory, CloneOptions{Lazy: true})
	mustSucceed(err)
	w := &workingDirectory{t, repository, createDirectory(t, map[string]string{"a": content})}
	w.importFiles(ImportOptions{})
	w.commitStaged()
	mustSucceed(repository.Close())
	packPath := filepath.Join(repo.GetStoreDirectory(directory), "packs", "000000")
	data := mustReturn(os.ReadFile(packPath))
	data[bytes.Index(data, []byte(content))] ^= 1
	mustSucceed(os.WriteFile(packPath, data, 0o666))

	w.repository = mustReturn(Open(directory, Options{}))
	defer w.repository.Close()
	w.importFiles(ImportOptions{})
	w.expectValue("a", content)
}
