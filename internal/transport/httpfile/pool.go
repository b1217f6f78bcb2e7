package httpfile

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/tcp"
)

const (
	maxIdleConnections = 256
	// idleTimeout is below the server's, so that the server never closes a connection as a request starts.
	idleTimeout = 50 * time.Second
	// livenessCheckAge is the idle time after which a connection is tested before reuse.
	livenessCheckAge = time.Second
	// maxConnectionAge bounds the use of a server that has moved behind a proxy or a port forward.
	maxConnectionAge = 30 * time.Minute
)

// connection carries one request at a time.
type connection struct {
	socket    net.Conn         // the TCP connection; closing it never blocks
	stream    net.Conn         // socket, or TLS on it
	limiter   io.LimitedReader // bounds the response header
	reader    *bufio.Reader
	openTime  time.Time
	idleSince time.Time
	// isFromCache is set if an earlier transport opened the connection.
	isFromCache bool
}

// isUsable reports whether an idle connection is not too old, and is recent or has not been closed by the server.
func (c *connection) isUsable() bool {
	if time.Since(c.openTime) > maxConnectionAge {
		return false
	}
	idleTime := time.Since(c.idleSince)
	if idleTime < livenessCheckAge {
		return true
	}
	if idleTime > idleTimeout || c.stream.SetReadDeadline(time.Now().Add(200*time.Microsecond)) != nil {
		return false
	}
	_, err := c.stream.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded) && c.stream.SetReadDeadline(time.Time{}) == nil
}

// pool holds the connections to one server. A request that finds no idle connection opens one.
type pool struct {
	address   string
	tlsConfig *tls.Config // nil for plain HTTP
	onReceive func(byteCount int)

	firstConnection sync.Once
	// addresses are those of the host name when the first connection was taken from the cache.
	addresses atomic.Pointer[[]net.IPAddr]

	mutex       sync.Mutex
	idle        []*connection
	open        map[*connection]struct{}
	isClosed    bool
	cacheClient cacheClient
}

func (p *pool) acquireConnection(ctx context.Context) (*connection, error) {
	for {
		c := p.takeIdleConnection()
		if c == nil {
			return p.openConnection(ctx)
		}
		if c.isUsable() && (!c.isFromCache || p.isAtCurrentAddress(ctx, c)) {
			p.reportConnection()
			return c, nil
		}
		p.releaseConnection(c, false)
	}
}

// isAtCurrentAddress reports whether the server's host name still has the address of c.
func (p *pool) isAtCurrentAddress(ctx context.Context, c *connection) bool {
	addresses := p.addresses.Load()
	if addresses == nil {
		host, _, _ := net.SplitHostPort(p.address) // A new connection reports both errors.
		resolved, err := tcp.LookUpHost(ctx, host)
		if err != nil {
			return false
		}
		addresses = &resolved
		p.addresses.Store(addresses)
	}
	peer, isTCP := c.socket.RemoteAddr().(*net.TCPAddr)
	return isTCP && slices.ContainsFunc(*addresses, func(address net.IPAddr) bool { return address.IP.Equal(peer.IP) })
}

// takeIdleConnection returns a connection of this pool or of its cache, or nil.
func (p *pool) takeIdleConnection() (c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) > 0 {
		c, p.idle = p.idle[len(p.idle)-1], p.idle[:len(p.idle)-1]
	} else if !p.isClosed {
		if c = p.cacheClient.takeConnection(); c != nil {
			p.open[c] = struct{}{}
		}
	}
	return c
}

// reportConnection counts only the first connection as a sign: the kernel accepts them for a server that hangs, too.
func (p *pool) reportConnection() { p.firstConnection.Do(func() { p.onReceive(0) }) }

func (p *pool) openConnection(ctx context.Context) (*connection, error) {
	socket, err := tcp.Dial(ctx, p.address)
	if err != nil {
		return nil, err
	}
	p.reportConnection()
	c := &connection{socket: socket, stream: socket, openTime: time.Now()}
	p.mutex.Lock()
	isClosed := p.isClosed
	if !isClosed {
		p.open[c] = struct{}{}
	}
	p.mutex.Unlock()
	if isClosed {
		socket.Close()
		return nil, net.ErrClosed
	}
	if p.tlsConfig != nil {
		tlsConnection := tls.Client(socket, p.tlsConfig)
		if err := tlsConnection.HandshakeContext(ctx); err != nil {
			p.releaseConnection(c, false)
			return nil, classifyHandshakeError(err)
		}
		p.onReceive(0)
		c.stream = tlsConnection
	}
	c.limiter.R = c.stream
	c.reader = bufio.NewReader(&c.limiter)
	return c, nil
}

func classifyHandshakeError(err error) error {
	var certificateError *tls.CertificateVerificationError
	var recordError tls.RecordHeaderError
	switch {
	case errors.As(err, &certificateError):
		return failure.Errorf(transport.ErrRejected, "%w; to trust a private certificate, set SSL_CERT_FILE to its PEM file", err)
	case errors.As(err, &recordError):
		return failure.Errorf(transport.ErrRejected, "the server does not use TLS; check the port, or use an http:// URL")
	}
	return fmt.Errorf("TLS handshake: %w", err)
}

func (p *pool) releaseConnection(c *connection, isReusable bool) {
	p.mutex.Lock()
	isReusable = isReusable && !p.isClosed && len(p.idle) < maxIdleConnections
	if isReusable {
		c.idleSince = time.Now()
		p.cacheClient.isConfirmed = p.cacheClient.isConfirmed || c.isFromCache
		p.idle = append(p.idle, c)
	} else {
		delete(p.open, c)
	}
	p.mutex.Unlock()
	if !isReusable {
		c.socket.Close()
	}
}

func (p *pool) closeConnections() {
	p.mutex.Lock()
	open := p.open
	for _, c := range p.idle {
		delete(open, c)
	}
	p.cacheClient.returnConnections(p.idle)
	p.open, p.idle, p.isClosed = nil, nil, true
	p.mutex.Unlock()
	for c := range open {
		c.socket.Close()
	}
}
