package sftpfile

import (
	"encoding/binary"
	"io"
	"sync"

	"github.com/cuvela/bkv/internal/transport/sshconn"
)

// Tracker follows both directions of a Channel, to tell whether another session can take it over. It
// relies only on the bytes, so its answer holds however the previous session ended. The zero value
// describes a new Channel.
type Tracker struct {
	requests, replies packetScanner
	pendingTypes      map[uint32]byte // by request ID
	handleCount       int
	// hasViolation is set by a malformed packet, a duplicate ID or a reply without a request.
	hasViolation bool
}

// RecordSent records the next bytes to the server.
func (t *Tracker) RecordSent(data []byte) {
	if t.pendingTypes == nil {
		t.pendingTypes = map[uint32]byte{}
	}
	t.requests.scanPackets(data, func(packet packetSummary) {
		_, isDuplicate := t.pendingTypes[packet.id]
		t.hasViolation = t.hasViolation || isDuplicate || packet.isTooShort
		t.pendingTypes[packet.id] = packet.packetType
	})
}

// RecordReceived records the next bytes from the server.
func (t *Tracker) RecordReceived(data []byte) {
	t.replies.scanPackets(data, func(packet packetSummary) {
		requestType, isPending := t.pendingTypes[packet.id]
		delete(t.pendingTypes, packet.id)
		switch {
		case !isPending || packet.isTooShort:
			t.hasViolation = true
		case packet.packetType == typeHandle:
			t.handleCount++
		case requestType == typeClose && packet.packetType == typeStatus && packet.statusCode == statusOK:
			t.handleCount--
		}
	})
}

// ExpectsReply reports whether a request has been started, and its reply has not arrived completely.
func (t *Tracker) ExpectsReply() bool { return len(t.pendingTypes) > 0 || t.requests.offset > 0 }

// IsReusable reports whether the Channel is in the same state as a new one.
func (t *Tracker) IsReusable() bool {
	return !t.ExpectsReply() && t.replies.offset == 0 && t.handleCount == 0 && !t.hasViolation
}

// MayBecomeReusable reports whether IsReusable can hold without further bytes to the server.
func (t *Tracker) MayBecomeReusable() bool {
	return t.IsReusable() || len(t.pendingTypes) > 0 && t.requests.offset == 0 && !t.hasViolation
}

// HasOnlyPendingStats reports whether no pending request can have an effect, as after a ping.
func (t *Tracker) HasOnlyPendingStats() bool {
	for _, packetType := range t.pendingTypes {
		if packetType != typeStat {
			return false
		}
	}
	return true
}

// trackedStream tells connection when stream expects a reply.
type trackedStream struct {
	stream     io.ReadWriter
	connection *sshconn.Connection
	mutex      sync.Mutex
	tracker    Tracker
}

func (s *trackedStream) Write(data []byte) (int, error) {
	s.recordBytes(s.tracker.RecordSent, data)
	return s.stream.Write(data)
}

func (s *trackedStream) Read(buffer []byte) (int, error) {
	byteCount, err := s.stream.Read(buffer)
	s.recordBytes(s.tracker.RecordReceived, buffer[:byteCount])
	return byteCount, err
}

func (s *trackedStream) recordBytes(record func([]byte), data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record(data)
	s.connection.SetWaiting(s.tracker.ExpectsReply())
}

type packetSummary struct {
	packetType byte
	id         uint32
	statusCode uint32 // only in a status packet
	isTooShort bool
}

// packetScanner finds the packets of a stream that arrives in arbitrary pieces.
type packetScanner struct {
	prefix [13]byte // the length, type, ID and status code of the current packet
	offset int64    // in the current packet
}

// getEnd returns the offset at which the current packet ends or, until that is known, its length field.
func (s *packetScanner) getEnd() int64 {
	if s.offset < 4 {
		return 4
	}
	return 4 + int64(binary.BigEndian.Uint32(s.prefix[:]))
}

// scanPackets calls onPacket for each packet that ends in data.
func (s *packetScanner) scanPackets(data []byte, onPacket func(packetSummary)) {
	for len(data) > 0 {
		byteCount := min(int64(len(data)), s.getEnd()-s.offset)
		copy(s.prefix[min(s.offset, int64(len(s.prefix))):], data[:byteCount])
		data = data[byteCount:]
		s.offset += byteCount
		if s.offset == s.getEnd() {
			onPacket(packetSummary{
				packetType: s.prefix[4], id: binary.BigEndian.Uint32(s.prefix[5:]),
				statusCode: binary.BigEndian.Uint32(s.prefix[9:]), isTooShort: s.offset < 9,
			})
			*s = packetScanner{}
		}
	}
}
