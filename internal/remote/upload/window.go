package upload

import (
	"slices"

	"github.com/cuvela/bkv/internal/remote"
)

// OrdinaryWindowSize is the transport.Request.WindowSize of an ordinary push.
//
// A kept connection may still have large TCP windows, and hundreds of those at once overflow the queue in front of
// a server. journal/storm-tail.md has the measurements.
const OrdinaryWindowSize = 128 << 10

// getWindowSize returns the window of the data append of c. A large upload has none, as it needs the whole link.
func (c *sliceContent) getWindowSize() int {
	hasParts := slices.ContainsFunc(c.dependencies, func(link remote.Link) bool { return link.Commit.IsZero() })
	if c.isPart || hasParts || c.getSize() >= minMeasuredAppendSize {
		return 0
	}
	return OrdinaryWindowSize
}
