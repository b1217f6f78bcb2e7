package bkv

import (
	"context"
	"errors"
	"iter"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/sliceutil"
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
	entries := make([]Entry, 0, len(keys))
	stored := pipeline.Convert(pipeline.IterateSlice(keys), func(key string) tree.Entry { return tree.Entry{Key: []byte(key), Value: refs[key]} })
	for next, err := range s.core.NewValueReader().PrefetchManifests(ctx, stored) {
		var entry Entry
		if err == nil {
			entry, err = s.describeContent(ctx, string(next.Key), next.Value)
		}
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// describeContent prefers the committed tree as SegmentTree, since a collection frees a staged tree once any key has changed.
func (s *Snapshot) describeContent(ctx context.Context, key string, stored value.Ref) (Entry, error) {
	entry, err := s.repository.local.describeContent(ctx, s.core.Root, key, stored)
	if root := s.core.CommittedRoot; err == nil && !entry.SegmentTree.IsZero() && !root.IsZero() && root != s.core.Root {
		if committed, _, err := tree.Get(lazy.WithoutDownloads(ctx), s.core.Objects, root, []byte(key)); err == nil && committed == stored {
			entry.SegmentTree = root
		}
	}
	return entry, err
}

// describeContent returns the Entry of key, which has the value stored in the tree root, and may be segmented.
func (r *localRepository) describeContent(ctx context.Context, root Hash, key string, stored value.Ref) (Entry, error) {
	if stored.Size != segment.ManifestSize {
		return Entry{Key: key, Size: stored.Size, Hash: stored.Hash}, nil
	}
	content, err := segment.NewReader(r.objects, root).Resolve(ctx, tree.Entry{Key: []byte(key), Value: stored})
	entry := Entry{Key: key, Size: content.Size, Hash: content.Hash}
	if content != stored {
		entry.SegmentTree = root
	}
	return entry, err
}

// ListLevel treats keys as paths, and returns those that start with prefix and have no further "/". All others are
// represented by their directories, whose Key ends with "/" and whose Hash is zero. It does not read inside a directory, and ignores SelectChangedSince.
func (s *Snapshot) ListLevel(ctx context.Context, prefix string) ([]Entry, error) {
	keys := []string{prefix} // VisitNames omits the key that equals prefix.
	if err := tree.VisitNames(ctx, s.core.Objects, s.core.Root, prefix, func(name string) { keys = append(keys, prefix+name) }); err != nil {
		return nil, err
	}
	entries, err := s.describeKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	var level []Entry
	isSegmented := map[string]bool{}
	for index, entry := range entries {
		if isSegmented[entry.Key] = !entry.SegmentTree.IsZero(); index > 0 && strings.HasSuffix(entry.Key, "/") {
			// A directory that has only the segments of a key is hidden, as they are.
			if key := strings.TrimSuffix(entry.Key, "/"); isSegmented[key] || strings.HasSuffix(entry.Key, segment.GetPrefix("")) {
				if hasKey, err := s.hasKeyWithPrefix(ctx, entry.Key); err != nil {
					return nil, err
				} else if !hasKey {
					continue
				}
			}
			level = append(level, Entry{Key: entry.Key})
		} else if !entry.Hash.IsZero() && !segment.IsKey([]byte(entry.Key)) {
			level = append(level, entry)
		}
	}
	return level, nil
}

func (s *Snapshot) hasKeyWithPrefix(ctx context.Context, prefix string) (bool, error) {
	for _, err := range segment.OmitSegments(tree.Scan(ctx, s.core.Objects, s.core.Root, []byte(prefix))) {
		return true, err
	}
	return false, nil
}

// StatVersions returns the Entry of key in each of commits, with a zero Hash where it does not exist. A lazy clone looks
// them up together.
func (r *Repository) StatVersions(ctx context.Context, key string, commits []Commit) ([]Entry, error) {
	roots := sliceutil.Map(commits, func(commit Commit) Hash { return commit.Tree })
	refs, err := tree.GetInTrees(ctx, r.objects, roots, []byte(key))
	entries := make([]Entry, len(refs))
	for index := 0; err == nil && index < len(refs); index++ {
		entries[index], err = r.local.describeContent(ctx, roots[index], key, refs[index])
	}
	return entries, err
}

// ReadRanges yields the bytes of ranges in order, and nothing for an empty one. The entries may come from any snapshots
// of r. A lazy clone downloads only the chunks that the ranges overlap, in batches. An append-only file is read
// whole for each range, since only its whole content has a hash. An error ends the sequence.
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
	var sequences []iter.Seq2[Piece, error]
	for start := 0; start < len(ranges); {
		end := start + 1
		if ranges[start].SegmentTree.IsZero() {
			for end < len(ranges) && ranges[end].SegmentTree.IsZero() {
				end++
			}
			firstIndex := start
			sequences = append(sequences, pipeline.Convert(value.ReadRanges(ctx, r.objects, clipped[start:end]), func(piece value.Piece) Piece {
				return Piece{firstIndex + piece.Index, piece.Data}
			}))
		} else if clipped[start].Start < clipped[start].End {
			sequences = append(sequences, r.readSegmentedRange(ctx, start, ranges[start].Entry, clipped[start]))
		}
		start = end
	}
	return pipeline.Concat(sequences...)
}

func (r *Repository) readSegmentedRange(ctx context.Context, index int, entry Entry, selected value.Range) iter.Seq2[Piece, error] {
	return func(yield func(Piece, error) bool) {
		snapshot := &Snapshot{r, &repo.Snapshot{Objects: r.objects, Root: entry.SegmentTree, Name: "in tree " + entry.SegmentTree.String()}}
		output := &rangeWriter{selected: selected}
		err := snapshot.CopyValue(ctx, output, entry.Key)
		if errors.Is(err, object.ErrMissing) { // A collection may have freed that tree, while the staged state has the same value.
			if staged, openErr := r.OpenSnapshot(ctx, Staged); openErr == nil {
				if current, statErr := staged.Stat(ctx, entry.Key); statErr == nil && current.Hash == entry.Hash {
					output = &rangeWriter{selected: selected}
					err = staged.CopyValue(ctx, output, entry.Key)
				}
			}
		}
		yield(Piece{index, output.data}, err)
	}
}

// rangeWriter keeps the selected bytes of what it is given.
type rangeWriter struct {
	selected value.Range
	offset   int64
	data     []byte
}

func (w *rangeWriter) Write(data []byte) (int, error) {
	if start, end := max(w.selected.Start-w.offset, 0), min(w.selected.End-w.offset, int64(len(data))); start < end {
		w.data = append(w.data, data[start:end]...)
	}
	w.offset += int64(len(data))
	return len(data), nil
}
