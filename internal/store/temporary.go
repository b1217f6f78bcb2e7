package store

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// temporaryFlushCount is the number of objects whose index entries a Temporary keeps in memory.
const temporaryFlushCount = 1 << 17

// Temporary is a store for the verification of a remote. It is safe for concurrent use.
type Temporary struct {
	*Store
	// directory is empty if the store is in memory.
	directory   string
	recordCount atomic.Int64
}

// OpenTemporary creates a store in a new directory under parent, or in memory if parent is empty.
func OpenTemporary(parent string) (t *Temporary, err error) {
	t = &Temporary{}
	fileSystem, path := vfs.FS(vfs.NewMemory()), "/inventory"
	if parent != "" {
		if t.directory, err = os.MkdirTemp(parent, "bkv-inventory-"); err != nil {
			return nil, fmt.Errorf("create a temporary directory, which TMPDIR selects: %w", err)
		}
		fileSystem, path = vfs.OS, t.directory
	}
	if err = Init(fileSystem, path); err == nil {
		t.Store, err = Open(fileSystem, path)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(t.directory))
	}
	return t, nil
}

// Remove deletes the store. Failing to do so leaves only temporary files.
func (t *Temporary) Remove() {
	_ = t.Close()
	_ = os.RemoveAll(t.directory)
}

// AddRecord stores a verified record. It flushes after every temporaryFlushCount records, which bounds the memory.
func (t *Temporary) AddRecord(hash object.Hash, record []byte) error {
	if err := t.WriteRecord(hash, record); err != nil || t.recordCount.Add(1)%temporaryFlushCount != 0 {
		return err
	}
	return t.Flush()
}
