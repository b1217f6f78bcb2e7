package download_test

import (
	"context"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

func TestFarSlowerServerIsOvertakenAtOnce(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const roundTripTime = 100 * time.Millisecond
		lab := r.CloneThrough(NewFastLink())
		CommitBytes(t, lab, 3_000_000)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		timeClone := func(bytesPerSecond int) time.Duration {
			start := time.Now()
			r.CloneThrough(&Link{BytesPerSecond: bytesPerSecond, RoundTripTime: roundTripTime}, &Link{BytesPerSecond: 12_500_000, RoundTripTime: roundTripTime})
			return time.Since(start)
		}
		// The second half takes one more round trip and 120 ms, and the slow server's small replies take longer.
		if delay := timeClone(125_000) - timeClone(12_500_000); delay > 4*roundTripTime {
			t.Errorf("the slow server delayed a clone by %s of simulated time, expected at most %s", delay, 4*roundTripTime)
		}
	})
}

// lateReadTransport delays the first byte of each large read, as the packets of SSH do on a slow link.
type lateReadTransport struct{ transport.Transport }

func (l lateReadTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if length > 1<<20 {
		if err := reliable.Sleep(ctx, 200*time.Millisecond); err != nil {
			return nil, err
		}
	}
	return l.Transport.Read(ctx, path, offset, length)
}

func TestSlowServerIsOvertakenSoonAfterItsFirstBytes(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		lab := r.CloneThrough(NewFastLink())
		CommitBytes(t, lab, 3_000_000)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		slow := &Link{BytesPerSecond: 125_000, RoundTripTime: 100 * time.Millisecond}
		r.WithLinks(slow, &Link{BytesPerSecond: 12_500_000, RoundTripTime: slow.RoundTripTime}).
			WithTransport(0, func(server transport.Transport) transport.Transport { return lateReadTransport{server} }).OpenClone(false)
		if byteCount := slow.ByteCount.Load(); byteCount > 20_000 {
			t.Errorf("the clone has waited for %d bytes of the slow server, expected at most 20000", byteCount)
		}
	})
}
