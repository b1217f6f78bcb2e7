package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

// temporaryFlushCount is the number of objects whose index entries a Temporary keeps in memory.
const temporaryFlushCount = 1 << 17

// Temporary is a store for the verification of a remote. It is safe for concurrent use.
type Temporary struct {
	*Store
	// directory is empty if the store is in memory.
	directory string
	// shared, unless it is nil, has the records of all objects but blobs. This store then has only a placeholder for each.
	shared      *Temporary
	recordCount atomic.Int64
	// writeMutexes keep two subsets from storing one record twice. The first byte of a hash is the index.
	writeMutexes [256]sync.Mutex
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
		return nil, errors.Join(t.describeError(err), os.RemoveAll(t.directory))
	}
	return t, nil
}

// Remove deletes the store. Failing to do so leaves only temporary files.
func (t *Temporary) Remove() {
	_ = t.Close()
	_ = os.RemoveAll(t.directory)
}

// OpenSubset creates a store that has its own set of objects, and keeps their records in t, so that several servers need the space of one.
// t must outlive it.
func (t *Temporary) OpenSubset() (*Temporary, error) {
	subset, err := OpenTemporary(t.directory)
	if err == nil {
		subset.shared = t
	}
	return subset, err
}

var placeholderRecord = pack.AppendPlainRecord(nil, object.KindBlob, nil)

// AddPlaceholder stores that the object hash exists. It cannot be read.
func (t *Temporary) AddPlaceholder(hash object.Hash) error {
	return t.writeRecord(hash, placeholderRecord)
}

// AddRecord stores a verified record, or a placeholder for that of a blob.
func (t *Temporary) AddRecord(hash object.Hash, record []byte) error {
	if pack.GetRecordKind(record) == object.KindBlob {
		return t.AddPlaceholder(hash)
	} else if t.shared == nil {
		return t.writeRecord(hash, record)
	} else if err := t.shared.writeRecord(hash, record); err != nil {
		return err
	}
	return t.AddPlaceholder(hash)
}

// writeRecord flushes after every temporaryFlushCount records, which bounds the memory.
func (t *Temporary) writeRecord(hash object.Hash, record []byte) error {
	mutex := &t.writeMutexes[hash[0]]
	mutex.Lock()
	err := t.WriteRecord(hash, record)
	if mutex.Unlock(); err != nil || t.recordCount.Add(1)%temporaryFlushCount != 0 {
		return t.describeError(err)
	}
	return t.Flush()
}

// Flush is that of Store, with an error that names the directory.
func (t *Temporary) Flush() error { return t.describeError(t.Store.Flush()) }

// Read implements object.Reader.
func (t *Temporary) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if t.shared != nil {
		if found, _ := t.Has(hash); found && !t.shared.IsAbsent(hash) { // The read below reports an error of Has.
			return t.shared.Read(ctx, hash)
		}
	}
	return t.Store.Read(ctx, hash)
}

// describeError keeps only the cause of a failed system call, since the other messages of a Store are about a clone.
func (t *Temporary) describeError(err error) error {
	if cause, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return fmt.Errorf("write temporary files to %s: %s; set TMPDIR to a directory with room for the tree nodes of the history", t.directory, cause.Error())
	}
	return err
}
