package ancestry

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// maxMergedCount bounds the commits of a segment that results from a merge of segments, and thus the bytes of one update.
const maxMergedCount = 1 << 16

// Builder extends the files of an index by one segment. It is not safe for concurrent use.
type Builder struct {
	*Index
	// Progress is stored with each segment. It tells the caller where to continue, also if later segments are lost.
	Progress []byte
	// Limits are unbounded unless the caller sets them.
	Limits Limits
}

// Limits bound the memory of a Builder.
type Limits struct {
	// No further commit is added beyond about CommitCount, or beyond ClockSize bytes of new clocks.
	CommitCount, ClockSize int
	// MergedSize bounds the bytes of the earlier segments that the new one includes.
	MergedSize int64
}

// NewBuilder reads the state of the last segment of x, which has not been used.
func NewBuilder(ctx context.Context, x *Index) (*Builder, error) {
	b := &Builder{Index: x, Limits: Limits{math.MaxInt, math.MaxInt, math.MaxInt64}}
	if len(x.segments) == 0 {
		return b, nil
	}
	last := x.segments[len(x.segments)-1]
	state, err := x.ReadStateEnd(ctx, last.stateSize)
	if err != nil {
		return nil, err
	}
	decoder := codec.NewDecoder(state)
	for chain := range x.tips {
		x.tips[chain] = uint32(decoder.ReadBounded(int(x.GetCommitCount())))
	}
	if b.Progress = decoder.ReadBytes(); decoder.Finish("state") != nil {
		return nil, &segmentError{last}
	}
	return b, nil
}

// ReadStateEnd returns up to size bytes from the end of the state of the last segment, which ends with Builder.Progress. The rest of
// that state grows with the number of chains. It may precede NewBuilder, and is not safe for concurrent use.
func (x *Index) ReadStateEnd(ctx context.Context, size int64) (_ []byte, err error) {
	if len(x.segments) == 0 {
		return nil, nil
	}
	last := x.segments[len(x.segments)-1]
	if size = min(size, last.stateSize); size > int64(len(x.stateEnd)) {
		if x.stateEnd, err = x.readColumns(ctx, last, last.getStateOffset()+last.stateSize-size, size); err != nil {
			return nil, err
		}
	}
	return x.stateEnd[int64(len(x.stateEnd))-size:], nil
}

// readColumns reads a range that is used once.
func (x *Index) readColumns(ctx context.Context, s *segment, offset, length int64) ([]byte, error) {
	first := offset / payloadSize
	payloads, err := x.readBlocks(ctx, blockID{s, first}, (offset+length)/payloadSize-first+1)
	if err != nil {
		return nil, err
	}
	return payloads[offset%payloadSize:][:length], nil
}

// Add adds heads and their ancestors, except for those that descend from a commit with a wrong generation number. If those may exceed
// b.Limits, use AddNext.
func (b *Builder) Add(ctx context.Context, heads []object.Hash) error {
	commits, _, err := b.readUnindexed(ctx, heads, b.Limits.CommitCount)
	if err == nil {
		_, err = b.addValidCommits(ctx, commits)
	}
	return err
}

func (b *Builder) addValidCommits(ctx context.Context, commits []unindexedCommit) (isComplete bool, err error) {
	if isComplete, err = b.addCommits(ctx, commits, b.Limits.ClockSize); errors.Is(err, errWrongGeneration) {
		err = nil
	}
	return isComplete, err
}

// GetAddedCount returns the number of commits that the new segment adds to the index.
func (b *Builder) GetAddedCount() int { return len(b.added) }

