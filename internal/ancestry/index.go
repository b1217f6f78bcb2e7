// Package ancestry answers ancestry queries from a few small reads of an index, however long the history is.
//
// The index partitions the commits into chains, in each of which a commit is an ancestor of the next. The clock of a commit has, for
// each chain, the position of its last ancestor there. Ancestry is then one comparison, and the merge bases are among the pointwise
// minimum of two clocks. Commits that the files lack are added in memory, so a stale index gives the same answers.
//
// No hash proves that a commit is not an ancestor. So a segment is built twice before it is stored, and every read verifies checksums.
// docs/format/ancestry.md specifies the files.
package ancestry

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
)

// ReadFunc reads a range of a file of the index. The result is short or empty if the file is. It is called concurrently.
type ReadFunc func(ctx context.Context, name string, offset, length int64) ([]byte, error)

// CommitReader is graph.RemoteReader.
type CommitReader interface {
	object.Reader
	NeedsDownload(hash object.Hash) bool
	PrefetchHistory(ctx context.Context, commits []object.Hash, minGeneration int64)
}

// Index is one version of the files, with the commits that were added in memory. It is safe for concurrent use, and keeps whatever
// it has read, also a failure.
type Index struct {
	readFile ReadFunc
	commits  CommitReader
	segments []*segment
	// last is the last of segments, or else empty. maxGeneration is that of all.
	last          segment
	maxGeneration int64
	// stateEnd is the longest result of ReadStateEnd.
	stateEnd []byte

	// addSlot guards additions.
	addSlot *semaphore.Weighted
	additions

	mutex           sync.Mutex
	blocks          map[blockID]*blockRun
	nodesByHash     map[object.Hash]*node
	nodesByPosition map[uint32]*node
	clocks          map[clockRange]clock
	// clockRanges has the ranges of clocks by their encodings, so that equal ones are stored once.
	clockRanges map[string]clockRange
}

// Open returns the index with manifest, which is empty if that is invalid. It performs no I/O.
func Open(manifest []byte, readFile ReadFunc, commits CommitReader) *Index {
	x := &Index{
		readFile: readFile, commits: commits, segments: decodeManifest(manifest), addSlot: semaphore.NewWeighted(1), blocks: map[blockID]*blockRun{},
		nodesByHash: map[object.Hash]*node{}, nodesByPosition: map[uint32]*node{}, clocks: map[clockRange]clock{{}: nil}, clockRanges: map[string]clockRange{},
	}
	for _, s := range x.segments {
		x.last, x.maxGeneration = *s, max(x.maxGeneration, s.maxGeneration)
	}
	x.tips, x.isUnstored = make([]uint32, x.last.chainCount), map[object.Hash]bool{}
	return x
}

// GetCommitCount returns the number of commits in the files.
func (x *Index) GetCommitCount() int64 { return x.last.start + x.last.commitCount }

// clock has a position, or 0, for each chain. Omitted chains have 0.
type clock []uint32

func (c clock) getPosition(chain int) uint32 {
	if chain < len(c) {
		return c[chain]
	}
	return 0
}

func (c clock) containsNode(n *node) bool { return c.getPosition(int(n.chain)) >= n.position }

func (c *clock) addPosition(chain int, position uint32) {
	if chain >= len(*c) {
		*c = append(*c, make(clock, chain+1-len(*c))...)
	}
	(*c)[chain] = max((*c)[chain], position)
}

// encode writes the highest position, and then the distance of each from that plus 1, or 0.
func (c clock) encode() []byte {
	if len(c) == 0 {
		return nil
	}
	highest := int64(slices.Max(c))
	buffer := codec.AppendInt(nil, highest)
	for _, position := range c {
		buffer = codec.AppendInt(buffer, (highest+1-int64(position))%(highest+1))
	}
	return buffer
}

func decodeClock(data []byte) (c clock, _ error) {
	decoder := codec.NewDecoder(data)
	highest := decoder.ReadBounded(math.MaxInt32)
	for decoder.Len() > 0 && !decoder.HasFailed() && len(c) < maxChainCount {
		c = append(c, uint32((int64(highest)+1-int64(decoder.ReadBounded(highest)))%(int64(highest)+1)))
	}
	if decoder.Finish("clock") != nil {
		return nil, errCorrupt
	}
	return c, nil
}

// lookUp returns the value of key in table, which x.mutex guards.
func lookUp[K comparable, V any](x *Index, table map[K]V, key K) (value V, found bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	value, found = table[key]
	return value, found
}

