package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// FetchOptions select what FetchSlices reads.
type FetchOptions struct {
	// IsCommitsOnly leaves out tree nodes and values.
	IsCommitsOnly bool
	// Known are commits at which the walk stops, besides those in the graph.
	Known []object.Hash
	// MaxSliceCount and MaxBytes, if above 0, make a larger fetch fail with ErrWalkLimit.
	MaxSliceCount int
	MaxBytes      int64
}

// FetchSlices stores the objects of the slices that roots lead to, as far as local lacks their
// commits. It does not check that they form a closure. It skips what is damaged, and then returns
// failure.ErrCorrupt after storing the rest.
func (s *Server) FetchSlices(ctx context.Context, local Local, roots []Link, options FetchOptions) error {
	fetched := map[lengthlog.ID]bool{}
	for _, id := range s.Memory.Fetched {
		fetched[id] = true
	}
	hasCommit := local.newCommitFilter(options.Known)
	walked, err := s.WalkSlices(ctx, roots, func(link Link) bool {
		if link.Commit.IsZero() {
			return !fetched[getSliceID(link.Slice)] && (link.HasCommits || !options.IsCommitsOnly)
		}
		return !hasCommit(link)
	}, options.MaxSliceCount)
	if err != nil {
		return err
	}
	damage := findDamage(walked)
	if options.IsCommitsOnly {
		return cmp.Or(s.readCommits(ctx, walked, options.MaxBytes, local.Store.WriteRecord), damage)
	}

	walked = slices.DeleteFunc(walked, func(slice WalkedSlice) bool { return fetched[getSliceID(slice.Slice)] })
	ranges := make([]fileRange, len(walked))
	for index, slice := range walked {
		ranges[index] = getDataRange(slice.Slice, slice.DataLength, index)
	}
	progress := fetchProgress{server: s, local: local, saveSlot: make(chan struct{}, 1)}
	err = s.readExtents(ctx, ranges, local.Store.WriteRecord, func(extent fileRange) error {
		return progress.noteStored(walked[extent.index].Slice)
	})
	if damage != nil && errors.Is(err, failure.ErrCorrupt) {
		return damage
	}
	return cmp.Or(err, damage)
}

// newCommitFilter returns a test of whether a link's commit is in the graph or among known.
func (l Local) newCommitFilter(known []object.Hash) func(Link) bool {
	isKnown := map[lengthlog.ID]bool{}
	for _, commit := range known {
		isKnown[NewLink(lengthlog.Slice{}, commit).Commit] = true
	}
	return func(link Link) bool { return isKnown[link.Commit] || l.Graph.ContainsPrefix(link.Commit[:]) }
}

// getSliceID identifies a slice. Its header digest does not: the headers of parts are alike.
func getSliceID(slice lengthlog.Slice) lengthlog.ID {
	return lengthlog.ComputeDigest(slice.Append(nil))
}

// fetchProgress records stored slices in Memory, so that a killed fetch loses at most 2% of what it
// had stored, or a few parts.
type fetchProgress struct {
	server   *Server
	local    Local
	saveSlot chan struct{}

	mutex                    sync.Mutex
	unsaved                  []lengthlog.ID
	unsavedBytes, totalBytes int64
}

func (p *fetchProgress) noteStored(slice lengthlog.Slice) error {
	p.mutex.Lock()
	p.unsaved = append(p.unsaved, getSliceID(slice))
	p.unsavedBytes, p.totalBytes = p.unsavedBytes+slice.DataLength, p.totalBytes+slice.DataLength
	var stored []lengthlog.ID
	if p.unsavedBytes >= max(2*int64(p.server.environment.Sizes.Part), p.totalBytes/50) {
		select {
		case p.saveSlot <- struct{}{}:
			stored, p.unsaved, p.unsavedBytes = p.unsaved, nil, 0
		default:
		}
	}
	p.mutex.Unlock()
	if stored == nil {
		return nil
	}
	defer func() { <-p.saveSlot }()
	if err := p.local.Store.Flush(); err != nil {
		return err
	}
	p.server.Memory.Fetched = append(p.server.Memory.Fetched, stored...)
	return p.local.SaveMemory(p.server)
}

// A recordFunc receives a record that decodes to an object with the given hash.
type recordFunc func(hash object.Hash, record []byte) error

func (s *Server) readCommits(ctx context.Context, walked []WalkedSlice, maxBytes int64, store recordFunc) error {
	var ranges []fileRange
	var totalBytes int64
	for _, slice := range walked {
		if slice.Header != nil && slice.Header.CommitLength > 0 {
			ranges = append(ranges, getDataRange(slice.Slice, slice.Header.CommitLength, 0))
			totalBytes += slice.Header.CommitLength
		}
	}
	if maxBytes > 0 && totalBytes > maxBytes {
		return ErrWalkLimit
	}
	return s.readExtents(ctx, ranges, store, func(fileRange) error { return nil })
}

// readExtents passes the records of each range to store, and then calls onComplete, concurrently.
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
	for range 2 {
		// Consecutive slices of one pack are a marker apart.
		err := s.readRanges(ctx, ranges, markerSize, func(extent fileRange, data []byte) error {
			recordCount, isIntact, err := storeRecords(data, store)
			if err != nil {
				return err
			}
			if isIntact && int64(len(data)) == extent.length {
				s.noteReceived(recordCount, extent.length)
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
	for isIntact = true; len(data) > 0; {
		var record []byte
		if record, data, err = pack.SplitRecord(data); err != nil {
			return recordCount, false, nil
		}
		kind, body, err := pack.DecodeRecord(record)
		if err != nil {
			isIntact = false
			continue
		}
		if err := store(object.ComputeHash(kind, body), record); err != nil {
			return recordCount, false, err
		}
		recordCount++
	}
	return recordCount, isIntact, nil
}
