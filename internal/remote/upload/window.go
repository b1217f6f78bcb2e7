package upload

import (
	"slices"

	"github.com/cuvela/bkv/internal/remote"
)

// ordinaryWindowSize is the transport.Request.WindowSize of an ordinary push.
//
// A kept connection may still have large TCP windows, and hundreds of those at once overflow the queue in front of
// a server. journal/storm-tail.md has the measurements.
const ordinaryWindowSize = 128 << 10

// GetWindowSize returns the window of a push of dataSize bytes in one slice. A large push has none, as it needs the
// whole link.
func GetWindowSize(dataSize int) int {
	if dataSize >= minMeasuredAppendSize {
		return 0
	}
	return ordinaryWindowSize
}

// getWindowSize returns the window of the data append of c.
func (c *sliceContent) getWindowSize() int {
	if c.isPart || slices.ContainsFunc(c.dependencies, func(link remote.Link) bool { return link.Commit.IsZero() }) {
		return 0
	}
	return GetWindowSize(c.getSize())
}
