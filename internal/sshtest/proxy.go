package sshtest

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// ProxyConfig describes a simulated link. The zero value forwards without delay.
type ProxyConfig struct {
	// RoundTripTime is added half in each direction, and once more for the TCP handshake.
	RoundTripTime time.Duration
	// Bandwidth is in bytes per second for each connection and direction; 0 is unlimited.
	Bandwidth int64
	// MeanLifetime, if not 0, resets each connection after an exponentially distributed time.
	MeanLifetime time.Duration
	// FaultRate is the probability that a segment, which is one read from a socket, gets one of Faults.
	FaultRate float64
	Faults    []Fault
	// HoldDuration is the delay of FaultHold.
	HoldDuration time.Duration
	// OnFault, if not nil, is called concurrently with each fault.
	OnFault func(Fault)
	// ReplyBytes, if not nil, counts the bytes that the server sends.
	ReplyBytes *atomic.Int64
	// Seed determines the lifetimes and the faults.
	Seed uint64
	// ListenAddress is a loopback HOST:PORT. The default is a free port.
	ListenAddress string
}

// Proxy forwards TCP connections to a Server.
type Proxy struct {
	Endpoint

	config     ProxyConfig
	listener   net.Listener
	goroutines sync.WaitGroup
	pauseLock  sync.RWMutex // held for writing while the proxy is paused

	mutex           sync.Mutex
	links           map[*link]struct{}
	connectionCount int
	isClosed        bool
}

// link is one forwarded connection. It is reset when lifetime ends.
type link struct {
	lifetime   context.Context
	reset      context.CancelFunc
	isDropping atomic.Bool
	index      int // in the order of acceptance
}

type segment struct {
	data        []byte
	arrivalTime time.Time
}

// StartProxy listens on a loopback port, which it adds to the known_hosts file.
func (s *Server) StartProxy(config ProxyConfig) (*Proxy, error) {
	listener, err := net.Listen("tcp", cmp.Or(config.ListenAddress, "127.0.0.1:0"))
	if err != nil {
		return nil, err
	}
	p := &Proxy{Endpoint: s.Endpoint, config: config, listener: listener, links: map[*link]struct{}{}}
	p.Address = listener.Addr().String()
	if err := s.addKnownHost(p.Address); err != nil {
		listener.Close()
		return nil, err
	}
	p.goroutines.Go(func() { p.acceptConnections(s.Address) })
	return p, nil
}

func (p *Proxy) acceptConnections(serverAddress string) {
	random := rand.New(rand.NewPCG(p.config.Seed, 0))
	for {
		client, err := p.listener.Accept()
		if err != nil {
			return
		}
		l := &link{}
		if p.config.MeanLifetime > 0 {
			l.lifetime, l.reset = context.WithTimeout(context.Background(), time.Duration(random.ExpFloat64()*float64(p.config.MeanLifetime)))
		} else {
			l.lifetime, l.reset = context.WithCancel(context.Background())
		}
		p.mutex.Lock()
		p.links[l] = struct{}{}
		l.index = p.connectionCount
		p.connectionCount++
		if p.isClosed {
			l.reset()
		}
		p.mutex.Unlock()
		p.goroutines.Go(func() {
			p.forwardConnection(l, client.(*net.TCPConn), serverAddress)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			delete(p.links, l)
		})
	}
}

func (p *Proxy) forwardConnection(l *link, client *net.TCPConn, serverAddress string) {
	defer l.reset()
	defer client.Close()
	if !l.sleepUntil(time.Now().Add(p.config.RoundTripTime)) {
		return
	}
	server, err := new(net.Dialer).DialContext(l.lifetime, "tcp", serverAddress)
	if err != nil {
		return
	}
	context.AfterFunc(l.lifetime, func() {
		_ = client.SetLinger(0) // It fails only if the connection has ended normally.
		client.Close()
		server.Close()
	})
	var directions sync.WaitGroup
	directions.Go(func() { p.forwardStream(p.newStream(l, server.(*net.TCPConn), 0), client, nil) })
	p.forwardStream(p.newStream(l, client, 1), server, p.config.ReplyBytes)
	directions.Wait()
}

func (p *Proxy) newStream(l *link, destination *net.TCPConn, directionIndex int) *stream {
	random := rand.New(rand.NewPCG(p.config.Seed, uint64(2*l.index+directionIndex)))
	return &stream{link: l, config: &p.config, random: random, destination: destination}
}

// forwardStream delivers each segment of source after its transmission time and the one-way delay.
func (p *Proxy) forwardStream(s *stream, source net.Conn, totalBytes *atomic.Int64) {
	segments := make(chan segment, 1024)
	p.goroutines.Go(func() {
		defer close(segments)
		buffer := make([]byte, 32<<10)
		var busyUntil time.Time
		for {
			byteCount, err := source.Read(buffer)
			if totalBytes != nil {
				totalBytes.Add(int64(byteCount))
			}
			if now := time.Now(); now.After(busyUntil) {
				busyUntil = now
			}
			if p.config.Bandwidth > 0 {
				busyUntil = busyUntil.Add(time.Duration(int64(byteCount) * int64(time.Second) / p.config.Bandwidth))
			}
			segments <- segment{bytes.Clone(buffer[:byteCount]), busyUntil.Add(p.config.RoundTripTime / 2)}
			if err != nil {
				return
			}
		}
	})
	for next := range segments {
		if s.link.sleepUntil(next.arrivalTime) {
			p.waitForResume()
			s.deliverSegment(next.data)
		}
	}
	s.closeStream()
}

// sleepUntil reports whether the link is still open at deadline.
func (l *link) sleepUntil(deadline time.Time) bool {
	select {
	case <-time.After(time.Until(deadline)):
		return true
	case <-l.lifetime.Done():
		return false
	}
}

// GetConnectionCount returns the number of connections accepted so far.
func (p *Proxy) GetConnectionCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.connectionCount
}

// KillConnections resets every open connection.
func (p *Proxy) KillConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for l := range p.links {
		l.reset()
	}
}

// DropTraffic makes every open connection discard its data silently. New connections work.
func (p *Proxy) DropTraffic() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for l := range p.links {
		l.isDropping.Store(true)
	}
}

// Pause holds the data of all connections, including new ones. Resume must be called before Close.
func (p *Proxy) Pause() { p.pauseLock.Lock() }

// Resume ends a Pause.
func (p *Proxy) Resume() { p.pauseLock.Unlock() }

func (p *Proxy) waitForResume() {
	p.pauseLock.RLock()
	defer p.pauseLock.RUnlock()
}

// Close stops the listener and resets every connection.
func (p *Proxy) Close() error {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	err := p.listener.Close()
	p.KillConnections()
	p.goroutines.Wait()
	return err
}
