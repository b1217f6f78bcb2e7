package mirror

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

// overlay is a remote.Store that adds objects in memory to another, and never writes to that. In a session
// without a repository, the other is nil.
type overlay struct {
	object.Memory
	base      remote.Store
	hashes    sync.Map
	byteCount atomic.Int64
}

func newOverlay(base remote.Store) *overlay {
	return &overlay{Memory: object.Memory{Base: base}, base: base}
}

func (o *overlay) Write(kind object.Kind, body []byte) (object.Hash, error) {
	if o.byteCount.Add(int64(len(body))) > maxOverlaySize {
		return object.Hash{}, errOverlayFull
	}
	hash, err := o.Memory.Write(kind, body)
	o.hashes.Store(hash, nil)
	return hash, err
}

func (o *overlay) WriteRecord(_ object.Hash, record []byte) error { return pack.CopyRecord(o, record) }

func (o *overlay) Has(hash object.Hash) (bool, error) {
	if _, found := o.hashes.Load(hash); found || o.base == nil {
		return found, nil
	}
	return o.base.Has(hash)
}

func (o *overlay) AppendRecord(buffer []byte, hash object.Hash) ([]byte, error) {
	if _, found := o.hashes.Load(hash); !found {
		return o.base.AppendRecord(buffer, hash)
	}
	kind, body, err := o.Read(context.Background(), hash)
	return pack.AppendRecord(buffer, kind, body), err
}

func (o *overlay) Flush() error { return nil }
