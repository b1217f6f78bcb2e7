package remote

import (
	"context"
	"errors"
	"sync"
	"time"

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
func (s *Server) runUnlessSlower(ctx context.Context, totalBytes int64, download func(context.Context) error) error {
	if s.Alternative == nil || totalBytes < minComparedBytes {
		return download(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var comparison sync.WaitGroup
	comparison.Go(func() { cancel(s.waitUntilSlower(ctx, totalBytes)) })
	err := download(ctx)
	cancel(nil)
	comparison.Wait()
	if errors.Is(err, ErrSlowerServer) {
		s.Client.DiscardReplies()
	}
	return err
}

// waitUntilSlower returns ErrSlowerServer, or ctx's cause.
func (s *Server) waitUntilSlower(ctx context.Context, totalBytes int64) error {
	interval := max(s.Client.GetTiming().GetRoundTripTime(), minSampleInterval)
	total := s.startMeter()
	var previousRate float64
	for sampleCount, dueCount := 1, minSampleCount; ; sampleCount++ {
		sample := s.startMeter()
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
		otherRate := s.Alternative.measureRate(ctx, getProbeBytes(remainingBytes))
		ownRate := max(sample.getRate(), total.getRate())
		// The other server has other slices, so all bytes would be read again.
		if otherRate*float64(totalBytes-total.getBytes()) > minSpeedup*ownRate*float64(totalBytes) {
			return ErrSlowerServer
		}
	}
}

// getProbeBytes returns an eighth of a small download, and a sixty-fourth of a large one.
func getProbeBytes(remainingBytes int64) int64 {
	return min(remainingBytes/8, max(remainingBytes/64, reserveSize), maxProbeBytes)
}

// measureRate reads byteCount bytes of the reserve file, and returns the bytes per second, or 0 after a failure.
func (s *Server) measureRate(ctx context.Context, byteCount int64) float64 {
	var lengths []int64
	for remaining := byteCount; remaining > 0; remaining -= reserveSize {
		lengths = append(lengths, min(remaining, reserveSize))
	}
	meter := s.startMeter()
	err := forEach(ctx, lengths, func(ctx context.Context, length int64) error {
		_, err := s.Client.ReadImmutable(ctx, reservePath, 0, length)
		return err
	})
	if err != nil {
		s.Client.DiscardReplies()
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

func (s *Server) startMeter() downloadMeter {
	return downloadMeter{client: s.Client, startTime: time.Now(), startBytes: s.Client.GetCounters().ReceivedBytes}
}

func (m downloadMeter) getBytes() int64 { return m.client.GetCounters().ReceivedBytes - m.startBytes }

func (m downloadMeter) getRate() float64 {
	return float64(m.getBytes()) / max(time.Since(m.startTime), time.Microsecond).Seconds()
}
