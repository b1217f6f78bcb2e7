package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// scrubServer runs a whole pass over r's slices, if r needs one. A stale server needs one in its epoch,
// and a repair command that is not quick makes one of its own.
func (s *step) scrubServer(ctx context.Context, r *replica) error {
	if err := s.retryMissing(ctx, r); err != nil {
		return err
	}
	switch {
	case r.server.IsStale():
		if err := r.prepareStalePass(ctx); err != nil {
			return err
		}
	case !s.isCommand || s.options.IsQuick:
		return nil
	case r.peer != nil && r.peer.server.IsStale():
		return nil // the second copy is more urgent
	case !s.isHashed[r.server.URL]:
		r.scrub.startPass(r.summary.Position.Epoch)
	}
	return s.continuePass(ctx, r, false)
}

// scrubRoutinely does one step's share of the cyclic pass over a server that has been in service.
func (s *step) scrubRoutinely(ctx context.Context, r *replica) error {
	if s.isCommand || r.wasStale || !r.scrub.isRoutineStepDue() {
		return nil
	}
	if r.scrub.IsComplete {
		r.scrub.startPass(r.summary.Position.Epoch)
	}
	return s.continuePass(ctx, r, true)
}

// prepareStalePass begins a pass over a stale server, unless one that has begun in its epoch can continue.
// The pass restores the content of short packs, which from then on no longer count as a loss.
func (r *replica) prepareStalePass(ctx context.Context) error {
	cursor := &r.scrub
	sizeErr := r.server.CheckPackSizes(ctx)
	if sizeErr != nil && !remote.IsLoss(sizeErr) {
		return sizeErr
	}
	hasBegun := cursor.Epoch == r.summary.Position.Epoch
	if hasBegun && sizeErr != nil {
		// Another client may have completed the pass, and must not return the server to service.
		return r.server.FlagLoss(ctx, sizeErr)
	}
	hasUnlistedMissing := cursor.HasMoreMissing && len(cursor.Missing) == 0
	if hasBegun && !hasUnlistedMissing {
		return nil
	}
	if cursor.RestoreEpoch != r.summary.Position.Epoch {
		offset, wasRestored, err := findRestorePoint(ctx, r)
		if err != nil {
			return err
		}
		if wasRestored {
			cursor.RestoreOffset, cursor.RestoreEpoch = offset, r.summary.Position.Epoch
		}
	}
	cursor.startPass(r.summary.Position.Epoch)
	if err := r.server.AcceptShortPacks(ctx); err != nil {
		return err
	}
	return r.server.WriteCursor(ctx, scrubCursorName, cursor)
}

// continuePass scrubs until the pass is complete or, with isRoutine, until it has done one step's share.
func (s *step) continuePass(ctx context.Context, r *replica, isRoutine bool) error {
	start := time.Now()
	cursor := &r.scrub
	isFromStart := cursor.Replayed.Position.Offset == 0
	cursor.StepBytes = 0
	for !cursor.IsComplete {
		records, err := readBatch(ctx, r.server, cursor.Replayed, r.summary.Position.Offset, s.budget.batchSize)
		if err != nil {
			return err
		}
		if len(records) > 0 {
			err = s.scrubRecords(ctx, r, records)
		}
		if err == nil && (len(records) == 0 || cursor.Replayed.Position.Offset >= r.summary.Position.Offset) {
			err = s.completePass(ctx, r)
		}
		if err != nil {
			return err
		}
		if err := r.writeScrubCursor(ctx); err != nil {
			return err
		}
		if cursor.IsComplete {
			break
		}
		err = s.budget.checkTime()
		hasDoneShare := time.Since(start) > routineScrubDuration && cursor.StepBytes >= routineScrubRate
		if isRoutine && (err != nil || hasDoneShare) {
			return nil
		} else if err != nil {
			return err
		}
	}
	s.isHashed[r.server.URL] = s.isHashed[r.server.URL] || isFromStart
	return nil
}

