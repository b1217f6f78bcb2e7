package download

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// FetchSlices stores the objects of the slices that roots lead to, as far as local lacks their
// commits. It does not check that they form a closure. It skips what is corrupt, and then returns
// failure.ErrCorrupt after storing the rest.
func FetchSlices(ctx context.Context, server *remote.Server, local remote.Local, roots []remote.Link) error {
	fetched := map[lengthlog.ID]bool{}
	for _, id := range server.State.Fetched {
		fetched[id] = true
	}
	var (
		mutex  sync.Mutex
		needed []lengthlog.Slice
	)
	// The extent of a slice is of use even if its header is corrupt.
	addSlice := func(slice lengthlog.Slice) {
		if !fetched[remote.GetSliceID(slice)] {
			mutex.Lock()
			defer mutex.Unlock()
			needed = append(needed, slice)
		}
	}
	hasCommit := newCommitFilter(local, nil)
	walk := sliceWalk{
		isNeeded: func(link remote.Link) bool {
			if link.Commit.IsZero() {
				return !fetched[remote.GetSliceID(link.Slice)]
			}
			return !hasCommit(link)
		},
		visit: func(slice lengthlog.Slice, header *remote.Header) ([]remote.Link, error) {
			addSlice(slice)
			return append(header.Dependencies, header.Skips...), nil
		},
		onCorruption: addSlice,
	}
	progress := fetchProgress{server: server, local: local, startTime: time.Now(), lastSave: time.Now()}
	var corruption error
	for len(roots) > 0 {
		needed = nil
		if err := runWalk(ctx, server, &walk, roots); err != nil {
			return err
		}
		corrupt, extentErr := progress.storeSlices(ctx, needed)
		if err := ignoreCorruption(extentErr); err != nil {
			return cmp.Or(progress.saveSlices(), err)
		}
		substitutes, remaining, err := findSubstitutes(ctx, server, &walk, corrupt)
		if err != nil {
			return err
		}
		if len(remaining) > 0 {
			corruption = cmp.Or(corruption, extentErr)
		}
		roots = substitutes
	}
	return cmp.Or(walk.corruption, corruption)
}

// storeSlices stores the objects of needed, and returns the slices that it could not store whole.
func (p *fetchProgress) storeSlices(
	ctx context.Context, needed []lengthlog.Slice,
) (corrupt []lengthlog.Slice, err error) {
	ranges := make([]remote.FileRange, len(needed))
	var totalBytes int64
	for index, slice := range needed {
		ranges[index] = remote.GetDataRange(slice, slice.DataLength, index)
		totalBytes += slice.DataLength
	}
	isStored := make([]bool, len(needed))
	err = runUnlessSlower(ctx, p.server, totalBytes, func(ctx context.Context) error {
		return readExtents(ctx, p.server, ranges, p.local.Store.WriteRecord, func(extent remote.FileRange) error {
			isStored[extent.Index] = true
			return p.recordStored(needed[extent.Index])
		})
	})
	for index, slice := range needed {
		if !isStored[index] && err != nil {
			corrupt = append(corrupt, slice)
		}
		if !isStored[index] && errors.Is(err, ErrSlowerServer) {
			p.server.ReportProgress(0, -slice.DataLength) // The other server plans its own slices.
		}
	}
	return corrupt, err
}

// newCommitFilter returns a test of whether a link's commit is in the graph or among known.
func newCommitFilter(local remote.Local, known []object.Hash) func(remote.Link) bool {
	isKnown := map[lengthlog.ID]bool{}
	for _, commit := range known {
		isKnown[remote.GetCommitID(commit)] = true
	}
	return func(link remote.Link) bool { return isKnown[link.Commit] || local.Graph.ContainsPrefix(link.Commit[:]) }
}

// fetchProgress records stored slices in ServerState, so that a killed fetch loses at most 2% of what it
// had stored, or a few parts.
type fetchProgress struct {
	server    *remote.Server
	local     remote.Local
	startTime time.Time
	saveMutex sync.Mutex

	mutex                    sync.Mutex
	unsaved                  []lengthlog.ID
	unsavedBytes, totalBytes int64
	lastSave                 time.Time
}

