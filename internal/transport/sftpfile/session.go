package sftpfile

import (
	"context"
	"errors"
	"fmt"
	"io"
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

	// ready is closed when the handshake has succeeded, and the next three fields are final.
	ready                 chan struct{}
	extensions            map[string]bool
	hasPredictableHandles bool
	packetDataSize        int

	outgoing chan encodedBatch
	window   *sendWindow
	mutex    sync.Mutex
	nextID   uint32
	pending  map[uint32]pendingRequest
}

// encodedBatch is a batch as it is sent.
type encodedBatch struct {
	packets []byte
	writes  []encodedWrite
}

// encodedWrite describes the write request that begins at offset in encodedBatch.packets.
type encodedWrite struct {
	id               uint32
	offset, dataSize int
	windowSize       int64
}

// call collects the replies to one exchangePackets.
type call struct {
	replies        []reply
	remainingCount int
	done           chan struct{}
}

type pendingRequest struct {
	call       *call
	replyIndex int
	isSync     bool
}

// checkHealth closes an idle session that has leaked a handle, and reports whether it is open.
func (s *session) checkHealth() bool {
	if s.hasLeakedHandle.Load() && s.activeCount.Load() == 0 {
		s.closeWithError(errors.New("the SSH connection was replaced"))
	}
	return s.lifetime.Err() == nil
}

// exchangePackets sends requests as one uninterrupted sequence, and waits for their replies. With an
// error, it returns the replies before the first missing one.
func (s *session) exchangePackets(ctx context.Context, requests batch, handles [3]string) ([]reply, error) {
	c := &call{replies: make([]reply, len(requests)), remainingCount: len(requests), done: make(chan struct{})}
	s.mutex.Lock()
	firstID := s.nextID
	s.nextID += uint32(len(requests))
	encodedSize := 0
	for requestIndex, r := range requests {
		s.pending[firstID+uint32(requestIndex)] = pendingRequest{c, requestIndex, r.extension == fsyncExtension}
		encodedSize += 48 + len(r.fields) + len(r.data)
	}
	s.mutex.Unlock()
	// The copy lets the caller return while the batch is being sent.
	encoded := encodedBatch{packets: make([]byte, 0, encodedSize)}
	for requestIndex, r := range requests {
		id := firstID + uint32(requestIndex)
		if r.packetType == typeWrite {
			write := encodedWrite{id: id, offset: len(encoded.packets), dataSize: len(r.data), windowSize: r.windowSize}
			encoded.writes = append(encoded.writes, write)
		}
		encoded.packets = appendRequest(encoded.packets, r, id, handles[r.handleSlot])
	}

	var err error
	start := time.Now()
	for outgoing := s.outgoing; err == nil; {
		select {
		case outgoing <- encoded:
			outgoing = nil
		case <-c.done:
			s.pacer.recordExchange(time.Since(start))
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
	return c.replies[:receivedCount], err
}

func (s *session) sendBatches(channel io.Writer) {
	for {
		select {
		case encoded := <-s.outgoing:
			if err := s.sendBatch(channel, encoded); err != nil {
				s.closeWithError(fmt.Errorf("the SSH connection was lost: %w", err))
			}
		case <-s.lifetime.Done():
			return
		}
	}
}

// sendBatch writes encoded to channel, in as few calls as the window permits.
func (s *session) sendBatch(channel io.Writer, encoded encodedBatch) error {
	sentSize := 0
	for _, write := range encoded.writes {
		if !s.window.isOpen(write.windowSize) {
			if _, err := channel.Write(encoded.packets[sentSize:write.offset]); err != nil {
				return err
			}
			sentSize = write.offset
			s.window.waitUntilOpen(s.lifetime, write.windowSize)
		}
		s.window.recordWrite(write.id, write.dataSize)
	}
	_, err := channel.Write(encoded.packets[sentSize:])
	return err
}

func (s *session) receiveReplies(channel io.Reader) {
	for {
		packet, id, err := readCountedPacket(channel, s.onReceive)
		if err == nil {
			s.onReceive(0)
			s.window.recordReply(id)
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
	waiter.call.replies[waiter.replyIndex] = packet
	waiter.call.remainingCount--
	if waiter.call.remainingCount == 0 {
		close(waiter.call.done)
	}
}
