package upload

import (
	"bytes"
	"context"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// An append of up to remote.Sizes.Part over continuedSizeDivisor bytes, by default 16 KiB, is always repeated whole.
const continuedSizeDivisor = 128

// sendWithContinuation appends request.Data on connections that do not last for all of it. After each interruption it sends
// only the bytes beyond the file's size. It stores the offset of the append in expected.
//
// A late write or a power loss can change the unacknowledged bytes. So it reads the whole range back after the last
// acknowledgement, which has made that range durable (I3), and returns errDisplaced if it differs.
func (w *packWriter) sendWithContinuation(
	ctx context.Context, request transport.Request, expected *atomic.Int64, attemptCount int,
) error {
	client, data := w.server.Client, request.Data
	if err := waitUntilClosed(ctx, w.identified); err != nil {
		return err
	}
	info, err := client.Stat(ctx, request.Path)
	if remote.IgnoreAbsence(err) != nil {
		return err
	}
	start := info.Size
	for arrivedLength, backoff := int64(0), client.StartBackoff(); ; {
		request.Data = data[arrivedLength:]
		expected.Store(start + arrivedLength)
		_, appendErr := client.AppendMonitored(ctx, []transport.Request{request}, expected, attemptCount)
		if appendErr == nil {
			break
		}
		if err := backoff.Wait(ctx, appendErr); err != nil {
			return err
		}
		if info, err = client.Stat(ctx, request.Path); remote.IgnoreAbsence(err) != nil {
			return err
		}
		// Once every byte has arrived, the lost reply may have been that of a failed fsync, which is never retried.
		if info.Size < start+arrivedLength || info.Size >= start+int64(len(data)) {
			return appendErr
		}
		if info.Size > start+arrivedLength {
			arrivedLength, backoff = info.Size-start, client.StartBackoff()
		}
	}
	// If a late write has completed the range, the acknowledged piece follows it, and that write's fsync may have failed.
	if info, err = client.Stat(ctx, request.Path); remote.IgnoreAbsence(err) != nil {
		return err
	}
	if info.Size != start+int64(len(data)) {
		return errDisplaced
	}
	expected.Store(start)
	stored, err := client.ReadImmutable(ctx, request.Path, start, int64(len(data)))
	if remote.IgnoreAbsence(err) == nil && !bytes.Equal(stored, data) {
		return errDisplaced
	}
	return err
}
