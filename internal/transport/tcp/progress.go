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
	systemSocket, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	rawSocket, err := systemSocket.SyscallConn()
	for previousLength := 0; err == nil; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progressInterval):
		}
		err = rawSocket.Control(func(descriptor uintptr) {
			if length, err := getSendQueueLength(int(descriptor)); err == nil && length != previousLength {
				previousLength = length
				onProgress()
			}
		})
	}
}
