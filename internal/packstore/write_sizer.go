package packstore

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/slice"
)

const (
	sharedDecay = 0.97
	// A write that fails after minStallDuration raises WriteSizer.sharedScore to windowScore, which outlasts the other writes in flight.
	minStallDuration, windowScore = 2 * time.Second, 16
)

// WriteSizer estimates what the link to one server carries between two interruptions. Its limit of one write falls by a quarter with each
// interruption, and rises by 1/32 with each success. It thus settles where one write in ten fails, and grows without bound if failures
// are rarer. A link that fails more writes whatever their size would drive it to the minimum, so it only rises while that is
// evident. The zero value is ready for concurrent use.
type WriteSizer struct {
	mutex sync.Mutex
	limit int
	// intervalBytes have been acknowledged since lastReset, and peakBytes is the decaying maximum of that.
	intervalBytes, peakBytes int
	lastReset                time.Time
	// sharedScore is the decaying number of the writes that an interruption of another has also failed, less those that it has not.
	sharedScore float64
	// These sums over the writes, the interrupted ones, and those that follow another interruption, decay with each write.
	writeCount, totalSize, failureCount, failedLogSize, repeatedCount float64
	// runLength counts the latest consecutive interruptions, which may mean that the link has changed.
	runLength float64
}

// GetLimit returns the size that a write should not exceed.
func (w *WriteSizer) GetLimit() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.limit, slice.MaxLength)
}

// RecordSuccess records an acknowledged write of size bytes, which began at startTime.
func (w *WriteSizer) RecordSuccess(size int, startTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	divisor := 32
	if startTime.Before(w.lastReset) {
		w.sharedScore = w.sharedScore*sharedDecay - 1
	}
	if w.addWrite(size, 0) {
		divisor = 8
	}
	if w.sharedScore < 0 { // A failure wastes only its own bytes, which costs less than the round trips of small writes.
		divisor, w.limit = 8, max(w.limit, size)
	}
	w.limit, w.intervalBytes = min(w.limit+w.limit/divisor, slice.MaxLength), w.intervalBytes+size
}

// GetIntervalSize returns about the most bytes that have recently been acknowledged between two interruptions. isShared is set
// if an interruption fails most writes in flight.
func (w *WriteSizer) GetIntervalSize() (byteCount int, isShared bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return max(w.peakBytes, w.intervalBytes), w.sharedScore > 1
}

// IsInterrupted reports whether any write has been interrupted.
func (w *WriteSizer) IsInterrupted() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.limit > 0
}

// RecordInterruption records that the connection has failed during a write of size bytes, which began at startTime. A reset fails all
// writes in flight, so one that began before the last interruption lowers the limit only to what a connection has carried.
func (w *WriteSizer) RecordInterruption(size int, startTime time.Time) {
	// The peak is bounded, so that it soon follows a link which has been reliable for long.
	const maxPeakWriteCount, decayDivisor, maxAbortCount = 64, 16, 3
	w.mutex.Lock()
	defer w.mutex.Unlock()
	limit := min(cmp.Or(w.limit, size), size) * 3 / 4
	if startTime.Before(w.lastReset) {
		limit, w.sharedScore = max(limit, min(w.limit, w.peakBytes)), w.sharedScore*sharedDecay+1
	} else {
		if w.intervalBytes == 0 {
			w.peakBytes -= w.peakBytes / 4
		}
		if w.runLength >= 2 && limit > w.peakBytes { // The size is far too large.
			limit = limit * 2 / 3
		}
		w.peakBytes = max(w.peakBytes-w.peakBytes/decayDivisor, min(w.intervalBytes, maxPeakWriteCount*size))
		w.intervalBytes, w.lastReset = 0, time.Now()
	}
	if time.Since(startTime) >= minStallDuration { // The other writes may have taken its share of the link, so their survival proves nothing.
		w.sharedScore = max(w.sharedScore, windowScore)
	}
	if w.sharedScore < 0 && w.runLength < maxAbortCount { // Other writes survive, so the size is not at fault.
		limit = max(limit, min(w.limit, size))
	}
	if !w.addWrite(size, 1) {
		w.limit = max(limit, minFragmentSize)
	}
}

// addWrite reports whether failures evidently do not depend on size. If their probability were proportional to it, the failed writes
// would be larger than the mean: their sum of log(size/mean) is the log-likelihood ratio of that model to a constant probability.
// That holds only while failures are isolated: a reset fails all writes in flight, and too large a size fails every one.
func (w *WriteSizer) addWrite(size int, failureCount float64) (isIndependent bool) {
	const decay, minEvidence, maxRepeatedShare, maxRunLength = 0.998, 6, 0.3, 2
	if w.writeCount == 0 && failureCount > 0 { // The first sizes may be far beyond any connection, and would dominate the mean.
		w.runLength++
		return false
	}
	w.repeatedCount, w.runLength = w.repeatedCount*decay+min(w.runLength, 1)*failureCount, (w.runLength+1)*failureCount
	w.writeCount, w.totalSize = w.writeCount*decay+1, w.totalSize*decay+float64(size)
	w.failureCount, w.failedLogSize = w.failureCount*decay+failureCount, w.failedLogSize*decay+failureCount*math.Log(float64(size))
	return w.runLength <= maxRunLength && w.repeatedCount < maxRepeatedShare*w.failureCount &&
		w.failedLogSize-w.failureCount*math.Log(w.totalSize/w.writeCount) < -minEvidence
}
