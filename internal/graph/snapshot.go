package graph

import (
	"runtime"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// snapshot is an immutable state of the index: a stack of segments, then the tail, which holds the
// commits added since the last compaction. It contains every ancestor of each commit in it.
type snapshot struct {
	segments []*segment
	tail     []node
	// tailPositions maps the hashes in tail to their positions.
	tailPositions map[object.Hash]uint32
	tailStart     uint32
}

func newSnapshot(segments []*segment, tail []node) *snapshot {
	s := &snapshot{segments: segments, tail: tail, tailPositions: make(map[object.Hash]uint32, len(tail))}
	for _, segment := range segments {
		s.tailStart += uint32(segment.commitCount)
	}
	for index := range tail {
		s.tailPositions[tail[index].hash] = s.tailStart + uint32(index)
	}
	return s
}

func (s *snapshot) getCommitCount() uint32 { return s.tailStart + uint32(len(s.tail)) }

// accessSegments calls read, which uses the segments of s. If a mapped page cannot be loaded, as from a bad sector, read
// ends early, and the segments count as damaged.
func (s *snapshot) accessSegments(read func()) {
	if len(s.segments) == 0 {
		read()
		return
	}
	err := vfs.AccessMapping(func() error {
		read()
		return nil
	})
	if err != nil {
		for _, segment := range s.segments {
			segment.isDamaged.Store(true)
		}
	}
	runtime.KeepAlive(s) // an unreachable segment is unmapped
}

// dropDamaged returns s without its first corrupt segment and everything above that, or s itself if
// no damage was detected.
func (s *snapshot) dropDamaged() *snapshot {
	for index, segment := range s.segments {
		if segment.isDamaged.Load() {
			return newSnapshot(s.segments[:index], nil)
		}
	}
	return s
}

func (s *snapshot) findPosition(hash object.Hash) (uint32, bool) {
	if position, found := s.tailPositions[hash]; found {
		return position, true
	}
	return s.searchSegments(hash[:])
}

func (s *snapshot) searchSegments(prefix []byte) (uint32, bool) {
	for _, segment := range slices.Backward(s.segments) {
		if position, found := segment.findPosition(prefix); found {
			return position, true
		}
	}
	return 0, false
}

func (s *snapshot) getSegment(position uint32) *segment {
	index := 0
	for position >= s.segments[index].start+uint32(s.segments[index].commitCount) {
		index++
	}
	return s.segments[index]
}

func (s *snapshot) getHash(position uint32) object.Hash {
	if position >= s.tailStart {
		return s.tail[position-s.tailStart].hash
	}
	return s.getSegment(position).getHash(position)
}

func (s *snapshot) getGeneration(position uint32) uint32 {
	if position >= s.tailStart {
		return s.tail[position-s.tailStart].generation
	}
	return s.getSegment(position).getGeneration(position)
}

func (s *snapshot) appendParents(parents []uint32, position uint32) []uint32 {
	if position >= s.tailStart {
		return append(parents, s.tail[position-s.tailStart].parents...)
	}
	return s.getSegment(position).appendParents(parents, position)
}

// compact merges the tail, added, and the segments that are not at least twice as large as what lies
// above them into one new segment, whose encoding it also returns. The stack therefore stays
// logarithmic. The result is invalid if s turned out to be corrupt.
func (s *snapshot) compact(added []node) (*snapshot, []byte) {
	keptCount, commitCount := len(s.segments), len(s.tail)+len(added)
	for keptCount > 0 && s.segments[keptCount-1].commitCount < 2*commitCount {
		keptCount--
		commitCount += s.segments[keptCount].commitCount
	}
	nodes := make([]node, 0, commitCount)
	for _, segment := range s.segments[keptCount:] {
		nodes = segment.appendNodes(nodes)
	}
	header, data := encodeSegment(append(append(nodes, s.tail...), added...))
	start := s.getCommitCount() + uint32(len(added)) - uint32(commitCount)
	return newSnapshot(append(s.segments[:keptCount:keptCount], newSegment(header, start, data)), nil), data
}
