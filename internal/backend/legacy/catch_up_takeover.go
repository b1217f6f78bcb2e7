package legacy

import (
	"context"
	"strconv"
	"time"

	"github.com/cuvela/bkv/internal/lease"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// A holder of the catch-up lease cannot tell its own slow link from a slow server. So it only states its rate, and a waiting
// sync copies too if it measures a much higher one. A second lease admits one such sync at a time.

const (
	// minRateRatio is the ratio of the rates from which a second copy is worth its bytes.
	minRateRatio = 4
	// A probe grows by probeGrowthFactor from minProbeSize, until it has the bytes of one second. Above maxProbeSize bytes
	// a second, the holder is fast enough.
	minProbeSize      = 128 << 10
	maxProbeSize      = 16 << 20
	probeGrowthFactor = 4
	// uncountedPartCount is the number of parts that an upload has in transit.
	uncountedPartCount = 3

	rateProbePath = remote.BucketsDirectory + "/rate-probe"
)

// newRateReport returns the lease.Lease.GetContent of a holder: an upper bound of its bytes per second since this call.
func newRateReport(servers *mirror.Session) func() []byte {
	countBytes := func() (byteCount int64) {
		for _, m := range servers.Members {
			byteCount = max(byteCount, m.GetCounters().DataBytes)
		}
		return byteCount
	}
	startTime, startCount := time.Now(), countBytes()
	return func() []byte {
		byteCount := countBytes() - startCount + uncountedPartCount*int64(servers.Members[0].GetSizes().Part)
		return strconv.AppendInt(nil, byteCount*1000/max(time.Since(startTime).Milliseconds(), 1), 10)
	}
}

// takeOverCatchUp sets s.releaseLease if this sync uploads to lagging minRateRatio times as fast as the holder of catchUp.
func (s *branchSync) takeOverCatchUp(ctx context.Context, catchUp lease.Lease, lagging *mirror.Member) {
	holderRate, err := strconv.ParseInt(string(catchUp.ReadHolderContent(ctx)), 10, 64)
	if err != nil || holderRate <= 0 || holderRate > maxProbeSize/minRateRatio {
		return
	}
	takeover := lease.NewForRef(catchUp.Session, catchUp.Server, "faster-catch-up", s.name, maxCatchUpDuration)
	release, isAcquired := takeover.Acquire(ctx, mirror.OptionalWriteTimeout)
	probeContext, cancel := context.WithDeadline(ctx, s.catchUpDeadline)
	defer cancel()
	if isAcquired && probeUploadRate(probeContext, lagging.Server, minRateRatio*holderRate) {
		s.releaseLease = release
	} else {
		release()
	}
}

// probeUploadRate reports whether server accepts a file at bytesPerSecond, apart from the time that an empty one takes.
func probeUploadRate(ctx context.Context, server *remote.Server, bytesPerSecond int64) bool {
	defer func() { _ = server.Client.Delete(ctx, rateProbePath) }() // otherwise the next probe replaces it
	measureReplace := func(size int64) (time.Duration, error) {
		startTime := time.Now()
		err := server.Client.Replace(ctx, rateProbePath, make([]byte, size))
		return time.Since(startTime), err
	}
	latency, err := measureReplace(0)
	for size := int64(minProbeSize); err == nil; size = min(size*probeGrowthFactor, bytesPerSecond) {
		var duration time.Duration
		duration, err = measureReplace(size)
		if err != nil || duration > 2*latency+time.Duration(size)*time.Second/time.Duration(bytesPerSecond) {
			return false
		}
		if size >= bytesPerSecond {
			return true
		}
	}
	return false
}
