package refs

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/model"
)

// The feed model has one server, one feed, two refs, and one reader that fetches any number of times. A pair only
// adds a second, independent feed. A note has two cells: the ref's digest, which repeats, and the unique nonce with
// the checksum.

const (
	sendsNoteFirst         mutation = "the note may overtake its entry"
	omitsNoteSync          mutation = "the note is not synced"
	ignoresNoteFailure     mutation = "a failed note does not fail the push"
	keepsEarlierNote       mutation = "a retry relies on the note of a failed attempt"
	trustsVisibleHead      mutation = "a visible head counts as saved"
	reusesNonce            mutation = "a retry repeats the nonce"
	omitsCursorAnchor      mutation = "the cursor has no anchor"
	passesInvalidBytes     mutation = "after a listing, the cursor is the end of the feed"
	comparesTailSize       mutation = "the cursor has only the size of its tail"
	skipsInvalidBytes      mutation = "invalid bytes do not cause a listing"
	ignoresInvalidTail     mutation = "invalid bytes cause a listing only before a valid note"
	ignoresInterleavedTail mutation = "interleaved notes cause a listing only before a valid note"
	skipsOldInvalidBytes   mutation = "only new invalid bytes cause a listing"
	consumesIncompleteTail mutation = "the cursor passes an incomplete tail"
	takesCursorLast        mutation = "the cursor is taken after the listing"
	storesCursorFirst      mutation = "the cursor is stored before the heads"
	trustsProvisionalSize  mutation = "the listing trusts the size of a provisional entry"

	// syncsEntryAfterNote is no mistake, but the order on OpenSSH: transport.Request.MayPrecedeSync.
	syncsEntryAfterNote mutation = "the note is written before the fsync of the entry"

	missedPush = "a pattern fetch misses a push that exited 0 before it"
)

type feedScope struct {
	refIndexes []uint8 // the ref of each writer
	retryCount uint8   // of all writers together
	faults     faultCounts
	mutation   mutation
}

const (
	feedTakeBase = iota
	feedWriteEntry
	feedSyncEntry
	feedWriteDigest
	feedWriteNonce
	feedSyncNote
	feedWriterDone
)

type feedWriter struct {
	step, attemptCount, head uint8
	base                     position
	hasFailed, hasNote       bool
}

// lateRequest is a write whose sender has timed out. For a note, step is the next cell to arrive.
type lateRequest struct {
	step, refIndex, value uint8
	base                  position
}

// feedCursor is the end of the last valid note, with that note's nonce, and a digest of the bytes behind it.
type feedCursor struct {
	isSet          bool
	offset, anchor uint8
	tailSize       uint8
	tail           [len(file{}.cells)]uint8
}

type feedReader struct {
	cursor, nextCursor    feedCursor
	isFetching, isListing bool
	unreadRefs            uint8
	requiredCommits       uint8
	heads, confirmedSizes [2]uint8
}

type feedState struct {
	records      [2]file
	feed         file
	writers      [3]feedWriter
	lateRequests [2]lateRequest
	reader       feedReader
	faults       faultCounts
	retryCount   uint8
	savedCommits uint8
}

func (m feedScope) buildSpec(isControl bool) model.Spec[feedState] {
	if isControl {
		m.mutation = ""
	}
	return model.Spec[feedState]{
		Initial: feedState{faults: m.faults, retryCount: m.retryCount},
		Next: func(s *feedState, successors *model.Successors[feedState]) {
			for index := range m.refIndexes {
				m.addWriterSteps(s, uint8(index), successors)
			}
			m.addReaderSteps(s, successors)
			s.addLateRequests(successors)
			s.addServerFaults(successors)
		},
		Check: func(s *feedState) string {
			if r := &s.reader; !r.isFetching && r.requiredCommits != 0 {
				return missedPush
			}
			return ""
		},
	}
}

func getDigestCell(refIndex uint8) uint8 { return 1 + refIndex }

// parseNote returns the ref of the valid note at the start of cells.
func parseNote(cells []cell) (refIndex uint8, isValid bool) {
	if len(cells) < 2 || cells[1].value < 4 {
		return 0, false
	}
	refIndex = cells[1].value & 1
	return refIndex, cells[0].value == getDigestCell(refIndex)
}

