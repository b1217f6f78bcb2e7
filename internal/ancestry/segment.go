package ancestry

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// A segment is an immutable file with consecutive positions. Its columns are the buckets of a hash table, the nodes, the clocks, the forks,
// the run starts, and the state of the builder. The file has them in blocks, each with a checksum, so that a reader can verify any range.
const (
	payloadSize = 124
	blockSize   = payloadSize + 4
	// A bucket is one payload of entries: 3 bytes of the hash, and 3 of the node's index in the segment plus 1.
	entrySize = 6
	nodeSize  = 80
	forkSize  = 12
	// maxGapBlockCount is the number of unneeded blocks that cost less than another request.
	maxGapBlockCount = 2
	maxRequestCount  = 256
	// The limits bound what a decoder allocates.
	maxColumnSize  = 1 << 30
	maxChainCount  = 1 << 20
	maxCommitCount = 1<<24 - 1
)

var errCorrupt = failure.Errorf(failure.ErrCorrupt, "the ancestry index is corrupt")

// node is an indexed commit.
type node struct {
	hash object.Hash
	// Positions start at 1, and a parent's is lower than its child's.
	position, generation, chain uint32
	// A run is a sequence of commits on one chain, in which each but the first has its predecessor as its only parent. runLength counts
	// that of this node up to here, and beforeRun is the position that precedes the run on the chain, or 0.
	runLength, beforeRun uint32
	// origin is the position of the run's first commit if that is a merge, and otherwise that of its parent, or 0.
	origin uint32
	// forkCount is the number of forks whose child has at most this position.
	forkCount uint32
	// digest is the CRC-32 of the hashes up to this position, so that the key index can tell two orders apart. time is Commit.Time.
	digest uint32
	time   int64
	// clock may lack the node's own position, so that a whole run shares it.
	clock clockRange
}

func (n *node) isMerge() bool { return n.origin == n.position }

// clockRange is a range of the concatenated clock columns of all segments.
type clockRange struct{ offset, length int64 }

func appendNode(buffer []byte, n *node) []byte {
	buffer = append(buffer, n.hash[:]...)
	for _, field := range []uint32{n.generation, n.chain, n.runLength, n.beforeRun, n.origin, n.forkCount, uint32(n.clock.length), n.digest} {
		buffer = binary.LittleEndian.AppendUint32(buffer, field)
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(n.time)), uint64(n.clock.offset))
}

func decodeNode(data []byte, position uint32) *node {
	getField := func(index int) uint32 { return binary.LittleEndian.Uint32(data[object.HashSize+4*index:]) }
	return &node{
		hash: object.Hash(data), position: position, generation: getField(0), chain: getField(1), runLength: getField(2), beforeRun: getField(3),
		origin: getField(4), forkCount: getField(5), clock: clockRange{int64(binary.LittleEndian.Uint64(data[nodeSize-8:]) & (1<<48 - 1)), int64(getField(6))},
		digest: getField(7), time: int64(binary.LittleEndian.Uint64(data[nodeSize-16:])),
	}
}

// segment is an entry of the manifest.
type segment struct {
	id                                                                               codec.ID
	commitCount, bucketCount, clockSize, forkCount, startSize, stateSize, chainCount int64
	// No commit of the segment exceeds maxGeneration or maxTime, so a lookup of a recent commit skips the old segments.
	maxGeneration, maxTime int64
	// start is the position before the first, clockStart the offset of the first clock, and forkStart the number of earlier forks.
	start, clockStart, forkStart int64
}

func (s *segment) listFields() []*int64 {
	return []*int64{&s.commitCount, &s.bucketCount, &s.clockSize, &s.forkCount, &s.startSize, &s.stateSize, &s.chainCount, &s.maxGeneration, &s.maxTime}
}

func (s *segment) getNodeOffset() int64  { return s.bucketCount * payloadSize }
func (s *segment) getClockOffset() int64 { return s.getNodeOffset() + s.commitCount*nodeSize }
func (s *segment) getForkOffset() int64  { return s.getClockOffset() + s.clockSize }
func (s *segment) getStateOffset() int64 {
	return s.getForkOffset() + s.forkCount*forkSize + s.startSize
}

