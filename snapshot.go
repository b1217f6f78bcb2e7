package bkv

import (
	"context"
	"io"
	"iter"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Staged is the revision argument that selects the current branch with its staged changes. Only
// the methods that say so accept it.
const Staged = ""

// MaxGetSize is the largest value that Get returns. Snapshot.OpenValue, CopyValue and Scan have no limit.
const MaxGetSize = 1 << 30

// Snapshot reads one version of the key space, which later changes do not affect. It is safe for
// concurrent use, and valid until its Repository is closed.
type Snapshot struct {
	repository *Repository
	core       *repo.Snapshot
}

// Entry describes a key and its value.
type Entry struct {
	Key string `json:"key"`
	// Size is the value's length in bytes.
	Size int64 `json:"size"`
	// Hash is equal for two values exactly if their bytes are.
	Hash Hash `json:"hash"`
	// SegmentTree is the tree in which Repository.ReadRanges finds the segments of an append-only file. It is zero for any other value.
	SegmentTree Hash `json:"segment_tree,omitzero"`
}

// OpenSnapshot returns the keys and values at revision, which may be Staged.
func (r *Repository) OpenSnapshot(ctx context.Context, revision string) (*Snapshot, error) {
	return readAtRevision(ctx, func(ctx context.Context) (*Snapshot, error) {
		if revision == Staged {
			head, err := r.core.ReadHead(ctx)
			if err == nil && head.Commit.IsZero() && !head.HasStagedChanges() {
				err = r.remotes.checkCloneIsFinished()
			}
			if err != nil {
				return nil, err
			}
			return &Snapshot{r, r.core.NewStagedSnapshot(head)}, nil
		}
		commit, err := r.ReadCommit(ctx, revision)
		if err != nil {
			return nil, err
		}
		return &Snapshot{r, &repo.Snapshot{Objects: r.objects, Root: commit.Tree, Commit: commit.Hash, Name: "at " + revision}}, nil
	})
}

// Get returns the value of key at revision, which may be Staged. If key does not exist, it returns
// ErrKeyNotFound. For many reads, open a Snapshot.
func (r *Repository) Get(ctx context.Context, revision, key string) ([]byte, error) {
	return readAtRevision(ctx, func(ctx context.Context) ([]byte, error) {
		snapshot, err := r.OpenSnapshot(ctx, revision)
		if err != nil {
			return nil, err
		}
		return snapshot.Get(ctx, key)
	})
}

// findContent returns the Ref of the content of key, which may be segmented, and its reader.
func (s *Snapshot) findContent(ctx context.Context, key string) (*segment.Reader, value.Ref, error) {
	reader := s.core.NewValueReader()
	ref, err := s.core.FindValue(ctx, key)
	if err == nil {
		ref, err = reader.Resolve(ctx, tree.Entry{Key: []byte(key), Value: ref})
	}
	return reader, ref, err
}

// Stat describes key without reading its value. If key does not exist, it returns ErrKeyNotFound.
func (s *Snapshot) Stat(ctx context.Context, key string) (Entry, error) {
	ref, err := s.core.FindValue(ctx, key)
	if err != nil {
		return Entry{Key: key}, err
	}
	return s.describeContent(ctx, key, ref)
}

// Get returns the value of key, in memory that the caller owns. If key does not exist, it returns ErrKeyNotFound.
func (s *Snapshot) Get(ctx context.Context, key string) ([]byte, error) {
	reader, ref, err := s.findContent(ctx, key)
	if err != nil {
		return nil, err
	}
	return reader.ReadAll(ctx, ref, MaxGetSize)
}

// CopyValue streams the value of key to output. If key does not exist, it returns ErrKeyNotFound.
func (s *Snapshot) CopyValue(ctx context.Context, output io.Writer, key string) error {
	reader, ref, err := s.findContent(ctx, key)
	if err != nil {
		return err
	}
	return reader.Copy(ctx, output, ref)
}

// List yields the keys that start with prefix in byte order, without reading their values. An error
// ends the sequence.
func (s *Snapshot) List(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	return s.ListMatching(ctx, prefix)
}

// ListMatching is List for the keys that also match one of patterns, if there are any. A pattern
// covers the whole key: * matches any characters, including "/", ? matches one, [a-z] one of a set, and {a,b} an alternative.
func (s *Snapshot) ListMatching(ctx context.Context, prefix string, patterns ...string) iter.Seq2[Entry, error] {
	selection, err := repo.NewKeySelection([]string{prefix}, patterns)
	if err != nil {
		return pipeline.Fail[Entry](err)
	}
	return func(yield func(Entry, error) bool) {
		entries := s.core.ScanSelection(ctx, selection)
		if s.core.Objects.IsLazy() {
			entries = s.core.NewValueReader().PrefetchManifests(ctx, entries)
		}
		for stored, err := range entries {
			var entry Entry
			if err == nil {
				entry, err = s.describeContent(ctx, string(stored.Key), stored.Value)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

func describeEntry(entry tree.Entry) Entry {
	return Entry{Key: string(entry.Key), Size: entry.Value.Size, Hash: entry.Value.Hash}
}
