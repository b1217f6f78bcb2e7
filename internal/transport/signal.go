package transport

import (
	"context"
	"time"
)

// Signal is what a connection shows of its state, apart from the replies to file operations.
type Signal uint8

// The signals of a login come first, in their order. The values are part of the agent's protocol.
const (
	// SignalDialing means that the first SYN has been sent.
	SignalDialing Signal = iota + 1
	// SignalHostLost replaces SignalDialing if the host has stopped acknowledging several established
	// connections, which a full accept queue does not explain.
	SignalHostLost
	// SignalConnected means that the host's kernel has accepted the connection.
	SignalConnected
	// SignalLoginStep means that the server has answered a step of the login.
	SignalLoginStep
	// SignalReady means that the connection takes requests.
	SignalReady
	// SignalAlive means that the path works, as the reply to a keepalive shows.
	SignalAlive
	// SignalSyncing replaces SignalAlive while the server executes an fsync.
	SignalSyncing
	// SignalTransfer means that part of a large request or reply has arrived.
	SignalTransfer
	// SignalQueueFull means that the host has answered a SYN, and has then ignored the connection. Its accept queue had room and is
	// full again, so sshd is busy with other logins. A new dial follows.
	SignalQueueFull
	// SignalUnacknowledged means that the TCP acknowledgement of sent data is later than the recent queues of the path explain.
	// It is repeated whenever a later segment has also stayed unacknowledged.
	SignalUnacknowledged
	// SignalLeaseWait means that the transport has waited until now for a connection that another one uses. It is no evidence about the server.
	SignalLeaseWait
)

// RoundTripTimer is an Observable that knows the round trip of its path.
type RoundTripTimer interface {
	// GetRoundTripTime returns the round trip without queues and without the server's work, or 0 if it is unknown.
	GetRoundTripTime() time.Duration
}

// Observable is a Transport with one connection, whose state it can report.
type Observable interface {
	// SetObserver makes the Transport call onSignal, concurrently. It precedes the first operation.
	SetObserver(onSignal func(Signal))
	// Ping sends about byteCount bytes of requests that have no effect, and waits for their replies.
	Ping(ctx context.Context, byteCount int) error
}
