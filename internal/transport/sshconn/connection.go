package sshconn

import (
	"bytes"
	"context"
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/ssh"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

const (
	// minTransferSize exceeds the size of a few keepalive messages.
	minTransferSize = 400
	// keepaliveRequest fits into the smallest packet. A server answers any unknown request with a failure (RFC 4254, section 4).
	keepaliveRequest = "k@bkv"
)

// Connection is an SSH connection that reports its state as transport.Signal values. It never closes
// itself: package reliable decides what the signals mean.
type Connection struct {
	ssh.Conn
	// HostName and HostAddress are those of the TCP connection's peer: the server, or the first jump host.
	HostName    string
	HostAddress net.IP

	socket      net.Conn
	onSignal    func(transport.Signal)
	waitStarted chan struct{}
	// waitStart is when the current wait began, and silenceStart the time of the last receipt if that is later.
	waitStart, silenceStart atomic.Pointer[time.Time]
	// longestSilence is nil, or the longest recent one.
	longestSilence atomic.Pointer[silence]

	isLoggedIn, isWaiting, isKeepalivePending atomic.Bool
	// isUnacknowledged is set while the last signal is transport.SignalUnacknowledged.
	isUnacknowledged atomic.Bool
	// hasStandby is nil, or the argument of SetStandbyCheck.
	hasStandby atomic.Pointer[func() bool]
	// hasReceived is set by the server's first byte. isIgnored is set if the socket was closed for the lack of any acknowledgement.
	hasReceived, isIgnored atomic.Bool
}

// SetWaiting says whether the caller expects bytes from the server. Only then is the connection checked.
func (c *Connection) SetWaiting(isWaiting bool) {
	if wasWaiting := c.isWaiting.Swap(isWaiting); isWaiting && !wasWaiting {
		c.startWait()
	}
}

// SetStandbyCheck makes c call hasStandby when an acknowledgement is late. It reports whether an idle connection to the same server
// exists. A ping on that one measures the present queue without a login, so c then does not wait for TCP's estimate of it.
func (c *Connection) SetStandbyCheck(hasStandby func() bool) { c.hasStandby.Store(&hasStandby) }

// GetMinRoundTripTime returns the shortest round trip of the last minutes, or 0 if the system does not report it.
func (c *Connection) GetMinRoundTripTime() time.Duration {
	return tcp.GetSendState(c.socket).MinRoundTripTime
}

func (c *Connection) startWait() {
	c.waitStart.Store(new(time.Now()))
	c.silenceStart.Store(c.waitStart.Load())
	select {
	case c.waitStarted <- struct{}{}:
	default:
	}
}

// SendKeepalive requests a reply, which sshd sends even during an fsync. It does not block, and returns false
// if an earlier request is still unanswered.
func (c *Connection) SendKeepalive() bool {
	if c.isKeepalivePending.Swap(true) {
		return false
	}
	if !c.isWaiting.Load() {
		c.startWait()
	}
	go func() {
		_, _, _ = c.SendRequest(keepaliveRequest, true, nil) // observedSocket reports the reply.
		c.isKeepalivePending.Store(false)
	}()
	return true
}

// openSocket opens the TCP connection, and watches it until ctx is done.
func (c *Connection) openSocket(ctx context.Context, hostName, port string) (net.Conn, error) {
	addresses, err := tcp.LookUpHost(ctx, hostName)
	if err != nil {
		return nil, err
	}
	c.onSignal(transport.SignalDialing)
	socket, err := tcp.DialAddresses(ctx, addresses, port, math.MaxInt)
	if err != nil {
		return nil, err
	}
	c.onSignal(transport.SignalConnected)
	c.socket, c.HostName, c.HostAddress = socket, hostName, socket.RemoteAddr().(*net.TCPAddr).IP
	go func() {
		c.watchSocket(ctx, func() tcp.SendState { return tcp.GetSendState(socket) })
		if c.isUnacknowledged.Load() {
			// Otherwise the kernel would keep sending, and the data could land inside its own repetition.
			_ = socket.(*net.TCPConn).SetLinger(0) // It fails only after Close.
		}
		socket.Close()
	}()
	return socket, nil
}

func (c *Connection) sendSignal(signal transport.Signal) {
	c.isUnacknowledged.Store(signal == transport.SignalUnacknowledged)
	c.onSignal(signal)
}

// observedSocket reports the bytes from one hop. Those before its version do not count: a server that closes
// the connection there may block the client's address for minutes.
type observedSocket struct {
	net.Conn
	connection             *Connection
	preamble               []byte // the bytes before the version, whose length package ssh limits
	hasVersion, isLoggedIn atomic.Bool
	sessionReadCount       int // reads since the login
}

// sessionStartReadCount covers the reads from the login until the start of the session. So long, sshd uses
// Nagle's algorithm, and holds each message until the previous one is acknowledged.
const sessionStartReadCount = 3

func (s *observedSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if !s.hasVersion.Load() {
		s.connection.hasReceived.CompareAndSwap(false, byteCount > 0)
		s.preamble = append(s.preamble, buffer[:byteCount]...)
		s.hasVersion.Store(bytes.Contains(s.preamble, []byte("SSH-")) && bytes.HasSuffix(s.preamble, []byte("\n")))
	}
	if byteCount == 0 || !s.hasVersion.Load() {
		return byteCount, err
	}
	signal := transport.SignalLoginStep
	if s.isLoggedIn.Load() {
		s.sessionReadCount++
		if signal = transport.SignalAlive; byteCount >= minTransferSize {
			signal = transport.SignalTransfer
		}
	}
	if s.sessionReadCount <= sessionStartReadCount {
		tcp.SendAcknowledgement(s.Conn)
	}
	s.connection.recordReceipt()
	s.connection.sendSignal(signal)
	return byteCount, err
}
