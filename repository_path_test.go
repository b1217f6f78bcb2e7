package bkv

import (
	"os"
	"path/filepath"
	"testing"
)

func TestParentOfALinkedWorkingDirectoryIsTheKernels(t *testing.T) {
	root := mustReturn(filepath.EvalSymlinks(t.TempDir()))
	mustSucceed(os.MkdirAll(filepath.Join(root, "data", "work"), 0o777))
	if err := os.Symlink(filepath.Join(root, "data", "work"), filepath.Join(root, "work")); err != nil {
		t.Skip(err)
	}
	mustSucceed(mustReturn(Init(filepath.Join(root, "lab"), Options{})).Close())
	t.Chdir(filepath.Join(root, "work"))

	mustSucceed(InitRemote(t.Context(), []string{"../store"}, RemoteOptions{}))
	clone, _, err := Clone(t.Context(), []string{"../store"}, "../lab", CloneOptions{})
	mustSucceed(err)
	defer clone.Close()
	if actual, expected := clone.Directory(), filepath.Join(root, "data", "lab"); actual != expected {
		t.Errorf("the clone is in %s, expected %s", actual, expected)
	}
	if actual, expected := mustReturn(clone.GetRemote("")).URLs[0], filepath.Join(root, "data", "store"); actual != expected {
		t.Errorf("the remote is %s, expected %s", actual, expected)
	}
}
