package verify

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/vfs"
)

// inventoryFlushCount is the number of objects whose index entries an inventory keeps in memory.
const inventoryFlushCount = 1 << 17

// inventory is a temporary store of a server's intact commits, tree nodes and chunk lists. The closure check
// needs no more, as it never reads a blob. It also keeps deltas, so that their check downloads only the first base of a chain.
// It is safe for concurrent use.
type inventory struct {
	*store.Store
	// directory is empty if the store is in memory.
	directory   string
	recordCount atomic.Int64
}

// openInventory creates an inventory in a new directory under parent, or in memory if parent is empty.
func openInventory(parent string) (i *inventory, err error) {
	i = &inventory{}
	fileSystem, path := vfs.FS(vfs.NewMemory()), "/inventory"
	if parent != "" {
		if i.directory, err = os.MkdirTemp(parent, "bkv-inventory-"); err != nil {
			return nil, fmt.Errorf("create a temporary directory, which TMPDIR selects: %w", err)
		}
		fileSystem, path = vfs.OS, i.directory
	}
	if err = store.Init(fileSystem, path); err == nil {
		i.Store, err = store.Open(fileSystem, path)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(i.directory))
	}
	return i, nil
}

// remove deletes the inventory. Failing to do so leaves only temporary files.
func (i *inventory) remove() {
	_ = i.Close()
	_ = os.RemoveAll(i.directory)
}

func (i *inventory) addRecord(hash object.Hash, record []byte) error {
	if err := i.WriteRecord(hash, record); err != nil || i.recordCount.Add(1)%inventoryFlushCount != 0 {
		return err
	}
	return i.Flush()
}
