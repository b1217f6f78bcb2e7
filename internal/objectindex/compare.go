package objectindex

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/bucket"
)

const (
	// A comparison descends to the depth of the buckets of the largest run, within these bounds.
	minCompareDepth = 16
	maxCompareDepth = 24
	// Runs with buckets above minBucketStopDepth are too small to be worth another round of reads.
	minBucketStopDepth = 10
	// compareBatchSize bounds the regions that are compared at once, and so memory use.
	compareBatchSize = 1024
)

// Set is one side of a comparison: the result of Index.NewSet or NewSortedSet. It is used once.
type Set interface {
	// listBucketDepths returns the depths below which some run has no digests, only entries.
	listBucketDepths() []int
	// prepare announces the greatest depth of any region, and returns two digests of the whole set.
	// Each is a sum that counts every key at least once, so the equality of either implies equal sets.
	prepare(ctx context.Context, depth int) (setDigest, multisetDigest uint64, err error)
	// readDigests takes ascending regions of one depth.
	readDigests(ctx context.Context, regions []bucket.Region) ([]uint64, error)
	// readEntries returns the sorted entries in regions, which ascend within and across calls.
	readEntries(ctx context.Context, regions []bucket.Region) ([]byte, error)
	close()
}

// Difference is an object that only one side of a comparison holds.
type Difference struct {
	// HashPrefix is the start of the object's hash. Reading the object gives the rest.
	HashPrefix [keySize]byte
	// IsInLeft tells which side holds the object.
	IsInLeft bool
	// Locations are the object's copies on that side. A sorted set has none.
	Locations []Location
}

// Compare calls visit, in hash order, for each object that is in exactly one of left and right.
// Objects are identified by the first 8 bytes of their hashes. It compares digests top down, and
// reads entries only where they differ. It fails with an *IncompleteError if an index has a gap.
func Compare(ctx context.Context, left, right Set, visit func(Difference) error) error {
	defer left.close()
	defer right.close()
	c := comparison{sides: []Set{left, right}, visit: visit}
	c.bucketDepths = slices.Concat(left.listBucketDepths(), right.listBucketDepths(), []int{minCompareDepth})
	c.depth = min(slices.Max(c.bucketDepths), maxCompareDepth)
	roots, err := mapConcurrently(ctx, len(c.sides), c.sides, func(ctx context.Context, side Set) (digests [2]uint64, err error) {
		digests[0], digests[1], err = side.prepare(ctx, c.depth)
		return digests, err
	})
	if err == nil && roots[0][0] != roots[1][0] && roots[0][1] != roots[1][1] {
		err = c.descend(ctx, []bucket.Region{{}})
	}
	if err != nil {
		return fmt.Errorf("compare object sets: %w", err)
	}
	return nil
}

type comparison struct {
	sides        []Set
	bucketDepths []int
	depth        int
	visit        func(Difference) error
}

// getNextDepth returns the depth to compare after depth. The descent stops at each bucket depth, so
// that the next level reads only the buckets that differ and not their siblings.
func (c *comparison) getNextDepth(depth int) int {
	next := depth + 1
	for next%bucket.DigestStep != 0 && (next < minBucketStopDepth || !slices.Contains(c.bucketDepths, next)) {
		next++
	}
	return next
}

// descend reports the differences in regions, whose digests differ.
func (c *comparison) descend(ctx context.Context, regions []bucket.Region) error {
	if regions[0].Depth == c.depth {
		return c.compareEntries(ctx, regions)
	}
	var children []bucket.Region
	depth := c.getNextDepth(regions[0].Depth)
	for _, region := range regions {
		children = append(children, region.Split(depth)...)
	}
	digests, err := mapConcurrently(ctx, len(c.sides), c.sides, func(ctx context.Context, side Set) ([]uint64, error) {
		return side.readDigests(ctx, children)
	})
	if err != nil {
		return err
	}
	var differing []bucket.Region
	for i, child := range children {
		if digests[0][i] != digests[1][i] {
			differing = append(differing, child)
		}
	}
	for batch := range slices.Chunk(differing, compareBatchSize) {
		if err := c.descend(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) compareEntries(ctx context.Context, regions []bucket.Region) error {
	lists, err := mapConcurrently(ctx, len(c.sides), c.sides, func(ctx context.Context, side Set) ([]byte, error) {
		return side.readEntries(ctx, regions)
	})
	if err != nil {
		return err
	}
	for left, right := lists[0], lists[1]; len(left)+len(right) > 0; {
		next := left
		if len(left) == 0 || (len(right) > 0 && bucket.GetKeyPrefix(right) < bucket.GetKeyPrefix(left)) {
			next = right
		}
		key := [keySize]byte(next)
		leftSize, rightSize := measureKey(left, key), measureKey(right, key)
		if leftSize == 0 || rightSize == 0 {
			if err := c.visit(Difference{key, leftSize > 0, packFormat.decodeLocations(next[:leftSize+rightSize])}); err != nil {
				return err
			}
		}
		left, right = left[leftSize:], right[rightSize:]
	}
	return nil
}

// measureKey returns the length of the leading entries that have key.
func measureKey(entries []byte, key [keySize]byte) (size int) {
	for size < len(entries) && [keySize]byte(entries[size:]) == key {
		size += entrySize
	}
	return size
}
