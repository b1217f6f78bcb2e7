package agent

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/transport/reliable"
	"github.com/cuvela/bkv/internal/transport/sshconn"
)

// receiptInterval is the shortest time between two empty frames.
const receiptInterval = 20 * time.Millisecond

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
	requests := &frameReader{source: bufio.NewReader(socket), onReceive: func() {}}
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
	l := newLease(ctx, startReceiptRelay(ctx, socket))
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
	go func() {
		defer cancel()
		_, _ = io.Copy(channel, requests.source) // The lease ends with or without an error.
	}()
	_, err = io.Copy(frameWriter{socket}, channel)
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
	if p.leaseExisting(key, l) {
		return nil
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

// startReceiptRelay returns a function that causes an empty frame on socket, and never blocks.
func startReceiptRelay(ctx context.Context, socket net.Conn) (onReceive func()) {
	receipts := make(chan struct{}, 1)
	go func() {
		for ctx.Err() == nil {
			select {
			case <-receipts:
				_ = writeFrame(socket, nil) // The reader of socket detects its end.
				_ = reliable.Sleep(ctx, receiptInterval)
			case <-ctx.Done():
			}
		}
	}()
	return func() {
		select {
		case receipts <- struct{}{}:
		default:
		}
	}
}
