package local

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// closeTimeout bounds the wait of Close for system calls that their callers have abandoned.
const closeTimeout = time.Second

// Interruptible is a transport whose operations return once their context is done, also if the disk hangs. The
// system call continues, and may take effect later, as a request that is in transit does.
type Interruptible struct {
	directory transport.Transport

	mutex        sync.Mutex
	runningCalls map[chan struct{}]bool
}

var _ transport.Transport = (*Interruptible)(nil)

// NewInterruptible returns an Interruptible on directory.
func NewInterruptible(directory transport.Transport) *Interruptible {
	return &Interruptible{directory: directory, runningCalls: map[chan struct{}]bool{}}
}

// runCall runs call in another goroutine, and waits for it until ctx is done.
func runCall[T any](ctx context.Context, t *Interruptible, call func() (T, error)) (zero T, _ error) {
	var result T
	var err error
	hasEnded := make(chan struct{})
	t.mutex.Lock()
	t.runningCalls[hasEnded] = true
	t.mutex.Unlock()
	go func() {
		result, err = call()
		t.mutex.Lock()
		delete(t.runningCalls, hasEnded)
		t.mutex.Unlock()
		close(hasEnded)
	}()
	select {
	case <-hasEnded:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func (t *Interruptible) runWrite(ctx context.Context, write func() error) error {
	_, err := runCall(ctx, t, func() (struct{}, error) { return struct{}{}, write() })
	return err
}

// List implements transport.Transport.
func (t *Interruptible) List(ctx context.Context, name string) ([]transport.FileInfo, error) {
	return runCall(ctx, t, func() ([]transport.FileInfo, error) { return t.directory.List(ctx, name) })
}

// Stat implements transport.Transport.
func (t *Interruptible) Stat(ctx context.Context, name string) (transport.FileInfo, error) {
	return runCall(ctx, t, func() (transport.FileInfo, error) { return t.directory.Stat(ctx, name) })
}

// Read implements transport.Transport.
func (t *Interruptible) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return runCall(ctx, t, func() ([]byte, error) { return t.directory.Read(ctx, name, offset, length) })
}

// Append implements transport.Transport.
func (t *Interruptible) Append(ctx context.Context, name string, data []byte) error {
	data = bytes.Clone(data) // The caller may reuse data after a cancellation.
	return t.runWrite(ctx, func() error { return t.directory.Append(ctx, name, data) })
}

// Replace implements transport.Transport.
func (t *Interruptible) Replace(ctx context.Context, name string, data []byte) error {
	data = bytes.Clone(data)
	return t.runWrite(ctx, func() error { return t.directory.Replace(ctx, name, data) })
}

// Mkdir implements transport.Transport.
func (t *Interruptible) Mkdir(ctx context.Context, name string) error {
	return t.runWrite(ctx, func() error { return t.directory.Mkdir(ctx, name) })
}

// Truncate implements transport.Transport.
func (t *Interruptible) Truncate(ctx context.Context, name string, size int64) error {
	return t.runWrite(ctx, func() error { return t.directory.Truncate(ctx, name, size) })
}

// Delete implements transport.Transport.
func (t *Interruptible) Delete(ctx context.Context, name string) error {
	return t.runWrite(ctx, func() error { return t.directory.Delete(ctx, name) })
}

// Close implements transport.Transport. It waits up to closeTimeout for the abandoned calls.
func (t *Interruptible) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	t.mutex.Lock()
	calls := slices.Collect(maps.Keys(t.runningCalls))
	t.mutex.Unlock()
	for _, hasEnded := range calls {
		select {
		case <-hasEnded:
		case <-ctx.Done():
		}
	}
	return t.directory.Close()
}

// ReadSpace implements transport.SpaceReader.
func (t *Interruptible) ReadSpace(ctx context.Context) (transport.Space, error) {
	reader, isReader := t.directory.(transport.SpaceReader)
	if !isReader {
		return transport.Space{}, nil
	}
	return runCall(ctx, t, func() (transport.Space, error) { return reader.ReadSpace(ctx) })
}
