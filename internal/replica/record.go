package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/transport"
)

// Entry is an accepted entry of a ref's record.
type Entry struct {
	commitlog.Update
	// Start and End are its range in the record.
	Start, End int64
	// ArrivalTime is that of its receipt in Unix seconds, or 0. A receipt follows the acknowledgement of its entry.
	ArrivalTime int64
	// IsConfirmed is set if the author has stated that its push was saved. The entry is then durable on every member, with its note.
	IsConfirmed bool
}

// GetMove returns the last move of e, or zero if e is no entry.
func (e Entry) GetMove() commitlog.Move {
	if len(e.Moves) == 0 {
		return commitlog.Move{}
	}
	return e.GetLastMove()
}

// Record is a ref's record on one member at one moment. Its Entry is the last accepted one, and is zero if the ref does not exist there.
type Record struct {
	Ref commitlog.RefID
	Entry
	// IsOwn is set if this clone has appended the entry, and the server has acknowledged it.
	IsOwn bool
	// Base is set by TakeBase, and by Commit and AppendReceipt if the record permits another entry at once.
	Base commitlog.Position
	// ModTime is on the server's clock. It is zero for a record that ReadRefs has not had to read.
	ModTime time.Time

	view logView
	// unacknowledged is the append of a Commit whose outcome is Unknown.
	unacknowledged []byte
}

// IsSynced reports whether the fsync of an append of this clone has covered the entry of r, or r has no entry.
func (r Record) IsSynced() bool { return r.Name == "" || r.view.isDurable() }

// GetEntryBase returns the offset by which a note names the entry of r.
func (r Record) GetEntryBase() int64 { return r.view.entry.Base.Offset }

// decodeEntry checks that the untrusted payload of entry belongs in the record of ref.
func decodeEntry(ref commitlog.RefID, entry commitlog.Entry, arrivalTime int64) (Entry, error) {
	if entry.Payload == nil {
		return Entry{}, nil
	}
	update, err := commitlog.DecodeUpdate(entry.Payload)
	shortName, hasPrefix := strings.CutPrefix(update.Name, getRefDirectory(ref.IsTag)+"/")
	if err != nil || !hasPrefix || commitlog.GetRefID(update.Name) != ref || refname.Validate(shortName) != nil {
		return Entry{}, failure.Errorf(failure.ErrCorrupt, "the entry at offset %d of record %s is malformed, or belongs to another ref", entry.Start, ref.Digest)
	}
	for index := range update.Moves {
		update.Moves[index].BoundTime(arrivalTime)
	}
	return Entry{update, entry.Start, entry.End, arrivalTime, entry.IsConfirmed}, nil
}

func newRecord(ref commitlog.RefID, view logView) (Record, error) {
	entry, err := decodeEntry(ref, view.entry, view.arrivalTime)
	return Record{Ref: ref, Entry: entry, IsOwn: view.isOwnEntry, ModTime: view.modTime, view: view}, err
}

func (m *Member) newRecordRead(ref commitlog.RefID) logRead {
	path := m.Files.GetRecordPath(ref)
	defer m.Files.lock()()
	return logRead{path: path, known: m.records[ref].tail, tailOffset: m.records[ref].tailOffset}
}

// finishRecordRead is finishRead for a ref. It reports the losses that the record shows, and caches the result.
func (m *Member) finishRecordRead(ctx context.Context, ref commitlog.RefID, read logRead, replies []transport.Reply) (Record, error) {
	view, err := m.Files.finishRead(ctx, read, replies)
	if err == nil && view.isAbsent {
		err = m.Files.CheckDirectory(ctx)
	}
	if err == nil {
		err = m.checkRecord(ctx, ref, read.known, view)
	}
	if err == nil {
		err = m.checkReadable(ref, view)
	}
	if err != nil {
		return Record{}, err
	}
	record, err := newRecord(ref, view)
	if err != nil {
		err = cmp.Or(m.Files.CheckFeatures(ctx), err)
	}
	defer m.Files.lock()()
	// A concurrent read may have cached a later state.
	cached, isCached := m.records[ref]
	isLatest := (cached.entry.Nonce == read.known.entry.Nonce && cached.own == read.known.own) || view.entry.Start > cached.entry.Start ||
		(view.entry.Start == cached.entry.Start && view.own.Offset >= cached.own.Offset)
	if err == nil && isLatest && (isCached || !view.isAbsent) && !view.mayHideEntry() {
		cached.isOutdated = cached.isOutdated || cached.entry.Nonce != view.entry.Nonce
		cached.name, cached.tail = cmp.Or(record.Name, cached.name), view.tail
		m.cacheRecord(ref, cached)
	}
	return record, err
}

