package download

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// CommitProgress is the state from which FetchCommits continues an interrupted call, also one with other roots.
type CommitProgress struct {
	// Stored identifies the slices whose commits are stored durably.
	Stored []lengthlog.ID `json:",omitempty"`
	// Pending are the needed links from those slices to others.
	Pending []remote.Link `json:",omitempty"`
}

// commitTracker maintains the CommitProgress of a walk. It is safe for concurrent use.
type commitTracker struct {
	// progress is nil without CommitOptions.SaveProgress.
	progress *fetchProgress

	mutex    sync.Mutex
	isStored map[lengthlog.ID]bool
	pending  map[lengthlog.ID]remote.Link
	// unsavedLinks has the links of each visited slice that is not in isStored.
	unsavedLinks map[lengthlog.ID][]remote.Link
}

// newCommitTracker returns a tracker that starts from options.Progress, and keeps the links that isNeeded accepts.
func newCommitTracker(server *remote.Server, local remote.Local, options CommitOptions, isNeeded func(remote.Link) bool) *commitTracker {
	t := &commitTracker{
		isStored: map[lengthlog.ID]bool{}, pending: map[lengthlog.ID]remote.Link{}, unsavedLinks: map[lengthlog.ID][]remote.Link{},
	}
	for _, id := range options.Progress.Stored {
		t.isStored[id] = true
	}
	for _, link := range options.Progress.Pending {
		t.pending[remote.GetSliceID(link.Slice)] = link
	}
	if options.SaveProgress != nil {
		t.progress = newFetchProgress(server, local, func(stored []lengthlog.ID) error {
			options.SaveProgress(t.addStored(stored, isNeeded))
			return nil
		})
	}
	return t
}

// addStored adds slices whose commits have become durable, and returns the progress.
func (t *commitTracker) addStored(stored []lengthlog.ID, isNeeded func(remote.Link) bool) CommitProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range stored {
		for _, link := range t.unsavedLinks[id] {
			t.pending[remote.GetSliceID(link.Slice)] = link
		}
		t.isStored[id] = true
		delete(t.unsavedLinks, id)
	}
	maps.DeleteFunc(t.pending, func(id lengthlog.ID, link remote.Link) bool { return t.isStored[id] || !isNeeded(link) })
	progress := CommitProgress{Stored: slices.SortedFunc(maps.Keys(t.isStored), lengthlog.ID.Compare)}
	for _, id := range slices.SortedFunc(maps.Keys(t.pending), lengthlog.ID.Compare) {
		progress.Pending = append(progress.Pending, t.pending[id])
	}
	return progress
}

func (t *commitTracker) hasSlice(slice lengthlog.Slice) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.isStored) > 0 && t.isStored[remote.GetSliceID(slice)]
}

// recordLinks records the links that the walk follows from slice. It precedes recordStored.
func (t *commitTracker) recordLinks(slice lengthlog.Slice, links []remote.Link) {
	if t.progress != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.unsavedLinks[remote.GetSliceID(slice)] = links
	}
}

// recordStored records that all commits of slice are stored, after a read of byteCount bytes.
func (t *commitTracker) recordStored(slice lengthlog.Slice, byteCount int64) error {
	if t.progress == nil {
		return nil
	}
	return t.progress.recordStored(slice, byteCount)
}

// storeExtents is readExtents for extents whose Index selects one of extentSlices. Concurrent reads share the link and end
// together, so it reads in batches of half a part, or of a quarter of the bytes read so far.
func (t *commitTracker) storeExtents(
	ctx context.Context, server *remote.Server, extents []remote.FileRange, extentSlices []lengthlog.Slice, store recordFunc,
) (corruption error) {
	if t.progress == nil {
		return readExtents(ctx, server, extents, store, nil)
	}
	for readBytes := int64(0); len(extents) > 0; {
		count, batchEnd := 0, readBytes+max(int64(server.GetSizes().Part/2), readBytes/4, 1)
		for ; count < len(extents) && readBytes < batchEnd; count++ {
			readBytes += extents[count].Length
		}
		err := readExtents(ctx, server, extents[:count], store, func(extent remote.FileRange) error {
			return t.recordStored(extentSlices[extent.Index], extent.Length)
		})
		if ignoreCorruption(err) != nil {
			return err
		}
		extents, corruption = extents[count:], cmp.Or(corruption, err)
	}
	return corruption
}

// finishWalk saves the progress, unless the walk has succeeded before the first save was due.
func (t *commitTracker) finishWalk(walkErr error) error {
	if t.progress == nil || (walkErr == nil && len(t.isStored) == 0) {
		return nil
	}
	return t.progress.saveSlices()
}
