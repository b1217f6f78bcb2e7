package fileserver

import (
	"net"
	"net/http"
	"sync"
)

const (
	// descriptorsPerConnection covers a connection's socket and the file of its request, and
	// reservedDescriptorCount the directories that are being synced.
	descriptorsPerConnection = 2
	reservedDescriptorCount  = 320
	maxDescriptorCount       = 1 << 20
)

// getDefaultConnectionCount returns the most connections that the descriptor limit allows.
func getDefaultConnectionCount() int {
	return max((getDescriptorLimit()-reservedDescriptorCount)/descriptorsPerConnection, 16)
}

// connectionLimiter keeps open connections below a limit, so that their requests can always open
// files. Further clients wait in the listen queue, and keep-alive is off while the limit is near, so
// that idle connections make room for them.
type connectionLimiter struct {
	net.Listener
	server *http.Server
	slots  chan struct{}
	closed chan struct{}

	isCrowded bool // only the accepting goroutine uses it
	closeOnce sync.Once
}

func limitConnections(listener net.Listener, server *http.Server, limit int) net.Listener {
	l := &connectionLimiter{Listener: listener, server: server, slots: make(chan struct{}, limit), closed: make(chan struct{})}
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			<-l.slots
		}
	}
	return l
}

func (l *connectionLimiter) Accept() (net.Conn, error) {
	l.updateKeepAlive()
	select {
	case l.slots <- struct{}{}:
	case <-l.closed:
		return nil, net.ErrClosed
	}
	connection, err := l.Listener.Accept()
	if err != nil {
		<-l.slots
	}
	l.updateKeepAlive()
	return connection, err
}

func (l *connectionLimiter) updateKeepAlive() {
	count, limit := len(l.slots), cap(l.slots)
	if isCrowded := count >= limit || (l.isCrowded && count > limit*3/4); isCrowded != l.isCrowded {
		l.isCrowded = isCrowded
		l.server.SetKeepAlivesEnabled(!isCrowded)
	}
}

func (l *connectionLimiter) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}
