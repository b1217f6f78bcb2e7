package worktree

import (
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/value"
)

var errNoDownloadSpace = failure.Errorf(filetree.ErrBatchFull, "the disk of the clone has no room for its value")

// newValueReader returns the reader of the exported values.
func (e *exporter) newValueReader() *segment.Reader {
	if e.options.GetFreeSpace == nil || !e.worktree.Objects.IsLazy() {
		return e.snapshot.NewValueReader()
	}
	reader := &spaceLimitedReader{objects: e.worktree.Objects, getFreeSpace: e.options.GetFreeSpace}
	reader.released.L = &reader.mutex
	return segment.NewReader(reader, e.snapshot.Root)
}

// spaceLimitedReader is an object.Reader that downloads only while there is free space. It measures that, as a stored size is unknown before.
type spaceLimitedReader struct {
	objects      *lazy.Store
	getFreeSpace func() int64
	mutex        sync.Mutex
	// reservedCount is the number of objects that are being downloaded.
	reservedCount int64
	released      sync.Cond
}

// Read implements object.Reader.
func (r *spaceLimitedReader) Read(ctx context.Context, hash Hash) (object.Kind, []byte, error) {
	if err := r.Prefetch(ctx, []Hash{hash}); err != nil {
		return 0, nil, err
	}
	return r.objects.Read(ctx, hash)
}

// Prefetch implements object.Reader.
func (r *spaceLimitedReader) Prefetch(ctx context.Context, hashes []Hash) error {
	absent, err := objectwalk.ListAbsent(r.objects, hashes)
	for err == nil && len(absent) > 0 {
		count := r.reserveObjects(len(absent))
		if count == 0 {
			return errNoDownloadSpace
		}
		absent, err = absent[count:], r.objects.Prefetch(ctx, absent[:count])
		r.mutex.Lock()
		r.reservedCount -= count
		r.released.Broadcast()
		r.mutex.Unlock()
	}
	return err
}

// reserveObjects returns how many of maxCount objects of the largest size fit. It returns 0 only while no other download is running.
func (r *spaceLimitedReader) reserveObjects(maxCount int) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for {
		if count := min(int64(maxCount), r.getFreeSpace()/value.MaxBlobSize-r.reservedCount); count > 0 {
			r.reservedCount += count
			return count
		} else if r.reservedCount == 0 {
			return 0
		}
		r.released.Wait()
	}
}
