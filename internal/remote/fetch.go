package remote

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// FetchSlices stores the objects of the slices that roots lead to, as far as local lacks their
// commits. It does not check that they form a closure. It skips what is damaged, and then returns
// failure.ErrCorrupt after storing the rest.
func (s *Server) FetchSlices(ctx context.Context, local Local, roots []Link) error {
	fetched := map[lengthlog.ID]bool{}
	for _, id := range s.Memory.Fetched {
		fetched[id] = true
	}
	var (
		mutex  sync.Mutex
		needed []lengthlog.Slice
	)
	// The extent of a slice is of use even if its header is damaged.
	addSlice := func(slice lengthlog.Slice) {
		if !fetched[GetSliceID(slice)] {
			mutex.Lock()
			defer mutex.Unlock()
			needed = append(needed, slice)
		}
	}
	hasCommit := local.newCommitFilter(nil)
	walk := sliceWalk{
		isNeeded: func(link Link) bool {
			if link.Commit.IsZero() {
				return !fetched[GetSliceID(link.Slice)]
			}
			return !hasCommit(link)
		},
		visit: func(slice lengthlog.Slice, header *Header) ([]Link, error) {
			addSlice(slice)
			return append(header.Dependencies, header.Skips...), nil
		},
		onDamage: addSlice,
	}
	progress := fetchProgress{server: s, local: local, startTime: time.Now(), lastSave: time.Now()}
	var damage error
	for len(roots) > 0 {
		needed = nil
		if err := s.runWalk(ctx, &walk, roots); err != nil {
			return err
		}
		corrupt, extentErr := progress.storeSlices(ctx, needed)
		if err := ignoreDamage(extentErr); err != nil {
			return cmp.Or(progress.saveSlices(), err)
		}
		substitutes, remaining, err := s.findSubstitutes(ctx, &walk, corrupt)
		if err != nil {
			return err
		}
		if len(remaining) > 0 {
			damage = cmp.Or(damage, extentErr)
		}
		roots = substitutes
	}
	return cmp.Or(walk.damage, damage)
}

// storeSlices stores the objects of needed, and returns the slices that it could not store whole.
func (p *fetchProgress) storeSlices(ctx context.Context, needed []lengthlog.Slice) (corrupt []lengthlog.Slice, err error) {
	ranges := make([]fileRange, len(needed))
	var totalBytes int64
	for index, slice := range needed {
		ranges[index] = getDataRange(slice, slice.DataLength, index)
		totalBytes += slice.DataLength
	}
	isStored := make([]bool, len(needed))
	err = p.server.runUnlessSlower(ctx, totalBytes, func(ctx context.Context) error {
		return p.server.readExtents(ctx, ranges, p.local.Store.WriteRecord, func(extent fileRange) error {
			isStored[extent.index] = true
			return p.noteStored(needed[extent.index])
		})
	})
	for index, slice := range needed {
		if !isStored[index] && err != nil {
			corrupt = append(corrupt, slice)
		}
		if !isStored[index] && errors.Is(err, ErrSlowerServer) {
			p.server.environment.OnProgress(0, -slice.DataLength) // The other server plans its own slices.
		}
	}
	return corrupt, err
}

// newCommitFilter returns a test of whether a link's commit is in the graph or among known.
func (l Local) newCommitFilter(known []object.Hash) func(Link) bool {
	isKnown := map[lengthlog.ID]bool{}
	for _, commit := range known {
		isKnown[GetCommitID(commit)] = true
	}
	return func(link Link) bool { return isKnown[link.Commit] || l.Graph.ContainsPrefix(link.Commit[:]) }
}

// GetSliceID identifies a slice. Its header digest does not: the headers of parts are alike.
func GetSliceID(slice lengthlog.Slice) lengthlog.ID {
	return lengthlog.ComputeDigest(slice.Append(nil))
}

