package remote

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

var errIneffectiveEntry = errors.New("the entry was torn by other appends, or voided by a new epoch")

// ErrPackSealed means that an entry had no effect, because of a seal or another epoch. Where no caller retries,
// it is a transient failure.
var ErrPackSealed = failure.Errorf(failure.ErrUnreachable, "a seal or a change of epoch has voided an entry")

// attempts are the nonces under which one entry was sent.
type attempts struct {
	nonces       []lengthlog.ID
	acknowledged lengthlog.ID
	// replies answer leading requests that were pipelined behind the acknowledged attempt.
	replies []transport.Reply
}

// FollowUp is work that must follow the acknowledgement of an entry.
type FollowUp struct {
	// Requests are pipelined behind the entry, where the transport allows that.
	Requests []transport.Request
	// Start is called after each acknowledgement with the replies to leading requests, and must send the others.
	Start func(pipelined []transport.Reply)
	// movesView is set if Start may change the offset of the read-back, which is then not pipelined.
	movesView bool
}

// NewEntry completes entry with the current epoch and the last durable position.
func (s *Server) NewEntry(entry lengthlog.Entry) lengthlog.Entry {
	entry.Epoch = s.getEpoch()
	if s.State.Durable.Epoch == entry.Epoch {
		entry.Durable = s.State.Durable
	}
	return entry
}

// appendAttempts sends entry, with a new nonce each time, until one append is acknowledged. Each attempt is
// followed by pipelined. It is safe for concurrent use.
func (s *Server) appendAttempts(
	ctx context.Context, entry lengthlog.Entry, pipelined ...transport.Request,
) (attempts, error) {
	var mutex sync.Mutex
	var nonces []lengthlog.ID
	request := reliable.Request{IsWrite: true, Size: 256 * (len(entry.Updates) + len(entry.Slices))}
	sent, err := reliable.Run(ctx, s.Client, request, func(ctx context.Context) (attempts, error) {
		attempt := entry
		attempt.Nonce = s.GenerateID()
		encoded, err := attempt.Encode()
		if err != nil {
			return attempts{}, err
		}
		mutex.Lock()
		nonces = append(nonces, attempt.Nonce)
		mutex.Unlock()
		// A server enters service by an entry of another kind, whose append makes the directory entry durable.
		write := transport.Request{
			Operation: transport.OperationAppend, Path: LengthsPath, Data: encoded,
			HasDurableEntry: entry.Kind == lengthlog.KindCommit,
		}
		replies, err := s.Client.SendPipeline(ctx, append([]transport.Request{write}, pipelined...))
		if err != nil {
			return attempts{}, err
		}
		return attempts{acknowledged: attempt.Nonce, replies: replies[1:]}, nil
	})
	sent.nonces = nonces
	if errors.Is(err, transport.ErrSyncFailed) {
		// After a failed fsync, readable entries may never reach the disk, so no later append can establish a durable
		// prefix (I4).
		return sent, &LossError{Cause: err}
	}
	return sent, err
}

// repeatUntilApplied calls appendAndCheck, with a backoff, until it reports that a replay shows its entry's effect. An
// acknowledgement does not prove that: other appends can tear an entry, and a fence that precedes it makes it void.
func (s *Server) repeatUntilApplied(ctx context.Context, appendAndCheck func() (isApplied bool, err error)) error {
	for backoff := s.Client.StartBackoff(); ; {
		if isApplied, err := appendAndCheck(); isApplied || err != nil {
			return err
		}
		if err := backoff.Wait(ctx, errIneffectiveEntry); err != nil {
			return err
		}
	}
}

// appendUntil appends entry in the current epoch, also on a full disk, until isApplied accepts the durable state.
func (s *Server) appendUntil(ctx context.Context, entry lengthlog.Entry, isApplied func() (bool, error)) error {
	return s.useReserve(ctx, func() error {
		return s.repeatUntilApplied(ctx, func() (bool, error) {
			_, err := s.appendEntry(ctx, s.NewEntry(entry))
			if errors.Is(err, ErrPackSealed) { // a power loss has removed the fence that started the entry's epoch
				return false, nil
			} else if err != nil {
				return false, err
			}
			return isApplied()
		})
	})
}

// appendEntry appends entry and reads back until the durable prefix ends with one of its attempts, which may be void.
// The read-back completes a pending load. It returns the nonces of all attempts.
func (s *Server) appendEntry(
	ctx context.Context, entry lengthlog.Entry, followUps ...FollowUp,
) (nonces []lengthlog.ID, err error) {
	err = s.repeatUntilApplied(ctx, func() (bool, error) {
		if s.view.pending == nil { // otherwise the entry has a durable epoch, or none
			if err := s.confirmFence(ctx, entry.Epoch); err != nil {
				return false, err
			}
		}
		sent, err := s.appendAndReadBack(ctx, entry, followUps)
		nonces = append(nonces, sent.nonces...)
		return err == nil && s.advanceDurable(sent.acknowledged), err
	})
	return nonces, err
}

