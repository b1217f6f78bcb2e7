package upload

import (
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// ordinaryWindowSize is the transport.Window.Size of an ordinary push.
//
// A kept connection may still have large TCP windows, and hundreds of those at once overflow the queue in front of
// a server. journal/storm-tail.md has the measurements.
const ordinaryWindowSize = 128 << 10

// getWindow returns the window for the data append of c. A large upload has none, as it needs the whole link.
func (c *sliceContent) getWindow(roundTripTime time.Duration) transport.Window {
	hasParts := slices.ContainsFunc(c.dependencies, func(link remote.Link) bool { return link.Commit.IsZero() })
	if c.isPart || hasParts || c.getSize() >= minMeasuredAppendSize {
		return transport.Window{}
	}
	return transport.Window{Size: ordinaryWindowSize, MaxIdleLatency: roundTripTime + roundTripTime/2}
}
