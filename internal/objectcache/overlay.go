package objectcache

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/staging"
)

// maxOverlaySize bounds the bytes that an overlay holds in memory.
const maxOverlaySize = 192 << 20

// Overlay is a backend.Store that adds objects to another, and never writes to that. In a session without a repository,
// the other is nil. What exceeds maxOverlaySize is stored in a temporary file.
type Overlay struct {
	base    backend.Store
	objects sync.Map // object.Hash to overlayEntry
	deltas  sync.Map // object.Hash to overlayEntry

	mutex                sync.Mutex
	memorySize, fileSize int64
	file                 *staging.TemporaryFile
}

// overlayEntry is the body of an object or the record of a delta. It is in data, or else in file.
type overlayEntry struct {
	kind           object.Kind
	data           []byte
	file           *staging.TemporaryFile
	offset, length int64
}

// NewOverlay returns an empty Overlay on base. The caller must close it.
func NewOverlay(base backend.Store) *Overlay { return &Overlay{base: base} }

// NewBoundedOverlay is NewOverlay without a base, and holds only size bytes in memory.
func NewBoundedOverlay(size int64) *Overlay { return &Overlay{memorySize: maxOverlaySize - size} }

// Close deletes the temporary file.
func (o *Overlay) Close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.file != nil {
		_ = o.file.Close() // its content is not needed
	}
}

func (o *Overlay) storeEntry(entries *sync.Map, hash object.Hash, kind object.Kind, data []byte) (err error) {
	entry := overlayEntry{kind: kind, length: int64(len(data))}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.memorySize+entry.length <= maxOverlaySize {
		o.memorySize, entry.data = o.memorySize+entry.length, bytes.Clone(data)
		entries.Store(hash, entry)
		return nil
	}
	if o.file == nil {
		o.file, err = staging.CreateTemporaryFile(os.TempDir())
	}
	if err == nil {
		_, err = o.file.WriteAt(data, o.fileSize)
	}
	if err != nil {
		return newOverlayFileError(err)
	}
	entry.file, entry.offset, o.fileSize = o.file, o.fileSize, o.fileSize+entry.length
	entries.Store(hash, entry)
	return nil
}

// newOverlayFileError wraps no cause, because callers would take a local fs.ErrNotExist or ENOSPC for a server's.
func newOverlayFileError(cause error) error {
	return fmt.Errorf("cannot use a temporary file for downloaded objects; check TMPDIR: %s", cause.Error())
}

func (e overlayEntry) readData() ([]byte, error) {
	if e.file == nil {
		return e.data, nil
	}
	data := make([]byte, e.length)
	if _, err := e.file.ReadAt(data, e.offset); err != nil {
		return nil, newOverlayFileError(err)
	}
	return data, nil
}

func (o *Overlay) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash := object.ComputeHash(kind, body)
	if _, found := o.objects.Load(hash); found {
		return hash, nil
	}
	return hash, o.storeEntry(&o.objects, hash, kind, body)
}

func (o *Overlay) WriteRecord(hash object.Hash, record []byte) error {
	if !pack.IsDelta(record) {
		return pack.CopyRecord(o, record)
	}
	return o.storeEntry(&o.deltas, hash, object.KindBlob, record)
}

func (o *Overlay) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if value, found := o.objects.Load(hash); found {
		entry := value.(overlayEntry)
		body, err := entry.readData()
		return entry.kind, body, err
	}
	if o.base == nil {
		return 0, nil, object.NewMissingError(hash)
	}
	return o.base.Read(ctx, hash)
}

// Prefetch does nothing, since no backend.Store downloads.
func (o *Overlay) Prefetch(context.Context, []object.Hash) error { return nil }

func (o *Overlay) ReadDelta(hash object.Hash) []byte {
	if value, found := o.deltas.Load(hash); found {
		record, _ := value.(overlayEntry).readData() // an unreadable delta is downloaded again
		return record
	}
	if o.base == nil {
		return nil
	}
	return o.base.ReadDelta(hash)
}

func (o *Overlay) Has(hash object.Hash) (bool, error) {
	if _, found := o.objects.Load(hash); found || o.base == nil {
		return found, nil
	}
	return o.base.Has(hash)
}

func (o *Overlay) AppendRecord(buffer []byte, hash object.Hash) ([]byte, error) {
	if _, found := o.objects.Load(hash); !found {
		return o.base.AppendRecord(buffer, hash)
	}
	kind, body, err := o.Read(context.Background(), hash)
	return pack.AppendRecord(buffer, kind, body), err
}

func (o *Overlay) Flush() error { return nil }