// GetCachedRecord returns the record of ref as this clone has last read it in the member's epoch, without a request. It may be zero.
func (m *Member) GetCachedRecord(ref commitlog.RefID) Record {
	record, _ := newRecord(ref, logView{tail: m.newRecordRead(ref).known}) // a malformed entry is none
	return record
}

// ReadRecord returns the current record of ref. That takes one round trip, or two if the record is absent or has grown by several entries.
func (m *Member) ReadRecord(ctx context.Context, ref commitlog.RefID) (Record, error) {
	return m.ReadListedRecord(ctx, ref, transport.FileInfo{})
}

// ReadListedRecord is ReadRecord after ListRecords has returned listed for ref. A record that has not grown since takes one request.
func (m *Member) ReadListedRecord(ctx context.Context, ref commitlog.RefID, listed transport.FileInfo) (Record, error) {
	read := m.newRecordRead(ref)
	if listed.Size > 0 {
		read.tailOffset = listed.Size - listedTailSize
	}
	// A barrier does not sync an entry whose own fsync has failed, and a killed author reports no failure.
	read.rereadsEntry = ctx.Value(entryCheckKey{}) == ref || !read.known.isOwnEntry && !read.known.entry.IsConfirmed && read.known.arrivalTime == 0
	replies, err := m.Files.readListedTail(ctx, read, listed)
	if err != nil {
		return Record{}, err
	}
	record, err := m.finishRecordRead(ctx, ref, read, replies)
	if err == nil && read.rereadsEntry {
		err = CheckEntry(ctx, m, record)
	}
	return record, err
}

// TakeBase returns the current record of ref with a Base, or ErrChanged if the snapshot that follows the base is a new one.
// It appends a barrier unless this clone's last append is still a base. That takes one round trip if the clone has guessed right.
// Base is zero if another writer has already overtaken the barrier.
// A barrier also observes the server's clock, and needsClock forces one unless that has been read.
func (m *Member) TakeBase(ctx context.Context, ref commitlog.RefID, needsClock bool) (Record, error) {
	read := m.newRecordRead(ref)
	unlock := m.Files.lock()
	mayReuse := read.known.isDurable() && (!needsClock || m.clock != nil) && !m.records[ref].isShared
	isPresumed := m.presumption != nil
	unlock()
	if mayReuse && isPresumed {
		record, needsRead, err := m.presumeBase(ctx, ref, read)
		if mayReuse = needsRead; err != nil || !record.Base.IsZero() {
			return record, err
		}
	}
	if mayReuse {
		// The base is older than the last read of the snapshot.
		record, err := m.ReadRecord(ctx, ref)
		if err != nil || record.view.hasOpenWindow() {
			record.Base = record.view.own
			return record, err
		}
	}
	record, err := m.appendAnchored(ctx, ref, commitlog.EncodeBarrier)
	// The next push will probably find another writer's entry too, and saves a round trip by a barrier.
	defer m.Files.lock()()
	if cached, isCached := m.records[ref]; isCached && err == nil {
		cached.isShared = !record.IsOwn && record.Name != "" && read.known.own.Offset > 0
		cached.isContended = record.view.extent.GetEnd()-record.End > contendedSize
		m.records[ref] = cached
	}
	return record, err
}

// SyncRecord repeats m.TakeBase until the record IsSynced. Another writer's entry can land between a barrier and the read that follows it.
func SyncRecord(ctx context.Context, m *Member, ref commitlog.RefID) (Record, error) {
	for retry := m.StartRetry(); ; {
		if record, err := m.TakeBase(ctx, ref, false); err != nil || record.IsSynced() {
			return record, err
		} else if err := retry.WaitAfterRace(ctx); err != nil {
			return record, err
		}
	}
}

// contendedSize exceeds a receipt, a confirmation and three barriers.
const contendedSize = 100

// IsContended reports whether the last barrier of TakeBase has met the appends of several other writers after the head of ref.
func (m *Member) IsContended(ref commitlog.RefID) bool {
	defer m.Files.lock()()
	return m.records[ref].isContended
}

