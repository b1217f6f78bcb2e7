package download

import (
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/backend"
)

// A killed download repeats at most flushSize bytes, or those of flushInterval, and the requests that were in flight.
const (
	flushSize     = 32 << 20
	flushInterval = 2 * time.Second
)

// flusher makes the progress of a long download durable. It is safe for concurrent use.
type flusher struct {
	// flush is nil for a cache that is not stored.
	flush func() error
	now   func() time.Time

	mutex          sync.Mutex
	unflushedBytes int64
	lastFlush      time.Time
}

func newFlusher(cache backend.Cache, now func() time.Time) *flusher {
	f := &flusher{now: now, lastFlush: now()}
	if store, isStored := cache.(interface{ Flush() error }); isStored {
		f.flush = store.Flush
	}
	return f
}

// recordStored flushes if that is due.
func (f *flusher) recordStored(byteCount int64) error {
	if f.flush == nil {
		return nil
	}
	f.mutex.Lock()
	f.unflushedBytes += byteCount
	isDue := f.unflushedBytes >= flushSize || f.now().Sub(f.lastFlush) >= flushInterval
	if isDue {
		f.unflushedBytes, f.lastFlush = 0, f.now()
	}
	if f.mutex.Unlock(); !isDue {
		return nil
	} else if err := f.flush(); err != nil {
		return localError{err}
	}
	return nil
}
