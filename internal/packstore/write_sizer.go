package packstore

import (
	"math"
	"sync"
	"time"
)

const (
	unlimitedSize = math.MaxInt32
	// windowDivisor is the ratio of the capacity to the window. journal/bad-links.md has the measurements.
	windowDivisor = 5
)

// WriteSizer bounds the bytes that interruptions of the writes to one server waste. The zero value is ready for concurrent use.
//
// The capacity is about the most bytes that have recently been acknowledged between two interruptions. It depends on no duration.
//   - While an interruption fails most concurrent writes, as a reset does, the bytes in flight are at most capacity/windowDivisor.
//   - While most concurrent writes succeed, nothing is limited: a failure wastes only its own bytes, at any size.
//   - Otherwise, after repeated interruptions, a file that exceeds the capacity is written as fragments of capacity/windowDivisor.
type WriteSizer struct {
	mutex sync.Mutex
	// intervalBytes have been acknowledged since lastInterruption, and peakBytes is the decaying maximum of that.
	intervalBytes, peakBytes int
	lastInterruption         time.Time
	// interruptionCount omits the failures of writes that were in flight at an earlier one.
	interruptionCount int
	// sharedScore is the decaying number of the writes that were in flight at an interruption and failed, less those that succeeded.
	sharedScore float64
}

// recordSuccess records an acknowledged write of size bytes, which began at startTime.
func (w *WriteSizer) recordSuccess(size int, startTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.updateScore(startTime, -1)
	w.intervalBytes = min(w.intervalBytes, unlimitedSize-size) + size
}

// recordInterruption records that the connection has failed during a write of size bytes, which began at startTime.
func (w *WriteSizer) recordInterruption(size int, startTime time.Time) {
	// maxPeakWriteCount bounds the peak, so that it soon follows a link which has been reliable for long.
	const maxPeakWriteCount, decayDivisor, emptyDecayDivisor, scoreDecay = 64, 16, 4, 0.9
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.updateScore(startTime, 1) {
		return
	} else if w.intervalBytes == 0 {
		w.peakBytes -= w.peakBytes / emptyDecayDivisor
	} else {
		w.peakBytes = max(w.peakBytes-w.peakBytes/decayDivisor, min(w.intervalBytes, maxPeakWriteCount*size))
	}
	w.sharedScore *= scoreDecay // A window of one write yields no evidence, so it must expire.
	w.intervalBytes, w.lastInterruption, w.interruptionCount = 0, time.Now(), w.interruptionCount+1
}

// updateScore adds delta to sharedScore if the write that began at startTime was in flight at the last interruption, and reports that.
func (w *WriteSizer) updateScore(startTime time.Time, delta float64) (wasInFlight bool) {
	if wasInFlight = startTime.Before(w.lastInterruption); wasInFlight {
		w.sharedScore += delta
	}
	return wasInFlight
}

// IsInterrupted reports whether any write has been interrupted.
func (w *WriteSizer) IsInterrupted() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.interruptionCount > 0
}

func (w *WriteSizer) isShared() bool { return w.sharedScore > 0.5 }

// getMaxFileSize returns the size above which a file needs fragments. Two interruptions of single writes say little about the link.
func (w *WriteSizer) getMaxFileSize() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.sharedScore < 0 || w.interruptionCount < 2 || w.interruptionCount == 2 && !w.isShared() {
		return unlimitedSize
	}
	return max(w.peakBytes, w.intervalBytes)
}

// GetWindow returns the bytes that may be in flight.
func (w *WriteSizer) GetWindow() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isShared() {
		return unlimitedSize
	}
	return max(w.peakBytes, w.intervalBytes) / windowDivisor
}