func (s *segment) getBucketOffset(hash object.Hash) int64 {
	return int64(binary.BigEndian.Uint64(hash[3:])%uint64(s.bucketCount)) * payloadSize
}

func (s *segment) computeChecksum(blockIndex int64, payload []byte) uint32 {
	return crc32.Update(binary.LittleEndian.Uint32(s.id[:])+uint32(blockIndex), crc32.IEEETable, payload)
}

// encodeFile sets the ID and the sizes of s, and returns its file.
func (s *segment) encodeFile(nodes, clocks, forks, starts, state []byte) ([]byte, error) {
	s.startSize = int64(len(starts))
	s.commitCount, s.clockSize, s.forkCount, s.stateSize = int64(len(nodes)/nodeSize), int64(len(clocks)), int64(len(forks)/forkSize), int64(len(state))
	var buckets []byte
	for s.bucketCount = s.commitCount/8 + 1; ; s.bucketCount += s.bucketCount/8 + 1 {
		if s.commitCount > maxCommitCount || s.chainCount > maxChainCount || max(len(clocks), len(forks), len(starts)) > maxColumnSize || s.bucketCount > s.commitCount+1 {
			return nil, failure.Errorf(failure.ErrInvalid, "%d commits on %d chains exceed a segment of the ancestry index", s.commitCount, s.chainCount)
		} else if buckets = s.fillBuckets(nodes); buckets != nil {
			break
		}
	}
	padding := make([]byte, payloadSize-(s.getStateOffset()+s.stateSize)%payloadSize)
	columns := slices.Concat(buckets, nodes, clocks, forks, starts, state, padding)
	s.id = codec.ComputeDigest(columns)
	file := make([]byte, 0, len(columns)/payloadSize*blockSize)
	for payload := range slices.Chunk(columns, payloadSize) {
		file = binary.LittleEndian.AppendUint32(append(file, payload...), s.computeChecksum(int64(len(file)/blockSize), payload))
	}
	return file, nil
}

// fillBuckets returns nil if a bucket overflows.
func (s *segment) fillBuckets(nodes []byte) []byte {
	buckets, lengths := make([]byte, s.getNodeOffset()), make([]int64, s.bucketCount)
	for number := 1; len(nodes) > 0; number, nodes = number+1, nodes[nodeSize:] {
		offset := s.getBucketOffset(object.Hash(nodes))
		length := &lengths[offset/payloadSize]
		if *length+entrySize > payloadSize {
			return nil
		}
		copy(buckets[offset+*length:], []byte{nodes[0], nodes[1], nodes[2], byte(number), byte(number >> 8), byte(number >> 16)})
		*length += entrySize
	}
	return buckets
}

// appendCandidates appends the positions in bucket that may have hash.
func (s *segment) appendCandidates(positions []uint32, bucket []byte, hash object.Hash) []uint32 {
	for ; len(bucket) >= entrySize; bucket = bucket[entrySize:] {
		if number := uint32(bucket[3]) | uint32(bucket[4])<<8 | uint32(bucket[5])<<16; number > 0 && [3]byte(bucket) == [3]byte(hash[:]) {
			positions = append(positions, uint32(s.start)+number)
		}
	}
	return positions
}

func encodeManifest(segments []*segment) []byte {
	body := codec.AppendInt(nil, len(segments))
	for _, s := range segments {
		body = append(body, s.id[:]...)
		for _, field := range s.listFields() {
			body = codec.AppendInt(body, *field)
		}
	}
	digest := codec.ComputeDigest(body)
	return append(digest[:], body...)
}