// fetchProgress records stored slices in Memory, so that a killed fetch loses at most 2% of what it
// had stored, or a few parts.
type fetchProgress struct {
	server    *Server
	local     Local
	startTime time.Time
	saveMutex sync.Mutex

	mutex                    sync.Mutex
	unsaved                  []lengthlog.ID
	unsavedBytes, totalBytes int64
	lastSave                 time.Time
}

func (p *fetchProgress) noteStored(slice lengthlog.Slice) error {
	interval := p.server.getPartDuration(p.startTime)
	p.mutex.Lock()
	p.unsaved = append(p.unsaved, GetSliceID(slice))
	p.unsavedBytes += slice.DataLength
	p.totalBytes += slice.DataLength
	isDue := p.unsavedBytes >= max(2*int64(p.server.environment.Sizes.Part), p.totalBytes/lossDivisor) ||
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
	p.server.Memory.Fetched = append(p.server.Memory.Fetched, stored...)
	return p.local.SaveMemory(p.server)
}

// A recordFunc receives a record that decodes to an object with the given hash.
type recordFunc func(hash object.Hash, record []byte) error

// readExtents passes the records of each range to store, and then calls any onComplete, concurrently.
// It reads a damaged range once more. If that does not help it carries on, and returns the damage.
func (s *Server) readExtents(ctx context.Context, ranges []fileRange, store recordFunc, onComplete func(fileRange) error) error {
	for _, extent := range ranges {
		s.environment.OnProgress(0, extent.length)
	}
	var (
		mutex   sync.Mutex
		damaged []fileRange
		damage  error
	)
	// Consecutive slices of one pack are a marker apart. The second attempt reads each by itself, since a
	// bad sector also cuts off the ranges that follow it in a request.
	for _, maxGap := range []int64{markerSize, 0} {
		err := s.readRanges(ctx, ranges, maxGap, func(extent fileRange, data []byte) error {
			recordCount, isIntact, err := storeRecords(data, store)
			if err != nil {
				return err
			}
			if isIntact && int64(len(data)) == extent.length {
				s.noteReceived(recordCount, extent.length)
				if onComplete == nil {
					return nil
				}
				return onComplete(extent)
			}
			mutex.Lock()
			defer mutex.Unlock()
			damaged = append(damaged, extent)
			damage = failure.Errorf(failure.ErrCorrupt, "the %d bytes at offset %d of %s are damaged or missing", extent.length, extent.offset, extent.path)
			return nil
		})
		if err != nil || len(damaged) == 0 {
			return err
		}
		ranges, damaged = damaged, nil
	}
	if ranges, err := s.readReplacements(ctx, ranges, store, onComplete); err != nil || len(ranges) == 0 {
		return err
	}
	return damage
}

func (s *Server) noteReceived(objectCount int, byteCount int64) {
	s.objectCount.Add(int64(objectCount))
	s.dataBytes.Add(byteCount)
	s.receivedDataBytes.Add(byteCount)
	s.environment.OnProgress(byteCount, 0)
}

// storeRecords stores each decodable record of data under the hash of its content (I6). A record
// whose content has changed thus becomes an object that nothing refers to.
func storeRecords(data []byte, store recordFunc) (recordCount int, isIntact bool, err error) {
	var intactLength int
	for entry := range scanRecords(data) {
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

// scanRecords yields the records at the start of data, up to one that cannot be delimited. A record
// that cannot be decoded has a zero hash.
func scanRecords(data []byte) iter.Seq[pack.Entry] {
	return func(yield func(pack.Entry) bool) {
		for offset := 0; offset < len(data); {
			record, _, err := pack.SplitRecord(data[offset:])
			if err != nil {
				return
			}
			entry := pack.Entry{Offset: int64(offset), Length: len(record)}
			if kind, body, err := pack.DecodeRecord(record); err == nil {
				entry.Hash = object.ComputeHash(kind, body)
			}
			if offset += len(record); !yield(entry) {
				return
			}
		}
	}
}
