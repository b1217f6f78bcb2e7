//go:build !linux

package fileserver

import "net"

// waitUntilSent does nothing: only Linux reports the unsent bytes of a socket.
func waitUntilSent(*net.TCPConn) {}
