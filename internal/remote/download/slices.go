package download

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// corruptUploadsError reports corrupt slices that have neither a replacement nor a substitute. It matches
// failure.ErrCorrupt.
type corruptUploadsError struct {
	error
	// commits has, for each of those slices, the commit of the link by which its upload was reached.
	commits []lengthlog.ID
}

func (e *corruptUploadsError) Unwrap() error { return e.error }

// IsUnneededCorruption reports whether err, a result of FetchSlices, concerns only commits outside the history of local,
// or with an accepted loss. An upload can link to such a commit, which a repair does not restore.
func IsUnneededCorruption(err error, local remote.Local) bool {
	var corruption *corruptUploadsError
	isAccepted := map[lengthlog.ID]bool{}
	entries, _ := local.Graph.GetLosses().ListEntries() // without them, the corruption is reported
	for _, entry := range entries {
		isAccepted[remote.GetCommitID(cmp.Or(entry.Commit, entry.Object))] = true
	}
	isNeeded := func(commit lengthlog.ID) bool { return local.Graph.ContainsPrefix(commit[:]) && !isAccepted[commit] }
	return errors.As(err, &corruption) && !slices.ContainsFunc(corruption.commits, isNeeded)
}

// FetchSlices follows the links from roots until it reaches commits that local has, and stores the objects of the
// slices on the way. It does not check that they form a closure. If a corrupt slice has neither a replacement nor a
// substitute, it stores the other slices and returns failure.ErrCorrupt.
func FetchSlices(ctx context.Context, server *remote.Server, local remote.Local, roots []remote.Link) error {
	fetched := map[lengthlog.ID]bool{}
	for _, id := range server.State.Fetched {
		fetched[id] = true
	}
	var (
		mutex  sync.Mutex
		needed []lengthlog.Slice
	)
	addSlice := func(slice lengthlog.Slice) {
		if !fetched[remote.GetSliceID(slice)] {
			mutex.Lock()
			defer mutex.Unlock()
			needed = append(needed, slice)
		}
	}
	var unrestored []lengthlog.Slice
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
		onCorruption: func(slice lengthlog.Slice) {
			unrestored = append(unrestored, slice)
			addSlice(slice) // the extent may be intact although the header is not
		},
	}
	progress := newFetchProgress(server, local, func(stored []lengthlog.ID) error {
		server.State.Fetched = append(server.State.Fetched, stored...)
		return local.SaveState(server)
	})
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
			unrestored = append(unrestored, remaining...)
		}
		roots = substitutes
	}
	if len(unrestored) == 0 {
		return nil
	}
	result := &corruptUploadsError{error: cmp.Or(walk.corruption, corruption)}
	for _, slice := range unrestored {
		result.commits = append(result.commits, walk.links[remote.GetSliceID(slice)].Commit)
	}
	return result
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
			return p.recordStored(needed[extent.Index], extent.Length)
		})
	})
	for index, slice := range needed {
		if !isStored[index] && err != nil {
			corrupt = append(corrupt, slice)
		}
		if !isStored[index] && errors.Is(err, ErrSlowerServer) {
			p.server.ReportProgress(0, -slice.DataLength) // the fetch from the other server adds its own total
		}
	}
	return corrupt, err
}

// newCommitFilter returns a function that reports whether a link's commit is in the graph or among known.
func newCommitFilter(local remote.Local, known []object.Hash) func(remote.Link) bool {
	isKnown := map[lengthlog.ID]bool{}
	for _, commit := range known {
		isKnown[remote.GetCommitID(commit)] = true
	}
	return func(link remote.Link) bool { return isKnown[link.Commit] || local.Graph.ContainsPrefix(link.Commit[:]) }
}

// fetchProgress passes durably stored slices to save, so that an interrupted fetch can resume. It does so
// often enough that a killed fetch repeats at most 2% of its bytes, or a few parts.
type fetchProgress struct {
	server    *remote.Server
	local     remote.Local
	save      func(stored []lengthlog.ID) error
	startTime time.Time
	saveMutex sync.Mutex

	mutex                    sync.Mutex
	unsaved                  []lengthlog.ID
	unsavedBytes, totalBytes int64
	lastSave                 time.Time
}

func newFetchProgress(server *remote.Server, local remote.Local, save func([]lengthlog.ID) error) *fetchProgress {
	return &fetchProgress{server: server, local: local, save: save, startTime: time.Now(), lastSave: time.Now()}
}

func (p *fetchProgress) recordStored(slice lengthlog.Slice, byteCount int64) error {
	interval := p.server.GetPartDuration(p.startTime)
	p.mutex.Lock()
	p.unsaved = append(p.unsaved, remote.GetSliceID(slice))
	p.unsavedBytes += byteCount
	p.totalBytes += byteCount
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
	return p.save(stored)
}
