// Package tcp opens the connections of the network transports and classifies their errors.
package tcp

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// attemptDelay is the time between two connection attempts (RFC 8305).
	attemptDelay = 300 * time.Millisecond
	// repeatTimeout ends a repeated attempt before the kernel would send its SYN again.
	repeatTimeout = 900 * time.Millisecond
)

// LookUpHost returns the addresses of host, with the errors of Dial.
func LookUpHost(ctx context.Context, host string) ([]net.IPAddr, error) {
	addresses, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	return addresses, classifyError(ctx, err)
}

// Dial connects to the first IP address of HOST:PORT that answers. Every failure except a timeout, a reset
// or a lack of local resources is transport.ErrNoConnection.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, classifyError(ctx, err)
	}
	addresses, err := LookUpHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return DialAddresses(ctx, addresses, port, len(addresses))
}

// DialAddresses starts up to maxAttemptCount overlapping attempts, on each of addresses in turn, and returns
// the first connection. Further attempts on one address pass a full accept queue sooner than the kernel's
// retransmissions do. It fails once the first attempt on every address has failed.
func DialAddresses(ctx context.Context, addresses []net.IPAddr, port string, maxAttemptCount int) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sockets, failures := make(chan net.Conn), make(chan error, len(addresses))
	runAttempt := func(attemptIndex int) {
		// Callers bound every request by a context, so TCP keep-alive would only add system calls.
		dialer, isRepeat := net.Dialer{KeepAlive: -1}, attemptIndex >= len(addresses)
		if isRepeat {
			dialer.Timeout = repeatTimeout
		}
		socket, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(addresses[attemptIndex%len(addresses)].String(), port))
		if err == nil {
			select {
			case sockets <- socket:
			case <-ctx.Done():
				socket.Close()
			}
		} else if !isRepeat {
			failures <- err
		}
	}
	for attemptIndex, failureCount := 0, 0; ; attemptIndex++ {
		if attemptIndex < maxAttemptCount {
			go runAttempt(attemptIndex)
		}
		select {
		case socket := <-sockets:
			return socket, nil
		case err := <-failures:
			if failureCount++; failureCount == len(addresses) {
				return nil, classifyError(ctx, err)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(attemptDelay):
		}
	}
}

func classifyError(ctx context.Context, err error) error {
	var networkError net.Error
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.As(err, &networkError) && networkError.Timeout(), IsReset(err),
		errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return err
	}
	return failure.Errorf(transport.ErrNoConnection, "cannot connect: %w", err)
}

// IsReset reports whether err means that the peer closed or reset an established connection.
func IsReset(err error) bool {
	const windowsConnectionReset = syscall.Errno(10054) // WSAECONNRESET
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) ||
		errors.Is(err, syscall.EPIPE) || errors.Is(err, windowsConnectionReset)
}
