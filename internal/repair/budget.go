package repair

import (
	"errors"
	"time"
)

const (
	// A batch of slices is copied or hashed as a whole. Its size adapts to the link, so that it takes
	// about batchDuration. A copy holds two batches in memory.
	batchDuration = 2 * time.Second
	// The size of a batch lies between a minBatchFraction of a part and maxBatchPartCount parts.
	minBatchFraction  = 16
	maxBatchPartCount = 12
	// maxBatchCount bounds the slices of a batch, which one entry commits.
	maxBatchCount = 1000
)

// errStepTimeout ends a step whose progress has been stored.
var errStepTimeout = errors.New("the step has reached its deadline")

// budget limits the duration of a step, and sizes its batches by the measured rate.
type budget struct {
	// deadline is zero if there is no limit.
	deadline                              time.Time
	batchSize, minBatchSize, maxBatchSize int64
	isExtended                            bool
}

func newBudget(duration time.Duration, partSize int) budget {
	b := budget{minBatchSize: int64(partSize / minBatchFraction), maxBatchSize: int64(partSize * maxBatchPartCount)}
	b.batchSize = b.minBatchSize
	if duration > 0 {
		b.deadline = time.Now().Add(duration)
	}
	return b
}

// checkTime returns errStepTimeout after the deadline. A caller stores its progress before the call.
func (b *budget) checkTime() error {
	if !b.deadline.IsZero() && time.Now().After(b.deadline) {
		return errStepTimeout
	}
	return nil
}

// extendByOverrun extends an expired deadline, once per step: if it expired d ago, it is set to d from now. Each step
// repeats the work that precedes the first call, so without the extension no step might get beyond it.
func (b *budget) extendByOverrun() {
	if !b.isExtended && b.checkTime() != nil {
		b.deadline = time.Now().Add(time.Since(b.deadline))
	}
	b.isExtended = true
}

// recordBatch adapts batchSize to a batch of byteCount bytes that began at start.
func (b *budget) recordBatch(byteCount int64, start time.Time) {
	elapsed := max(time.Since(start), time.Millisecond)
	fittingSize := int64(float64(byteCount) * batchDuration.Seconds() / elapsed.Seconds())
	if elapsed < batchDuration {
		fittingSize = max(fittingSize, b.batchSize) // the time of a small batch is mostly latency
	}
	b.batchSize = min(max(fittingSize, b.minBatchSize), 4*b.batchSize, b.maxBatchSize)
}
