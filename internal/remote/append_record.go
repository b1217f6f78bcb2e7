package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// attempts describe the appends by which one entry was sent.
type attempts struct {
	// nonces has the entry's nonce for each append that may have reached the server.
	nonces []lengthlog.ID
	// acknowledged is the nonce of an attempt, or of a barrier behind one, that was sent once and acknowledged.
	acknowledged lengthlog.ID
	// replies answer leading requests that were pipelined behind the acknowledged append.
	replies []transport.Reply
}

// recordAppend is one call of appendLoggedAttempts. Its attempts overlap unless the connection is serial.
type recordAppend struct {
	server    *Server
	entries   []lengthlog.Entry
	pipelined []transport.Request
	log       *attemptLog
	// start precedes every attempt.
	start lengthlog.Position

	// unacknowledged is the append that the next attempt must repeat, or nil. isRepeated is set once the server has
	// acknowledged such a repetition. Only the attempts on a serial connection set them.
	unacknowledged *encodedEntries
	isRepeated     bool
	// repeatedNonces has the nonce of each entry in a repetition.
	repeatedNonces []lengthlog.ID

	syncErr atomic.Pointer[error]
	mutex   sync.Mutex
	nonces  []lengthlog.ID
}

// encodedEntries are the bytes of one append, with the nonce of its last entry.
type encodedEntries struct {
	data  []byte
	nonce lengthlog.ID
}

// appendAttempts is appendLoggedAttempts without a log, and without pipelined requests.
func (s *Server) appendAttempts(ctx context.Context, entries []lengthlog.Entry) (attempts, error) {
	return s.appendLoggedAttempts(ctx, entries, nil, nil)
}

// appendLoggedAttempts is the only function that appends to the length record. It sends entries in one append, followed by
// pipelined, until an append is acknowledged. It returns the attempts of the last entry, and is safe for concurrent use.
//
// After a failed fsync, readable entries may never reach the disk, so no later append can establish a durable prefix
// (I4). The server is then taken out of service before the *LossError is returned, so a caller may ignore that error.
func (s *Server) appendLoggedAttempts(
	ctx context.Context, entries []lengthlog.Entry, log *attemptLog, pipelined []transport.Request,
) (attempts, error) {
	request := reliable.Request{IsWrite: true}
	for _, entry := range entries {
		request.Size += 256 * (len(entry.Updates) + len(entry.Slices))
	}
	current := &recordAppend{server: s, entries: entries, pipelined: pipelined, log: log}
	if position := s.durablePosition.Load(); position != nil {
		current.start = *position
	}
	sent, err := reliable.Run(ctx, s.Client, request, current.sendAttempt)
	if err == nil && current.isRepeated {
		replyCount := min(1, len(sent.replies))
		err = current.copySeparatedEntries(ctx, sent.acknowledged, sent.replies[:replyCount])
		sent.replies = sent.replies[replyCount:]
	}
	sent.nonces = current.nonces
	if cause := current.syncErr.Load(); cause != nil { // err is nil if an overlapping attempt has succeeded first
		return sent, &LossError{Cause: *cause}
	}
	return sent, err
}

// sendAttempt appends the entries with new nonces.
//
// An SFTP server reports a failed fsync only once, in a reply that may be lost. So on a serial connection it instead
// repeats the bytes of an unacknowledged append. Replay treats adjacent copies as one entry, so the running hash does not
// depend on whether the first copy has reached the disk. A barrier follows, because a copy may still be in transit, and
// only a nonce that was sent once identifies the end of a durable prefix. copySeparatedEntries protects copies that are not
// adjacent.
func (a *recordAppend) sendAttempt(ctx context.Context) (attempts, error) {
	if a.unacknowledged != nil {
		if _, err := a.sendEntries(ctx, *a.unacknowledged, nil); err != nil {
			return attempts{}, err
		}
		for _, entry := range lengthlog.DecodeEntries(a.unacknowledged.data) {
			a.repeatedNonces = append(a.repeatedNonces, entry.Nonce)
		}
		a.unacknowledged, a.isRepeated = nil, true
	}
	entries, pipelined := a.entries, a.pipelined
	if a.isRepeated {
		entries = []lengthlog.Entry{{Kind: lengthlog.KindBarrier}}
		pipelined = append([]transport.Request{a.getCopyScanRequest()}, pipelined...)
	}
	encoded, err := a.server.encodeAttempt(entries)
	if err != nil {
		return attempts{}, err
	}
	replies, err := a.sendEntries(ctx, encoded, pipelined)
	return attempts{acknowledged: encoded.nonce, replies: replies}, err
}

// sendEntries sends one append, and returns the replies to leading requests of pipelined.
func (a *recordAppend) sendEntries(
	ctx context.Context, encoded encodedEntries, pipelined []transport.Request,
) ([]transport.Reply, error) {
	// A server enters service by an entry of another kind, whose append makes the directory entry durable.
	write := transport.Request{
		Operation: transport.OperationAppend, Path: LengthsPath, Data: encoded.data,
		HasDurableEntry: a.entries[0].Kind == lengthlog.KindCommit || isReceipt(a.entries[0]),
	}
	log := a.log
	if a.isRepeated {
		log = nil // the barrier is no attempt at the entry
	}
	countResult := func(error) {}
	if a.entries[0].Mergeable && !a.isRepeated {
		countResult = a.server.offerLog.countAppend(encoded.nonce)
	}
	replies, err := log.runAppend(ctx, encoded.nonce, func(ctx context.Context) ([]transport.Reply, error) {
		replies, err := a.server.Client.SendPipeline(ctx, append([]transport.Request{write}, pipelined...))
		countResult(err)
		if errors.Is(err, transport.ErrSyncFailed) {
			a.syncErr.Store(&err)
			a.server.recordSyncFailure(ctx, a.entries[0].Epoch, err)
		}
		return replies, err
	})
	if errors.Is(err, transport.ErrNoConnection) {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.isRepeated {
		a.nonces = append(a.nonces, encoded.nonce)
	}
	if err == nil {
		return replies[1:], nil
	}
	if isSerial := a.server.environment.IsSerial; isSerial != nil && isSerial(a.server.URL) {
		a.unacknowledged = &encoded
	}
	return nil, err
}

// encodeAttempt gives each of entries a new nonce, unless it starts an epoch or is a receipt. An update of a ref that an
// earlier one of entries moves expects that entry's nonce.
func (s *Server) encodeAttempt(entries []lengthlog.Entry) (result encodedEntries, err error) {
	tokens := map[string]lengthlog.ID{}
	for _, entry := range entries {
		if entry.Kind != lengthlog.KindEpoch && !isReceipt(entry) {
			entry.Nonce = s.generateNonce(entry.Nonce)
		}
		entry.Updates = slices.Clone(entry.Updates)
		for index, update := range entry.Updates {
			entry.Updates[index].Expected = cmp.Or(tokens[update.Name], update.Expected)
		}
		for _, update := range entry.Updates {
			tokens[update.Name] = entry.Nonce
		}
		encoded, err := entry.Encode()
		if err != nil {
			return result, err
		}
		result = encodedEntries{data: append(result.data, encoded...), nonce: entry.Nonce}
	}
	return result, nil
}
