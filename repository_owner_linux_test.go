package bkv

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRootOnlyReadsOtherUsersRepository(t *testing.T) {
	owner := mustInit(t)
	commitKey(t, owner, "a", "1")
	storeDirectory := getStoreDirectory(owner.Directory())
	if err := os.Chown(storeDirectory, 12345, -1); err != nil {
		t.Skip("the test requires root:", err)
	}
	mustSucceed(os.Remove(filepath.Join(storeDirectory, "commit-graph")))
	listSizes := func() map[string]int64 {
		sizes := map[string]int64{}
		mustSucceed(filepath.Walk(storeDirectory, func(path string, info fs.FileInfo, err error) error {
			sizes[path] = info.Size()
			return err
		}))
		return sizes
	}
	before := listSizes()
	repository := mustReturn(Open(owner.Directory(), Options{}))
	defer repository.Close()
	expectValue(t, repository, "HEAD", "a", "1")
	mustReturn(repository.GetStatus(t.Context(), ""))
	mustSucceed(repository.graph.Add(t.Context(), mustReturn(repository.Resolve(t.Context(), "HEAD"))))
	if err := repository.PutBytes(t.Context(), "a", []byte("2")); !errors.Is(err, fs.ErrPermission) || !strings.Contains(err.Error(), "sudo -u '#12345'") {
		t.Errorf("PutBytes = %v, expected a refusal that names the owner", err)
	}
	if after := listSizes(); !maps.Equal(after, before) {
		t.Errorf("the files are %v, expected %v", after, before)
	}
}
