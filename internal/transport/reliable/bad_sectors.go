package reliable

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// SectorSize is transport.SectorSize.
const SectorSize = transport.SectorSize

// maxBadSectorCount bounds the search of one ReadWithSubstitute. More of them mean that the disk as a whole has failed.
const maxBadSectorCount = 64

// sectorAttemptCount replaces maxUnreadableCount within a range that is known to have a bad sector.
const sectorAttemptCount = 2

// ReadWithSubstitute is Read for a file that only grows. Each bad sector reads as substitute, which has SectorSize bytes,
// and unreadableEnd is the end of the last one, or 0. The result is one reply, unless attempts keep failing with transport.ErrUnreadable, or
// a long one is interrupted.
func (c *Client) ReadWithSubstitute(
	ctx context.Context, path string, offset, length int64, substitute []byte,
) (data []byte, unreadableEnd int64, err error) {
	attemptCount := int32(maxUnreadableCount)
	if badOffset, isKnown := c.badOffsets.Load(path); isKnown && offset <= badOffset.(int64) && badOffset.(int64)-offset < length {
		attemptCount = sectorAttemptCount
	}
	data, isUnreadable, err := c.readResuming(ctx, path, offset, length, attemptCount)
	if !isUnreadable {
		return data, 0, err
	}
	info, err := c.Stat(ctx, path)
	if err != nil {
		return nil, 0, err
	}
	// The range of a read halves after a failure, down to the rest of one sector, and doubles after a success.
	end, sectorCount, badCount := min(offset+length, info.Size), int64(1), 0
	for start := offset; start < end; start = offset + int64(len(data)) {
		size := min(end-start, sectorCount*SectorSize-start%SectorSize)
		next, isUnreadable, err := c.readUnlessUnreadable(ctx, path, start, size, sectorAttemptCount)
		switch {
		case err != nil:
			return nil, 0, err
		case !isUnreadable && int64(len(next)) < size:
			return append(data, next...), unreadableEnd, nil
		case !isUnreadable:
			data, sectorCount = append(data, next...), 2*sectorCount
		case sectorCount > 1:
			sectorCount /= 2
		case badCount == maxBadSectorCount:
			return nil, 0, failure.Errorf(failure.ErrUnreachable, "%w more than %d sectors of %q; replace its disk",
				transport.ErrUnreadable, maxBadSectorCount, path)
		default:
			data, badCount, unreadableEnd = append(data, substitute[start%SectorSize:][:size]...), badCount+1, start+size
			c.badOffsets.Store(path, start+size-1)
		}
	}
	return data, unreadableEnd, nil
}

// readUnlessUnreadable is Read, but sets isUnreadable once attemptCount attempts have failed with transport.ErrUnreadable.
func (c *Client) readUnlessUnreadable(
	ctx context.Context, path string, offset, length int64, attemptCount int32,
) (data []byte, isUnreadable bool, err error) {
	type reply struct {
		data         []byte
		isUnreadable bool
	}
	var unreadableCount atomic.Int32
	result, err := runRead(ctx, c, func(ctx context.Context) (reply, error) {
		data, err := c.readOnce(ctx, path, offset, length)
		if errors.Is(err, transport.ErrUnreadable) && unreadableCount.Add(1) >= attemptCount {
			return reply{isUnreadable: true}, nil
		}
		return reply{data: data}, err
	})
	return result.data, result.isUnreadable, err
}

// overlapSize exceeds a fence of a record, so that equal overlaps include a random anchor.
const overlapSize = 512

// readResuming is readUnlessUnreadable for a file that only grows, and continues an interrupted reply. A power loss can replace the end
// of such a file, so each continuation repeats overlapSize bytes, and the read starts again if those differ.
func (c *Client) readResuming(ctx context.Context, path string, offset, length int64, attemptCount int32) (data []byte, isUnreadable bool, _ error) {
	const maxRestartCount = 4
	type reply struct {
		data                    []byte
		isPartial, isUnreadable bool
	}
	for restartCount := 0; ; {
		start := max(len(data)-overlapSize, 0)
		var unreadableCount atomic.Int32
		next, err := runRead(ctx, c, func(ctx context.Context) (reply, error) {
			received, err := c.readOnce(ctx, path, offset+int64(start), length-int64(start))
			if errors.Is(err, transport.ErrUnreadable) && unreadableCount.Add(1) >= attemptCount {
				return reply{isUnreadable: true}, nil
			} else if IsInterruption(err) && !errors.Is(err, transport.ErrUnreadable) && len(received) >= smallSize && ctx.Err() == nil && restartCount < maxRestartCount {
				return reply{data: received, isPartial: true}, nil
			}
			return reply{data: received}, err
		})
		if err != nil || next.isUnreadable {
			return nil, next.isUnreadable, err
		} else if !bytes.HasPrefix(next.data, data[start:]) {
			data, restartCount = nil, restartCount+1
			continue
		} else if start == 0 {
			data = next.data
		} else {
			data = append(data[:start], next.data...)
		}
		if !next.isPartial || int64(len(data)) == length {
			return data, false, nil
		}
		c.transferCount.Add(1)
		c.retries.Add(1)
	}
}
