package upload

import (
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/object"
)

// progressInterval is the time after which a read-back stores its progress, and the duration at which its batches stop
// growing. A shorter read-back stores nothing, and is repeated whole.
const progressInterval = time.Second

// A sessionRunner calls run while it may use the session's view and ServerState.
type sessionRunner func(ctx context.Context, run func() error) error

func runDirectly(_ context.Context, run func() error) error { return run() }

// runWithSession is a sessionRunner for the goroutines of u. It waits for the permit, and for a commit in progress.
func (u *upload) runWithSession(ctx context.Context, run func() error) error {
	if err := u.waitForPermit(ctx); err != nil {
		return err
	}
	select {
	case u.commitSemaphore <- struct{}{}:
		defer func() { <-u.commitSemaphore }()
		return run()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// readResumably passes keys to listFailed in batches, starting with batchSize, and returns all results. It continues
// after the keys that an interrupted push has read.
func (r ReadBack) readResumably(ctx context.Context, runWithSession sessionRunner, keys []object.Hash, batchSize int,
	listFailed func(batch []object.Hash) ([]object.Hash, error),
) (failed []object.Hash, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	count := 0
	err = runWithSession(ctx, func() error {
		stored := r.Server.FindReadProgress(keys)
		count, failed = stored.Count, slices.Clone(stored.Unreadable)
		return nil
	})
	for saveTime, isStored := time.Now(), count > 0; err == nil && count < len(keys); {
		start, batch := time.Now(), keys[count:min(count+batchSize, len(keys))]
		found, listErr := listFailed(batch)
		if listErr != nil {
			return nil, listErr
		}
		count, failed = count+len(batch), append(failed, found...)
		if elapsed := time.Since(start); elapsed < progressInterval/2 {
			batchSize *= 4
		} else if elapsed > 2*progressInterval {
			batchSize = max(batchSize/2, 1)
		}
		if time.Since(saveTime) >= progressInterval || (isStored && count == len(keys)) {
			saveTime, isStored = time.Now(), true
			err = runWithSession(ctx, func() error {
				r.Server.RecordReadProgress(r.Name, keys[:count], failed)
				_ = r.Local.SaveState(r.Server) // a clone whose disk fails must still be able to push
				return nil
			})
		}
	}
	return failed, err
}
