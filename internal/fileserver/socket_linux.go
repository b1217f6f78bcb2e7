package fileserver

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// waitUntilSent waits up to a second for the send queue to drain. A reset discards that queue, and
// the access log would then count bytes that the client never received.
func waitUntilSent(socket *net.TCPConn) {
	rawConnection, err := socket.SyscallConn()
	for deadline := time.Now().Add(time.Second); err == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		unsentCount := 0
		err = rawConnection.Control(func(descriptor uintptr) {
			unsentCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD) // It is 0 after an error.
		})
		if unsentCount == 0 {
			return
		}
	}
}
