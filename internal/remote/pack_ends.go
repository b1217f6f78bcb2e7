package remote

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/pack"
)

// An append can extend a short file beyond its committed length, and its writer may be killed before it notices the loss.
// The sizes are then plausible, but the last committed bytes are wrong. So those are hashed in each pack with an unfinished
// push. Packs of earlier epochs are left to the scrub, since a repair restores their content elsewhere and keeps the files.

// maxRollbackScanLength bounds the search of a push or a step for the last entry of a pack.
const maxRollbackScanLength = 4 << 20

// CheckPackEnds returns a *LossError if the last committed bytes of a pack with an unfinished push are corrupt.
func (s *Server) CheckPackEnds(ctx context.Context) error {
	packInfos, _, err := s.ListPackFiles(ctx, true)
	if err != nil {
		return err
	}
	return s.checkUnfinishedPacks(ctx, packInfos)
}

// checkUnfinishedPacks calls hashPackEnds for those of packInfos that have a lock or uncommitted bytes.
func (s *Server) checkUnfinishedPacks(ctx context.Context, packInfos []*PackFileInfo) error {
	state, err := s.Resolve(ctx, lengthlog.Selection{AllPacks: true})
	if err != nil {
		return err
	}
	var ids []lengthlog.ID
	for _, packInfo := range packInfos {
		if len(packInfo.Locks) > 0 || !state.Packs[packInfo.Pack].Covers(packInfo.Sizes) {
			ids = append(ids, packInfo.Pack)
		}
	}
	corruptPaths, _, err := s.hashPackEnds(ctx, ids, math.MaxInt64)
	if len(corruptPaths) > 0 {
		return newPackEndError(slices.Min(slices.Collect(maps.Values(corruptPaths))))
	}
	return err
}

// checkSealedPackEnds calls hashPackEnds before a rollback removes the locks or the uncommitted bytes of sealed. A pack
// that is corrupt, or beyond the search, keeps those bytes, so that it is still checked later.
func (s *Server) checkSealedPackEnds(ctx context.Context, sealed []*sealedPack) error {
	var ids []lengthlog.ID
	for _, next := range sealed {
		// Without a permitted replay the uncommitted bytes stay.
		mayReplay := s.mayReplayFrom(next.stored.RecordOffset) || s.mayReplayFrom(0)
		if next.needsTruncation() || (len(next.LockNames) > 0 && mayReplay) {
			ids = append(ids, next.ID)
		}
	}
	maxScanLength := int64(maxRollbackScanLength)
	if s.replaysBeforeTruncation {
		maxScanLength = math.MaxInt64
	}
	corruptPaths, unchecked, err := s.hashPackEnds(ctx, ids, maxScanLength)
	for _, next := range sealed {
		path, isCorrupt := corruptPaths[next.ID]
		if isCorrupt {
			s.Warnf("%v", newPackEndError(path))
		}
		if _, isUnchecked := unchecked[next.ID]; isUnchecked || isCorrupt {
			next.truncations = nil
		}
	}
	return err
}

// newPackEndError returns a loss that sets no stale flag, since bit rot gives the same bytes, and a scrub restores them.
func newPackEndError(path string) error {
	return &LossError{Cause: fmt.Errorf("the last committed bytes of %s are corrupt or have been replaced", path), IsVisibleToAll: true}
}

// hashPackEnds returns, for those of ids whose last committed table or record is corrupt, the path of that file. unchecked
// has the packs whose last entry precedes the checkpoint by more than maxScanLength. A stale server is not checked.
func (s *Server) hashPackEnds(
	ctx context.Context, ids []lengthlog.ID, maxScanLength int64,
) (corruptPaths map[lengthlog.ID]string, unchecked PackLengths, err error) {
	if len(ids) == 0 || s.IsStale() {
		return nil, nil, nil
	}
	state, err := s.Resolve(ctx, lengthlog.Selection{Packs: ids})
	if err != nil {
		return nil, nil, err
	}
	committed := PackLengths{}
	for _, id := range ids {
		if current := state.Packs[id]; current.Epoch == state.position.Epoch && current.Index > 0 {
			committed[id] = current.Lengths
		}
	}
	lastSlices, err := s.takeLastSlices(ctx, committed, maxScanLength)
	if err != nil {
		return nil, nil, err
	}
	if s.GetBaseOffset() > maxScanLength {
		unchecked = committed
	}
	corruptPaths, err = s.checkLastSlices(ctx, lastSlices, ids)
	return corruptPaths, unchecked, err
}