func (m feedScope) addWriterSteps(s *feedState, index uint8, successors *model.Successors[feedState]) {
	step, refIndex := s.writers[index].step, m.refIndexes[index]
	if step == feedWriterDone {
		return
	}
	if m.mutation == sendsNoteFirst && step != feedTakeBase {
		step = [...]uint8{0, feedWriteDigest, feedWriteNonce, feedSyncNote, feedWriteEntry, feedSyncEntry}[step]
	} else if m.mutation == syncsEntryAfterNote {
		step = [...]uint8{feedTakeBase, feedWriteEntry, feedWriteDigest, feedWriteNonce, feedSyncEntry, feedSyncNote}[step]
	}
	nonceCell := 4*(1+8*index+s.writers[index].attemptCount) + refIndex
	if m.mutation == reusesNonce {
		nonceCell = 4*(1+index) + refIndex
	}
	next := *s
	w, record := &next.writers[index], &next.records[refIndex]
	switch step {
	case feedTakeBase:
		w.base, w.head = record.appendBarrier(), record.getHead()|1<<index
		if m.mutation == trustsVisibleHead && w.head == record.getHead() {
			w.step = feedSyncNote
		}
	case feedWriteEntry:
		w.hasFailed = !record.appendEntry(w.base, 0, w.head) || w.hasFailed
		w.base, w.head = position{}, 0
	case feedSyncEntry:
		record.syncCells()
		if m.mutation == keepsEarlierNote && w.hasNote {
			w.step = feedSyncNote
		}
	case feedWriteDigest:
		next.feed.appendCell(0, getDigestCell(refIndex))
	case feedWriteNonce:
		next.feed.appendCell(0, nonceCell)
	case feedSyncNote:
		if w.hasNote = m.mutation == keepsEarlierNote; m.mutation != omitsNoteSync {
			next.feed.syncCells()
		}
	}
	next.finishStep(index)
	successors.Add(next, "writer %d: %s", index, [...]string{"take a base", "write the entry", "sync the entry", "write half of the note", "finish the note", "sync the note"}[step])

	// The server carries on with the batch after a failed request. A failed write may still arrive later.
	failsPush := m.mutation != ignoresNoteFailure || step < feedWriteDigest
	if s.faults.timeouts > 0 && step != feedTakeBase {
		next = *s
		w = &next.writers[index]
		next.faults.timeouts--
		switch step {
		case feedWriteEntry:
			next.lateRequests[next.faults.timeouts] = lateRequest{step, refIndex, w.head, w.base}
			w.base, w.head = position{}, 0
		case feedWriteDigest, feedWriteNonce:
			next.lateRequests[next.faults.timeouts] = lateRequest{step: step, refIndex: refIndex, value: nonceCell}
			w.step += feedWriteNonce - step
		}
		w.hasFailed = w.hasFailed || failsPush
		next.finishStep(index)
		successors.Add(next, "writer %d: a request fails, and the batch continues", index)
	}
	if s.faults.failedSyncs > 0 && (step == feedSyncEntry || step == feedSyncNote) {
		next = *s
		next.faults.failedSyncs--
		if step == feedSyncEntry {
			next.records[refIndex].failSync()
		} else {
			next.feed.failSync()
		}
		next.failBatches() // every open handle gets the error
		next.finishStep(index)
		successors.Add(next, "writer %d: the fsync fails, and the batch continues", index)
	}
}

// finishStep ends the batch after its last request: the push exits 0 if every reply succeeded, or else retries.
func (s *feedState) finishStep(index uint8) {
	w := &s.writers[index]
	switch w.step++; {
	case w.step != feedWriterDone:
	case !w.hasFailed:
		s.savedCommits |= 1 << index
		*w = feedWriter{step: feedWriterDone}
	case w.attemptCount == 0 && s.retryCount > 0:
		s.retryCount--
		*w = feedWriter{attemptCount: 1, hasNote: w.hasNote}
	default:
		*w = feedWriter{step: feedWriterDone}
	}
}

func (s *feedState) failBatches() {
	for index := range s.writers {
		if w := &s.writers[index]; w.step > feedWriteEntry && w.step < feedWriterDone {
			w.hasFailed = true
		}
	}
}

func (s *feedState) addLateRequests(successors *model.Successors[feedState]) {
	for index, request := range s.lateRequests {
		next := *s
		next.lateRequests[index] = lateRequest{}
		switch request.step {
		case feedWriteEntry:
			next.records[request.refIndex].appendEntry(request.base, 0, request.value)
		case feedWriteDigest:
			next.feed.appendCell(0, getDigestCell(request.refIndex))
			request.step++
			next.lateRequests[index] = request
		case feedWriteNonce:
			next.feed.appendCell(0, request.value)
		default:
			continue
		}
		successors.Add(next, "a piece of a late append arrives")
	}
}

