package agent

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/sftpfile"
)

// borrowChannel leases a channel from the agent until ctx is done. After any error the caller logs in
// itself, so the errors that users see never come from the agent.
func (p *Pool) borrowChannel(ctx context.Context, key poolKey, onSignal func(transport.Signal)) (sftpfile.Channel, error) {
	p.mutex.Lock()
	mayBorrow := !p.isLending && time.Now().After(p.nextBorrowTime)
	p.mutex.Unlock()
	if !mayBorrow {
		return sftpfile.Channel{}, errors.New("the agent is this process, or has recently timed out")
	}
	socket, err := p.socket.dialSocket(ctx)
	if err != nil {
		return sftpfile.Channel{}, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	replies := &frameReader{source: bufio.NewReader(socket), onSignal: onSignal}
	var features sftpfile.Features
	if err = p.requestLease(socket, key); err == nil {
		err = replies.readMessage(&features)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		p.mutex.Lock()
		p.nextBorrowTime = time.Now().Add(p.limits.agentRetryDelay)
		p.mutex.Unlock()
	}
	if err != nil {
		socket.Close()
		return sftpfile.Channel{}, err
	}
	stream := struct {
		io.Reader
		io.Writer
	}{replies, socket}
	features.IsBorrowed = true
	return sftpfile.Channel{ReadWriter: stream, Features: features}, nil
}

// requestLease returns nil if the agent accepts the request in time.
func (p *Pool) requestLease(socket net.Conn, key poolKey) error {
	if err := writeMessage(socket, leaseRequest{Version: protocolVersion, Key: key}); err != nil {
		return err
	}
	// The timeout has several steps, so that a pause of this process does not exhaust it.
	const stepCount = 4
	for step := 1; ; step++ {
		if err := socket.SetReadDeadline(time.Now().Add(p.limits.agentTimeout / stepCount)); err != nil {
			return err
		}
		var version [1]byte
		switch _, err := io.ReadFull(socket, version[:]); {
		case errors.Is(err, os.ErrDeadlineExceeded) && step < stepCount:
		case err != nil:
			return err
		case version[0] != protocolVersion:
			return fmt.Errorf("the agent has protocol version %d, expected %d", version[0], protocolVersion)
		default:
			return socket.SetReadDeadline(time.Time{})
		}
	}
}
