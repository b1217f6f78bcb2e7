// Package catchup brings the refs of one server of a remote, the target, up to those of the other, the source.
//
// A Copier copies slices verbatim, after verifying every byte, into files whose names determine their content. It deletes nothing,
// so any number of clients may run it at once, and may be killed or paused at any point. The target's moves and files are its progress.
// It appends a move only after every slice that the move reaches is durable there. docs/format/remote.md gives the rules.
package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

var (
	// ErrNoCopy means that a slice which the target needs is intact on neither server.
	ErrNoCopy = failure.Errorf(failure.ErrCorrupt, "%w; run `bkv repair` in a clone that has its commits", failure.ErrNoIntactCopy)
	// ErrBusy means that the backlog exceeds Copier.MaxBytesWithoutLease, and that another client holds the lease.
	ErrBusy = failure.Errorf(failure.ErrUnreachable, "the server is behind, and another client is still copying what it lacks")
	// ErrStopped follows a true result of Copier.ShouldStop. The next call continues the work.
	ErrStopped = errors.New("the copy has reached its time limit")
	// ErrSourceFailed accompanies an error that is the source's, and not the target's.
	ErrSourceFailed = errors.New("cannot copy from the other server")
)

const (
	defaultWindowSize   = 1 << 15
	defaultMaxLeaseWait = time.Minute
	maxScannedMoveCount = 256
	// maxEntryMovesSize bounds the encoded moves of one entry. Escaping can double them.
	maxEntryMovesSize = commitlog.MaxFrameSize/2 - 128
)

// Copier copies to one target under one snapshot. Its methods are not safe for concurrent use, unless their comment says so.
type Copier struct {
	// WindowSize is about the number of moves that are in memory, and so the most that are copied before their entries are appended.
	WindowSize int
	// WindowDuration, if not 0, is about how long the copy of one window takes, and so does the planning before it.
	WindowDuration time.Duration
	// A lease keeps the clients from all copying the same backlog after an outage. MaxLeaseWait is how long a push waits for its holder,
	// and is 0 for maintenance.
	MaxBytesWithoutLease int64
	MaxLeaseWait         time.Duration
	// IgnoresLease continues while another client has the lease. The two then share the work.
	IgnoresLease bool
	// HashesFound also hashes the slices that the target has already, without an accepted move that reaches them.
	HashesFound bool
	// HasReadRecords is set if this operation has read the records of the refs on both servers. The next CatchUp begins with those.
	HasReadRecords bool
	// IsForeign is set if the source is a member of another remote. The Copier then writes nothing there.
	IsForeign bool
	// SyncsCopies also syncs an equal head that another healer has copied, or that only a killed push may have sent.
	SyncsCopies bool
	// ReportsLoss takes a target out of service that lacks a head which its author has confirmed as saved.
	ReportsLoss bool
	// Rebuild, if not nil, is called concurrently for a slice without an intact copy. It returns the slice's bytes, or nil.
	Rebuild func(context.Context, slice.Address) ([]byte, error)
	// AfterWindow, if not nil, is called with about the number of moves that remain, after each planning and at a stop.
	AfterWindow func(ctx context.Context, missedCount int64)
	// EditMoves, if not nil, is called concurrently with the next moves of a ref, before their entries. Its error is the source's.
	EditMoves func(context.Context, commitlog.RefID, []commitlog.Move) error
	// EditEntry, if not nil, is called concurrently with the moves of each entry of a branch. It must not lengthen their encoding.
	EditEntry func([]commitlog.Move)
	// ShouldStop, if not nil, is called concurrently before each run of slices, and after each window. It counts only once the call
	// has made progress, so that any series of calls ends.
	ShouldStop func() bool
	// ReserveSpace, if not nil, is called concurrently before each write of slices, and can refuse it.
	ReserveSpace func(byteCount int64) error
	// Goals, if not nil, has for each ref a sequence of the source from which on a move completes the catch-up, however often the ref
	// has moved since. CatchUp adds the last sequence of each other ref that is behind.
	Goals map[commitlog.RefID]int64
	// Absent is the list of the target. The first copy reads it if it is nil.
	Absent *Absent

	// The totals of all calls.
	CopiedBytes, MovedRefCount atomic.Int64
	// CaughtUp has the target's last move of each ref that the last CatchUp has found or made complete.
	CaughtUp map[commitlog.RefID]commitlog.Move
	// Diverged are the refs whose heads neither contain the other, and the tags that differ. CatchUp leaves them as they are.
	Diverged []commitlog.RefID
	// Blocked has an ErrNoCopy for each ref whose last move could not be copied.
	Blocked map[commitlog.RefID]error

	session        *replica.Session
	source, target *replica.Member
	// mutex guards Goals, CaughtUp, Diverged, Blocked, backlogs and unplanned while refs are planned.
	mutex     sync.Mutex
	backlogs  []*backlog
	unplanned map[commitlog.RefID]bool
	// progressCount counts the entries appended, and the refs added to CaughtUp.
	progressCount atomic.Int64
	// initialBytes is CopiedBytes at the start of the current call.
	initialBytes int64
	// windowBytes is the weight of the next window, or 0. copiedHeaders has the durable slices of the moves that an earlier one has left.
	windowBytes   int64
	copiedHeaders map[slice.Address]*slice.Header
	// lostCauses has the incomplete slices of the current call's windows. No move proves those, so each window would walk them again.
	lostCauses Closure
	// isComplete has the slices whose closure is durable on the target, and isMirrored those that it has acknowledged to their writer.
	isComplete, isMirrored map[slice.Address]bool
	pacer                  Pacer
	plannedBytes           int64
	startedBytes           atomic.Int64
	// buffers bounds the bytes that the calls of RewriteRun hold.
	buffers *semaphore.Weighted
	// release ends the lease heldName. leaseName is the one that the next copy needs. leaseDeadline is zero until the first wait.
	release             func()
	heldName, leaseName string
	leasedSequence      int64
	leaseDeadline       time.Time
}

