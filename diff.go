package bkv

import (
	"context"
	"iter"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
)

// ChangeKind says how a key differs between two versions.
type ChangeKind string

// The kinds of change.
const (
	Added    ChangeKind = "added"
	Modified ChangeKind = "modified"
	Deleted  ChangeKind = "deleted"
)

// Change is a key that differs between two versions.
type Change struct {
	Key  string     `json:"key"`
	Kind ChangeKind `json:"change"`
	// OldSize and NewSize are the values' lengths in bytes, or 0 where the key does not exist.
	OldSize int64 `json:"old_size"`
	NewSize int64 `json:"new_size"`
}

// Diff yields the keys that start with prefix and differ between two revisions, in byte order.
// Either revision may be Staged. The cost follows the size of the difference. An error ends the sequence.
func (r *Repository) Diff(ctx context.Context, oldRevision, newRevision, prefix string) iter.Seq2[Change, error] {
	return listAtRevision(ctx, func(ctx context.Context) iter.Seq2[Change, error] {
		roots, err := r.readRoots(ctx, oldRevision, newRevision)
		if err != nil {
			return pipeline.Fail[Change](err)
		}
		return r.local.diffTrees(ctx, roots[0], roots[1], prefix)
	})
}

// DiffCommit is Diff from the first parent of commit, or from no keys if it has no parent, to commit.
func (r *Repository) DiffCommit(ctx context.Context, commit Commit, prefix string) iter.Seq2[Change, error] {
	var parent Hash
	if len(commit.Parents) > 0 {
		parent = commit.Parents[0]
	}
	parentTree, err := r.core.ReadTree(ctx, parent)
	if err != nil {
		return pipeline.Fail[Change](err)
	}
	return r.local.diffTrees(ctx, parentTree, commit.Tree, prefix)
}

// DiffStaged is Diff from the current branch's newest commit, if it has one, to the staged state.
func (r *Repository) DiffStaged(ctx context.Context, prefix string) iter.Seq2[Change, error] {
	head, err := r.core.ReadHead(ctx)
	if err != nil {
		return pipeline.Fail[Change](err)
	}
	return r.local.diffTrees(ctx, head.Tree, head.StagedTree, prefix)
}

func (r *localRepository) diffTrees(ctx context.Context, oldRoot, newRoot Hash, prefix string) iter.Seq2[Change, error] {
	return pipeline.Convert(segment.Diff(ctx, segment.NewReader(r.objects, oldRoot), segment.NewReader(r.objects, newRoot), prefix), describeChange)
}

func describeChange(change tree.Change) Change {
	return Change{Key: string(change.Key), Kind: ChangeKind(repo.GetChangeKind(change)), OldSize: change.Old.Size, NewSize: change.New.Size}
}
