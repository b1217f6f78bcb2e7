package tcp

import "golang.org/x/sys/unix"

func getSendQueueLength(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
}