// New returns a Copier. source is nil if it cannot be used. It performs no I/O.
func New(session *replica.Session, source, target *replica.Member) *Copier {
	return &Copier{
		WindowSize: cmp.Or(session.GetSizes().WindowMoveCount, defaultWindowSize), MaxLeaseWait: defaultMaxLeaseWait, leaseName: CopyLease, Blocked: map[commitlog.RefID]error{},
		session: session, source: source, target: target, isComplete: map[slice.Address]bool{}, isMirrored: map[slice.Address]bool{},
		copiedHeaders: map[slice.Address]*slice.Header{}, buffers: semaphore.NewWeighted(getMaxBufferedBytes()),
	}
}

// backlog is the moves of one ref that the target lacks.
type backlog struct {
	ref  commitlog.RefID
	name string
	// head and generation are those of the target, whose generation is 0 if it lacks the ref. last is the source's last move.
	head       object.Hash
	generation int64
	last       commitlog.Move
	// moves have been read from the source, up to readSequence. The last one read has moveSequence. The next read extends them to about readCount.
	moves                      []commitlog.Move
	readSequence, moveSequence int64
	readCount                  int
	// takenCount of moves are in the current window, which also copies the slices of the next readAheadCount.
	takenCount, readAheadCount int
	// isOvertaken is set if another client has moved the ref on the target.
	isOvertaken bool
	// isOutdated is set if an earlier call has read last.
	isOutdated bool
	// goal is that of Copier.Goals, or 0. appended is the last move that the target has got.
	goal     int64
	appended commitlog.Move
	// isDropped has the sequences of the moves that the target must not get, and is complete if isScanned is set. omitted are the
	// moves of earlier windows since the last one that the target has got.
	isDropped map[int64]bool
	isScanned bool
	omitted   []commitlog.Move
}

// NewLink returns the link to the slice of a move of ref.
func NewLink(ref commitlog.RefID, move commitlog.Move) slice.Link {
	return slice.Link{Address: move.Slice, Commit: slice.Abbreviate(move.Head), Ref: ref.Digest, IsTag: ref.IsTag, Sequence: move.Sequence}
}

