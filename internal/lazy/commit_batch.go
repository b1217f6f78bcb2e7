package lazy

import (
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
)

const (
	// prefetchAddedObjects takes commitBatchSize commits, and downloads at most maxLevelCount levels of their trees.
	commitBatchSize = 1024
	maxLevelCount   = 8
	// maxAbsentCount ends the walk of a large commit, which downloads in bulk by itself.
	maxAbsentCount = 64
)

// absenceRecorder is an object.Reader that records the objects that its cache lacks, and never downloads.
type absenceRecorder struct {
	cache  downloadCache
	mutex  sync.Mutex
	absent []object.Hash
}

func (r *absenceRecorder) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if err := r.Prefetch(ctx, []object.Hash{hash}); err != nil {
		return 0, nil, err
	}
	return r.cache.Read(ctx, hash)
}

func (r *absenceRecorder) Prefetch(_ context.Context, hashes []object.Hash) error {
	absent, err := objectwalk.ListAbsent(r.cache, hashes)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.absent = append(r.absent, absent...); len(r.absent) > maxAbsentCount {
		r.absent = r.absent[:maxAbsentCount]
		return object.ErrMissing
	}
	return err
}

// prefetchAddedObjects downloads what small commits add to their parents, with one download for each level of all their
// trees. It reports no error, since the walk of each commit that follows does.
func (s *Store) prefetchAddedObjects(ctx context.Context, commits []object.Hash) {
	for range maxLevelCount {
		var absent []object.Hash
		for _, commit := range commits {
			recorder := &absenceRecorder{cache: downloadCache{s}}
			_ = objectwalk.WalkCommit(ctx, recorder, commit, func(hash object.Hash, _ object.Kind) error {
				return recorder.Prefetch(ctx, []object.Hash{hash})
			})
			absent = append(absent, recorder.absent...)
		}
		if len(absent) == 0 || s.Prefetch(ctx, absent) != nil {
			return
		}
	}
}
