package tcp

import (
	"context"
	"net"
	"syscall"
	"time"
)

const progressInterval = 100 * time.Millisecond

// WatchUpload calls onProgress whenever the send queue of socket has changed, until ctx is done. A write
// returns once its bytes are in that queue, which a slow link may take minutes to drain. On systems that do
// not report the queue's length, it never calls onProgress.
func WatchUpload(ctx context.Context, socket net.Conn, onProgress func()) {
	for previousLength := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progressInterval):
		}
		useDescriptor(socket, func(descriptor int) {
			if length, err := getSendQueueLength(descriptor); err == nil && length != previousLength {
				previousLength = length
				onProgress()
			}
		})
	}
}

// SendState is what the kernel knows about the data that was written to a socket.
type SendState struct {
	// QueueLength is the number of bytes that the peer has not acknowledged.
	QueueLength int
	// ExpectsAcknowledgement is set if some of them are in transit, and not held back by the peer's window.
	ExpectsAcknowledgement bool
	// LastSend includes retransmissions.
	LastAcknowledgement, LastSend time.Time
	// RoundTripBound is the time within which nearly every round trip ends, queues included. The kernel updates it only when
	// data is acknowledged, so it outlasts a queue. MinRoundTripTime is that of the path without a queue, or 0 if it is unknown.
	RoundTripBound, MinRoundTripTime time.Duration
}

// GetSendState returns the zero value on systems without TCP_INFO.
func GetSendState(socket net.Conn) (state SendState) {
	useDescriptor(socket, func(descriptor int) { state = getSendState(descriptor) })
	return state
}

// SendAcknowledgement sends at once the acknowledgement that Linux would delay by 40 ms.
func SendAcknowledgement(socket net.Conn) { useDescriptor(socket, sendAcknowledgement) }

// useDescriptor calls use if socket is an open socket of the operating system.
func useDescriptor(socket net.Conn, use func(descriptor int)) {
	if systemSocket, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		if rawSocket, err := systemSocket.SyscallConn(); err == nil {
			_ = rawSocket.Control(func(descriptor uintptr) { use(int(descriptor)) }) // It fails only after Close.
		}
	}
}