func (r *replica) writeScrubCursor(ctx context.Context) error {
	r.scrub.StepTime = time.Now().UTC()
	return ignoreFullDisk(r.server.WriteCursor(ctx, scrubCursorName, &r.scrub))
}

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
func (s *step) scrubSlices(ctx context.Context, r *replica, committed []lengthlog.Slice, headers []*remote.Header) error {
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

// restoreCommits gives r a readable holder of each commit in optional and required, as far as it can. It
// adds the others among required to the missing commits.
func (s *step) restoreCommits(ctx context.Context, r *replica, optional, required []reference) (copyResult, error) {
	result, err := s.copyClosures(ctx, r, slices.Concat(optional, required))
	r.report.ReplacedCount += result.sliceCount
	for _, needed := range required {
		if _, isHeld := result.holders[needed.Commit]; !isHeld && err == nil {
			r.scrub.addMissing(needed, result.causes[needed.Commit])
		}
	}
	return result, err
}

// completePass checks the record itself, and then the slices of the refs.
func (s *step) completePass(ctx context.Context, r *replica) error {
	if r.scrub.Replayed.Position.Hash != r.summary.Position.Hash {
		if err := s.handleCorruptRecord(ctx, r); err != nil {
			return err
		}
	}
	if err := s.restoreRefSlices(ctx, r); err != nil {
		return err
	}
	if r.server.IsStale() {
		if err := r.server.AcceptRemoval(ctx, slices.SortedFunc(maps.Values(r.scrub.Untrusted), comparePacks)); err != nil {
			return err
		}
	}
	r.scrub.IsComplete, r.scrub.PassTime = true, time.Now().UTC()
	return nil
}

func comparePacks(a, b lengthlog.Slice) int { return a.Pack.Compare(b.Pack) }

// handleCorruptRecord deals with a record that lacks entries which its checkpoint still has. Clients get
// right answers until the checkpoints are lost too. Only a new epoch makes the record consistent, so
// maintenance starts one only while the other server can serve the clients.
func (s *step) handleCorruptRecord(ctx context.Context, r *replica) error {
	r.scrub.IsRecordCorrupt = true
	if !s.isCommand && !r.server.IsStale() && !r.hasIntactPeer() {
		r.server.Warnf("the length record is damaged before its checkpoint; run `bkv repair`")
		return nil
	}
	if !r.server.IsStale() && r.peer != nil && r.peer.server.IsStale() {
		r.needsEpoch = true
		return nil
	}
	return s.restartRecord(ctx, r)
}

// restartRecord starts an epoch on the state that a replay of r's record gives. It returns a
// *remote.LossError, so that the step restarts.
func (s *step) restartRecord(ctx context.Context, r *replica) error {
	if r.hasIntactPeer() { // the replay may lack heads that only r has
		if err := s.replicateHeads(ctx, r.peer); err != nil {
			return err
		}
	}
	loss := &remote.LossError{Cause: errors.New("its length record is damaged before its checkpoint")}
	if err := r.server.ReplayFromStart(ctx); !remote.IsLoss(err) {
		return err // without an error, only the cursor was wrong
	}
	peer := cmp.Or(r.peer, r)
	return cmp.Or[error](s.startEpoch(ctx, mirror.LoadedServer{Server: r.server, Err: loss}, peer.server), loss)
}

// restoreRefSlices moves each ref whose slice is unreadable to another holder of the same head.
func (s *step) restoreRefSlices(ctx context.Context, r *replica) error {
	refs := maps.Clone(r.tables.Refs)
	maps.DeleteFunc(refs, func(_ string, ref lengthlog.Ref) bool { return !r.scrub.isSuspect(ref.Slice) })
	var heads []reference
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		heads = append(heads, newReference(r, refs[name].Slice, refs[name].Head))
	}
	result, err := s.restoreCommits(ctx, r, nil, heads)
	if err != nil {
		return err
	}
	updates := map[string]lengthlog.Update{}
	for name, ref := range refs {
		if slice, isHeld := result.holders[remote.GetCommitID(ref.Head)]; isHeld && slice != ref.Slice {
			updates[name] = lengthlog.Update{Name: name, Expected: ref.Token, Head: ref.Head, Slice: slice}
		}
	}
	_, err = r.moveRefs(ctx, updates, lengthlog.CopyAuthor)
	return err
}

// retryMissing tries again to restore the missing commits, which this clone may have.
func (s *step) retryMissing(ctx context.Context, r *replica) error {
	previous := r.scrub.Missing
	if len(previous) == 0 {
		return nil
	}
	required := make([]reference, len(previous))
	for index, missing := range previous {
		required[index] = reference{missing.Link, r, missing.Hash}
	}
	r.scrub.Missing = nil
	if _, err := s.restoreCommits(ctx, r, nil, required); err != nil || len(r.scrub.Missing) == len(previous) {
		return err
	}
	if err := s.restoreRefSlices(ctx, r); err != nil {
		return err
	}
	return r.writeScrubCursor(ctx)
}