// readNodes returns the node at each of positions.
func (x *Index) readNodes(ctx context.Context, positions []uint32) ([]*node, error) {
	var extents []extent
	var indexes []int
	nodes := make([]*node, len(positions))
	for index, position := range positions {
		if nodes[index], _ = lookUp(x, x.nodesByPosition, position); nodes[index] != nil {
			continue
		} else if position == 0 || int64(position) > x.GetCommitCount() {
			return nil, errCorrupt
		}
		s := x.findSegment(int64(position-1), func(s *segment) int64 { return s.start })
		extents, indexes = append(extents, extent{s, s.getNodeOffset() + (int64(position-1)-s.start)*nodeSize, nodeSize}), append(indexes, index)
	}
	encoded, err := x.readExtents(ctx, extents)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for extentIndex, data := range encoded {
		n, s := decodeNode(data, positions[indexes[extentIndex]]), extents[extentIndex].segment
		if int64(n.chain) >= min(s.chainCount, x.last.chainCount) || n.beforeRun >= n.position || n.origin > n.position || n.runLength == 0 || n.runLength > n.generation ||
			n.clock.length > 8*maxChainCount || n.clock.offset+n.clock.length > s.clockStart+s.clockSize {
			return nil, &segmentError{s}
		}
		nodes[indexes[extentIndex]], x.nodesByPosition[n.position], x.nodesByHash[n.hash] = n, n, n
	}
	return nodes, err
}

// readClocks puts the clocks of nodes into x.clocks.
func (x *Index) readClocks(ctx context.Context, nodes []*node) error {
	var extents []extent
	var ranges []clockRange
	for _, n := range nodes {
		if _, found := lookUp(x, x.clocks, n.clock); !found && !slices.Contains(ranges, n.clock) {
			s := x.findSegment(n.clock.offset, func(s *segment) int64 { return s.clockStart })
			extents, ranges = append(extents, extent{s, s.getClockOffset() + n.clock.offset - s.clockStart, n.clock.length}), append(ranges, n.clock)
		}
	}
	encoded, err := x.readExtents(ctx, extents)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for index, data := range encoded {
		decoded, err := decodeClock(data)
		if err != nil || int64(len(decoded)) > x.last.chainCount {
			return &segmentError{extents[index].segment}
		}
		x.clocks[ranges[index]], x.clockRanges[string(data)] = decoded, ranges[index]
	}
	return err
}

// joinClocks returns the clock of a merge of nodes. It omits the own positions of those on omittedChain.
func (x *Index) joinClocks(ctx context.Context, nodes []*node, omittedChain int) (joined clock, _ error) {
	if err := x.readClocks(ctx, nodes); err != nil {
		return nil, err
	}
	isJoined := map[clockRange]bool{}
	for _, n := range nodes {
		if stored, _ := lookUp(x, x.clocks, n.clock); !isJoined[n.clock] && len(stored) > 0 {
			isJoined[n.clock] = true
			joined.addPosition(len(stored)-1, 0)
			for chain, position := range stored {
				joined[chain] = max(joined[chain], position)
			}
		}
		if int(n.chain) != omittedChain {
			joined.addPosition(int(n.chain), n.position)
		}
	}
	return joined, nil
}

// searchSegments puts the nodes of those of hashes that the files have into x.nodesByHash. candidates has the segments that may have
// each, the most probable first.
func (x *Index) searchSegments(ctx context.Context, hashes []object.Hash, candidates [][]*segment) error {
	for start, end := 0, min(max(maxRequestCount/len(hashes), 2), 16); ; start, end = end, 8*end {
		var extents []extent
		var keys []object.Hash
		for index, hash := range hashes {
			if _, found := lookUp(x, x.nodesByHash, hash); !found {
				for _, s := range candidates[index][min(start, len(candidates[index])):min(end, len(candidates[index]))] {
					extents, keys = append(extents, extent{s, s.getBucketOffset(hash), payloadSize}), append(keys, hash)
				}
			}
		}
		if len(extents) == 0 {
			return nil
		}
		buckets, err := x.readExtents(ctx, extents)
		var positions []uint32
		for index, bucket := range buckets {
			positions = extents[index].appendCandidates(positions, bucket, keys[index])
		}
		if _, nodeErr := x.readNodes(ctx, positions); err != nil || nodeErr != nil {
			return cmp.Or(err, nodeErr)
		}
	}
}