// AppendReceipt bounds the time of the entry of record, which Commit has returned. It is for a push whose second server has failed.
func (m *Member) AppendReceipt(ctx context.Context, record Record) (Record, error) {
	return m.appendReceipt(ctx, record, m.session.GetArrivalTime(record.GetMove(), !record.IsRepeat))
}

func (m *Member) appendReceipt(ctx context.Context, record Record, unixTime int64) (Record, error) {
	return m.appendAnchored(ctx, record.Ref, func(nonce codec.ID) []byte { return commitlog.EncodeReceipt(nonce, record.view.entry.Nonce, unixTime) })
}

// appendAnchored repeats an append that is no entry until one is acknowledged.
func (m *Member) appendAnchored(ctx context.Context, ref commitlog.RefID, encode func(nonce codec.ID) []byte) (Record, error) {
	var padding []byte
	for retry := m.StartRetry(); ; {
		read := m.newRecordRead(ref)
		read.nonce = m.Random.GenerateID()
		read.appended = append(padding, encode(read.nonce)...)
		record, err := m.sendAppend(ctx, ref, read, nil, retry.failureCount)
		if padding = record.view.getPadding(read); err != nil {
			err = retry.WaitAfterFailure(ctx, err)
		} else if padding == nil {
			return record, nil
		} else {
			err = retry.WaitAfterRace(ctx)
		}
		if err != nil {
			return record, err
		}
	}
}

// A Probe is a caller's read that follows an entry in its batch. Reply is that of the last batch that was answered.
type Probe struct {
	Request    transport.Request
	Reply      transport.Reply
	isAnswered bool
}

var errVanished = errors.New("the record has vanished")

// sendAppend sends one batch: the append of read, any note, and the reads that must follow them. With ErrChanged, the record is valid.
func (m *Member) sendAppend(ctx context.Context, ref commitlog.RefID, read logRead, note *commitlog.Note, attemptCount int, probes ...*Probe,
) (Record, error) {
	writes, stateRead := []transport.Request{read.newAppend(true)}, m.newStateRead()
	writes[0].DurableDirectory = m.Files.getDurableDirectory(getRefDirectory(ref.IsTag))
	unlock := m.Files.lock()
	stateRead.omitsStat = stateRead.reachesEnd(m.stateEnd.Size)
	unlock()
	var positions []knownPosition
	if note != nil {
		m.waitForWitness(ctx)
		witnessProbes, finish := m.joinWitnessRead()
		defer finish()
		probes = slices.Concat(probes, witnessProbes)
		// The read of the record begins with the anchor of the base, which is usually the clone's latest position.
		writes, positions = append(writes, m.Files.newNoteAppend(ref.GetFeed(), *note, false)), m.listPositionsToCheck(!m.isLatestPosition(ref, read.known.own))
	}
	recordReads, stateReads := read.listRequests(), stateRead.listRequests()
	requests, observeClock := slices.Concat(writes, recordReads, stateReads, listPositionReads(positions)), m.StartClockReading()
	for _, probe := range probes {
		requests = append(requests, probe.Request)
	}
	replies, err := m.runWriteBatch(ctx, attemptCount, requests...)
	if len(replies) == 1 && note != nil && errors.Is(err, fs.ErrNotExist) {
		// The feed is missing, or the store directory is.
		if err = m.AppendNote(ctx, ref.GetFeed(), *note); err == nil {
			replies, err = m.Files.RunBatch(ctx, 0, requests[len(writes):]...)
			replies = append(make([]transport.Reply, len(writes)), replies...)
		}
	}
	if len(replies) == 0 && errors.Is(err, fs.ErrNotExist) {
		// The record or its directory has gone. The read reports any loss, and the next barrier creates both.
		if _, err = m.ReadRecord(ctx, ref); err == nil && writes[0].CreatesParent {
			err = m.RestoreLayout(ctx) // a backup has omitted the empty directory above that one
		}
		err = cmp.Or(err, errVanished)
	}
	if err != nil {
		return Record{}, err
	}
	for index, reply := range replies[len(replies)-len(probes):] {
		probes[index].Reply, probes[index].isAnswered = reply, true
	}
	replies = replies[len(writes):]
	if !read.omitsStat {
		observeClock(replies[1].Info.ModTime)
	}
	record, err := m.finishRecordRead(ctx, ref, read, replies)
	if err != nil {
		return record, err
	}
	if record.view.hasAppended(read) && record.view.hasOpenWindow() {
		record.Base = record.view.own
	}
	replies = replies[len(recordReads):]
	if err = m.finishStateRead(ctx, stateRead, replies); err == nil && m.hasNewSnapshot() {
		err = ErrChanged
	}
	if err == nil && note != nil {
		err = m.finishCommitCheck(ctx, record, positions, replies[len(stateReads):])
	}
	return record, err
}