func (s *feedState) addServerFaults(successors *model.Successors[feedState]) {
	for index := range s.records {
		for _, record := range s.records[index].listEvictions() {
			next := *s
			next.records[index] = record
			successors.Add(next, "evict an entry of ref %d", index)
		}
	}
	for _, feed := range s.feed.listEvictions() {
		next := *s
		next.feed = feed
		successors.Add(next, "evict a cell of the feed")
	}
	if s.faults.corruptions > 0 {
		for _, feed := range s.feed.listCorruptions() {
			next := *s
			next.feed = feed
			next.faults.corruptions--
			successors.Add(next, "corrupt a cell of the feed")
		}
	}
	if s.faults.powerLosses > 0 {
		next := *s
		next.faults.powerLosses--
		next.failBatches()
		for index, w := range next.writers {
			if w.hasFailed { // the connection is closed
				next.writers[index].step = feedSyncNote
				next.finishStep(uint8(index))
			}
		}
		for _, next.feed = range s.feed.listPowerLosses() {
			for _, next.records[0] = range s.records[0].listPowerLosses() {
				for _, next.records[1] = range s.records[1].listPowerLosses() {
					successors.Add(next, "power loss: the feed keeps %d cells", next.feed.size)
				}
			}
		}
	}
}

func (m feedScope) buildCursor(feed *file, isListing bool) feedCursor {
	cursor := feedCursor{isSet: true}
	for offset := range feed.size {
		if _, isValid := parseNote(feed.cells[offset:feed.size]); isValid {
			cursor.offset = offset + 2
		}
	}
	if m.mutation == passesInvalidBytes && isListing || m.mutation == consumesIncompleteTail && !isListing {
		cursor.offset = feed.size
	}
	cursor.anchor, cursor.tailSize = m.getAnchor(feed, cursor.offset), feed.size-cursor.offset
	for index, c := range feed.cells[cursor.offset:feed.size] {
		if m.mutation != comparesTailSize {
			cursor.tail[index] = c.value
		}
	}
	return cursor
}

func (m feedScope) getAnchor(feed *file, offset uint8) uint8 {
	if offset == 0 || m.mutation == omitsCursorAnchor {
		return 0
	}
	return feed.cells[offset-1].value
}

func (m feedScope) skipsInvalidCell(feed *file, cursor *feedCursor, offset uint8) bool {
	switch m.mutation {
	case ignoresInvalidTail, ignoresInterleavedTail:
		return offset >= m.buildCursor(feed, false).offset
	case skipsOldInvalidBytes:
		return offset < cursor.offset+cursor.tailSize
	}
	return m.mutation == skipsInvalidBytes
}

// readFeed chooses the records to read, and the next cursor.
func (m feedScope) readFeed(feed *file, r *feedReader) {
	offset := r.cursor.offset
	r.isListing = !r.cursor.isSet || offset > feed.size || r.cursor.anchor != m.getAnchor(feed, offset)
	isUnchanged := r.cursor == m.buildCursor(feed, false) || m.mutation == comparesTailSize && feed.size == offset+r.cursor.tailSize
	for !r.isListing && !isUnchanged && offset+2 <= feed.size {
		if refIndex, isValid := parseNote(feed.cells[offset:feed.size]); isValid {
			r.unreadRefs |= 1 << refIndex
			offset += 2
		} else {
			r.isListing = !m.skipsInvalidCell(feed, &r.cursor, offset)
			offset++
		}
	}
	if r.isListing {
		r.unreadRefs = 2<<slices.Max(m.refIndexes) - 1
	}
	r.nextCursor = m.buildCursor(feed, r.isListing)
}

