// Package tcp opens the connections of the network transports and classifies their errors.
package tcp

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// Dial connects to address. Every failure except a timeout, a reset or a lack of local resources
// is transport.ErrNoConnection.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	// Callers bound every request by a context, so TCP keep-alive would only add system calls.
	dialer := net.Dialer{KeepAlive: -1}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	var networkError net.Error
	switch {
	case err == nil:
		return connection, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.As(err, &networkError) && networkError.Timeout(), IsReset(err),
		errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return nil, err
	}
	return nil, failure.Errorf(transport.ErrNoConnection, "cannot connect: %w", err)
}

// IsReset reports whether err means that the peer closed or reset an established connection.
func IsReset(err error) bool {
	const windowsConnectionReset = syscall.Errno(10054) // WSAECONNRESET
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) ||
		errors.Is(err, syscall.EPIPE) || errors.Is(err, windowsConnectionReset)
}
