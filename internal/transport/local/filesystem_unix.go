//go:build unix

package local

import (
	"errors"
	"syscall"
)

// nonblockingFlag keeps open(2) from blocking on a FIFO, and saves the fcntl calls of os.OpenFile.
const nonblockingFlag = syscall.O_NONBLOCK

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
