package repo

import (
	"context"
	"iter"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Snapshot is one version of the key space.
type Snapshot struct {
	Objects *lazy.Store
	Root    Hash
	// CommittedRoot is the tree to which the staged changes apply. It is zero for the snapshot of a commit.
	CommittedRoot Hash
	// BaseRoot, unless zero, limits ScanEntries to the keys whose content differs from that in this tree.
	BaseRoot Hash
	// Commit has the tree Root, or else CommittedRoot.
	Commit Hash
	// Name describes the version in error messages.
	Name string
}

// NewStagedSnapshot returns the staged state of head.
func (r *Repository) NewStagedSnapshot(head Head) *Snapshot {
	return &Snapshot{Objects: r.Objects, Root: head.StagedTree, CommittedRoot: head.Tree, Commit: head.Commit, Name: "on branch " + head.Branch}
}

// NewValueReader returns a reader that joins the segments of the segmented keys of s.
func (s *Snapshot) NewValueReader() *segment.Reader { return segment.NewReader(s.Objects, s.Root) }

// FindValue returns the value of key, or ErrKeyNotFound.
func (s *Snapshot) FindValue(ctx context.Context, key string) (value.Ref, error) {
	if err := tree.ValidateKey([]byte(key)); err != nil {
		return value.Ref{}, err
	}
	ref, found, err := tree.Get(ctx, s.Objects, s.Root, []byte(key))
	if err == nil && !found {
		err = failure.Errorf(failure.ErrKeyNotFound, "key %q not found %s", key, s.Name)
	}
	return ref, err
}

// ScanEntries yields the entries whose keys start with prefix, in byte order.
func (s *Snapshot) ScanEntries(ctx context.Context, prefix string) iter.Seq2[tree.Entry, error] {
	if s.BaseRoot.IsZero() {
		return tree.Scan(ctx, s.Objects, s.Root, []byte(prefix))
	}
	changes := pipeline.Filter(tree.Diff(ctx, s.Objects, s.BaseRoot, s.Root, []byte(prefix)), func(change tree.Change) bool {
		return !change.New.IsZero() && segment.IsContentChange(change)
	})
	return pipeline.Convert(changes, func(change tree.Change) tree.Entry { return tree.Entry{Key: change.Key, Value: change.New} })
}

// GetChangeKind returns "added", "deleted" or "modified".
func GetChangeKind(change tree.Change) string {
	switch {
	case change.Old.IsZero():
		return "added"
	case change.New.IsZero():
		return "deleted"
	}
	return "modified"
}
