package download

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// A download is compared with the other server if it is slower than fastRate, in bytes per second, and
	// at least minComparedBytes remain.
	fastRate         = 4 << 20
	minComparedBytes = 256 << 10
	// Its rate is sampled every round trip, or every minSampleInterval. The first comparison follows
	// minSampleCount samples, and the time to the next grows by comparisonBackoff.
	minSampleInterval = 50 * time.Millisecond
	minSampleCount    = 3
	comparisonBackoff = 8
	// maxProbeBytes bounds what a comparison reads.
	maxProbeBytes = 4 << 20
	// minSpeedup is the factor by which a download must become shorter to start again on the other server.
	minSpeedup = 1.5
)

// ErrSlowerServer ends a download that Server.Alternative would finish much sooner.
var ErrSlowerServer = errors.New("the other server is faster")

// runUnlessSlower calls download, which reads totalBytes, and cancels it with ErrSlowerServer if that applies.
func runUnlessSlower(
	ctx context.Context, server *remote.Server, totalBytes int64, transfer func(context.Context) error,
) error {
	if server.Alternative == nil || totalBytes < minComparedBytes {
		return transfer(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var comparison sync.WaitGroup
	comparison.Go(func() { cancel(waitUntilSlower(ctx, server, totalBytes)) })
	err := transfer(ctx)
	cancel(nil)
	comparison.Wait()
	if errors.Is(err, ErrSlowerServer) {
		server.Client.DiscardReplies()
	}
	return err
}

// waitUntilSlower returns ErrSlowerServer, or ctx's cause.
func waitUntilSlower(ctx context.Context, server *remote.Server, totalBytes int64) error {
	interval := max(server.Client.GetTiming().GetRoundTripTime(), minSampleInterval)
	total := startMeter(server)
	var previousRate float64
	for sampleCount, dueCount := 1, minSampleCount; ; sampleCount++ {
		sample := startMeter(server)
		if err := reliable.Sleep(ctx, interval); err != nil {
			return err
		}
		// During TCP's slow start, the rate doubles with each round trip.
		isGrowing := sample.getRate() > previousRate*3/2
		previousRate = sample.getRate()
		isFast := max(sample.getRate(), total.getRate()) >= fastRate
		remainingBytes := totalBytes - total.getBytes()
		if sampleCount < dueCount || isGrowing || isFast || remainingBytes < minComparedBytes {
			continue
		}
		dueCount = comparisonBackoff * max(sampleCount, comparisonBackoff*minSampleCount)
		otherRate := measureRate(ctx, server.Alternative, getProbeBytes(remainingBytes))
		ownRate := max(sample.getRate(), total.getRate())
		// The other server has other slices, so all bytes would be read again.
		if otherRate*float64(totalBytes-total.getBytes()) > minSpeedup*ownRate*float64(totalBytes) {
			return ErrSlowerServer
		}
	}
}

// getProbeBytes returns an eighth of a small download, and a sixty-fourth of a large one.
func getProbeBytes(remainingBytes int64) int64 {
	return min(remainingBytes/8, max(remainingBytes/64, remote.ReserveSize), maxProbeBytes)
}

// measureRate reads byteCount bytes of the reserve file, and returns the bytes per second, or 0 after a failure.
func measureRate(ctx context.Context, server *remote.Server, byteCount int64) float64 {
	var lengths []int64
	for remaining := byteCount; remaining > 0; remaining -= remote.ReserveSize {
		lengths = append(lengths, min(remaining, remote.ReserveSize))
	}
	meter := startMeter(server)
	err := remote.ForEach(ctx, lengths, func(ctx context.Context, length int64) error {
		_, err := server.Client.ReadImmutable(ctx, remote.ReservePath, 0, length)
		return err
	})
	if err != nil {
		server.Client.DiscardReplies()
		return 0
	}
	return meter.getRate()
}

// downloadMeter measures what a client has received since startTime.
type downloadMeter struct {
	client     *reliable.Client
	startTime  time.Time
	startBytes int64
}

func startMeter(server *remote.Server) downloadMeter {
	return downloadMeter{client: server.Client, startTime: time.Now(), startBytes: server.Client.GetCounters().ReceivedBytes}
}

func (m downloadMeter) getBytes() int64 { return m.client.GetCounters().ReceivedBytes - m.startBytes }

func (m downloadMeter) getRate() float64 {
	return transport.EstimateRate(m.getBytes(), time.Since(m.startTime), 0)
}