// Outcome is what has become of an entry.
type Outcome int

// The outcomes of Commit.
const (
	// Unknown means that a reply is missing, so the entry may be accepted now or later.
	Unknown Outcome = iota
	// Void means that the entry will never be accepted, since other bytes have preceded it.
	Void
	// Accepted means that the entry is accepted and durable. Without an error, its note is durable too, and the snapshot is unchanged.
	Accepted
)

// Commit makes one attempt to append update at base.Base, in one round trip, with its note and the checks that must follow it. On a
// single server a second round trip has a receipt and the note. It sets update.Epoch. The result is the record afterwards, unless
// the outcome is Unknown. Any outcome but Accepted without an error needs a new base, and another entry even if the head is there.
func (m *Member) Commit(ctx context.Context, base Record, update commitlog.Update) (Record, Outcome, error) {
	return m.commit(ctx, base, update, 0)
}

func (m *Member) commit(ctx context.Context, base Record, update commitlog.Update, attemptCount int, probes ...*Probe) (Record, Outcome, error) {
	if commitlog.GetRefID(update.Name) != base.Ref || (base.Name != "" && base.Name != update.Name) {
		return base, Void, failure.Errorf(failure.ErrInvalid, "the refs %q and %q have the same digest; choose another name", update.Name, base.Name)
	}
	update.Epoch = m.GetMembership().Epoch
	isUndated := update.GetLastMove().Kind == commitlog.MoveHealing && update.GetLastMove().LatestTime == 0
	if isUndated && update.GetLastMove().EarliestTime == 0 {
		m.measurePeerClock(ctx)
		update.Moves = slices.Clone(update.Moves)
		update.Moves[len(update.Moves)-1].EarliestTime, _ = m.session.GetTimeBounds() // the base has observed the server's clock
	}
	read := logRead{path: m.Files.GetRecordPath(base.Ref), known: base.view.tail, nonce: m.Random.GenerateID(), mustExist: true}
	// An accepted entry that no reader can decode would make the ref unusable.
	payload := update.Encode()
	_, err := commitlog.DecodeUpdate(payload)
	if err != nil {
		return base, Void, failure.Errorf(failure.ErrInvalid, "the update of %q is invalid: %v", update.Name, err)
	} else if read.appended, err = commitlog.EncodeEntry(read.nonce, base.Base, payload); err != nil {
		return base, Void, err
	}
	read.omitsStat = read.reachesEnd(base.view.extent.GetEnd()) && m.hasRecentAgreeingClock()
	isSingle := len(m.session.GetSnapshot().Members) == 1
	note := &commitlog.Note{Ref: base.Ref, BaseOffset: base.Base.Offset, IsAcknowledged: isSingle}
	firstNote := note
	if isSingle {
		firstNote = nil
	}
	record, err := m.sendAppend(ctx, base.Ref, read, firstNote, attemptCount, probes...)
	switch view := record.view; {
	case view.hasAccepted(read) && view.hasAppended(read):
	case view.hasAppended(read) && !view.contents.HasUndecided && view.extent.HasPosition(base.Base),
		view.hasAppendFrom(read.appended, base.Base.Offset+commitlog.WindowSize): // the undecided entry of another writer says nothing about this one
		return record, Void, err
	default:
		record.unacknowledged = read.appended
		return record, Unknown, err
	}
	if isSingle && err == nil {
		receipt := logRead{path: read.path, known: record.view.tail, nonce: m.Random.GenerateID()}
		receipt.appended = commitlog.EncodeReceipt(receipt.nonce, record.view.entry.Nonce, m.session.GetArrivalTime(update.GetLastMove(), !update.IsRepeat))
		var next Record
		if next, err = m.sendAppend(ctx, base.Ref, receipt, note, attemptCount); err == nil {
			record = next
		}
	} else if isUndated && err == nil {
		// No entry on the other server bounds the time of a repair's move.
		if next, err := m.AppendReceipt(ctx, record); err == nil {
			record = next
		}
	}
	return record, Accepted, err
}

