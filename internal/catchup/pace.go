package catchup

import (
	"cmp"
	"context"
	"time"

	"github.com/cuvela/bkv/internal/pipeline"
)

const (
	// maxActiveBytes bounds the runs that have started. A run counts as at least minRunWeight.
	maxActiveBytes = 40 << 20
	minRunWeight   = 128 << 10
	// smallBufferDivisor reduces both in a process with small buffers.
	smallBufferDivisor = 2
	// Such a process holds only smallBufferedBytes of those runs in memory, each about twice. The others check the target meanwhile.
	smallBufferedBytes = 10 << 20
	// targetRunDuration is about how long a run may be in transit, beyond the roundTripsPerRun that it takes on an idle link.
	targetRunDuration = 1500 * time.Millisecond
	roundTripsPerRun  = 10
)

// Pacer keeps as many runs in transit as the link moves in targetRunDuration. More would only delay the client's pushes, and be
// lost with a connection that dies. The zero value is ready, and is not safe for concurrent use.
type Pacer struct {
	// RoundTripTime is that of the idle link, or 0.
	RoundTripTime time.Duration
	// capacity is the bytes that may be in transit beyond maxRunSize.
	capacity int64
	// hasReachedTarget ends the initial growth, which triples capacity in the time of one run.
	hasReachedTarget bool
}

// ForEachRun calls transfer concurrently for each of runs. After an error it starts no further run, and lets the others end.
func (p *Pacer) ForEachRun(ctx context.Context, runs []Run, transfer func(Run) error) (err error) {
	type result struct {
		weight  int64
		elapsed time.Duration
		err     error
	}
	results := make(chan result)
	getWeight := func() int64 { return max(runs[0].GetLength(), scaleToBuffers(minRunWeight)) }
	for activeBytes := int64(0); activeBytes > 0 || (len(runs) > 0 && err == nil); {
		if len(runs) > 0 && err == nil && (activeBytes == 0 || activeBytes+getWeight() <= maxRunSize+p.capacity) {
			run, weight, start := runs[0], getWeight(), time.Now()
			runs, activeBytes = runs[1:], activeBytes+weight
			go func() {
				err := transfer(run)
				results <- result{weight, time.Since(start), err}
			}()
			continue
		}
		next := <-results
		activeBytes, err = activeBytes-next.weight, cmp.Or(err, next.err, context.Cause(ctx))
		p.adjustCapacity(next.weight, next.elapsed-roundTripsPerRun*p.RoundTripTime)
	}
	return err
}

// adjustCapacity follows each run. Near targetRunDuration its steps are small: a burst of new runs would all be downloading at once,
// and leave the upload idle, and then the reverse.
func (p *Pacer) adjustCapacity(weight int64, elapsed time.Duration) {
	switch {
	case elapsed > 2*targetRunDuration:
		weight /= -2
	case elapsed > targetRunDuration:
		weight /= -8
	case p.hasReachedTarget && elapsed > targetRunDuration/2:
		weight /= 8
	default:
		weight *= 2
	}
	p.capacity, p.hasReachedTarget = min(max(p.capacity+weight, 0), scaleToBuffers(maxActiveBytes)), p.hasReachedTarget || weight < 0
}

// getMaxBufferedBytes returns the limit of Copier.buffers.
func getMaxBufferedBytes() int64 {
	return pipeline.SelectBufferSize[int64](maxActiveBytes+maxRunSize, smallBufferedBytes)
}

func scaleToBuffers(size int64) int64 {
	return pipeline.SelectBufferSize(size, size/smallBufferDivisor)
}