// CatchUp appends to the target the moves of refs that it has missed, and those that an earlier call has left. If a
// slice has no intact copy, it copies all that does not depend on that one, and then returns an ErrNoCopy.
func (c *Copier) CatchUp(ctx context.Context, refs []commitlog.RefID) error {
	if c.source == nil { // It has failed in a concurrent step.
		return WrapSourceError(failure.ErrUnreachable)
	}
	defer c.releaseLease()
	c.CaughtUp, c.unplanned = map[commitlog.RefID]commitlog.Move{}, map[commitlog.RefID]bool{}
	for _, ref := range refs {
		c.unplanned[ref] = true
		delete(c.Blocked, ref)
	}
	for _, b := range c.backlogs {
		b.isOutdated = true
		delete(c.unplanned, b.ref)
	}
	c.initialBytes, c.lostCauses = c.CopiedBytes.Load(), Closure{}
	for initialCount := c.progressCount.Load(); ; {
		// 1. Find the last common move of each ref.
		c.tracePhase("plan refs")
		err := c.planRefs(ctx)
		if c.HasReadRecords = false; err != nil {
			return err
		} else if c.reportProgress(ctx); len(c.backlogs)+len(c.unplanned) == 0 {
			break
		} else if err := c.runWindow(ctx); err != nil {
			return err
		}
		if len(c.backlogs)+len(c.unplanned) > 0 && c.mustStop(c.progressCount.Load() > initialCount) {
			c.reportProgress(ctx)
			return ErrStopped
		}
	}
	for _, ref := range refs {
		if err := c.Blocked[ref]; err != nil {
			return err
		}
	}
	return nil
}

// runWindow copies the oldest moves of c.backlogs, and removes the backlogs that end.
func (c *Copier) runWindow(ctx context.Context) error {
	if len(c.backlogs) == 0 {
		return nil
	}
	// 2. Take the oldest missed moves of all refs together, since their slices link to each other.
	c.tracePhase("read moves")
	var absentRead errgroup.Group
	absentRead.Go(func() error { return c.loadAbsent(ctx) })
	err := c.takeWindow(ctx)
	if err = cmp.Or(absentRead.Wait(), WrapSourceError(err)); err != nil {
		return err
	}
	// 3. Copy their slices and what those reach, up to the moves that the target has.
	c.tracePhase("copy slices")
	roots, weight := c.limitWindow()
	start := time.Now()
	closure, deferredWeight, err := c.copyWindow(ctx, roots)
	if err != nil {
		return err
	}
	c.resizeWindow(weight-deferredWeight, time.Since(start))
	// 4. Append the moves.
	c.tracePhase("append moves")
	if err := replica.RunShortRequests(ctx, c.target, c.backlogs, func(ctx context.Context, b *backlog) error { return c.appendWindow(ctx, b, closure) }); err != nil {
		return err
	}
	if slices.ContainsFunc(c.backlogs, func(b *backlog) bool { return b.isOvertaken }) { // A rollback of the target looks the same.
		clear(c.isComplete)
		clear(c.copiedHeaders)
	}
	c.backlogs = slices.DeleteFunc(c.backlogs, func(b *backlog) bool {
		if b.goal > 0 && b.appended.Sequence >= b.goal && !b.isOvertaken {
			_ = c.finishRef(b.ref, b.appended, nil)
			return true
		}
		hasEnded := len(b.moves) == 0 && b.readSequence == b.last.Sequence
		// A stale member needs no move that is newer than its snapshot, so later pushes cannot prolong its catch-up.
		if isComplete := hasEnded && b.head == b.last.Head && c.Blocked[b.ref] == nil; b.isOvertaken || (isComplete && b.isOutdated && c.target.GetError() == nil) {
			c.unplanned[b.ref] = true
		} else if isComplete {
			_ = c.finishRef(b.ref, b.last, nil)
		}
		return b.isOvertaken || hasEnded
	})
	return nil
}

// tracePhase is replica.TracePhase, unless the catch-up is part of a push.
func (c *Copier) tracePhase(phase string) {
	if c.MaxLeaseWait == 0 {
		replica.TracePhase(c.session, phase)
	}
}

// mustStop applies ShouldStop. Finding earlier copies is no progress. It is safe for concurrent use.
func (c *Copier) mustStop(hasOtherProgress bool) bool {
	return c.ShouldStop != nil && (hasOtherProgress || c.CopiedBytes.Load() > c.initialBytes) && c.ShouldStop()
}

func (c *Copier) reportProgress(ctx context.Context) {
	missedCount := int64(len(c.unplanned))
	for _, b := range c.backlogs {
		missedCount += b.last.Sequence - b.readSequence + int64(len(b.moves))
	}
	if c.AfterWindow != nil {
		c.AfterWindow(ctx, missedCount)
	}
}

// GetSource returns the source of New.
func (c *Copier) GetSource() *replica.Member { return c.source }

// WrapSourceError returns nil for nil, and otherwise an ErrSourceFailed.
func WrapSourceError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrSourceFailed, err)
}