// MoveRef repeats Commit, with new bases and delays, until the update that decide returns for the record at the base is Accepted
// without an error, or decide returns nil or an error. record needs no Base. The outcome is Accepted once any attempt was, and
// otherwise Unknown if any attempt was, unless a later read shows it behind its window. decide may find the move of such an attempt, and must then repeat it.
func (m *Member) MoveRef(ctx context.Context, record Record, decide func(Record) (*commitlog.Update, error), probes ...*Probe,
) (_ Record, outcome Outcome, err error) {
	ref, outcome := record.Ref, Void
	// windowEnds has the end of the window of each append whose outcome is Unknown.
	windowEnds := map[string]int64{}
	for retry := m.StartRetry(); err == nil; record.Base = (commitlog.Position{}) {
		if record.Base.IsZero() {
			if record, err = m.TakeBase(ctx, ref, false); err != nil {
				break
			}
		}
		maps.DeleteFunc(windowEnds, func(appended string, end int64) bool { return record.view.hasAppendFrom([]byte(appended), end) })
		var update *commitlog.Update
		if update, err = decide(record); update == nil || err != nil {
			break
		}
		if record.Base.IsZero() {
			err = retry.WaitAfterRace(ctx)
			continue
		}
		var last Outcome
		windowEnd := record.Base.Offset + commitlog.WindowSize
		if record, last, err = m.commit(ctx, record, *update, retry.failureCount, probes...); last == Accepted {
			outcome = last
		} else if last == Unknown {
			windowEnds[string(record.unacknowledged)] = windowEnd
		}
		if err != nil {
			m.forbidBaseReuse(ref)
			err = retry.WaitAfterFailure(ctx, err)
		} else if last == Accepted {
			break
		} else {
			err = retry.WaitAfterRace(ctx)
		}
	}
	if outcome == Void && len(windowEnds) > 0 {
		outcome = Unknown
	}
	return record, outcome, err
}

// NewMove returns a push to head that follows the given records of one ref, on each server that has answered. The caller adds
// the slice, and sets LatestTime for the second server from GetArrivalTime. It is safe for concurrent use.
func (s *Session) NewMove(head backend.Head, generation int64, records ...Record) commitlog.Move {
	move := commitlog.Move{Kind: commitlog.MovePush, Sequence: 1, Head: head.Commit, Generation: generation, Author: s.Config.Environment.Author}
	move.Author = strings.ToValidUTF8(move.Author[:min(len(move.Author), MaxAuthorSize)], "")
	var previous commitlog.Move
	move.Order = s.getOrder()
	for _, record := range records {
		last := record.GetMove()
		move.Order = max(move.Order, last.Order+1)
		if move.Sequence = max(move.Sequence, last.Sequence+1); last.Generation > previous.Generation || previous.Head.IsZero() {
			previous = last
		} else if previous.LatestTime == 0 && last.Head == previous.Head && last.Sequence == previous.Sequence {
			previous.LatestTime = last.LatestTime // On the first server only the confirmation has it, which presumeBase does not read.
		}
	}
	for _, m := range s.Members { // a skipped sequence shows that the record lacks a move of a silent or lost server
		move.Sequence = max(move.Sequence, m.GetSeenMove(head.Name).Sequence+1)
	}
	var latest int64
	move.EarliestTime, latest = s.boundTime(previous)
	if move.Previous, move.RunStart = codec.ID(previous.Head[:]), previous.RunStart; latest+MaxClockSkew < previous.EarliestTime {
		move.RunStart = move.Sequence
	} else if move.EarliestTime < previous.EarliestTime {
		move.EarliestTime = previous.EarliestTime // which also precedes this move
	}
	move.ClockLead = s.now().Unix() - move.EarliestTime
	return move
}

// MaxAuthorSize bounds the author of a move.
const MaxAuthorSize = 256

// describeRef names the record of ref in a message.
func (m *Member) describeRef(ref commitlog.RefID) string {
	defer m.Files.lock()()
	if name := m.records[ref].name; name != "" {
		return fmt.Sprintf("the record of %q", name)
	}
	return fmt.Sprintf("record %s", ref.Digest)
}

// forbidBaseReuse makes the next TakeBase of ref begin with a barrier. An unacknowledged entry has usually closed the window.
func (m *Member) forbidBaseReuse(ref commitlog.RefID) {
	defer m.Files.lock()()
	if cached, isCached := m.records[ref]; isCached {
		cached.isShared = true
		m.records[ref] = cached
	}
}