// checkLastSlices is findCorruptEnds by pack, for those of lastSlices that are still committed. ids includes their packs.
func (s *Server) checkLastSlices(ctx context.Context, lastSlices []lengthlog.Slice, ids []lengthlog.ID) (map[lengthlog.ID]string, error) {
	paths, err := s.findCorruptEnds(ctx, lastSlices)
	if err != nil || cmp.Or(paths...) == "" {
		return nil, err
	}
	// A power loss may have removed a provisional entry, whose slice a rollback has then truncated.
	if err := s.Refresh(ctx); err != nil {
		return nil, err
	}
	state, err := s.Resolve(ctx, lengthlog.Selection{Packs: ids})
	if err != nil {
		return nil, err
	}
	corruptPaths := map[lengthlog.ID]string{}
	for index, slice := range lastSlices {
		current := state.Packs[slice.Pack]
		if paths[index] != "" && current.Epoch == state.position.Epoch && current.Covers(slice.GetLengths()) {
			corruptPaths[slice.Pack] = paths[index]
		}
	}
	return corruptPaths, nil
}

// takeLastSlices returns the slices that end at the lengths in packs, and deletes their packs from packs. It reads the
// length record backwards, to about maxScanLength before the checkpoint.
func (s *Server) takeLastSlices(ctx context.Context, packs PackLengths, maxScanLength int64) (lastSlices []lengthlog.Slice, err error) {
	const firstWindow = 32 << 10
	minOffset := max(s.GetBaseOffset()-maxScanLength, 0)
	scan := BackwardScan{ScannedOffset: s.GetBaseOffset(), Window: firstWindow}
	for records := s.GetRecords(); err == nil; records, err = scan.ReadWindow(ctx, s) {
		for _, record := range slices.Backward(records) {
			for _, slice := range record.Slices {
				if lengths, found := packs[slice.Pack]; found && lengths == slice.GetLengths() {
					lastSlices = append(lastSlices, slice)
					delete(packs, slice.Pack)
				}
			}
		}
		if len(packs) == 0 || scan.ScannedOffset <= minOffset {
			break
		}
	}
	return lastSlices, err
}

// findCorruptEnds returns, for each of selected, the path of the file in which its table or its last record is corrupt, or "".
func (s *Server) findCorruptEnds(ctx context.Context, selected []lengthlog.Slice) ([]string, error) {
	corruptPaths, lastEntries := make([]string, len(selected)), make([]pack.Entry, len(selected))
	err := s.VisitTables(ctx, selected, 0, func(index int, table Table, integrity Integrity) error {
		if integrity == Corrupt {
			corruptPaths[index] = GetIndexPath(selected[index].Pack)
		} else if len(table.Entries) > 0 {
			lastEntries[index] = slices.MaxFunc(table.Entries, func(a, b pack.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	read := VerifiedRead[struct{}]{
		Decode: func(r FileRange, data []byte) (struct{}, bool) {
			hash, _ := pack.IdentifyRecord(data)
			return struct{}{}, hash == lastEntries[r.Index].Hash
		},
		Visit: func(r FileRange, _ struct{}, integrity Integrity) error {
			if integrity == Corrupt {
				corruptPaths[r.Index] = r.Path
			}
			return nil
		},
	}
	for index, entry := range lastEntries {
		if entry.Length > 0 {
			read.Ranges = append(read.Ranges, GetDataRange(selected[index], int64(entry.Length), index))
		}
	}
	return corruptPaths, read.Run(ctx, s)
}