// planRef adds the backlog of ref if the target is behind, and notes if it has diverged.
func (c *Copier) planRef(ctx context.Context, ref commitlog.RefID) (err error) {
	record, own := c.source.GetCachedRecord(ref), c.target.GetCachedRecord(ref)
	if !c.HasReadRecords || record.GetMove().Head == own.GetMove().Head {
		if record, err = c.source.ReadRecord(ctx, ref); err != nil {
			return WrapSourceError(err)
		}
		own, err = c.target.ReadRecord(ctx, ref)
	}
	head, last := own.GetMove(), record.GetMove()
	if err != nil || last.Head.IsZero() || last.Kind == commitlog.MoveRemoval {
		return c.finishRef(ref, head, err)
	}
	last.IsMirrored = last.IsMirrored && !c.IsForeign
	b := &backlog{ref: ref, name: record.Name, head: head.Head, generation: head.Generation, last: last, readSequence: head.Sequence, moveSequence: head.Sequence}
	b.isDropped = map[int64]bool{}
	var isBehind, isAhead bool
	// A push that keeps the head sends lost values back, and need not link to a rival. Its confirmation shows only that the target had that head.
	hasLaterSlice := last.Head == head.Head && last.Slice != head.Slice && last.Sequence > head.Sequence
	isRestoringPush := hasLaterSlice && !ref.IsTag && last.Kind == commitlog.MovePush && last.Previous == slice.Abbreviate(last.Head)
	switch {
	case hasLaterSlice && last.Kind == commitlog.MoveHealing:
		isBehind, b.moves, b.readSequence = true, []commitlog.Move{last}, last.Sequence // It reaches what a repair has restored.
	case last.Head == head.Head && !isRestoringPush:
		isAhead = true
	case head.Head.IsZero() || head.Kind == commitlog.MoveRemoval:
		if b.generation = 0; !head.Head.IsZero() {
			b.moves, b.readSequence = []commitlog.Move{last}, last.Sequence
		}
		if isBehind = true; ref.IsTag && c.source.GetIndex() == 0 && !c.IsForeign {
			isBehind, err = c.confirmTag(ctx, record)
		}
	case ref.IsTag:
	case last.Generation < head.Generation:
		// Another remote may keep a head that a repair has discarded here. The record then has its move, although it is no ancestor.
		if c.IsForeign && c.Absent != nil && c.Absent.HasEntry(loss.Entry{Commit: last.Head, Ref: b.name}) {
			isAhead, err = IsAncestor(ctx, c.session, c.target, last.Head, last.Generation, head)
		} else {
			isAhead, _, err = c.containsMove(ctx, c.target, ref, head, last)
		}
		if err != nil && !errors.Is(err, ErrNoCopy) {
			return err
		} else if err != nil && c.target.GetError() == nil {
			return nil // The lost slice is the target's, so it blocks the catch-up in the other direction.
		}
	default:
		var isInRecord bool
		// If the source never had the target's head, its moves may not all descend from that, so only the last one is copied.
		if isBehind, isInRecord, err = c.containsMove(ctx, c.source, ref, last, head); !isInRecord {
			b.moves, b.readSequence = []commitlog.Move{last}, last.Sequence
		} else if goal := c.getGoal(ref); isBehind && goal > 0 && head.Sequence >= goal {
			isBehind, isAhead = false, true
		}
	}
	// A stale member must not return with the entry of another healer, which may be unsynced.
	if isAhead && c.target.GetError() != nil && !own.IsOwn && !own.IsFenced() && own.Epoch == c.target.GetMembership().Epoch {
		if synced, err := replica.SyncRecord(ctx, c.target, ref); err != nil || synced.GetMove().Head == head.Head {
			return c.finishRef(ref, head, err)
		}
		return c.planRef(ctx, ref) // A power loss may have removed the entry.
	}
	// Nobody would look at the ref again if a power loss removed the unsynced entry of a killed push or healer.
	isDurable := c.target.IsDurable(own, record) || !own.IsOnPeer && !c.SyncsCopies
	if last.Head == head.Head && !isDurable && c.target.GetError() == nil {
		if synced, err := c.target.TakeBase(ctx, ref, false); err != nil {
			return err
		} else if synced.GetMove().Head != head.Head {
			return c.planRef(ctx, ref)
		}
	}
	if c.ReportsLoss && isBehind && !isRestoringPush && record.IsConfirmed && head.Kind != commitlog.MoveHealing && c.target.GetError() == nil {
		return c.target.ReportLoss(commitlog.StaleLoss, "%s lacks the saved commit %.12s", b.name, last.Head)
	}
	if err == nil && isAhead {
		return c.finishRef(ref, head, nil)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case errors.Is(err, ErrNoCopy):
		c.Blocked[ref] = fmt.Errorf("%s: %w", b.name, err)
	case err != nil:
		return WrapSourceError(err)
	case isBehind:
		if c.backlogs = append(c.backlogs, b); c.Goals != nil {
			b.goal = cmp.Or(c.Goals[ref], last.Sequence)
			c.Goals[ref] = b.goal
		}
	case !head.Head.IsZero() && !slices.Contains(c.Diverged, ref):
		c.Diverged = append(c.Diverged, ref)
	}
	return nil
}

