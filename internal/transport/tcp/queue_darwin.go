package tcp

import "golang.org/x/sys/unix"

func getSendQueueLength(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}
