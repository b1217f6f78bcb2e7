package sftpfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// session is one SSH connection with one SFTP channel. It is safe for concurrent use.
type session struct {
	// lifetime ends with the connection, and its cause is the error of every later request.
	lifetime       context.Context
	closeWithError context.CancelCauseFunc
	onReceive      func(byteCount int)
	pacer          uploadPacer
	// hasLeakedHandle is set when a stepwise batch ends early.
	hasLeakedHandle atomic.Bool
	// isSyncing is set while the request after the last answered one is an fsync.
	isSyncing   atomic.Bool
	activeCount atomic.Int64 // operations in progress
	// appendTestTurn guards hasSafeAppends. Unlike a mutex, it lets a cancelled operation stop waiting.
	appendTestTurn chan struct{}
	hasSafeAppends bool

	// ready is closed when the handshake has succeeded, and the fields of this paragraph are final.
	ready                 chan struct{}
	mayHaveHardQuota      bool
	extensions            map[string]bool
	hasPredictableHandles bool
	isBorrowed            bool
	packetDataSize        int
	roundTripTime         time.Duration
	// maxIdleLatency is the time within which the reply to a write shows that the path has no queue.
	maxIdleLatency time.Duration

	outgoing chan []byte
	windowed chan windowedBatch
	// idle accepts a value while the sender has written every batch that it has taken.
	idle    chan struct{}
	mutex   sync.Mutex
	nextID  uint32
	pending map[uint32]pendingRequest
}

// call collects the replies to one exchangePackets.
type call struct {
	replies        []reply
	remainingCount int
	done           chan struct{}
	// isSent is set once the requests from laterID on are sure to follow all of this call's.
	isSent  bool
	laterID uint32
}

type pendingRequest struct {
	call       *call
	replyIndex int
	isSync     bool
	// answered is the windowedBatch.answered of a write, or nil.
	answered chan<- struct{}
}

// checkHealth closes an idle session that has leaked a handle, and reports whether it is open.
func (s *session) checkHealth() bool {
	if s.hasLeakedHandle.Load() && s.activeCount.Load() == 0 {
		s.closeWithError(errors.New("the SSH connection was replaced"))
	}
	return s.lifetime.Err() == nil
}

