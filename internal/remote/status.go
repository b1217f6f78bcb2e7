package remote

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/objectindex"
)

// maxUnindexedTableBytes bounds the object tables that OpenObjectSet holds in memory: about 3 million entries.
const maxUnindexedTableBytes = 128 << 20

// ErrIndexBehind means that too many objects are missing from the object index to compare digests.
var ErrIndexBehind = errors.New("the object index is far behind the length record")

// Usage describes a server's packs and locks.
type Usage struct {
	PackCount      int   `json:"pack_count"`
	CommittedBytes int64 `json:"committed_bytes"`
	// UncommittedBytes belong to pushes that are in progress, or have not been rolled back yet.
	UncommittedBytes int64 `json:"uncommitted_bytes"`
	// MissingBytes are committed, but beyond the ends of their files, in packs of the current epoch.
	MissingBytes int64 `json:"missing_bytes"`
	// LockCount includes StaleLockCount, the locks without progress for the lock timeout.
	LockCount      int `json:"lock_count"`
	StaleLockCount int `json:"stale_lock_count"`
}

// ReadUsage lists the packs and locks. It writes nothing, so it judges the age of a lock by this
// machine's clock, unless the server's is known to be later. The state must have been loaded.
func (s *Server) ReadUsage(ctx context.Context) (usage Usage, err error) {
	state, err := s.Resolve(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return usage, err
	}
	activities, now, err := s.ListActivity(ctx, true)
	if err != nil {
		return usage, err
	}
	if ownTime := s.environment.Now(); ownTime.After(now) {
		now = ownTime
	}
	sizes := map[lengthlog.ID]lengthlog.Lengths{}
	for _, activity := range activities {
		committed := state.Packs[activity.Pack].Lengths
		sizes[activity.Pack] = activity.Sizes
		usage.UncommittedBytes += getExcess(activity.Sizes, committed)
		if usage.LockCount += len(activity.Locks); now.Sub(activity.LastProgress) > s.environment.LockTimeout {
			usage.StaleLockCount += len(activity.Locks)
		}
	}
	for id, pack := range state.Packs {
		if pack.Index > 0 {
			usage.PackCount, usage.CommittedBytes = usage.PackCount+1, usage.CommittedBytes+pack.Data+pack.Index
		}
		if pack.Epoch == s.GetSummary().Position.Epoch {
			usage.MissingBytes += getExcess(pack.Lengths, sizes[id])
		}
	}
	return usage, nil
}

// getExcess returns the number of bytes by which lengths exceed limits.
func getExcess(lengths, limits lengthlog.Lengths) int64 {
	return max(lengths.Data-limits.Data, 0) + max(lengths.Index-limits.Index, 0)
}

// OpenObjectSet returns the set of the committed objects, for a comparison by digests. The state must
// have been loaded.
func (s *Server) OpenObjectSet(ctx context.Context) (objectindex.Set, error) {
	index, err := s.OpenIndex(ctx)
	if err != nil {
		return nil, err
	}
	var (
		cursor     = index.GetCursor()
		records    []lengthlog.Record
		selection  lengthlog.Selection
		tableBytes int64
	)
	err = s.ScanRecords(ctx, getPosition(cursor), -1, func(record *lengthlog.Record) error {
		records = append(records, *record)
		for _, slice := range record.Slices {
			selection.Packs, tableBytes = append(selection.Packs, slice.Pack), tableBytes+slice.TableLength
		}
		if tableBytes > maxUnindexedTableBytes {
			return ErrIndexBehind
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	state, err := s.Resolve(ctx, selection)
	if err != nil {
		return nil, err
	}
	var committed []lengthlog.Slice
	for _, record := range slices.DeleteFunc(records, func(record lengthlog.Record) bool { return !state.HasCommitted(&record) }) {
		committed = append(committed, record.Slices...)
	}
	entries, err := s.ReadTables(ctx, committed)
	return index.NewSet(cursor, entries), err
}