// appendAndReadBack appends entry, and then reads the tail and starts followUps. With pipelining that takes one
// round trip.
func (s *Server) appendAndReadBack(ctx context.Context, entry lengthlog.Entry, followUps []FollowUp) (attempts, error) {
	var tail []transport.Reply
	if !slices.ContainsFunc(followUps, func(next FollowUp) bool { return next.movesView }) {
		readBack := FollowUp{
			Requests: []transport.Request{s.getTailRequest()},
			Start:    func(pipelined []transport.Reply) { tail = pipelined },
		}
		followUps = append([]FollowUp{readBack}, followUps...)
	}
	var requests []transport.Request
	for _, next := range followUps {
		requests = append(requests, next.Requests...)
	}
	waitForPrefetch := s.startPrefetch(ctx)
	sent, err := s.appendAttempts(ctx, entry, requests...)
	waitForPrefetch()
	if err != nil {
		return sent, err
	}
	replies := sent.replies
	for _, next := range followUps {
		replyCount := min(len(next.Requests), len(replies))
		next.Start(replies[:replyCount])
		replies = replies[replyCount:]
	}
	return sent, s.readTail(ctx, tail)
}

// AppendBarrier makes every record read so far either durable or absent from the view.
func (s *Server) AppendBarrier(ctx context.Context) error {
	_, err := s.appendEntry(ctx, lengthlog.Entry{Kind: lengthlog.KindBarrier})
	return err
}

// CommitResult is the durable effect of all attempts at one commit entry.
type CommitResult struct {
	Outcome lengthlog.Outcome
	// Record is the attempt that had the outcome, unless that is Voided.
	Record lengthlog.Record
	// state holds the entry's refs and packs after the durable prefix.
	state ResolvedState
}

// CommitEntry appends a commit entry. If the view has moved to a checkpoint that already includes the entry, the
// outcome may be Voided or refused although the entry was accepted. Sending the entry again is always harmless.
func (s *Server) CommitEntry(ctx context.Context, entry lengthlog.Entry, followUps ...FollowUp) (CommitResult, error) {
	s.measureClockForCopy(ctx, entry)
	entry = s.stampEntry(entry)
	var selection lengthlog.Selection
	for _, update := range entry.Updates {
		selection.Refs = append(selection.Refs, update.Name)
	}
	for _, slice := range entry.Slices {
		selection.Packs = append(selection.Packs, slice.Pack)
	}
	// The author of an offer does not advance its checkpoint, because it needs the other offers in the records.
	if !entry.Mergeable && s.mayAdvanceCheckpoint() {
		skipRecords, stop := s.startCheckpointAdvance(ctx, selection)
		defer stop()
		followUps = append(followUps, FollowUp{Start: func([]transport.Reply) { skipRecords() }, movesView: true})
	}
	nonces, err := s.appendEntry(ctx, entry, followUps...)
	if err != nil {
		return CommitResult{}, err
	}
	var result CommitResult
	if result.state, err = s.ResolveDurablePrefix(ctx, selection); err != nil {
		return result, err
	}
	for index, record := range s.view.replay.Records[:s.view.durableCount] {
		if outcome := result.state.outcomes[index]; outcome > result.Outcome && slices.Contains(nonces, record.Nonce) {
			result.Outcome, result.Record = outcome, record
		}
	}
	return result, nil
}

// SendCommitEntry appends a commit entry whose outcome does not matter, without a read-back.
func (s *Server) SendCommitEntry(ctx context.Context, entry lengthlog.Entry) error {
	_, err := s.appendAttempts(ctx, s.stampEntry(entry))
	return err
}

// MoveRefs appends updates, whose slices must be durably committed, in an entry by author. It leaves out those whose
// refs have changed, and returns the number of the others. peer is a durable position of the other server, or zero.
// The refs of one push must move together, so it splits updates only if they exceed lengthlog.MaxFrameSize.
func (s *Server) MoveRefs(ctx context.Context, updates []lengthlog.Update, author string, peer lengthlog.Position,
) (movedCount int, err error) {
	for len(updates) > 0 {
		entry := s.NewEntry(lengthlog.Entry{Kind: lengthlog.KindCommit, Push: s.GenerateID(), Author: author, Updates: updates, Peer: peer})
		if entry.Epoch != s.GetCopyEpoch() {
			return movedCount, ErrPackSealed
		}
		for _, err := entry.Encode(); err != nil && len(entry.Updates) > 1; _, err = entry.Encode() {
			entry.Updates = entry.Updates[:len(entry.Updates)/2]
		}
		switch result, err := s.CommitEntry(ctx, entry); {
		case err != nil:
			return movedCount, err
		case result.Outcome == lengthlog.Voided:
			return movedCount, ErrPackSealed
		case result.Outcome == lengthlog.Accepted:
			movedCount, updates = movedCount+len(entry.Updates), updates[len(entry.Updates):]
		default:
			unchanged := slices.DeleteFunc(slices.Clone(entry.Updates), func(update lengthlog.Update) bool {
				return result.state.Refs[update.Name].Token != update.Expected
			})
			updates = append(unchanged, updates[len(entry.Updates):]...)
		}
	}
	return movedCount, nil
}
