package packstore

import (
	"cmp"
	"math"
	"sync"

	"github.com/cuvela/bkv/internal/slice"
)

// WriteSizer estimates the size of the writes that a link carries between two interruptions. Its limit falls by a quarter with each
// interruption, and rises by 1/32 with each success. It thus settles where one write in ten fails, and grows without bound if failures
// are rarer. A link that fails more writes whatever their size would drive it to the minimum, so it only rises while that is
// evident. The zero value is ready for concurrent use.
type WriteSizer struct {
	mutex sync.Mutex
	limit int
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

// RecordSuccess records an acknowledged write of size bytes.
func (w *WriteSizer) RecordSuccess(size int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	divisor := 32
	if w.addWrite(size, 0) {
		divisor = 8
	}
	w.limit = min(w.limit+w.limit/divisor, slice.MaxLength)
}

// RecordInterruption records that the connection has failed during a write of size bytes.
func (w *WriteSizer) RecordInterruption(size int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.addWrite(size, 1) {
		w.limit = max(min(cmp.Or(w.limit, size), size)*3/4, minFragmentSize)
	}
}

// addWrite reports whether failures evidently do not depend on size. If their probability were proportional to it, the failed writes
// would be larger than the mean: their sum of log(size/mean) is the log-likelihood ratio of that model to a constant probability.
// That holds only while failures are isolated: a reset fails all writes in flight, and too large a size fails every one.
func (w *WriteSizer) addWrite(size int, failureCount float64) (isIndependent bool) {
	const decay, minEvidence, maxRepeatedShare, maxRunLength = 0.998, 6, 0.3, 2
	w.repeatedCount, w.runLength = w.repeatedCount*decay+min(w.runLength, 1)*failureCount, (w.runLength+1)*failureCount
	w.writeCount, w.totalSize = w.writeCount*decay+1, w.totalSize*decay+float64(size)
	w.failureCount, w.failedLogSize = w.failureCount*decay+failureCount, w.failedLogSize*decay+failureCount*math.Log(float64(size))
	return w.runLength <= maxRunLength && w.repeatedCount < maxRepeatedShare*w.failureCount &&
		w.failedLogSize-w.failureCount*math.Log(w.totalSize/w.writeCount) < -minEvidence
}