func (m feedScope) addReaderSteps(s *feedState, successors *model.Successors[feedState]) {
	next := *s
	r := &next.reader
	switch {
	case !r.isFetching:
		r.isFetching, r.requiredCommits = true, s.savedCommits
		m.readFeed(&s.feed, r)
		if m.mutation == storesCursorFirst {
			r.cursor = r.nextCursor
		}
		successors.Add(next, "reader: read the feed")
	case r.unreadRefs != 0:
		refIndex := 1 - r.unreadRefs&1
		record := &s.records[refIndex]
		r.unreadRefs &^= 1 << refIndex
		// An entry that the second server also has was acknowledged here, so only then is its end a lower bound.
		if !r.isListing || record.size != r.confirmedSizes[refIndex] {
			r.heads[refIndex], r.confirmedSizes[refIndex] = record.getHead(), record.size
			if record.durableSize != record.size && m.mutation != trustsProvisionalSize {
				r.confirmedSizes[refIndex] = 0xff
			}
		}
		successors.Add(next, "reader: check ref %d", refIndex)
	default:
		if r.cursor = r.nextCursor; r.isListing && m.mutation == takesCursorLast {
			r.cursor = m.buildCursor(&s.feed, true)
		}
		r.requiredCommits &^= r.heads[0] | r.heads[1]
		r.isFetching, r.isListing, r.nextCursor = false, false, feedCursor{}
		successors.Add(next, "reader: store the cursor and exit 0")
	}
	if s.reader.isFetching && s.faults.kills > 0 {
		next.faults.kills--
		next.reader = feedReader{cursor: s.reader.cursor, heads: s.reader.heads, confirmedSizes: s.reader.confirmedSizes}
		successors.Add(next, "reader: killed")
	}
}

func TestPatternFetchSeesSavedPushes(t *testing.T) {
	one, distinct, shared := []uint8{0}, []uint8{0, 1}, []uint8{0, 0}
	timeout, powerLoss := faultCounts{timeouts: 1}, faultCounts{powerLosses: 1}
	scenarios := []scenario[feedState]{
		{name: "one writer, every fault", scope: feedScope{one, 1, faultCounts{timeouts: 1, failedSyncs: 1, powerLosses: 1, kills: 1}, ""}},
		{name: "two refs, timeout", scope: feedScope{distinct, 1, timeout, ""}},
		{name: "two refs, power loss", scope: feedScope{distinct, 2, powerLoss, ""}, isLarge: true},
		{name: "two refs, corruption", scope: feedScope{distinct, 0, faultCounts{corruptions: 1}, ""}},
		{name: "two refs, failed fsync", scope: feedScope{distinct, 0, faultCounts{failedSyncs: 1}, ""}, isLarge: true},
		{name: "one ref, power loss", scope: feedScope{shared, 2, powerLoss, ""}, isLarge: true},
		{name: "two refs, timeout, power loss", scope: feedScope{distinct, 0, faultCounts{timeouts: 1, powerLosses: 1}, ""}, isLarge: true},
		{name: "two refs, failed fsync, power loss", scope: feedScope{distinct, 0, faultCounts{failedSyncs: 1, powerLosses: 1}, ""}, isLarge: true},
	}
	for _, reordered := range slices.Clone(scenarios) {
		scope := reordered.scope.(feedScope)
		scope.mutation, scope.retryCount = syncsEntryAfterNote, min(scope.retryCount, 1) // Two retries take over 10 GB.
		reordered.name, reordered.scope, reordered.isLarge = reordered.name+", fsyncs last", scope, len(scope.refIndexes) > 1
		scenarios = append(scenarios, reordered)
	}
	for _, scope := range []feedScope{
		{one, 1, faultCounts{}, sendsNoteFirst},
		{one, 1, powerLoss, omitsNoteSync},
		{one, 1, timeout, ignoresNoteFailure},
		{one, 1, timeout, keepsEarlierNote},
		{one, 1, timeout, trustsVisibleHead},
		{one, 1, faultCounts{timeouts: 1, powerLosses: 1}, reusesNonce},
		{one, 1, faultCounts{timeouts: 1, powerLosses: 1}, omitsCursorAnchor},
		{one, 1, faultCounts{timeouts: 1, powerLosses: 1}, passesInvalidBytes},
		{one, 1, faultCounts{timeouts: 1, failedSyncs: 1, powerLosses: 1}, comparesTailSize},
		{distinct, 0, faultCounts{}, skipsInvalidBytes},
		{distinct, 0, faultCounts{}, skipsOldInvalidBytes},
		{one, 1, faultCounts{corruptions: 1}, ignoresInvalidTail},
		{distinct, 0, faultCounts{}, ignoresInterleavedTail},
		{one, 1, faultCounts{}, consumesIncompleteTail},
		{one, 1, faultCounts{}, takesCursorLast},
		{one, 1, faultCounts{kills: 1}, storesCursorFirst},
		{shared, 0, faultCounts{powerLosses: 1, kills: 1}, trustsProvisionalSize},
	} {
		scenarios = append(scenarios, scenario[feedState]{mutation: scope.mutation, scope: scope, expectedViolation: missedPush})
	}
	runScenarios(t, scenarios)
}
