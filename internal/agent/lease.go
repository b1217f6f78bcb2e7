package agent

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/sftpfile"
)

// lease is the exclusive use of a connection's byte stream, until lifetime is done.
type lease struct {
	lifetime    context.Context
	onSignal    func(transport.Signal)
	replyReader *io.PipeReader
	replyWriter *io.PipeWriter
	connection  *connection // set by attachLease
}

func newLease(lifetime context.Context, onSignal func(transport.Signal)) *lease {
	l := &lease{lifetime: lifetime, onSignal: onSignal}
	l.replyReader, l.replyWriter = io.Pipe()
	return l
}

func (l *lease) waitForChannel() (sftpfile.Channel, error) {
	if err := l.connection.waitUntilReady(l.lifetime); err != nil {
		return sftpfile.Channel{}, err
	}
	pool, features := l.connection.pool, l.connection.channel.Features
	// The login may have waited in a queue that has long since drained.
	features.RoundTripTime = cmp.Or(l.connection.client.GetMinRoundTripTime(), features.RoundTripTime)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	features.IsBorrowed = pool.isLending // The agent's own transfers need not wait for optional replies either.
	return sftpfile.Channel{ReadWriter: l, Features: features}, nil
}

// Read implements io.Reader.
func (l *lease) Read(buffer []byte) (int, error) { return l.replyReader.Read(buffer) }

// Write implements io.Writer. A large write stops soon after the end of the lease.
func (l *lease) Write(data []byte) (writtenCount int, _ error) {
	l.connection.writeMutex.Lock()
	defer l.connection.writeMutex.Unlock()
	for chunk := range slices.Chunk(data, chunkSize) {
		if err := l.recordWrite(chunk); err != nil {
			return writtenCount, err
		}
		byteCount, err := l.connection.channel.Write(chunk)
		writtenCount += byteCount
		if err != nil {
			return writtenCount, cmp.Or(context.Cause(l.connection.lifetime), err)
		}
	}
	return writtenCount, nil
}

// recordWrite records that chunk is about to be sent, or returns why it must not be.
func (l *lease) recordWrite(chunk []byte) error {
	c := l.connection
	c.pool.mutex.Lock()
	defer c.pool.mutex.Unlock()
	if err := cmp.Or(context.Cause(l.lifetime), context.Cause(c.lifetime)); err != nil {
		return err
	}
	// After a suspend, this write can precede the periodic check.
	if err := c.checkLimits(); err != nil {
		c.closeWithError(err)
		return err
	}
	c.tracker.RecordSent(chunk)
	return nil
}
