package fetch

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// maxOverlaySize bounds the bytes of the objects in an overlay.
const maxOverlaySize = 192 << 20

var errOverlayFull = errors.New("the objects exceed the memory limit of an overlay")

// Overlay is a remote.Store that adds objects in memory to another, and never writes to that. In a session
// without a repository, the other is nil.
type Overlay struct {
	object.Memory
	base      remote.Store
	hashes    sync.Map
	deltas    sync.Map // object.Hash to []byte
	byteCount atomic.Int64
}

// NewOverlay returns an empty Overlay on base.
func NewOverlay(base remote.Store) *Overlay {
	return &Overlay{Memory: object.Memory{Base: base}, base: base}
}

func (o *Overlay) Write(kind object.Kind, body []byte) (object.Hash, error) {
	if o.byteCount.Add(int64(len(body))) > maxOverlaySize {
		return object.Hash{}, errOverlayFull
	}
	hash, err := o.Memory.Write(kind, body)
	o.hashes.Store(hash, nil)
	return hash, err
}

func (o *Overlay) WriteRecord(hash object.Hash, record []byte) error {
	if !pack.IsDelta(record) {
		return pack.CopyRecord(o, record)
	}
	if o.byteCount.Add(int64(len(record))) > maxOverlaySize {
		return errOverlayFull
	}
	o.deltas.Store(hash, bytes.Clone(record))
	return nil
}

func (o *Overlay) ReadDelta(hash object.Hash) []byte {
	if record, found := o.deltas.Load(hash); found {
		return record.([]byte)
	}
	if o.base == nil {
		return nil
	}
	return o.base.ReadDelta(hash)
}

func (o *Overlay) Has(hash object.Hash) (bool, error) {
	if _, found := o.hashes.Load(hash); found || o.base == nil {
		return found, nil
	}
	return o.base.Has(hash)
}

func (o *Overlay) AppendRecord(buffer []byte, hash object.Hash) ([]byte, error) {
	if _, found := o.hashes.Load(hash); !found {
		return o.base.AppendRecord(buffer, hash)
	}
	kind, body, err := o.Read(context.Background(), hash)
	return pack.AppendRecord(buffer, kind, body), err
}

func (o *Overlay) Flush() error { return nil }
