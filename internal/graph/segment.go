package graph

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/object"
)

// A segment is an immutable run of consecutive positions. Its columns, in order:
//
//	topology   per commit: generation, and the end of its range of edges (4 bytes each)
//	edges      per parent: its position (4 bytes)
//	hashes     per commit: its hash
//	lookup     per commit, sorted by hash: hash prefix (8 bytes) and index (4 bytes)
//	checksums  per block of the columns above: CRC-32 (4 bytes)
//
// Blocks are verified on first use, so opening costs the same at any size.
const (
	topologySize = 8
	edgeSize     = 4
	prefixSize   = 8
	lookupSize   = prefixSize + 4
	checksumSize = 4
	blockSize    = 4096
)

// node is an indexed commit. Its parents have smaller positions than it has.
type node struct {
	hash       object.Hash
	generation uint32
	parents    []uint32
}

// segmentHeader identifies a segment and determines its layout.
type segmentHeader struct {
	id                     uint64
	commitCount, edgeCount int
}

func (h segmentHeader) getColumnsSize() int64 {
	return int64(h.commitCount)*(topologySize+object.HashSize+lookupSize) + int64(h.edgeCount)*edgeSize
}

func (h segmentHeader) getBlockCount() int64 { return (h.getColumnsSize() + blockSize - 1) / blockSize }

func (h segmentHeader) getFileSize() int64 {
	return h.getColumnsSize() + h.getBlockCount()*checksumSize
}

// segment is safe for concurrent use. After a checksum mismatch its accessors return zeros and
// isDamaged is set, so a caller must check isDamaged before it trusts a result.
type segment struct {
	segmentHeader
	start                                   uint32 // position of the first commit
	columns, checksums                      []byte
	edgesOffset, hashesOffset, lookupOffset int
	verifiedBlocks                          []atomic.Bool
	isDamaged                               atomic.Bool
}

// newSegment wraps data, whose length is header.getFileSize().
func newSegment(header segmentHeader, start uint32, data []byte) *segment {
	size := header.getColumnsSize()
	s := &segment{segmentHeader: header, start: start, columns: data[:size], checksums: data[size:]}
	s.edgesOffset = header.commitCount * topologySize
	s.hashesOffset = s.edgesOffset + header.edgeCount*edgeSize
	s.lookupOffset = s.hashesOffset + header.commitCount*object.HashSize
	s.verifiedBlocks = make([]atomic.Bool, header.getBlockCount())
	return s
}

func encodeSegment(nodes []node) (segmentHeader, []byte) {
	type lookupEntry struct {
		prefix uint64
		index  uint32
	}
	header := segmentHeader{commitCount: len(nodes)}
	lookup := make([]lookupEntry, len(nodes))
	for index := range nodes {
		header.edgeCount += len(nodes[index].parents)
		lookup[index] = lookupEntry{binary.BigEndian.Uint64(nodes[index].hash[:]), uint32(index)}
	}
	slices.SortFunc(lookup, func(a, b lookupEntry) int { return cmp.Compare(a.prefix, b.prefix) })

	data := make([]byte, 0, header.getFileSize())
	var edgeEnd uint32
	for _, node := range nodes {
		edgeEnd += uint32(len(node.parents))
		data = binary.LittleEndian.AppendUint32(data, node.generation)
		data = binary.LittleEndian.AppendUint32(data, edgeEnd)
	}
	for _, node := range nodes {
		for _, parent := range node.parents {
			data = binary.LittleEndian.AppendUint32(data, parent)
		}
	}
	for _, node := range nodes {
		data = append(data, node.hash[:]...)
	}
	for _, entry := range lookup {
		data = binary.BigEndian.AppendUint64(data, entry.prefix)
		data = binary.LittleEndian.AppendUint32(data, entry.index)
	}
	digest := sha256.Sum256(data)
	header.id = binary.BigEndian.Uint64(digest[:])
	columns := data
	for block := range int(header.getBlockCount()) {
		data = binary.LittleEndian.AppendUint32(data, computeBlockChecksum(header.id, columns, block))
	}
	return header, data
}

// computeBlockChecksum is seeded, so that a block from another offset or segment does not match.
func computeBlockChecksum(id uint64, columns []byte, block int) uint32 {
	return crc32.Update(uint32(id)+uint32(block), crc32.IEEETable, columns[block*blockSize:min((block+1)*blockSize, len(columns))])
}

// readField returns a field of at most blockSize bytes.
func (s *segment) readField(offset, length int) []byte {
	if s.verifyBlock(offset/blockSize) && s.verifyBlock((offset+length-1)/blockSize) {
		return s.columns[offset : offset+length]
	}
	return make([]byte, length)
}

func (s *segment) verifyBlock(block int) bool {
	if s.verifiedBlocks[block].Load() {
		return true
	}
	if computeBlockChecksum(s.id, s.columns, block) != binary.LittleEndian.Uint32(s.checksums[block*checksumSize:]) {
		s.isDamaged.Store(true)
		return false
	}
	s.verifiedBlocks[block].Store(true)
	return true
}

// readUint32 is the inner loop of every search. offset is a multiple of 4, so the field lies in one block.
func (s *segment) readUint32(offset int) uint32 {
	if block := uint(offset) / blockSize; !s.verifiedBlocks[block].Load() && !s.verifyBlock(int(block)) {
		return 0
	}
	return binary.LittleEndian.Uint32(s.columns[offset:])
}

func (s *segment) getGeneration(position uint32) uint32 {
	return s.readUint32(int(position-s.start) * topologySize)
}

func (s *segment) getHash(position uint32) object.Hash {
	return object.Hash(s.readField(s.hashesOffset+int(position-s.start)*object.HashSize, object.HashSize))
}

func (s *segment) appendParents(parents []uint32, position uint32) []uint32 {
	offset := int(position-s.start) * topologySize
	var edge uint32
	if offset > 0 {
		edge = s.readUint32(offset - 4)
	}
	for end := s.readUint32(offset + 4); edge < end && !s.isDamaged.Load(); edge++ {
		parents = append(parents, s.readUint32(s.edgesOffset+int(edge)*edgeSize))
	}
	return parents
}

// findPosition returns a commit whose hash starts with prefix, which has at least prefixSize bytes.
func (s *segment) findPosition(prefix []byte) (uint32, bool) {
	target := binary.BigEndian.Uint64(prefix)
	getPrefix := func(entry int) uint64 {
		return binary.BigEndian.Uint64(s.readField(s.lookupOffset+entry*lookupSize, prefixSize))
	}
	entry := sort.Search(s.commitCount, func(entry int) bool { return getPrefix(entry) >= target })
	for ; entry < s.commitCount && getPrefix(entry) == target; entry++ {
		position := s.start + s.readUint32(s.lookupOffset+entry*lookupSize+prefixSize)
		if hash := s.getHash(position); slices.Equal(hash[:len(prefix)], prefix) {
			return position, true
		}
	}
	return 0, false
}

func (s *segment) appendNodes(nodes []node) []node {
	edges := make([]uint32, 0, s.edgeCount)
	for position := s.start; position < s.start+uint32(s.commitCount); position++ {
		edgeStart := len(edges)
		edges = s.appendParents(edges, position)
		nodes = append(nodes, node{s.getHash(position), s.getGeneration(position), edges[edgeStart:]})
	}
	return nodes
}
