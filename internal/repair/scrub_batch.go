package repair

import (
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// readBatch returns the next records of server whose slices have about batchSize bytes.
func readBatch(ctx context.Context, server *remote.Server, from lengthlog.Summary, endOffset, batchSize int64,
) ([]lengthlog.Record, error) {
	records, err := server.ReadRecordWindow(ctx, from, endOffset, getWindowSize(batchSize))
	var byteCount int64
	for index, record := range records {
		if byteCount >= batchSize {
			return records[:index], err
		}
		for _, slice := range record.Slices {
			byteCount += getSize(slice)
		}
	}
	return records, err
}

// listCommittedSlices returns the slices that records commit, according to tables.
func listCommittedSlices(tables lengthlog.Tables, records []lengthlog.Record) (committed []lengthlog.Slice) {
	for index := range records {
		if tables.HasCommitted(&records[index]) {
			committed = append(committed, records[index].Slices...)
		}
	}
	return removeDuplicates(committed)
}

// scrubRecords hashes the slices that records commit, restores what they lack, and advances the cursor.
func (s *step) scrubRecords(ctx context.Context, r *replica, records []lengthlog.Record) error {
	cursor := &r.scrub
	for _, record := range records {
		cursor.IsRecordCorrupt = cursor.IsRecordCorrupt || record.After.DamageOffset != 0
		cursor.distrustLateSlices(&record)
	}
	committed := listCommittedSlices(r.tables, records)
	headers, err := r.server.ReadHeaders(ctx, committed)
	if err != nil {
		return err
	}
	if err := s.scrubSlices(ctx, r, committed, headers); err != nil {
		return err
	}

	if !cursor.IsRecordCorrupt {
		if cursor.IsRecordCorrupt, err = r.refersToLostEntry(ctx, records, committed, headers); err != nil {
			return err
		}
	}

	// The heads of updates are restored too, although only links and current refs need them. Each copy
	// then builds on the one before, and no plan grows with the length of a lost history.
	var heads []reference
	for index := range records {
		for _, update := range records[index].Updates {
			if r.tables.HasCommitted(&records[index]) && cursor.isSuspect(update.Slice) {
				heads = append(heads, getReference(r, update))
			}
		}
	}
	links, err := listSuspectLinks(ctx, r, committed, headers)
	if err != nil {
		return err
	}
	if _, err := s.restoreCommits(ctx, r, heads, links); err != nil {
		return err
	}
	cursor.Replayed = records[len(records)-1].After
	return nil
}

// scrubSlices hashes committed, whose headers are given. It replaces the corrupt slices that it can, and
// adds the packs of the others to the suspect ones.
func (s *step) scrubSlices(ctx context.Context, r *replica, committed []lengthlog.Slice, headers []*remote.Header,
) error {
	start := time.Now()
	corrupt, err := listCorruptSlices(ctx, r.server, committed, nil)
	if err != nil {
		return err
	}
	clear(r.isReadable)
	var byteCount int64
	for index, slice := range committed {
		byteCount += getSize(slice)
		r.isReadable[slice] = headers[index] != nil
	}
	s.budget.recordBatch(byteCount, start)
	r.scrub.StepBytes += byteCount
	r.report.CheckedBytes += byteCount
	if err := s.replaceSlices(ctx, r, slices.DeleteFunc(corrupt, r.isUnreadable)); err != nil {
		return err
	}

	needsFence := false
	isInSuspectPack := func(slice lengthlog.Slice) bool { return r.scrub.SuspectPacks[slice.Pack] }
	for index, slice := range committed {
		if r.isUnreadable(slice) || slices.ContainsFunc(headers[index].ListParts(), isInSuspectPack) {
			r.scrub.SuspectPacks[slice.Pack] = true
		}
		needsFence = needsFence || (r.isUnreadable(slice) && r.tables.Packs[slice.Pack].Epoch == r.summary.Position.Epoch)
	}
	// Clients remember the slices of the current epoch, and would link to an unreadable one.
	if needsFence && !r.server.IsStale() {
		return r.fence(ctx)
	}
	return nil
}

// listSuspectLinks returns the links of committed, whose headers are given, that must be checked.
func listSuspectLinks(ctx context.Context, r *replica, committed []lengthlog.Slice, headers []*remote.Header,
) (links []reference, err error) {
	isSuspect := func(link remote.Link) bool { return r.scrub.isSuspect(link.Slice) }
	var dependents []lengthlog.Slice
	for index, header := range headers {
		if header != nil && slices.ContainsFunc(header.ListCommitLinks(), isSuspect) {
			dependents = append(dependents, committed[index])
		}
	}
	infos, err := r.server.ReadSliceInfos(ctx, dependents)
	for _, info := range infos {
		if info.Header != nil {
			links = append(links, listReferences(r, info)...)
		}
	}
	return slices.DeleteFunc(links, func(next reference) bool { return !isSuspect(next.Link) }), err
}
