package remotetest

import (
	"fmt"
	"syscall"
)

// ReserveAddress returns a free address whose port no listener on port 0 gets until release is called. Otherwise
// another test's server could answer for a stopped one. A socket that is bound and never listens holds the port.
func ReserveAddress() (address string, release func()) {
	socket := MustReturn(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0))
	syscall.CloseOnExec(socket)
	MustSucceed(syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	MustSucceed(syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	port := MustReturn(syscall.Getsockname(socket)).(*syscall.SockaddrInet4).Port
	return fmt.Sprintf("127.0.0.1:%d", port), func() { _ = syscall.Close(socket) }
}
