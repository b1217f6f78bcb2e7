package remote

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/timeline"
)

// A writer may be killed after its entry, which then shows neither when it has arrived, nor whether the push has reached the
// other server. So a push ends with a receipt: a barrier whose nonce is the digest of the entry's token and of ReceiptFlags.
// Without one, a reader assumes the worst of an entry for which ExpectsReceipt is true.

// ReceiptFlags are the statements of a receipt.
type ReceiptFlags byte

// The flags of a receipt, of which it has at least one.
const (
	// ReceiptPrompt means that the entry has arrived within timeline.MaxSkew of its time.
	ReceiptPrompt ReceiptFlags = 1 << iota
	// ReceiptSaved means that every server has saved the push.
	ReceiptSaved
)

// NewReceipt returns the receipt for the entry with the nonce token.
func NewReceipt(token lengthlog.ID, flags ReceiptFlags) lengthlog.Entry {
	return lengthlog.Entry{Kind: lengthlog.KindBarrier, Nonce: lengthlog.ComputeDigest(append(token[:], byte(flags)))}
}

func isReceipt(entry lengthlog.Entry) bool {
	return entry.Kind == lengthlog.KindBarrier && !entry.Nonce.IsZero()
}

// ListReceiptNonces returns the nonces of those receipts for token that have flag.
func ListReceiptNonces(token lengthlog.ID, flag ReceiptFlags) []lengthlog.ID {
	return []lengthlog.ID{NewReceipt(token, flag).Nonce, NewReceipt(token, ReceiptPrompt|ReceiptSaved).Nonce}
}

// SendReceipts appends receipts without a read-back. Unless peer is zero, the append begins with an entry that records it as
// a durable position of the other server. It follows ProbeStorage, and fails on a full disk.
func (s *Server) SendReceipts(ctx context.Context, receipts []lengthlog.Entry, peer lengthlog.Position) error {
	if peer.Offset > 0 {
		entry := s.NewEntry(lengthlog.Entry{Kind: lengthlog.KindSeal, Peer: peer})
		if err := s.confirmFence(ctx, entry.Epoch); err != nil {
			return err
		}
		receipts = slices.Insert(receipts, 0, entry)
	}
	if len(receipts) == 0 {
		return nil
	}
	_, err := s.appendAttempts(ctx, receipts)
	return err
}

// ArrivalTracker finds, in the records of one server, by when the entries that expect a receipt have arrived. The zero value
// is ready for use.
type ArrivalTracker struct {
	// tokens has the token of each watched entry by the nonces of its prompt receipts.
	tokens map[lengthlog.ID]lengthlog.ID
	// unbounded are the watched entries for which Observe has reported nothing.
	unbounded []lengthlog.Ref
	// lastCommit is the last commit entry that Observe has taken, or nil.
	lastCommit *lengthlog.Entry
}

// Watch follows Observe for record. It reports whether record expects a receipt, and so is watched.
func (t *ArrivalTracker) Watch(record *lengthlog.Record) bool {
	if record.Kind != lengthlog.KindCommit || record.Void || !ExpectsReceipt(record.Nonce) {
		return false
	}
	if t.tokens == nil {
		t.tokens = map[lengthlog.ID]lengthlog.ID{}
	}
	for _, nonce := range ListReceiptNonces(record.Nonce, ReceiptPrompt) {
		t.tokens[nonce] = record.Nonce
	}
	t.unbounded = append(t.unbounded, record.GetRef(lengthlog.Update{}))
	return true
}

// Observe takes the next record. prompt is the token of the watched entry whose prompt receipt it is, or zero. bounded are the
// tokens of those that it first shows to have arrived by the time of the last commit entry, which may be record itself:
// either that entry states them as durable, or record is its prompt receipt.
func (t *ArrivalTracker) Observe(record *lengthlog.Record) (prompt lengthlog.ID, bounded []lengthlog.ID) {
	var arrivedOffset int64
	if record.Kind == lengthlog.KindCommit && !record.Void {
		t.lastCommit, arrivedOffset = record.Entry, record.Durable.Offset
	} else if record.Kind == lengthlog.KindBarrier && len(t.unbounded) > 0 && t.lastCommit != nil &&
		slices.Contains(ListReceiptNonces(t.lastCommit.Nonce, ReceiptPrompt), record.Nonce) {
		arrivedOffset = record.End
	}
	prompt = t.tokens[record.Nonce]
	t.unbounded = slices.DeleteFunc(t.unbounded, func(watched lengthlog.Ref) bool {
		if watched.End <= arrivedOffset && watched.Token != prompt {
			bounded = append(bounded, watched.Token)
		}
		return watched.End <= arrivedOffset || watched.Token == prompt
	})
	return prompt, bounded
}

// ListUnbounded returns the tokens of the watched entries for which Observe has reported nothing.
func (t *ArrivalTracker) ListUnbounded() (tokens []lengthlog.ID) {
	for _, watched := range t.unbounded {
		tokens = append(tokens, watched.Token)
	}
	return tokens
}

// minReceiptWindow is the length of the first read of ReadDelays.
const minReceiptWindow = 1 << 10

// ReadDelays returns, by token, the Origin.MaxDelay of those of records that expect a receipt. records are consecutive, and not
// empty. If necessary it reads about ReadWindow bytes after them.
func (s *Server) ReadDelays(ctx context.Context, records []lengthlog.Record) (map[lengthlog.ID]int64, error) {
	var tracker ArrivalTracker
	delays, origins := map[lengthlog.ID]int64{}, map[lengthlog.ID]Origin{}
	observeRecord := func(record *lengthlog.Record) {
		prompt, bounded := tracker.Observe(record)
		delete(delays, prompt)
		for _, token := range bounded {
			bound, _ := DecodeAnnotation(tracker.lastCommit.Push)
			if origin := origins[token]; bound.HasClockOffset && origin.HasClockOffset {
				delays[token] = min(tracker.lastCommit.Time+bound.ClockOffset-origin.Time-origin.ClockOffset, UnknownDelay)
			}
			if delays[token] <= timeline.MaxSkew {
				delete(delays, token)
			}
		}
	}
	for index := range records {
		record := &records[index]
		if observeRecord(record); tracker.Watch(record) {
			delays[record.Nonce], origins[record.Nonce] = UnknownDelay, GetOrigin(record)
		}
	}
	replay := lengthlog.Replay{Base: records[len(records)-1].After}
	for length := int64(minReceiptWindow); len(tracker.unbounded) > 0 && length <= ReadWindow; length *= 4 {
		data, err := s.ReadLengths(ctx, replay.GetLength(), length)
		if err != nil {
			return nil, err
		}
		replay.Feed(data)
		for index := range replay.Records {
			observeRecord(&replay.Records[index])
		}
		if replay.Discard(len(replay.Records)); int64(len(data)) < length {
			break
		}
	}
	return delays, nil
}
