package remote

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

var errTornEntry = errors.New("the entry was torn by other appends")

// attempts are the nonces under which one entry was sent.
type attempts struct {
	nonces       []lengthlog.ID
	acknowledged lengthlog.ID
}

// newEntry completes entry with the current epoch and the last durable position.
func (s *Server) newEntry(entry lengthlog.Entry) lengthlog.Entry {
	entry.Epoch = s.GetSummary().Position.Epoch
	if s.Memory.Durable.Epoch == entry.Epoch {
		entry.Durable = s.Memory.Durable
	}
	return entry
}

// appendAttempts sends entry, with a new nonce each time, until one append is acknowledged. It is
// safe for concurrent use.
func (s *Server) appendAttempts(ctx context.Context, entry lengthlog.Entry) (sent attempts, err error) {
	var mutex sync.Mutex
	request := reliable.Request{IsWrite: true, Size: 256 * (len(entry.Updates) + len(entry.Slices))}
	sent.acknowledged, err = reliable.Run(ctx, s.Client, request, func(ctx context.Context) (lengthlog.ID, error) {
		attempt := entry
		attempt.Nonce = s.drawID()
		encoded, err := attempt.Encode()
		if err != nil {
			return attempt.Nonce, err
		}
		mutex.Lock()
		sent.nonces = append(sent.nonces, attempt.Nonce)
		mutex.Unlock()
		return attempt.Nonce, s.Client.Append(ctx, lengthsPath, encoded)
	})
	if errors.Is(err, transport.ErrSyncFailed) {
		// Entries that are readable now may vanish, so no later append proves a durable prefix (I4).
		return sent, &LossError{Cause: err}
	}
	return sent, err
}

// appendEntry appends entry and reads back until the durable prefix ends with one of its attempts.
// It returns the nonces of all attempts.
func (s *Server) appendEntry(ctx context.Context, entry lengthlog.Entry) ([]lengthlog.ID, error) {
	return s.appendEntryThen(ctx, entry, func() {})
}

// appendEntryThen is appendEntry, and calls onAcknowledged before each read-back.
func (s *Server) appendEntryThen(ctx context.Context, entry lengthlog.Entry, onAcknowledged func()) ([]lengthlog.ID, error) {
	var nonces []lengthlog.ID
	for backoff := s.Client.StartBackoff(); ; {
		if err := s.confirmFence(ctx, entry.Epoch); err != nil {
			return nonces, err
		}
		sent, err := s.appendAttempts(ctx, entry)
		if nonces = append(nonces, sent.nonces...); err != nil {
			return nonces, err
		}
		onAcknowledged()
		if err := s.Refresh(ctx); err != nil {
			return nonces, err
		}
		if s.advanceDurable(sent.acknowledged) {
			return nonces, nil
		}
		if err := backoff.Wait(ctx, errTornEntry); err != nil {
			return nonces, err
		}
	}
}

// appendBarrier makes every record read so far either durable or absent from the view.
func (s *Server) appendBarrier(ctx context.Context) error {
	_, err := s.appendEntry(ctx, lengthlog.Entry{Kind: lengthlog.KindBarrier})
	return err
}

// commitResult is the durable effect of all attempts at one commit entry.
type commitResult struct {
	outcome lengthlog.Outcome
	// record is the attempt that had the outcome, unless that is Voided.
	record lengthlog.Record
	// state holds the entry's refs and packs after the durable prefix.
	state State
}

// commitEntry appends a commit entry. The outcome can understate the effect, if a newer checkpoint
// has absorbed the attempts; sending the entry again is always harmless.
func (s *Server) commitEntry(ctx context.Context, entry lengthlog.Entry, onAcknowledged func()) (commitResult, error) {
	s.measureClockForCopy(ctx, entry)
	entry = s.stampEntry(entry)
	var selection lengthlog.Selection
	for _, update := range entry.Updates {
		selection.Refs = append(selection.Refs, update.Name)
	}
	for _, slice := range entry.Slices {
		selection.Packs = append(selection.Packs, slice.Pack)
	}
	// The author of an offer keeps its records, as they hold the other offers.
	skipRecords := func() {}
	if !entry.Mergeable {
		var stop func()
		skipRecords, stop = s.startCheckpointAdvance(ctx, selection)
		defer stop()
	}
	nonces, err := s.appendEntryThen(ctx, entry, func() {
		onAcknowledged()
		skipRecords()
	})
	if err != nil {
		return commitResult{}, err
	}
	var result commitResult
	if result.state, err = s.resolve(ctx, selection, true); err != nil {
		return result, err
	}
	for index, record := range s.view.replay.Records[:s.view.durableCount] {
		if outcome := result.state.outcomes[index]; outcome > result.outcome && slices.Contains(nonces, record.Nonce) {
			result.outcome, result.record = outcome, record
		}
	}
	return result, nil
}
