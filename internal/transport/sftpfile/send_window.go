package sftpfile

import (
	"context"
	"io"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// windowedBatch is an encoded batch that pauses while its window is full. It closes and reopens its file at
// intervals, so that other batches can pass it there and still get their predicted handles.
type windowedBatch struct {
	// markSent is called once no later batch can overtake this one.
	markSent   func()
	packets    []byte
	windowSize int
	writes     []windowedWrite
	// answered receives a value for the reply to each of writes. It is closed if the caller stops waiting.
	answered chan struct{}
}

// windowedWrite describes the write request that begins at offset in windowedBatch.packets.
type windowedWrite struct {
	offset int
	// opensFile is set if it begins with an open in slot 1, before which the batch holds no handle.
	opensFile bool
	sendTime  time.Time
}

// beginsWrite reports whether a windowedWrite begins with the request at index.
func (b batch) beginsWrite(index int) bool {
	hasType := func(index int, packetType byte) bool {
		return index >= 0 && index < len(b) && b[index].packetType == packetType
	}
	if hasType(index, typeOpen) {
		return hasType(index+1, typeWrite)
	}
	return hasType(index, typeWrite) && !hasType(index-1, typeOpen)
}

// insertReopens returns b, which appends to serverPath, with a close and an open after each interval bytes of data.
func (b batch) insertReopens(serverPath string, interval int) (result batch) {
	dataSize := 0
	for _, r := range b {
		if dataSize >= interval {
			result.addClose(r.handleSlot)
			result.addAppendOpen(r.handleSlot, serverPath, transport.Request{MustExist: true})
			dataSize = 0
		}
		result.addRequest(r)
		dataSize += len(r.data)
	}
	return result
}

// sendWindowed writes prefix and all of b to channel. The window ends once a reply shows that the path has no queue.
func (s *session) sendWindowed(channel io.Writer, prefix []byte, b windowedBatch) error {
	sentSize, oldestIndex := 0, 0 // b.writes[oldestIndex] is the oldest unanswered write
	sendUntil := func(end int) error {
		packets := b.packets[sentSize:end]
		if len(prefix) > 0 {
			packets = append(prefix, packets...)
		}
		sentSize, prefix = end, nil
		_, err := channel.Write(packets)
		return err
	}
	for index, hasQueue := 0, true; hasQueue && index < len(b.writes); {
		next, oldest := &b.writes[index], b.writes[oldestIndex]
		if next.offset-oldest.offset < b.windowSize {
			next.sendTime = time.Now()
			index++
			continue
		}
		if sentSize < next.offset {
			if err := sendUntil(next.offset); err != nil {
				return err
			}
		}
		if err := s.waitForAnswer(channel, b.answered, next.opensFile); err != nil {
			return err
		}
		hasQueue = time.Since(oldest.sendTime) >= s.maxIdleLatency
		oldestIndex++
	}
	return sendUntil(len(b.packets))
}

// waitForAnswer receives from answered. With admitsOthers, it meanwhile writes the batches without a window to channel.
func (s *session) waitForAnswer(channel io.Writer, answered <-chan struct{}, admitsOthers bool) error {
	var others <-chan []byte
	if admitsOthers {
		others = s.outgoing
	}
	for {
		var packets []byte
		select {
		case packets = <-others: // Replies arrive in bursts, so a batch that is already waiting has priority.
		default:
			select {
			case packets = <-others:
			case <-answered:
				return nil
			case <-s.lifetime.Done():
				return context.Cause(s.lifetime)
			}
		}
		if _, err := channel.Write(packets); err != nil {
			return err
		}
	}
}
