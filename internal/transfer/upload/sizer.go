package upload

import (
	"sync"
	"time"
)

const (
	// initialPartSize is the size of the first parts on a link whose rate is unknown.
	initialPartSize = 128 << 10
	// maxShrinkFactor is the ratio of the largest part to the smallest.
	maxShrinkFactor = 256
	// A kill loses the parts in flight. Those should take minPartDuration plus partRoundTripCount round trips, or the time of the
	// upload so far over lossDivisor, but at most maxPartDuration.
	minPartDuration, maxPartDuration = 200 * time.Millisecond, 15 * time.Second
	partRoundTripCount, lossDivisor  = 6, 50
)

// partSizer chooses the size of slices from the rate of the link, and from how often transfers are interrupted. It is safe
// for concurrent use.
type partSizer struct {
	maxSize   int
	startTime time.Time

	mutex sync.Mutex
	// singleSize is the size up to which an upload is one slice, and timedSize that of a part that takes the intended time.
	singleSize, timedSize int
	// limit falls by a quarter with each interruption, and rises by a sixteenth with each success. It settles where one
	// transfer in six is interrupted, and stays at maxSize if failures are rarer than that.
	limit int
}

func newPartSizer(maxSize int, bytesPerSecond int64) *partSizer {
	p := &partSizer{maxSize: maxSize, startTime: time.Now(), singleSize: maxSize, timedSize: initialPartSize, limit: maxSize}
	if bytesPerSecond > 0 {
		p.singleSize = p.clampSize(float64(bytesPerSecond) * maxPartDuration.Seconds())
		p.timedSize = p.clampSize(float64(bytesPerSecond) * minPartDuration.Seconds() / 2)
	}
	return p
}

func (p *partSizer) clampSize(size float64) int {
	return max(int(min(size, float64(p.maxSize))), p.maxSize/maxShrinkFactor, 1)
}

func (p *partSizer) getSingleSize() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(p.singleSize, p.limit)
}

func (p *partSizer) getPartSize() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(p.timedSize, p.limit)
}

// recordSuccess records that every server has taken a part of size bytes within elapsed.
func (p *partSizer) recordSuccess(size int, elapsed, roundTripTime time.Duration) {
	intended := min(max(minPartDuration+partRoundTripCount*roundTripTime, time.Since(p.startTime)/lossDivisor), maxPartDuration)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timedSize = p.clampSize(max(float64(size)*min(intended.Seconds()/max(elapsed.Seconds(), 1e-6), 4), initialPartSize/4))
	p.limit = p.clampSize(float64(p.limit + p.limit/16 + 1))
}

// recordInterruption records that a slice of size bytes was interrupted, and reports whether it should be split.
func (p *partSizer) recordInterruption(size int) (isTooLarge bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limit = p.clampSize(float64(min(p.limit, size)) * 3 / 4)
	return size > 2*p.limit
}
