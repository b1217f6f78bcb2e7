package storm

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
)

// dropPackets makes the kernel discard connection requests to address without a reply, until
// release is called. It does so with a listener whose accept queue is full.
func dropPackets(address string) (release func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err == nil {
		var listenErr error
		err = socket.Control(func(descriptor uintptr) { listenErr = syscall.Listen(int(descriptor), 0) })
		err = errors.Join(err, listenErr)
	}
	var queued net.Conn
	if err == nil {
		queued, err = net.DialTimeout("tcp", address, 5*time.Second)
	}
	if err != nil {
		listener.Close()
		return nil, fmt.Errorf("fill the accept queue of %s: %w", address, err)
	}
	return func() {
		queued.Close()
		listener.Close()
	}, nil
}
