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
	// The time between two checks of a silent connection is about one round trip, within these bounds. It is
	// at least 1/waitDivisor of the wait so far, since each keepalive costs an overloaded server as much as a request.
	minCheckInterval = 45 * time.Millisecond
	maxCheckInterval = 300 * time.Millisecond
	waitDivisor      = 3
	// maxProbeTime is the silence after which no further keepalive follows an unanswered one.
	maxProbeTime = time.Second
	// minTransferSize exceeds the size of a few keepalive messages, and minUploadSize that of a few small requests.
	minTransferSize = 400
	minUploadSize   = 2 << 10
	// minBulkSize exceeds the requests of a small push.
	minBulkSize = 32 << 10

	// A connection whose first segment stays unacknowledged for minAdmissionTime is outside the server's accept queue.
	minAdmissionTime = 500 * time.Millisecond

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

	onSignal    func(transport.Signal)
	waitStarted chan struct{}
	// waitStart is when the current wait began, and silenceStart the time of the last receipt if that is later.
	waitStart, silenceStart atomic.Pointer[time.Time]

	isLoggedIn, isWaiting, isKeepalivePending atomic.Bool
	// isUnacknowledged is set while the last signal is transport.SignalUnacknowledged.
	isUnacknowledged atomic.Bool
	// lossTime is that of the last such signal. laterSendTime is that of the first segment since, if it is later. Only watchSocket uses them.
	lossTime, laterSendTime time.Time
	// hasReceived is set by the server's first byte. isIgnored is set if the socket was closed for the lack of any acknowledgement.
	hasReceived, isIgnored atomic.Bool
}

// SetWaiting says whether the caller expects bytes from the server. Only then is the connection checked.
func (c *Connection) SetWaiting(isWaiting bool) {
	if wasWaiting := c.isWaiting.Swap(isWaiting); isWaiting && !wasWaiting {
		c.startWait()
	}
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
	c.HostName, c.HostAddress = hostName, socket.RemoteAddr().(*net.TCPAddr).IP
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

// watchSocket checks the connection whenever it is silent during a wait, until ctx is done or the server has ignored it.
func (c *Connection) watchSocket(ctx context.Context, getState func() tcp.SendState) {
	var transitStart time.Time
	for interval, startTime := minCheckInterval, time.Now(); ctx.Err() == nil; {
		if c.isUnacknowledged.Load() && !c.isLoggedIn.Load() && !c.hasReceived.Load() && time.Since(startTime) >= minAdmissionTime {
			c.isIgnored.Store(true)
			return
		}
		var nextCheck <-chan time.Time
		if c.isWaiting.Load() || c.isKeepalivePending.Load() {
			silentTime := time.Since(*c.silenceStart.Load())
			if silentTime < interval {
				transitStart, nextCheck = time.Time{}, time.After(interval-silentTime)
			} else {
				state := getState()
				interval = min(max(minCheckInterval, state.RoundTripBound/2, time.Since(*c.waitStart.Load())/waitDivisor), maxCheckInterval)
				if transitStart = c.checkSocket(state, transitStart); c.isUnacknowledged.Load() { // These checks send nothing.
					interval = minCheckInterval
				}
				nextCheck = time.After(interval)
			}
		}
		select {
		case <-nextCheck:
		case <-c.waitStarted:
		case <-ctx.Done():
		}
	}
}

// checkSocket reports what state shows, and makes sure that the host has something to acknowledge.
// transitStart, which it returns updated, is since when data has been unacknowledged, or zero.
func (c *Connection) checkSocket(state tcp.SendState, transitStart time.Time) time.Time {
	isInTransit := state.ExpectsAcknowledgement && !transitStart.IsZero()
	switch {
	case isInTransit && state.LastAcknowledgement.Before(transitStart):
		c.checkLoss(state, transitStart)
		return transitStart
	case isInTransit && state.QueueLength >= minUploadSize:
		c.sendSignal(transport.SignalTransfer)
	case c.isUnacknowledged.Load():
		c.sendSignal(transport.SignalAlive)
	}
	if c.sendProbe(state) || state.ExpectsAcknowledgement {
		return time.Now()
	}
	return time.Time{}
}

// checkLoss reports that nothing has been acknowledged since transitStart, once that is overdue, and again for each later segment.
func (c *Connection) checkLoss(state tcp.SendState, transitStart time.Time) {
	timeout := max(2*minCheckInterval, state.RoundTripBound)
	if c.laterSendTime.Before(c.lossTime) {
		c.laterSendTime = state.LastSend
	}
	switch {
	case !c.isUnacknowledged.Load():
		if time.Since(transitStart) < timeout {
			return
		} else if c.isLoggedIn.Load() && state.QueueLength < minBulkSize { // Unless TCP is in its backoff, this is the next segment.
			go c.SendRequest(keepaliveRequest, false, nil) //nolint:errcheck // Only its acknowledgement matters.
		}
	case state.QueueLength >= minBulkSize: // Congestion rarely drops a whole window.
	case c.laterSendTime.Before(c.lossTime) || time.Since(c.laterSendTime) < state.RoundTripBound*3/4:
		return
	}
	c.lossTime = time.Now()
	c.sendSignal(transport.SignalUnacknowledged)
}

// sendProbe sends a keepalive if one is useful, and reports whether it did.
func (c *Connection) sendProbe(state tcp.SendState) bool {
	switch {
	case !c.isLoggedIn.Load():
		return false
	case c.SendKeepalive():
		return true
	case state.RoundTripBound == 0 || state.QueueLength > 0 || time.Since(*c.silenceStart.Load()) >= maxProbeTime:
		return false
	}
	go c.SendRequest(keepaliveRequest, false, nil) //nolint:errcheck // Only its acknowledgement matters.
	return true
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
	s.connection.silenceStart.Store(new(time.Now()))
	s.connection.sendSignal(signal)
	return byteCount, err
}