// exchangePackets sends requests, and waits for their replies. Without a window, they are one uninterrupted
// sequence. With an error, it returns the replies before the first missing one.
func (s *session) exchangePackets(ctx context.Context, requests batch, handles [3]string, windowSize int) ([]reply, error) {
	c := &call{replies: make([]reply, len(requests)), remainingCount: len(requests), done: make(chan struct{})}
	encoded := windowedBatch{windowSize: windowSize, answered: make(chan struct{}, len(requests))}
	encoded.markSent = func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		c.isSent, c.laterID = true, s.nextID
	}
	s.mutex.Lock()
	firstID := s.nextID
	s.nextID += uint32(len(requests))
	encodedSize := 0
	for requestIndex, r := range requests {
		pending := pendingRequest{call: c, replyIndex: requestIndex, isSync: r.extension == fsyncExtension}
		if r.packetType == typeWrite {
			pending.answered = encoded.answered
		}
		s.pending[firstID+uint32(requestIndex)] = pending
		encodedSize += 48 + len(r.fields) + len(r.data)
	}
	s.mutex.Unlock()
	// The copy lets the caller return while the batch is being sent.
	encoded.packets = make([]byte, 0, encodedSize)
	for requestIndex, r := range requests {
		if requests.beginsWrite(requestIndex) {
			encoded.writes = append(encoded.writes, windowedWrite{offset: len(encoded.packets), opensFile: r.opensHandle() && r.handleSlot == 1})
		}
		encoded.packets = appendRequest(encoded.packets, r, firstID+uint32(requestIndex), handles[r.handleSlot])
	}

	outgoing, windowed := s.outgoing, s.windowed
	if windowSize > 0 {
		outgoing = nil
	} else {
		windowed = nil
	}
	var err error
	for start := time.Now(); err == nil; {
		select {
		case outgoing <- encoded.packets:
			outgoing = nil
			encoded.markSent()
		case windowed <- encoded:
			windowed = nil
		case <-c.done:
			s.pacer.recordExchange(time.Since(start))
			if len(requests) == 1 {
				s.detectLostRequest(firstID)
			}
			return c.replies, nil
		case <-s.lifetime.Done():
			err = context.Cause(s.lifetime)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	receivedCount := len(requests)
	for requestIndex := range requests {
		if _, isPending := s.pending[firstID+uint32(requestIndex)]; isPending {
			delete(s.pending, firstID+uint32(requestIndex))
			receivedCount = min(receivedCount, requestIndex)
		}
	}
	close(encoded.answered)
	return c.replies[:receivedCount], err
}

// sendPackets returns once requests, which use predicted handles, have been written to the channel. Their replies are discarded.
func (s *session) sendPackets(ctx context.Context, requests batch) error {
	var packets []byte
	s.mutex.Lock()
	for _, r := range requests {
		packets = appendRequest(packets, r, s.nextID, predictedHandles[r.handleSlot])
		s.nextID++
	}
	s.mutex.Unlock()
	for outgoing, idle := s.outgoing, chan struct{}(nil); ; outgoing, idle = nil, s.idle {
		select {
		case outgoing <- packets:
		case idle <- struct{}{}:
			return nil
		case <-s.lifetime.Done():
			return context.Cause(s.lifetime)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// detectLostRequest closes s if a server that replies in order has skipped a request before the one with answeredID. The replies
// to pings would otherwise count as progress forever.
func (s *session) detectLostRequest(answeredID uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, waiter := range s.pending {
		if s.hasPredictableHandles && waiter.call.isSent && int32(answeredID-waiter.call.laterID) >= 0 {
			s.closeWithError(errors.New("the SSH connection was lost: the server has skipped a request"))
			return
		}
	}
}

func (s *session) sendBatches(channel io.Writer) {
	var err error
	for err == nil {
		select {
		case packets := <-s.outgoing:
			err = s.sendConcurrentBatches(channel, packets, nil)
		case <-s.idle:
		case next := <-s.windowed:
			err = s.sendConcurrentBatches(channel, nil, &next)
		case <-s.lifetime.Done():
			return
		}
	}
	s.closeWithError(fmt.Errorf("the SSH connection was lost: %w", err))
}

// sendConcurrentBatches lets the runnable goroutines queue their batches. It then sends packets, those batches, and last upload or else
// one queued batch with a window. One write for all of them wakes the agent, sshd and the SFTP server once, which costs the
// server as much as eleven requests.
func (s *session) sendConcurrentBatches(channel io.Writer, packets []byte, upload *windowedBatch) error {
	runtime.Gosched()
	for hasMore := true; hasMore && len(packets) < minPacketDataSize; {
		var windowed <-chan windowedBatch
		if upload == nil {
			windowed = s.windowed
		}
		select {
		case next := <-s.outgoing:
			packets = append(packets, next...)
		case next := <-windowed:
			upload = &next
		default:
			hasMore = false
		}
	}
	if upload == nil {
		_, err := channel.Write(packets)
		return err
	}
	defer upload.markSent()
	return s.sendWindowed(channel, packets, *upload)
}

func (s *session) receiveReplies(channel io.Reader) {
	for {
		packet, id, err := readCountedPacket(channel, s.onReceive)
		if err == nil {
			s.onReceive(0)
			s.deliverReply(id, packet)
			continue
		}
		// On a slow link that is often reset, a whole packet may never arrive.
		if packet.packetType == typeData && len(packet.payload) > 4 {
			s.deliverReply(id, reply{packetType: typeData, payload: appendString(nil, packet.payload[4:])})
		}
		s.closeWithError(fmt.Errorf("the SSH connection was lost: %w", err))
		return
	}
}

func (s *session) deliverReply(id uint32, packet reply) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isSyncing.Store(s.pending[id+1].isSync)
	waiter, isPending := s.pending[id]
	if !isPending {
		return
	}
	delete(s.pending, id)
	if waiter.answered != nil {
		waiter.answered <- struct{}{}
	}
	waiter.call.replies[waiter.replyIndex] = packet
	waiter.call.remainingCount--
	if waiter.call.remainingCount == 0 {
		close(waiter.call.done)
	}
}
