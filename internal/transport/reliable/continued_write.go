package reliable

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// maxInterruptedReplaceCount is the number of interrupted attempts after which ReplaceOrExtend appends.
	maxInterruptedReplaceCount = 3
	// extensionSize is the length of those appends. A server may discard all bytes of one that is interrupted.
	extensionSize = 16 << 10
)

// ReplaceOrExtend is Replace for a file that nobody uses before the call has ended. If no connection outlasts data, it
// instead appends the bytes beyond the file's size until that is at least len(data), and sets isExtended. The file may then
// differ from data, because of its earlier content, a late request or another writer.
func (c *Client) ReplaceOrExtend(ctx context.Context, path string, data []byte) (isExtended bool, err error) {
	var interruptionCount atomic.Int32
	isExtended, err = Run(ctx, c, Request{IsWrite: true, Size: len(data)}, func(ctx context.Context) (bool, error) {
		if interruptionCount.Load() >= maxInterruptedReplaceCount {
			return true, nil
		}
		err := c.writeOnce(ctx, len(data), func(ctx context.Context, server transport.Transport) error {
			return server.Replace(ctx, path, data)
		})
		if IsInterruption(err) {
			interruptionCount.Add(1)
		}
		return false, err
	})
	if !isExtended {
		return false, err
	}
	return true, c.ExtendFile(ctx, path, 0, data, extensionSize)
}

// ExtendFile appends pieces of data, which belongs at offset, until the file has at least offset + len(data) bytes. It is for a file of
// which only the size matters. After a failure, pieceSize falls to extensionSize.
func (c *Client) ExtendFile(ctx context.Context, path string, offset int64, data []byte, pieceSize int64) error {
	const maxRestartCount = 4 // other clients may delete the file meanwhile
	var size atomic.Int64
	acknowledgedBytes := 0
	for attemptCount, backoff := 0, c.StartBackoff(); ; attemptCount++ {
		info, err := c.Stat(ctx, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if info.Size >= offset+int64(len(data)) || info.Size < offset { // Another client needs the space of a file that has shrunk.
			return nil
		}
		if info.Size > size.Load() {
			attemptCount, backoff = 0, c.StartBackoff()
		}
		size.Store(info.Size)
		piece := data[info.Size-offset : min(info.Size-offset+pieceSize, int64(len(data)))]
		request := transport.Request{Operation: transport.OperationAppend, Path: path, Data: piece, IsBulk: true}
		if _, err = c.AppendMonitored(ctx, []transport.Request{request}, &size, attemptCount); err == nil {
			if acknowledgedBytes += len(piece); acknowledgedBytes > maxRestartCount*len(data) {
				return failure.Errorf(failure.ErrUnreachable, "%q does not grow, although appends to it succeed", path)
			}
			continue
		}
		pieceSize = extensionSize
		if err := backoff.Wait(ctx, err); err != nil {
			return err
		}
	}
}
