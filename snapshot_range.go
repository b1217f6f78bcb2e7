package bkv

import (
	"context"
	"iter"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Range selects Length bytes from Offset of the value that Entry describes. It may exceed the value.
type Range struct {
	Entry
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// Piece is consecutive bytes of the Range at Index. The caller must not modify Data.
type Piece struct {
	Index int
	Data  []byte
}

// StatKeys is Stat for many keys, which a lazy clone looks up together. The Hash of a key that does not exist is zero.
func (s *Snapshot) StatKeys(ctx context.Context, keys []string) ([]Entry, error) {
	for _, key := range keys {
		if err := tree.ValidateKey([]byte(key)); err != nil {
			return nil, err
		}
	}
	return s.describeKeys(ctx, keys)
}

func (s *Snapshot) describeKeys(ctx context.Context, keys []string) ([]Entry, error) {
	refs, err := tree.GetMany(ctx, s.core.Objects, s.core.Root, keys)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(keys))
	for index, key := range keys {
		entries[index] = describeEntry(tree.Entry{Key: []byte(key), Value: refs[key]})
	}
	return entries, nil
}

// ListLevel treats keys as paths, and returns those that start with prefix and have no further "/". All others are
// represented by their directories, whose Key ends with "/" and whose Hash is zero. It does not read inside a directory.
func (s *Snapshot) ListLevel(ctx context.Context, prefix string) ([]Entry, error) {
	keys := []string{prefix} // VisitNames omits the key that equals prefix.
	if err := tree.VisitNames(ctx, s.core.Objects, s.core.Root, prefix, func(name string) { keys = append(keys, prefix+name) }); err != nil {
		return nil, err
	}
	entries, err := s.describeKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	for index, entry := range entries[1:] {
		if strings.HasSuffix(entry.Key, "/") {
			entries[index+1] = Entry{Key: entry.Key}
		}
	}
	if entries[0].Hash.IsZero() {
		return entries[1:], nil
	}
	return entries, nil
}

// StatVersions returns the Entry of key in each of commits, with a zero Hash where it does not exist. A lazy clone looks
// them up together.
func (r *Repository) StatVersions(ctx context.Context, key string, commits []Commit) ([]Entry, error) {
	roots := make([]Hash, len(commits))
	for index, commit := range commits {
		roots[index] = commit.Tree
	}
	refs, err := tree.GetInTrees(ctx, r.objects, roots, []byte(key))
	entries := make([]Entry, len(refs))
	for index, ref := range refs {
		entries[index] = describeEntry(tree.Entry{Key: []byte(key), Value: ref})
	}
	return entries, err
}

// ReadRanges yields the bytes of ranges in order, and nothing for an empty one. The entries may come from any snapshots
// of r. A lazy clone downloads only the chunks that the ranges overlap, in batches. An error ends the sequence.
func (r *Repository) ReadRanges(ctx context.Context, ranges []Range) iter.Seq2[Piece, error] {
	clipped := make([]value.Range, len(ranges))
	for index, next := range ranges {
		if next.Offset < 0 || next.Length < 0 || next.Size < 0 || next.Hash.IsZero() {
			return pipeline.Fail[Piece](failure.Errorf(ErrInvalid, "the range of key %q has offset %d, length %d and hash %s; "+
				"it needs an existing value and no negative number", next.Key, next.Offset, next.Length, next.Hash))
		}
		start := min(next.Offset, next.Size)
		clipped[index] = value.Range{Value: value.Ref{Hash: next.Hash, Size: next.Size}, Start: start, End: start + min(next.Length, next.Size-start)}
	}
	return pipeline.Convert(value.ReadRanges(ctx, r.objects, clipped), func(piece value.Piece) Piece { return Piece(piece) })
}