func (c *Copier) getGoal(ref commitlog.RefID) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.Goals[ref]
}

// finishRef adds ref, whose last move on the target is last, to c.CaughtUp unless err is set. It returns err.
func (c *Copier) finishRef(ref commitlog.RefID, last commitlog.Move, err error) error {
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.CaughtUp[ref] = last
		c.progressCount.Add(1)
	}
	return err
}

// containsMove reports whether last, the last move of ref on m, descends from other, that of the other server.
func (c *Copier) containsMove(ctx context.Context, m *replica.Member, ref commitlog.RefID, last, other commitlog.Move) (isDescendant, isInRecord bool, _ error) {
	// The moves of a short outage are in one read, while a search takes several.
	if count := last.Sequence - other.Sequence; count > 0 && count <= cmp.Or(c.session.GetSizes().ScannedMoveCount, maxScannedMoveCount) {
		for move, err := range m.IterateExpectedMoves(ctx, ref, last.Sequence, count+2) {
			if err != nil || move.Sequence < other.Sequence {
				break
			} else if move.Sequence == other.Sequence && move.Head == other.Head {
				return true, true, nil
			}
		}
	}
	common, err := m.FindMove(ctx, ref, other.Sequence)
	if err != nil || (common.Head == other.Head && other.Sequence < last.Sequence) {
		return err == nil, true, err
	}
	isDescendant, err = IsAncestor(ctx, c.session, m, other.Head, other.Generation, last)
	return isDescendant, false, err
}

// confirmTag repeats a tag on the first server. A power loss could otherwise remove it there, after the second has got it.
func (c *Copier) confirmTag(ctx context.Context, record replica.Record) (isConfirmed bool, _ error) {
	_, _, err := c.source.MoveRef(ctx, record, func(current replica.Record) (*commitlog.Update, error) {
		if isConfirmed = current.GetMove().Head == record.GetMove().Head; !isConfirmed {
			return nil, nil
		}
		return &commitlog.Update{Name: record.Name, IsRepeat: true, Moves: []commitlog.Move{current.GetMove()}}, nil
	})
	return isConfirmed, err
}

// appendWindow appends those of the taken moves of b whose closure is complete.
func (c *Copier) appendWindow(ctx context.Context, b *backlog, closure Closure) error {
	taken := b.moves[:b.takenCount]
	moves, err := c.selectMoves(ctx, b, taken, closure)
	if err != nil {
		return err
	}
	if c.EditMoves != nil {
		if err := c.EditMoves(ctx, b.ref, moves); err != nil {
			return WrapSourceError(err)
		}
	}
	if err := c.appendMoves(ctx, b, moves); err != nil {
		return err
	} else if len(moves) > 0 {
		b.appended = moves[len(moves)-1]
	}
	if b.moves, b.takenCount = b.moves[b.takenCount:], 0; slices.Contains(taken, b.last) && !closure.IsComplete(b.last.Slice) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.Blocked[b.ref] = fmt.Errorf("%s: %w", b.name, newNoCopyError(closure[b.last.Slice]))
	}
	return nil
}

