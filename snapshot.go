package bkv

import (
	"context"
	"io"
	"iter"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/pipeline"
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
	root       Hash
	// committedRoot is the tree to which the staged changes apply. It is zero for the snapshot of a commit.
	committedRoot Hash
	// commit has the tree root, or else committedRoot.
	commit Hash
	name   string // for error messages
}

// Entry describes a key and its value.
type Entry struct {
	Key string `json:"key"`
	// Size is the value's length in bytes.
	Size int64 `json:"size"`
	// Hash is equal for two values exactly if their bytes are.
	Hash Hash `json:"hash"`
}

// OpenSnapshot returns the keys and values at revision, which may be Staged.
func (r *Repository) OpenSnapshot(ctx context.Context, revision string) (*Snapshot, error) {
	return readAtRevision(ctx, func(ctx context.Context) (*Snapshot, error) {
		if revision == Staged {
			head, err := r.readHead(ctx)
			if err == nil && head.Commit.IsZero() && !head.hasStagedChanges() {
				err = r.checkCloneIsFinished()
			}
			if err != nil {
				return nil, err
			}
			return r.newStagedSnapshot(head), nil
		}
		commit, err := r.ReadCommit(ctx, revision)
		if err != nil {
			return nil, err
		}
		return &Snapshot{repository: r, root: commit.Tree, commit: commit.Hash, name: "at " + revision}, nil
	})
}

func (r *Repository) newStagedSnapshot(head headState) *Snapshot {
	return &Snapshot{repository: r, root: head.stagedTree, committedRoot: head.tree, commit: head.Commit, name: "on branch " + head.Branch}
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

func (s *Snapshot) findValue(ctx context.Context, key string) (value.Ref, error) {
	if err := tree.ValidateKey([]byte(key)); err != nil {
		return value.Ref{}, err
	}
	ref, found, err := tree.Get(ctx, s.repository.objects, s.root, []byte(key))
	if err == nil && !found {
		err = failure.Errorf(ErrKeyNotFound, "key %q not found %s", key, s.name)
	}
	return ref, err
}

// Stat describes key without reading its value. If key does not exist, it returns ErrKeyNotFound.
func (s *Snapshot) Stat(ctx context.Context, key string) (Entry, error) {
	ref, err := s.findValue(ctx, key)
	return Entry{Key: key, Size: ref.Size, Hash: ref.Hash}, err
}

// Get returns the value of key, in memory that the caller owns. If key does not exist, it returns ErrKeyNotFound.
func (s *Snapshot) Get(ctx context.Context, key string) ([]byte, error) {
	ref, err := s.findValue(ctx, key)
	if err != nil {
		return nil, err
	}
	return value.ReadAll(ctx, s.repository.objects, ref, MaxGetSize)
}

// CopyValue streams the value of key to output. If key does not exist, it returns ErrKeyNotFound.
func (s *Snapshot) CopyValue(ctx context.Context, output io.Writer, key string) error {
	ref, err := s.findValue(ctx, key)
	if err != nil {
		return err
	}
	return value.Copy(ctx, output, s.repository.objects, ref)
}

// List yields the keys that start with prefix in byte order, without reading their values. An error
// ends the sequence.
func (s *Snapshot) List(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	return pipeline.Convert(s.scanEntries(ctx, prefix), describeEntry)
}

func describeEntry(entry tree.Entry) Entry {
	return Entry{Key: string(entry.Key), Size: entry.Value.Size, Hash: entry.Value.Hash}
}

func (s *Snapshot) scanEntries(ctx context.Context, prefix string) iter.Seq2[tree.Entry, error] {
	return tree.Scan(ctx, s.repository.objects, s.root, []byte(prefix))
}
