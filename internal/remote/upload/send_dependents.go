package upload

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// A push sends or reads back every byte of each value that it changes. A dependent is an object that an upload can omit,
// or send as a delta, only if the server has an intact copy of an older object. Reading that copy moves as many bytes as
// sending the dependent whole, and also takes a lookup. So an upload reads only if that saves the server enough space.

const (
	// A dependent is always sent whole if its record is shorter than remote.Sizes.ReadBack over recordSizeDivisor. By
	// default that is 4 KiB, about what the lookup of one more object reads.
	recordSizeDivisor = 32
	// maxQueuedDeltaBytes bounds the delta records in a dependentQueue.
	maxQueuedDeltaBytes = 16 << 20
)

// errUnreadablePath makes a step start again without reuse paths.
var errUnreadablePath = errors.New("the server has no intact copy of a member of a reuse path")

// dependentQueue holds the dependents of one step until it is known how to send them.
type dependentQueue struct {
	*sender
	selector *reuseSelector
	send     func(unsentObject) error
	queued   []unsentObject
	// standaloneBytes is the size of the standalone records of all dependents so far, and deltaBytes that of the deltas
	// in queued.
	standaloneBytes, deltaBytes int
}

// addObject sends next, at the latest during the next call of flushQueue.
func (q *dependentQueue) addObject(ctx context.Context, next unsentObject) error {
	if next.required.IsZero() {
		return q.send(next)
	}
	minTotalSize := q.upload.server.GetSizes().ReadBack
	size := minTotalSize // a clone that lacks an intact record would have to download it anyway
	if record, err := q.upload.local.Store.AppendRecord(nil, next.hash); err == nil {
		size = len(record)
	}
	if size < minTotalSize/recordSizeDivisor {
		return q.send(unsentObject{hash: next.hash, kind: next.kind})
	}
	q.queued = append(q.queued, next)
	q.standaloneBytes, q.deltaBytes = q.standaloneBytes+size, q.deltaBytes+len(next.deltaRecord)
	if len(q.queued) < readBackBatchSize && q.deltaBytes < maxQueuedDeltaBytes {
		return nil
	}
	return q.flushQueue(ctx)
}

// flushQueue omits each queued object, or sends its delta, if it has read back the required object. It sends the others whole.
func (q *dependentQueue) flushQueue(ctx context.Context) error {
	queued := q.queued
	q.queued, q.deltaBytes = nil, 0
	isReadable := map[object.Hash]bool{}
	if len(queued) > 0 && q.standaloneBytes >= q.upload.server.GetSizes().ReadBack {
		var required []object.Hash
		for _, next := range queued {
			isReadable[next.required], required = true, append(required, next.required)
		}
		unreadable, err := q.listUnreadable(ctx, required)
		if err != nil {
			return err
		}
		for _, hash := range unreadable {
			delete(isReadable, hash)
		}
		var lostBases []object.Hash
		for _, next := range queued {
			if next.required != next.hash && !isReadable[next.required] {
				lostBases = append(lostBases, next.required)
			}
		}
		q.readBack.OnUnreadable(lostBases)
	}
	for _, next := range queued {
		var err error
		switch {
		case !isReadable[next.required]:
			err = q.send(unsentObject{hash: next.hash, kind: next.kind})
		case next.deltaRecord != nil:
			err = q.send(next)
		case next.isReused:
			q.selector.needsPaths = true
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkPaths follows the last flushQueue. It drops the reuse paths if the upload omits nothing by them. Otherwise it reads
// back their members, without which the closure check would reject commits.
func (q *dependentQueue) checkPaths(ctx context.Context, commits []object.Hash) error {
	if !q.selector.needsPaths {
		clear(q.selector.paths)
		return nil
	}
	members := map[object.Hash]bool{}
	for _, path := range q.selector.paths {
		for _, member := range path {
			if !q.covered.contains(member) {
				members[member] = true
			}
		}
	}
	for _, commit := range commits {
		delete(members, commit)
	}
	unreadable, err := q.listUnreadable(ctx, slices.SortedFunc(maps.Keys(members), object.Hash.Compare))
	if err == nil && len(unreadable) > 0 {
		q.readBack.OnUnreadable(unreadable)
		return errUnreadablePath
	}
	return err
}

// listUnreadable is objectCheck.listUnreadable. It waits for the permit unless hashes is empty.
func (s *sender) listUnreadable(ctx context.Context, hashes []object.Hash) ([]object.Hash, error) {
	if len(hashes) == 0 {
		return nil, nil
	}
	if err := s.ensureCheck(ctx); err != nil {
		return nil, err
	}
	return s.check.listUnreadable(ctx, sliceutil.RemoveDuplicates(hashes), nil)
}

// ensureCheck sets s.check if that is nil.
func (s *sender) ensureCheck(ctx context.Context) error {
	if s.check != nil {
		return nil
	}
	return s.upload.runWithSession(ctx, func() (err error) {
		s.check, err = s.readBack.newObjectCheck(ctx, s.upload.runWithSession)
		return err
	})
}

// coveredSet holds objects that the server can return once the transfer is committed. It forgets them at maxSentCount.
type coveredSet map[shortHash]struct{}

func (c coveredSet) contains(hash object.Hash) bool {
	_, found := c[shortHash(hash[:])]
	return found
}

func (c coveredSet) addHash(hash object.Hash) {
	if len(c) == maxSentCount {
		clear(c)
	}
	c[shortHash(hash[:])] = struct{}{}
}
