package sftpfile

import (
	"context"
	"sync"
)

// sendWindow counts the data of a session's unanswered writes, for transport.Request.WindowSize. It is safe for
// concurrent use.
type sendWindow struct {
	answered chan struct{}

	mutex sync.Mutex
	// dataSizes has an element for each unanswered write, by request ID. unansweredSize is their sum.
	dataSizes      map[uint32]int
	unansweredSize int64
}

func newSendWindow() *sendWindow {
	return &sendWindow{answered: make(chan struct{}, 1), dataSizes: map[uint32]int{}}
}

// isOpen reports whether a write with windowSize may be sent.
func (w *sendWindow) isOpen(windowSize int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return windowSize == 0 || w.unansweredSize < windowSize
}

// waitUntilOpen also returns once ctx is done. Only one goroutine may call it.
func (w *sendWindow) waitUntilOpen(ctx context.Context, windowSize int64) {
	for !w.isOpen(windowSize) && ctx.Err() == nil {
		select {
		case <-w.answered:
		case <-ctx.Done():
		}
	}
}

func (w *sendWindow) recordWrite(id uint32, dataSize int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dataSizes[id] = dataSize
	w.unansweredSize += int64(dataSize)
}

// recordReply ignores the replies to other requests than writes.
func (w *sendWindow) recordReply(id uint32) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.unansweredSize -= int64(w.dataSizes[id])
	delete(w.dataSizes, id)
	select {
	case w.answered <- struct{}{}:
	default:
	}
}