// decodeManifest returns no segments if data is invalid.
func decodeManifest(data []byte) (segments []*segment) {
	decoder, previous := codec.NewDecoder(data), &segment{}
	if digest := decoder.ReadID(); decoder.HasFailed() || digest != codec.ComputeDigest(data[codec.IDSize:]) {
		return nil
	}
	for range decoder.ReadCount(codec.IDSize) {
		s := &segment{id: decoder.ReadID(), start: previous.start + previous.commitCount, clockStart: previous.clockStart + previous.clockSize, forkStart: previous.forkStart + previous.forkCount}
		for _, field := range s.listFields() {
			*field = decoder.ReadInt()
		}
		if s.commitCount > maxCommitCount || s.bucketCount == 0 || s.bucketCount > s.commitCount+1 || max(s.clockSize, s.startSize, s.stateSize) > maxColumnSize ||
			s.chainCount > maxChainCount || s.forkCount > maxColumnSize/forkSize || s.start > 1<<31 {
			return nil
		}
		segments, previous = append(segments, s), s
	}
	if decoder.Finish("manifest") != nil {
		return nil
	}
	return segments
}

// findSegment returns the last segment whose result of getStart is at most value.
func (x *Index) findSegment(value int64, getStart func(*segment) int64) *segment {
	return x.segments[sort.Search(len(x.segments), func(index int) bool { return getStart(x.segments[index]) > value })-1]
}

// extent is a range of the columns of a segment.
type extent struct {
	*segment
	offset, length int64
}

type blockID struct {
	*segment
	index int64
}

// blockRun is the result of one request, which is valid once done is closed.
type blockRun struct {
	first    blockID
	count    int64
	done     chan struct{}
	payloads []byte
	err      error
}

// readExtents returns the bytes of each of extents, after at most one round of requests. Concurrent calls read no block twice.
func (x *Index) readExtents(ctx context.Context, extents []extent) ([][]byte, error) {
	var runs []*blockRun
	x.mutex.Lock()
	for _, e := range slices.SortedFunc(slices.Values(extents), func(a, b extent) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.offset, b.offset)) }) {
		for block := (blockID{e.segment, e.offset / payloadSize}); block.index*payloadSize < e.offset+e.length; block.index++ {
			if x.blocks[block] != nil {
				continue
			}
			if last := len(runs) - 1; last < 0 || runs[last].first.segment != e.segment || block.index > runs[last].first.index+runs[last].count+maxGapBlockCount {
				runs = append(runs, &blockRun{first: block, done: make(chan struct{})})
			}
			run := runs[len(runs)-1]
			run.count, x.blocks[block] = block.index-run.first.index+1, run
		}
	}
	x.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(maxRequestCount)
	for _, run := range runs {
		group.Go(func() error {
			defer close(run.done)
			run.payloads, run.err = x.readBlocks(ctx, run.first, run.count)
			return nil
		})
	}
	_ = group.Wait() // Each run has its own error.
	results := make([][]byte, len(extents))
	for index, e := range extents {
		for offset := e.offset; offset < e.offset+e.length; offset = e.offset + int64(len(results[index])) {
			x.mutex.Lock()
			run := x.blocks[blockID{e.segment, offset / payloadSize}]
			x.mutex.Unlock()
			if <-run.done; run.err != nil {
				return nil, run.err
			}
			available := run.payloads[offset-run.first.index*payloadSize:]
			results[index] = append(results[index], available[:min(int64(len(available)), e.offset+e.length-offset)]...)
		}
	}
	return results, nil
}

func (x *Index) readBlocks(ctx context.Context, first blockID, count int64) (payloads []byte, _ error) {
	data, err := x.readFile(ctx, first.id.String(), first.index*blockSize, count*blockSize)
	if err != nil {
		return nil, err
	}
	payloads = make([]byte, 0, len(data)/blockSize*payloadSize)
	for index := range count {
		if len(data) < blockSize || first.computeChecksum(first.index+index, data[:payloadSize]) != binary.LittleEndian.Uint32(data[payloadSize:]) {
			return nil, &segmentError{first.segment}
		}
		payloads, data = append(payloads, data[:payloadSize]...), data[blockSize:]
	}
	return payloads, nil
}

// segmentError says which segment is absent or corrupt.
type segmentError struct{ *segment }

func (e *segmentError) Error() string { return errCorrupt.Error() + " in segment " + e.id.String() }
func (e *segmentError) Unwrap() error { return errCorrupt }
