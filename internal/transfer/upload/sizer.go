package upload

import (
	"sync/atomic"
	"time"

	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// initialPartSize is the size of the first parts on a link whose rate is unknown, and minPartSize that of the smallest. A part
	// costs about 2 KB of requests and two files.
	initialPartSize, minPartSize = 256 << 10, 32 << 10
	// A kill loses the parts in flight. Those should take minPartDuration plus partRoundTripCount round trips, or the time of the
	// upload so far over lossDivisor, but at most maxPartDuration.
	minPartDuration, maxPartDuration = 200 * time.Millisecond, 15 * time.Second
	partRoundTripCount, lossDivisor  = 6, 50
	// While an interruption fails all writes in flight, the window has resetWindowPartCount parts. A server may be queuedWindowCount
	// such windows ahead, or maxTimedWindowCount ordinary ones, and so use the link while the other one logs in. See journal/bad-links.md.
	resetWindowPartCount, queuedWindowCount, maxTimedWindowCount = 4, 16, 6
	// maxWriteCount bounds the writes in flight to a server if older parts are small.
	maxWriteCount = windowPartCount + 1
)

// partSizer chooses the size of slices from the rate of the link, and from how often transfers are interrupted. It is safe
// for concurrent use.
type partSizer struct {
	servers [maxServerCount]packstore.WriteSizer
	// singleSize is the size up to which an upload is one slice.
	maxSize, singleSize int
	startTime           time.Time
	// timedSize is that of a part that takes the intended time.
	timedSize atomic.Int64
	// latency is the time.Duration of an empty part, or 0 until a part has been timed.
	latency atomic.Int64
}

func newPartSizer(maxSize int, bytesPerSecond int64) *partSizer {
	p := &partSizer{maxSize: maxSize, singleSize: maxSize, startTime: time.Now()}
	if p.timedSize.Store(initialPartSize); bytesPerSecond > 0 {
		p.singleSize = p.clampSize(int64(float64(bytesPerSecond) * maxPartDuration.Seconds()))
		p.timedSize.Store(int64(float64(bytesPerSecond) * minPartDuration.Seconds() / 2))
	}
	return p
}

func (p *partSizer) clampSize(size int64) int {
	return int(min(max(size, minPartSize), int64(p.maxSize)))
}

// getSmallestResetWindow applies to both servers, since they get the same parts.
func (p *partSizer) getSmallestResetWindow() int {
	return min(p.servers[0].GetWindow(), p.servers[1].GetWindow())
}

func (p *partSizer) isInterrupted() bool {
	return p.servers[0].IsInterrupted() || p.servers[1].IsInterrupted()
}

// getPartSize keeps a part with commits large on a slow link, since each one costs every later reader of the history its requests.
func (p *partSizer) getPartSize(hasCommits bool) int {
	timedSize := p.timedSize.Load()
	if hasCommits {
		timedSize = max(timedSize, initialPartSize)
	}
	return p.clampSize(min(timedSize, int64(p.getSmallestResetWindow()/resetWindowPartCount)))
}

// getQueueSize returns the bytes that may be in flight or waiting.
func (p *partSizer) getQueueSize() int {
	if p.isInterrupted() {
		return min(maxTimedWindowCount*p.getWindowSize(), queuedWindowCount*min(p.getSmallestResetWindow(), p.maxSize), 2*windowPartCount*p.maxSize)
	}
	return p.getWindowSize()
}

// getWindowSize returns the bytes that may be in flight. That is half the window until a part has shown that the link carries it.
func (p *partSizer) getWindowSize() int {
	if p.latency.Load() == 0 {
		return windowPartCount / 2 * p.clampSize(p.timedSize.Load())
	}
	return windowPartCount * p.clampSize(p.timedSize.Load())
}

// getInterval returns the least time between the starts of two parts.
func (p *partSizer) getInterval() time.Duration {
	if p.isInterrupted() { // The queues of the servers space the parts.
		return 0
	}
	return time.Duration(p.latency.Load()) / 2
}

// recordDuration records that every server has taken a part of size bytes within elapsed. An empty part would have taken latency.
func (p *partSizer) recordDuration(size int, elapsed, latency, roundTripTime time.Duration) {
	intended := min(max(minPartDuration+partRoundTripCount*roundTripTime, time.Since(p.startTime)/lossDivisor), maxPartDuration)
	p.latency.Store(int64(max(latency, 1)))
	timedSize := int64(transport.EstimateRate(int64(size), elapsed, latency) * transport.GetTransferTime(intended, latency).Seconds())
	if p.isInterrupted() { // The part may have waited for a login, or for a repeated request.
		timedSize = max(timedSize, p.timedSize.Load()*7/8)
	}
	p.timedSize.Store(timedSize)
}
