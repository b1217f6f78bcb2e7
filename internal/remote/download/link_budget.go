package download

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// unmeasuredBudget is the number of bytes that a step may read on any link. Measuring the link
	// costs as much.
	unmeasuredBudget = remote.ReserveSize
	maxBudget        = 128 << 20
)

// linkBudget limits the bytes that a maintenance step reads, and writes again, to what this client's
// link moves in a given time. A nil *linkBudget has no limit.
type linkBudget struct {
	server   *remote.Server
	duration time.Duration
	// limitBytes is 0 until the link has been measured.
	limitBytes, spentBytes int64
}

// NewLinkBudget returns the budget for about duration of the link to server.
func NewLinkBudget(server *remote.Server, duration time.Duration) *linkBudget {
	return &linkBudget{server: server, duration: duration}
}

// spendBytes reports whether byteCount more bytes fit in the budget, and if so counts them.
func (b *linkBudget) spendBytes(ctx context.Context, byteCount int64) bool {
	if b == nil {
		return true
	}
	totalBytes := b.spentBytes + byteCount
	if totalBytes > unmeasuredBudget && b.limitBytes == 0 {
		b.limitBytes = b.measureLimit(ctx)
	}
	if totalBytes > max(b.limitBytes, unmeasuredBudget) {
		return false
	}
	b.spentBytes = totalBytes
	return true
}

// measureLimit times a read of the reserve file.
func (b *linkBudget) measureLimit(ctx context.Context) int64 {
	start := time.Now()
	data, err := b.server.Client.ReadReplaceable(ctx, remote.ReservePath, 0, remote.ReserveSize)
	if err != nil {
		return unmeasuredBudget
	}
	// On any link, TCP's slow start takes about four round trips for a reply of this size.
	bytesPerSecond := transport.EstimateRate(int64(len(data)), time.Since(start), 4*b.server.Client.GetTiming().MinLatency)
	return int64(min(max(bytesPerSecond*b.duration.Seconds()/2, unmeasuredBudget), maxBudget))
}
