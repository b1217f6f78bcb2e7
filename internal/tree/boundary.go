package tree

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// The boundary rule is part of the format. A node ends after an item whose last key has a rank above
// the node's level, or on reaching maxItemCount or keyBytesThreshold.
const (
	// fanoutBits makes the mean fanout 32.
	fanoutBits        = 5
	maxRank           = 8
	maxItemCount      = 512
	keyBytesThreshold = 64 << 10
	// maxLevel suffices for any key set: from maxRank upwards, a full node has at least 8 children.
	maxLevel = 24
)

// computeRank returns the number of levels, from the leaves upwards, at which a node ends after key.
func computeRank(key []byte) int {
	return min(bits.LeadingZeros64(xxhash.Sum64(key))/fanoutBits, maxRank)
}

// boundaryDetector applies the boundary rule to the items of consecutive nodes of one level.
type boundaryDetector struct {
	itemCount, keyBytes int
}

// addItem reports whether the node ends after child.
func (d *boundaryDetector) addItem(child *item) bool {
	d.itemCount++
	d.keyBytes += child.countKeyBytes()
	if d.itemCount < maxItemCount && d.keyBytes < keyBytesThreshold && computeRank(child.last) <= child.level+1 {
		return false
	}
	*d = boundaryDetector{}
	return true
}
