package objectcache

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

const (
	// maxOverlaySize bounds the bytes that an overlay holds in memory.
	maxOverlaySize = 192 << 20
	// entryOverhead is the memory of an entry beside its data.
	entryOverhead = 160
)

// Overlay is a backend.Store that adds objects to another, and never writes to that. In a session without a repository,
// the other is nil. What exceeds maxOverlaySize is stored in a temporary file.
type Overlay struct {
	base    backend.Store
	objects sync.Map // object.Hash to overlayEntry
	deltas  sync.Map // object.Hash to overlayEntry

	mutex      sync.Mutex
	memorySize int64
	spilled    spillFile
}

// overlayEntry is the body of an object or the record of a delta.
type overlayEntry struct {
	kind object.Kind
	data []byte
}

// NewOverlay returns an empty Overlay on base. The caller must close it.
func NewOverlay(base backend.Store) *Overlay { return &Overlay{base: base} }

// NewBoundedOverlay is NewOverlay without a base, and holds only size bytes in memory.
func NewBoundedOverlay(size int64) *Overlay { return &Overlay{memorySize: maxOverlaySize - size} }

// Close deletes the temporary file.
func (o *Overlay) Close() { o.spilled.close() }

// GetMemorySize returns the bytes that an overlay of NewOverlay holds in memory.
func (o *Overlay) GetMemorySize() int64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.memorySize
}

// GetFileSize returns the length of the temporary file.
func (o *Overlay) GetFileSize() int64 { return o.spilled.getSize() }

func (o *Overlay) getEntries(isDelta bool) *sync.Map {
	if isDelta {
		return &o.deltas
	}
	return &o.objects
}

func (o *Overlay) storeEntry(hash object.Hash, isDelta bool, kind object.Kind, data []byte) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if size := int64(len(data)) + entryOverhead; o.memorySize+size <= maxOverlaySize && o.spilled.getSize() == 0 {
		o.memorySize += size
		o.getEntries(isDelta).Store(hash, overlayEntry{kind, bytes.Clone(data)})
		return nil
	}
	err := o.spilled.addEntry(newSpillKey(hash, isDelta), kind, data)
	if err == nil && isDelta { // It replaces an earlier record, which may have been wrong.
		o.deltas.Delete(hash)
	}
	return err
}

func (o *Overlay) readEntry(hash object.Hash, isDelta bool) (_ overlayEntry, found bool, _ error) {
	if value, found := o.getEntries(isDelta).Load(hash); found {
		return value.(overlayEntry), true, nil
	}
	return o.spilled.readEntry(newSpillKey(hash, isDelta))
}

// hasOwnObject ignores the base.
func (o *Overlay) hasOwnObject(hash object.Hash) (bool, error) {
	if _, found := o.objects.Load(hash); found {
		return true, nil
	}
	_, found, err := o.spilled.findEntry(newSpillKey(hash, false))
	return found, err
}

// newOverlayFileError wraps no cause, because callers would take a local fs.ErrNotExist or ENOSPC for a server's.
func newOverlayFileError(cause error) error {
	return fmt.Errorf("cannot use a temporary file for downloaded objects; check TMPDIR: %s", cause.Error())
}

func (o *Overlay) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash := object.ComputeHash(kind, body)
	if found, err := o.hasOwnObject(hash); found || err != nil {
		return hash, err
	}
	return hash, o.storeEntry(hash, false, kind, body)
}

func (o *Overlay) WriteRecord(hash object.Hash, record []byte) error {
	if !pack.IsDelta(record) {
		return pack.CopyRecord(o, record)
	}
	return o.storeEntry(hash, true, object.KindBlob, record)
}

func (o *Overlay) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if entry, found, err := o.readEntry(hash, false); found || err != nil {
		return entry.kind, entry.data, err
	}
	if o.base == nil {
		return 0, nil, object.NewMissingError(hash)
	}
	return o.base.Read(ctx, hash)
}

// Prefetch does nothing, since no backend.Store downloads.
func (o *Overlay) Prefetch(context.Context, []object.Hash) error { return nil }

func (o *Overlay) ReadDelta(hash object.Hash) []byte {
	if entry, found, _ := o.readEntry(hash, true); found { // an unreadable delta is downloaded again
		return entry.data
	}
	if o.base == nil {
		return nil
	}
	return o.base.ReadDelta(hash)
}

func (o *Overlay) Has(hash object.Hash) (bool, error) {
	if found, err := o.hasOwnObject(hash); found || err != nil || o.base == nil {
		return found, err
	}
	return o.base.Has(hash)
}

func (o *Overlay) AppendRecord(buffer []byte, hash object.Hash) ([]byte, error) {
	if found, err := o.hasOwnObject(hash); !found && err == nil {
		return o.base.AppendRecord(buffer, hash)
	}
	kind, body, err := o.Read(context.Background(), hash)
	return pack.AppendRecord(buffer, kind, body), err
}

func (o *Overlay) Flush() error { return nil }
