package upload

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// initialPartSize is the least size until a part has been timed, and minTimedPartSize afterwards: the
	// requests that verify and commit a part take about 2 KB.
	initialPartSize  = 32 << 10
	minTimedPartSize = 128 << 10

	// partsPerInterval parts fit between two interruptions, each of which wastes half a part on each slot.
	partsPerInterval = 12
	// intervalCount is the number of intervals between interruptions of which the longest counts.
	intervalCount = 32
	// exemptInterruptionCount is the number of interruptions after a size-independent failure at which the
	// intervals limit the part size again.
	exemptInterruptionCount = 8
	// maxShrinkFactor is the ratio of the largest part to the smallest.
	maxShrinkFactor = 256
)

// partSizer chooses the size of parts from the rate of the link, and from how many bytes it moves between
// interruptions. It is safe for concurrent use.
type partSizer struct {
	maxSize        int
	wasInterrupted atomic.Bool

	mutex sync.Mutex
	// timedSize follows the duration of the last part. Before that it follows ServerState.UploadRate, and may be 0.
	timedSize int
	// intervals are the bytes that were sent before each recent interruption, and sentBytes those since.
	intervals []int64
	sentBytes int64
	// remainingExemptCount counts down from exemptInterruptionCount. The intervals apply only while it is 0.
	remainingExemptCount int
}

// getSize returns the size of the next part.
func (p *partSizer) getSize() int {
	limit := p.getInterruptionLimit()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(max(p.timedSize, initialPartSize), limit)
}

// getInterruptionLimit returns the size up to which an append is rarely interrupted.
func (p *partSizer) getInterruptionLimit() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.intervals) == 0 || p.remainingExemptCount > 0 {
		return p.maxSize
	}
	limit := min(max(slices.Max(p.intervals), p.sentBytes)/partsPerInterval, int64(p.maxSize))
	return max(int(limit), p.maxSize/maxShrinkFactor, 1)
}

// exceedsInterruptionLimit reports whether interruptions have reduced the part size to less than size.
func (p *partSizer) exceedsInterruptionLimit(size int) bool {
	limit := p.getInterruptionLimit()
	return limit < p.maxSize && size > limit
}

// isTooLarge reports whether an interrupted append of size bytes should be split.
func (p *partSizer) isTooLarge(size int) bool { return p.exceedsInterruptionLimit((size + 1) / 2) }

// recordDuration records that a part of size bytes took elapsed, and that the next should take target.
// latency is the time that an empty part would take.
func (p *partSizer) recordDuration(size int, elapsed, target, latency time.Duration) {
	scaledSize := transport.EstimateRate(int64(size), elapsed, latency) * transport.GetTransferTime(target, latency).Seconds()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timedSize = int(max(min(scaledSize, float64(p.maxSize)), minTimedPartSize))
}

// recordSuccess records that an append of length bytes was acknowledged.
func (p *partSizer) recordSuccess(length int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sentBytes += length
}

// takeFirstInterruption returns true only from its first call. One fault says nothing about the link, so a short
// append is repeated at once and whole.
func (p *partSizer) takeFirstInterruption() bool { return !p.wasInterrupted.Swap(true) }

// recordInterruption records that an append was interrupted after arrivedBytes.
func (p *partSizer) recordInterruption(arrivedBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.intervals = append(p.intervals, p.sentBytes+arrivedBytes)
	p.intervals = p.intervals[max(len(p.intervals)-intervalCount, 0):]
	p.sentBytes = 0
	p.remainingExemptCount = max(p.remainingExemptCount-1, 0)
}

// recordSizeIndependentFailure records that a small append failed while a concurrent larger one succeeded.
// Smaller parts do not prevent such failures, so it suspends the interruption limit.
func (p *partSizer) recordSizeIndependentFailure() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remainingExemptCount = exemptInterruptionCount
}

// recordUploadRate measures the link by an append of byteCount bytes that took elapsed. It is safe for concurrent use.
func recordUploadRate(server *remote.Server, byteCount int64, elapsed time.Duration) {
	if byteCount >= initialPartSize {
		server.SetUploadRate(int64(transport.EstimateRate(byteCount, elapsed, server.Client.GetTiming().GetRoundTripTime())))
	}
}

// getPartLatency returns the time that the append and the proof of an empty part would take.
func getPartLatency(server *remote.Server) time.Duration {
	roundTripTime := server.Client.GetTiming().GetRoundTripTime()
	if server.Client.CanPipeline() {
		return roundTripTime
	}
	return 2 * roundTripTime
}
