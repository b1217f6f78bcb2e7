package remote

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// A reader may see an unacknowledged attempt accepted, and a power loss may then remove it or an entry that it builds on.
// The read-back then shows a refusal, although that reader has the commit.

// lateReplyTimeout bounds the wait of a refused entry for the replies to its hedged attempts.
const lateReplyTimeout = 2 * time.Second

// attemptLog counts the appends of one commit entry. A nil log counts nothing.
type attemptLog struct {
	// position is the end of the records before the first append, provisional ones included, and baseOffset that of the
	// checkpoint. isPending is set if the tail had not been read, so that the entry expects only durable tokens.
	position   lengthlog.Position
	baseOffset int64
	isPending  bool

	// background is the context of the appends, which continue after an overlapping one has been acknowledged.
	background context.Context
	cancel     context.CancelFunc
	running    sync.WaitGroup

	mutex sync.Mutex
	// sentCounts and unacknowledgedCounts count the appends that may have reached the server, by nonce.
	sentCounts, unacknowledgedCounts map[lengthlog.ID]int
}

// startAttemptLog precedes the first append. The caller must call stopAppends.
func (s *Server) startAttemptLog(ctx context.Context) *attemptLog {
	log := &attemptLog{
		position: s.GetSummary().Position, baseOffset: s.GetBaseOffset(), isPending: s.IsLoadPending(),
	}
	log.background, log.cancel = context.WithCancel(ctx)
	return log
}

// stopAppends cancels the appends that are in progress.
func (l *attemptLog) stopAppends() {
	l.cancel()
	l.running.Wait()
}

func (l *attemptLog) addCounts(nonce lengthlog.ID, sentCount, unacknowledgedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sentCounts == nil {
		l.sentCounts, l.unacknowledgedCounts = map[lengthlog.ID]int{}, map[lengthlog.ID]int{}
	}
	l.sentCounts[nonce] += sentCount
	l.unacknowledgedCounts[nonce] += unacknowledgedCount
}

// countAppend precedes an append of nonce, whose error the caller must pass to countResult.
func (l *attemptLog) countAppend(nonce lengthlog.ID) (countResult func(error)) {
	l.addCounts(nonce, 1, 1)
	return func(err error) {
		if err == nil {
			l.addCounts(nonce, 0, -1)
		} else if errors.Is(err, transport.ErrNoConnection) {
			l.addCounts(nonce, -1, -1)
		}
	}
}

// MayHaveOfferInTransit reports whether this session has sent a mergeable entry in an append that is neither acknowledged
// nor among the records read so far.
func (s *Server) MayHaveOfferInTransit() bool { return s.mayHaveLostAttempt(&s.offerLog) }

// runAppend returns the result of send, the append of nonce. If ctx ends first, the append continues until stopAppends.
func (l *attemptLog) runAppend(
	ctx context.Context, nonce lengthlog.ID, send func(context.Context) ([]transport.Reply, error),
) ([]transport.Reply, error) {
	if l == nil {
		return send(ctx)
	}
	var replies []transport.Reply
	var err error
	done := make(chan struct{})
	countResult := l.countAppend(nonce)
	l.running.Go(func() {
		defer close(done)
		detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
		defer cancel()
		defer context.AfterFunc(l.background, cancel)()
		replies, err = send(detached)
		countResult(err)
	})
	select {
	case <-done:
		return replies, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// mayHaveLostAttempt follows the read-back. It reports whether an unacknowledged append of log may have had an outcome
// that the record no longer shows.
func (s *Server) mayHaveLostAttempt(log *attemptLog) bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	copyCounts := map[lengthlog.ID]int{}
	for _, record := range s.GetRecords() {
		if log.unacknowledgedCounts[record.Nonce] > 0 {
			copyCounts[record.Nonce] += record.CopyCount
		}
	}
	hasLostRecords := s.view.replay.CheckPosition(log.position) == lengthlog.Mismatched
	for nonce, count := range log.unacknowledgedCounts {
		// Each append has two copies of the entry, so more than 2*(n-1) copies come from n appends.
		if count > 0 && (hasLostRecords || copyCounts[nonce] <= 2*(log.sentCounts[nonce]-1)) {
			return true
		}
	}
	return false
}

// mayHaveBeenAccepted follows a read-back that shows no accepted attempt at entry, with the given state of its refs. It
// reports whether a reader may have seen one.
func (s *Server) mayHaveBeenAccepted(entry lengthlog.Entry, state ResolvedState, log *attemptLog) bool {
	isRefusedByCheckpoint := func(update lengthlog.Update) bool {
		ref, found := state.Refs[update.Name]
		return found && ref.End <= log.baseOffset && ref.Token != update.Expected
	}
	wasRefusedBefore := log.isPending && s.GetBaseOffset() == log.baseOffset && slices.ContainsFunc(entry.Updates, isRefusedByCheckpoint)
	if wasRefusedBefore || len(entry.Updates) == 0 || !s.mayHaveLostAttempt(log) {
		return false
	}
	if entry.Mergeable { // its author permits a merge anyway
		return true
	}
	defer time.AfterFunc(lateReplyTimeout, log.cancel).Stop()
	log.running.Wait()
	return s.mayHaveLostAttempt(log)
}
