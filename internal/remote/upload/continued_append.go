package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// An append of up to remote.Sizes.Part over continuedSizeDivisor bytes, by default 16 KiB, is always repeated whole.
const continuedSizeDivisor = 128

// continuationMode says how a continued append avoids the late bytes of an interrupted piece, which displace the next one.
// Each displacement selects the next mode.
type continuationMode int

const (
	continueAtOnce continuationMode = iota
	// continueAtStableSize waits until the file's size has not changed for stableSizeDuration.
	continueAtStableSize
	// continueInShortPieces also sends pieces that a link which limits each request does not interrupt.
	continueInShortPieces
)

const (
	stableSizeDuration = time.Second
	shortPieceSize     = 16 << 10
	// maxRestartCount bounds the attempts that end with errLostSyncReply, each of which stays in the pack. The second half
	// of them uses short pieces, as a link can end the connection at the same byte of each attempt.
	maxRestartCount = 16
)

var errLostSyncReply = errors.New("the reply to an fsync was lost")

// readSize returns the size of the file at path, which is 0 if it is absent. It waits for at most the retry timeout.
func (w *packWriter) readSize(ctx context.Context, path string, mode continuationMode) (int64, error) {
	deadline := time.Now().Add(w.server.GetRetryTimeout())
	for previousSize := int64(-1); ; {
		info, err := w.server.Client.Stat(ctx, path)
		if err = remote.IgnoreAbsence(err); err != nil || mode < continueAtStableSize || info.Size == previousSize || time.Now().After(deadline) {
			return info.Size, err
		}
		previousSize = info.Size
		if err := reliable.Sleep(ctx, stableSizeDuration); err != nil {
			return 0, err
		}
	}
}

// sendWithContinuation appends request.Data on connections that do not last for all of it. After each interruption it sends
// only the bytes beyond the file's size. It stores the offset of the append in expected.
//
// A late write or a power loss can change the unacknowledged bytes. So it reads the whole range back after the last
// acknowledgement, which has made that range durable (I3), and returns errDisplaced if it differs.
func (w *packWriter) sendWithContinuation(
	ctx context.Context, request transport.Request, expected *atomic.Int64, attemptCount int, mode continuationMode,
) error {
	client, data := w.server.Client, request.Data
	if err := waitUntilClosed(ctx, w.identified); err != nil {
		return err
	}
	start, err := w.readSize(ctx, request.Path, mode)
	if err != nil {
		return err
	}
	for arrivedLength, backoff := int64(0), client.StartBackoff(); arrivedLength < int64(len(data)); {
		request.Data = data[arrivedLength:]
		if mode == continueInShortPieces {
			request.Data = request.Data[:min(len(request.Data), shortPieceSize)]
		}
		pieceEnd := start + arrivedLength + int64(len(request.Data))
		expected.Store(start + arrivedLength)
		_, appendErr := client.AppendMonitored(ctx, []transport.Request{request}, expected, attemptCount)
		if appendErr == nil {
			arrivedLength, backoff = pieceEnd-start, client.StartBackoff()
			continue
		}
		if err := backoff.Wait(ctx, appendErr); err != nil {
			return err
		}
		size, err := w.readSize(ctx, request.Path, mode)
		if err != nil {
			return err
		}
		// Once every byte of a piece has arrived, the lost reply may have been that of a failed fsync, which is never retried.
		if size >= pieceEnd {
			return fmt.Errorf("%w: %w", errLostSyncReply, appendErr)
		} else if size < start+arrivedLength {
			return appendErr
		}
		if size > start+arrivedLength {
			arrivedLength, backoff = size-start, client.StartBackoff()
		}
	}
	// If a late write has completed the range, the acknowledged piece follows it, and that write's fsync may have failed.
	if size, err := w.readSize(ctx, request.Path, continueAtOnce); err != nil {
		return err
	} else if size != start+int64(len(data)) {
		return errDisplaced
	}
	expected.Store(start)
	stored, err := client.ReadImmutable(ctx, request.Path, start, int64(len(data)))
	if remote.IgnoreAbsence(err) == nil && !bytes.Equal(stored, data) {
		return errDisplaced
	}
	return err
}
