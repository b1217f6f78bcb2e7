package agent

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/transport/sshconn"
)

const (
	// signalInterval is the time within which a signal is not relayed twice.
	signalInterval = 50 * time.Millisecond
	// maxQueuedSignalCount is reached only if the command does not read.
	maxQueuedSignalCount = 32
	// maxRelayTime bounds the relay of the last requests of a command that has left.
	maxRelayTime = time.Second
)

// lendConnections serves the commands that connect to listener, until ctx is done.
func (p *Pool) lendConnections(ctx context.Context, listener net.Listener) {
	var leases sync.WaitGroup
	defer leases.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil { // The process may be out of descriptors. Meanwhile commands log in themselves.
			_ = reliable.Sleep(ctx, p.limits.checkInterval)
			continue
		}
		leases.Go(func() {
			_ = p.serveLease(ctx, socket) // The command logs in itself, and reports its own error.
		})
	}
}

// serveLease runs the agent's side of the protocol, and closes socket.
func (p *Pool) serveLease(ctx context.Context, socket net.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	// io.Copy relays one buffer of source at a time, and each write is at least one SSH packet.
	requests := &frameReader{source: bufio.NewReaderSize(socket, chunkSize), onSignal: func(transport.Signal) {}}
	var request leaseRequest
	if err := requests.readMessage(&request); err != nil {
		return err
	}
	if request.Version != protocolVersion {
		return fmt.Errorf("the command has protocol version %d, expected %d", request.Version, protocolVersion)
	}
	if _, err := socket.Write([]byte{protocolVersion}); err != nil {
		return err
	}
	l := newLease(ctx, startSignalRelay(ctx, socket))
	attached := make(chan struct{})
	go func() {
		defer cancel()
		if _, err := requests.source.Peek(1); err != nil {
			return // The command has left, so a delayed login is not needed.
		}
		select {
		case <-attached:
			_, _ = io.Copy(l, requests.source) // The lease ends with or without an error.
		case <-ctx.Done():
		}
	}()
	if err := p.acquireForCommand(request.Key, l); err != nil {
		return err
	}
	channel, err := l.waitForChannel()
	if err != nil {
		return err
	}
	if err := writeMessage(socket, channel.Features); err != nil {
		return err
	}
	close(attached)
	_, err = io.Copy(frameWriter{socket}, channel)
	// A command that has left may have sent requests whose replies it does not need. The lease ends once those are relayed.
	defer time.AfterFunc(maxRelayTime, cancel).Stop()
	_, _ = io.Copy(io.Discard, channel) // It ends at once if the connection has failed.
	return err
}

// acquireForCommand attaches l to a connection with the command's credentials. It logs in only if they
// are also those of the agent.
func (p *Pool) acquireForCommand(key poolKey, l *lease) error {
	p.mutex.Lock()
	isKept := p.keptTargets[key.Target]
	p.mutex.Unlock()
	if !isKept {
		return fmt.Errorf("%s is not a server of this repository", key.Target)
	}
	if isLeased, err := p.leaseExisting(key, l); isLeased || err != nil {
		return err
	}
	route, err := sshconn.ResolveRoute(l.lifetime, key.Target, p.options)
	if err != nil {
		return err
	}
	if route.GetIdentity() != key.Identity {
		route.Close()
		return errors.New("the command has other credentials than the agent")
	}
	p.startConnection(key, route, l)
	return nil
}

// startSignalRelay returns a function that sends a signal on socket. It never blocks, and its caller holds Pool.mutex.
func startSignalRelay(ctx context.Context, socket net.Conn) (onSignal func(transport.Signal)) {
	signals := make(chan transport.Signal, maxQueuedSignalCount)
	go func() {
		for ctx.Err() == nil {
			select {
			case signal := <-signals:
				// The reader of socket detects its end.
				_, _ = socket.Write(binary.BigEndian.AppendUint32(nil, signalFlag|uint32(signal)))
			case <-ctx.Done():
			}
		}
	}()
	relayTimes := map[transport.Signal]time.Time{}
	return func(signal transport.Signal) {
		if signal == transport.SignalUnacknowledged {
			clear(relayTimes) // Any later signal revokes it.
		}
		if time.Since(relayTimes[signal]) >= signalInterval && len(signals) < cap(signals) {
			relayTimes[signal] = time.Now()
			signals <- signal
		}
	}
}
