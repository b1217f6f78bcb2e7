package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/closure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote/download"
)

// scrubRecords checks what records commit, restores what is missing, and advances the cursor.
func (s *step) scrubRecords(ctx context.Context, r *replica, records []lengthlog.Record) error {
	cursor := &r.scrub
	for _, record := range records {
		cursor.IsRecordCorrupt = cursor.IsRecordCorrupt || record.After.DamageOffset != 0
		cursor.distrustLateSlices(&record)
	}
	batch, err := s.scrubSlices(ctx, r, records)
	if err != nil {
		return err
	}
	checks := batch.NewChecks()
	complete, err := r.selectCompleteUploads(ctx, checks)
	if err != nil {
		return err
	}
	for _, check := range checks {
		if complete[check.Info.Slice] == nil {
			r.recordCorruption(check.Info.Slice)
		}
	}

	// Only links and current refs must be restored. The former heads in batch.Updates are restored too, if possible, so
	// that a lost history is copied one batch at a time, and not by one plan of unbounded size.
	var optional, required []reference
	for _, update := range batch.Updates {
		if cursor.SubstitutePacks[update.Slice.Pack] {
			required = append(required, getReference(r, update))
		} else {
			optional = append(optional, getReference(r, update))
		}
	}
	for _, info := range batch.Infos {
		if info.Header != nil {
			required = append(required, listReferences(r, info)...)
		}
	}
	if _, err := s.restoreCommits(ctx, r, optional, required); err != nil {
		return err
	}
	cursor.Replayed = records[len(records)-1].After
	return nil
}

// scrubSlices hashes the slices that records commit. It replaces the corrupt ones that it can, and records the
// corruption of the others.
func (s *step) scrubSlices(ctx context.Context, r *replica, records []lengthlog.Record) (*closure.HashedBatch, error) {
	start := time.Now()
	batch, err := closure.HashBatch(ctx, r.server, r.tables, records, func(checked *download.CheckedSlice) error {
		return closure.StoreMetadata(checked.Records, s.metadata.addRecord)
	})
	if err != nil {
		return nil, err
	}
	if s.deltaChecker != nil {
		wrongDeltas, err := batch.FindWrongDeltas(ctx, s.deltaChecker)
		if err != nil {
			return nil, err
		}
		maps.Copy(r.wrongDeltas, wrongDeltas)
	}
	clear(r.isReadable)
	var byteCount int64
	for _, info := range batch.Infos {
		byteCount += info.GetSize()
		r.isReadable[info.Slice] = info.Header != nil
		if info.Header != nil && len(info.Header.Dependencies) == 0 {
			r.partsWithEntry.add(info.Slice)
		}
	}
	s.budget.recordBatch(byteCount, start)
	r.scrub.StepBytes += byteCount
	r.report.CheckedBytes += byteCount
	needsFence := slices.ContainsFunc(batch.Corrupt, r.isOfCurrentEpoch)
	if err := s.restoreObjects(ctx, r, slices.DeleteFunc(batch.Corrupt, r.isUnreadable)); err != nil {
		return nil, err
	}

	for _, info := range batch.Infos {
		if r.isUnreadable(info.Slice) || r.scrub.isUntrusted(info.Slice) {
			r.recordCorruption(info.Slice)
		}
		needsFence = needsFence || (r.isUnreadable(info.Slice) && r.isOfCurrentEpoch(info.Slice))
	}
	if !needsFence {
		return batch, nil
	}
	// A push may link to any slice of the current epoch that its clone has recorded, and a push to its pack would
	// report the corrupt bytes as a new loss. After a fence, clients use neither.
	r.scrub.CorruptEpoch = r.summary.Position.Epoch
	if !r.mayFence() {
		return batch, nil // a later step does so, in fenceServer
	}
	return batch, r.fence(ctx)
}

func (r *replica) isOfCurrentEpoch(slice lengthlog.Slice) bool {
	return r.tables.Packs[slice.Pack].Epoch == r.summary.Position.Epoch
}

// recordCorruption makes this step and later ones hash the pack of slice before they rely on it.
func (r *replica) recordCorruption(slice lengthlog.Slice) {
	r.scrub.addCorruptPack(slice.Pack)
	r.completeLinks = recentSet[linkID]{}
}
