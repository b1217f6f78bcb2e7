package fetch

import (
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

func (o *Overlay) WriteRecord(_ object.Hash, record []byte) error { return pack.CopyRecord(o, record) }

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