// appendMoves appends moves, which follow b.head, in as few entries as hold them.
func (c *Copier) appendMoves(ctx context.Context, b *backlog, moves []commitlog.Move) (err error) {
	for record := (replica.Record{Ref: b.ref}); len(moves) > 0 && err == nil; {
		var next *commitlog.Update
		var needsSync bool
		record, _, err = c.target.MoveRef(ctx, record, func(current replica.Record) (*commitlog.Update, error) {
			head := current.GetMove()
			// The reply, and perhaps the note, of the last attempt is missing. A move that keeps the head shows only by its slice.
			if next != nil && head.Head == next.GetLastMove().Head && (head.Head != b.head || head.Slice == next.GetLastMove().Slice) {
				return &commitlog.Update{Name: b.name, IsRepeat: true, Moves: []commitlog.Move{head}}, nil
			}
			// A stale member must not return with an unsynced entry that another healer has appended behind this client's barrier.
			if needsSync = c.target.GetError() != nil && !current.IsSynced(); needsSync {
				return nil, nil
			}
			// Another client may have copied some of moves. Those of a salvage share one head, and differ in their slices.
			index := slices.IndexFunc(moves, func(move commitlog.Move) bool {
				return b.readSequence > 0 && move.Head == head.Head && move.Slice == head.Slice && move.Sequence == head.Sequence
			})
			if index < 0 && head.Head != b.head {
				index = slices.IndexFunc(moves, func(move commitlog.Move) bool { return move.Head == head.Head })
			}
			if index >= 0 {
				b.head, b.generation, moves = head.Head, head.Generation, moves[index+1:]
			}
			if b.isOvertaken = head.Head != b.head; b.isOvertaken || len(moves) == 0 {
				moves, next = nil, nil
			} else {
				if last := &moves[len(moves)-1]; last.Kind == commitlog.MovePush && last.LatestTime == 0 { // its author was killed
					last.BoundTime(c.session.GetArrivalTime(*last, false))
				}
				if next = NewUpdate(b.name, head.Sequence, moves); c.EditEntry != nil && !b.ref.IsTag {
					c.EditEntry(next.Moves)
				}
			}
			if next != nil && c.target.GetError() != nil && !current.Base.IsZero() && mayDropCommit(head, next.Moves) {
				return next, c.fenceReturn(ctx)
			}
			return next, nil
		})
		if err == nil && needsSync {
			record, err = replica.SyncRecord(ctx, c.target, b.ref)
		} else if err == nil && next != nil {
			c.progressCount.Add(1)
			if b.head, b.generation, moves = next.GetLastMove().Head, next.GetLastMove().Generation, moves[len(next.Moves):]; len(moves) == 0 && b.head == b.last.Head {
				c.MovedRefCount.Add(1)
			}
		}
	}
	return err
}

// mayDropCommit reports whether one of moves, which follow previous, is a repair's move from one head to another.
func mayDropCommit(previous commitlog.Move, moves []commitlog.Move) bool {
	for _, move := range moves {
		if isRepairMove(move) && !previous.Head.IsZero() && move.Head != previous.Head {
			return true
		}
		previous = move
	}
	return false
}

// fenceReturn voids every snapshot in transit, which may return the target to service (I9b).
func (c *Copier) fenceReturn(ctx context.Context) error {
	err := c.target.FenceState(ctx)
	if peer := c.target.GetPeer(); err == nil && peer != nil {
		return WrapSourceError(peer.FenceState(ctx))
	}
	return err
}

// NewUpdate returns an entry with the first of moves, which follow the given sequence.
func NewUpdate(name string, sequence int64, moves []commitlog.Move) *commitlog.Update {
	update, size := &commitlog.Update{Name: name}, len(name)
	for _, move := range moves {
		move.Sequence = max(move.Sequence, sequence+1)
		if size += len(commitlog.Update{Moves: []commitlog.Move{move}}.Encode()) - codec.IDSize; size > maxEntryMovesSize && len(update.Moves) > 0 {
			break
		}
		update.Moves, sequence = append(update.Moves, move), move.Sequence
	}
	return update
}

// SetHead copies the closure of move, a move of origin on either server, and makes it the head of the ref name on the target. That
// need not be a fast-forward. It does nothing unless the head is still previous, which is zero for a new ref.
func (c *Copier) SetHead(ctx context.Context, name string, previous object.Hash, origin commitlog.RefID, move commitlog.Move) error {
	if err := c.CopyClosure(ctx, []slice.Link{NewLink(origin, move)}); err != nil {
		return err
	}
	b := &backlog{ref: commitlog.GetRefID(name), name: name, head: previous, last: move}
	if move.Kind != commitlog.MoveRemoval {
		move.Kind = commitlog.MoveHealing
	}
	if move.Previous = slice.Abbreviate(previous); b.ref != origin {
		move.Sequence, move.RunStart, move.EarliestTime, move.LatestTime, move.ClockLead = 1, 0, 0, 0, 0 // the entry dates it
	}
	return c.appendMoves(ctx, b, []commitlog.Move{move})
}