func (p *fetchProgress) recordStored(slice lengthlog.Slice) error {
	interval := p.server.GetPartDuration(p.startTime)
	p.mutex.Lock()
	p.unsaved = append(p.unsaved, remote.GetSliceID(slice))
	p.unsavedBytes += slice.DataLength
	p.totalBytes += slice.DataLength
	isDue := p.unsavedBytes >= max(2*int64(p.server.GetSizes().Part), p.totalBytes/remote.LossDivisor) ||
		time.Since(p.lastSave) > interval
	p.mutex.Unlock()
	if !isDue || !p.saveMutex.TryLock() {
		return nil
	}
	defer p.saveMutex.Unlock()
	return p.saveSlices()
}

// saveSlices records the slices stored so far. Calls must not overlap.
func (p *fetchProgress) saveSlices() error {
	p.mutex.Lock()
	stored := p.unsaved
	p.unsaved, p.unsavedBytes = nil, 0
	p.lastSave = time.Now()
	p.mutex.Unlock()
	if stored == nil {
		return nil
	}
	if err := p.local.Store.Flush(); err != nil {
		return err
	}
	p.server.State.Fetched = append(p.server.State.Fetched, stored...)
	return p.local.SaveState(p.server)
}

// A recordFunc receives a record that decodes to an object with the given hash.
type recordFunc func(hash object.Hash, record []byte) error

// readExtents passes the records of each range to store, and then calls any onComplete, concurrently.
// It reads a corrupt range once more. If that does not help it carries on, and returns the corruption.
func readExtents(
	ctx context.Context, server *remote.Server, ranges []remote.FileRange, store recordFunc, onComplete func(remote.FileRange) error,
) error {
	for _, extent := range ranges {
		server.ReportProgress(0, extent.Length)
	}
	var (
		mutex      sync.Mutex
		corrupt    []remote.FileRange
		corruption error
	)
	// Consecutive slices of one pack are a marker apart. The second attempt reads each by itself, since a
	// bad sector also cuts off the ranges that follow it in a request.
	for _, maxGap := range []int64{remote.MarkerSize, 0} {
		err := server.ReadRanges(ctx, ranges, maxGap, func(extent remote.FileRange, data []byte) error {
			recordCount, isIntact, err := storeRecords(data, store)
			if err != nil {
				return err
			}
			if isIntact && int64(len(data)) == extent.Length {
				server.RecordReceived(recordCount, extent.Length)
				if onComplete == nil {
					return nil
				}
				return onComplete(extent)
			}
			mutex.Lock()
			defer mutex.Unlock()
			corrupt = append(corrupt, extent)
			corruption = failure.Errorf(failure.ErrCorrupt, "the %d bytes at offset %d of %s are corrupt or missing", extent.Length, extent.Offset, extent.Path)
			return nil
		})
		if err != nil || len(corrupt) == 0 {
			return err
		}
		ranges, corrupt = corrupt, nil
	}
	if err := server.CheckRequiredFeatures(ctx); err != nil {
		return err
	}
	if ranges, err := readReplacements(ctx, server, ranges, store, onComplete); err != nil || len(ranges) == 0 {
		return err
	}
	return corruption
}

// storeRecords stores each decodable record of data under the hash of its content (I6). A record
// whose content has changed thus becomes an object that nothing refers to.
func storeRecords(data []byte, store recordFunc) (recordCount int, isIntact bool, err error) {
	var intactLength int
	for entry := range pack.ScanRecords(data) {
		if entry.Hash.IsZero() {
			continue
		}
		if err := store(entry.Hash, data[entry.Offset:][:entry.Length:entry.Length]); err != nil {
			return recordCount, false, err
		}
		recordCount, intactLength = recordCount+1, intactLength+entry.Length
	}
	return recordCount, intactLength == len(data), nil
}