// Finish returns the file of a new segment with its name, and the manifest that must be written after that. The segment includes each
// earlier one that has at most twice the commits of what follows it.
func (b *Builder) Finish(ctx context.Context) (name string, file, manifest []byte, err error) {
	next := &segment{chainCount: int64(len(b.tips)), maxTime: b.maxTime}
	var nodes, state []byte
	var digest uint32
	if count := b.GetCommitCount(); count > 0 {
		last, err := b.readNodes(ctx, []uint32{uint32(count)})
		if err != nil {
			return "", nil, nil, err
		}
		digest = last[0].digest
	}
	for _, n := range b.added {
		digest = crc32.Update(digest, crc32.IEEETable, n.hash[:])
		n.digest = digest
		nodes, next.maxGeneration = appendNode(nodes, n), max(next.maxGeneration, int64(n.generation))
	}
	kept, clocks, forks, starts := b.segments, b.addedClocks, b.addedForks, b.addedStarts
	for mergedSize := int64(0); len(kept) > 0; kept = kept[:len(kept)-1] {
		s, count := kept[len(kept)-1], int64(len(nodes)/nodeSize)
		if mergedSize += s.getStateOffset(); s.commitCount > 2*count || s.commitCount+count > maxMergedCount || mergedSize > b.Limits.MergedSize {
			break
		}
		columns, err := b.readColumns(ctx, s, s.getNodeOffset(), s.getStateOffset()-s.getNodeOffset())
		if err != nil {
			return "", nil, nil, err
		}
		columns, starts = columns[:int64(len(columns))-s.startSize], slices.Concat(columns[int64(len(columns))-s.startSize:], starts)
		clockStart, forkStart := s.commitCount*nodeSize, s.commitCount*nodeSize+s.clockSize
		nodes, clocks, forks = slices.Concat(columns[:clockStart], nodes), slices.Concat(columns[clockStart:forkStart], clocks), slices.Concat(columns[forkStart:], forks)
		next.maxGeneration, next.maxTime = max(next.maxGeneration, s.maxGeneration), max(next.maxTime, s.maxTime)
	}
	for _, tip := range b.tips {
		state = codec.AppendInt(state, int64(tip))
	}
	file, err = next.encodeFile(nodes, clocks, forks, starts, codec.AppendBytes(state, b.Progress))
	return next.id.String(), file, encodeManifest(append(slices.Clip(kept), next)), err
}

// ErrNotReproducible means that a fault of this machine, such as a flipped bit, has changed one of two builds of a segment, or of the terms of a commit.
var ErrNotReproducible = errors.New("two builds of a part of an index differ")

// HashingReader is the reader of a second build. It verifies each object again, since both builds read the same copy.
type HashingReader struct{ CommitReader }

// Read returns ErrNotReproducible if the object does not match hash.
func (r HashingReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	kind, body, err := r.CommitReader.Read(ctx, hash)
	if body = slices.Clone(body); err == nil && object.ComputeHash(kind, body) != hash {
		err = ErrNotReproducible
	}
	return kind, body, err
}

// Confirm repeats Add of heads and Finish, from the files of the manifest previous, and fails unless that gives the manifest next again.
// That has the digest of the new segment. Checksums cover the bytes only from there on, and a wrong segment would spread to all later ones.
func (b *Builder) Confirm(ctx context.Context, previous, next []byte, heads []object.Hash) error {
	second, err := NewBuilder(ctx, Open(previous, b.readFile, HashingReader{b.commits}))
	if err == nil {
		second.Progress, second.Limits = b.Progress, b.Limits
		err = second.Add(ctx, heads)
	}
	var manifest []byte
	if err == nil {
		_, _, manifest, err = second.Finish(ctx)
	}
	if err == nil && !bytes.Equal(manifest, next) {
		return ErrNotReproducible
	}
	return err
}

// Verify reads every segment.
func (x *Index) Verify(ctx context.Context) (err error) {
	for index := 0; index < len(x.segments) && err == nil; index++ {
		s := x.segments[index]
		_, err = x.readColumns(ctx, s, 0, s.getStateOffset()+s.stateSize)
	}
	return err
}

// ListSegments returns the names of the files that manifest refers to.
func ListSegments(manifest []byte) []string {
	return sliceutil.Map(decodeManifest(manifest), func(s *segment) string { return s.id.String() })
}

// TruncateManifest returns the manifest of the segments before the first that err reports as corrupt, or that isPresent rejects.
func TruncateManifest(manifest []byte, err error, isPresent func(name string) bool) (_ []byte, isTruncated bool) {
	segments := decodeManifest(manifest)
	corrupt, isLocated := errors.AsType[*segmentError](err)
	index := slices.IndexFunc(segments, func(s *segment) bool {
		return !isPresent(s.id.String()) || isLocated && s.id == corrupt.id || !isLocated && errors.Is(err, errCorrupt)
	})
	if index < 0 {
		return manifest, false
	}
	return encodeManifest(segments[:index]), true
}
