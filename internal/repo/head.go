package repo

import (
	"cmp"
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// WriteLock serializes changes to the current branch and to the staged state.
	WriteLock = "write"
	// branchMetadata holds the current branch's name. It is unset for DefaultBranch in a new repository.
	branchMetadata = "branch"
	// stagedMetadata holds the root of the staged tree. It is unset while nothing is staged.
	stagedMetadata = "staged"
)

// ErrLockLost is the error of an update whose lock has not excluded another writer.
var ErrLockLost = errors.New("another command has changed the repository although this one held its lock, as after the deletion of a " +
	"file in .bkv/locks; nothing was changed, so run the command again")

// Head is the current branch and the staged state at one moment. The staged state is a whole
// tree, so reading it costs the same as reading a commit, and committing it writes one object.
type Head struct {
	Branch string
	// Commit is zero if the branch has no commit yet.
	Commit     Hash
	Tree       Hash
	StagedTree Hash
}

// HasStagedChanges reports whether the staged tree differs from that of the commit.
func (h Head) HasStagedChanges() bool { return h.StagedTree != h.Tree }

// CheckBranch returns ErrInvalid unless expected, which a command read earlier, is still the current branch.
func (h Head) CheckBranch(expected string) error {
	if h.Branch == expected {
		return nil
	}
	return failure.Errorf(failure.ErrInvalid,
		"the current branch changed from %s to %s before the merge; run the command again", expected, h.Branch)
}

// ReadHeadRef is ReadHead without the commit object: Tree is zero, and so is StagedTree if nothing is staged.
func (r *Repository) ReadHeadRef() (Head, error) {
	state, err := r.Store.GetState()
	if err != nil {
		return Head{}, err
	}
	return decodeHeadRef(state), nil
}

func decodeHeadRef(state store.State) Head {
	head := Head{Branch: cmp.Or(string(state.GetMetadata(branchMetadata)), DefaultBranch)}
	head.Commit, _ = state.GetRef(BranchNamespace + head.Branch)
	copy(head.StagedTree[:], state.GetMetadata(stagedMetadata))
	return head
}

// ReadHead returns a consistent Head without waiting for a writer.
func (r *Repository) ReadHead(ctx context.Context) (Head, error) {
	head, err := r.ReadHeadRef()
	if err == nil {
		head.Tree, err = r.ReadTree(ctx, head.Commit)
	}
	head.StagedTree = cmp.Or(head.StagedTree, head.Tree)
	return head, err
}

// ReadTree returns the root of commit's tree, or the empty tree if commit is zero.
func (r *Repository) ReadTree(ctx context.Context, commit Hash) (Hash, error) {
	if commit.IsZero() {
		return tree.EmptyRoot, nil
	}
	stored, err := object.ReadCommit(ctx, r.Objects, commit)
	if err != nil {
		return Hash{}, err
	}
	return stored.Tree, nil
}

// AcquireLock waits for the store's lock of that name. It fails with ErrUnreachable if the holder is paused.
func (r *Repository) AcquireLock(ctx context.Context, name string) (unlock func(), _ error) {
	return r.Lock.AcquireByName(ctx, name, "a change of the repository")
}

// LockHead waits for other writers, and returns the state, which nobody else changes until unlock.
func (r *Repository) LockHead(ctx context.Context) (head Head, unlock func(), err error) {
	if unlock, err = r.AcquireLock(ctx, WriteLock); err != nil {
		return Head{}, nil, err
	}
	// A command that finds its change already made writes nothing, and must still be durable.
	if err = r.Store.ConfirmManifest(); err == nil {
		head, err = r.ReadHead(ctx)
	}
	if err != nil {
		unlock()
		return Head{}, nil, err
	}
	return head, unlock, nil
}

// MoveHead makes branch the current branch and points it at commit, in one durable step. head comes
// from LockHead. Staged changes are carried over; if commit changes a staged key, nothing happens.
func (r *Repository) MoveHead(ctx context.Context, head Head, branch string, commit Hash) error {
	if err := r.Objects.DownloadUnsaved(ctx, commit); err != nil {
		return err
	}
	return r.SetHead(ctx, head, branch, commit)
}

// SetHead is MoveHead for a commit whose unsaved objects the caller has downloaded.
func (r *Repository) SetHead(ctx context.Context, head Head, branch string, commit Hash) error {
	root, err := r.ReadTree(ctx, commit)
	if err != nil {
		return err
	}
	next := Head{Branch: branch, Commit: commit, Tree: root, StagedTree: root}
	if head.HasStagedChanges() {
		refuseKey := func(key []byte, _, _, _ value.Ref) (value.Ref, error) {
			return value.Ref{}, NewStagedKeyError(key)
		}
		if next.StagedTree, err = tree.Merge(ctx, r.Objects, head.Tree, head.StagedTree, root, refuseKey); err != nil {
			return err
		}
		// If root has the staged value of a key, that change would no longer be staged, and a move back would lose it.
		restored, err := tree.Merge(ctx, r.Objects, root, next.StagedTree, head.Tree, refuseKey)
		if err != nil {
			return err
		}
		for change, err := range tree.Diff(ctx, r.Objects, head.StagedTree, restored, nil) {
			return cmp.Or(err, NewStagedKeyError(change.Key))
		}
	}
	if next == head {
		return nil
	}
	return r.WriteHead(head, next)
}

// NewStagedKeyError refuses a command that would overwrite the staged change of key.
func NewStagedKeyError(key []byte) error {
	return failure.Errorf(failure.ErrInvalid,
		"the staged change to key %q would be overwritten; commit it first, or discard it with `bkv restore`", key)
}

// WriteHead replaces the state before, which comes from LockHead, with after, and applies options in the same step.
func (r *Repository) WriteHead(before, after Head, options ...store.UpdateOption) error {
	var updates []store.RefUpdate
	if after.Branch != before.Branch && !after.Commit.IsZero() {
		updates = append(updates, store.RefUpdate{Name: BranchNamespace + after.Branch, New: after.Commit})
	} else if after.Branch == before.Branch && after.Commit != before.Commit {
		updates = append(updates, store.RefUpdate{Name: BranchNamespace + after.Branch, Old: &before.Commit, New: after.Commit})
	}
	var staged []byte
	if after.HasStagedChanges() {
		staged = after.StagedTree[:]
	}
	options = append(options, store.WithMetadata(stagedMetadata, staged), store.WithCondition(func(state store.State) error {
		current := decodeHeadRef(state)
		if current.Branch != before.Branch || current.Commit != before.Commit || cmp.Or(current.StagedTree, before.Tree) != before.StagedTree {
			return ErrLockLost
		}
		return nil
	}))
	if after.Branch != before.Branch {
		options = append(options, store.WithMetadata(branchMetadata, []byte(after.Branch)))
	}
	return r.Store.UpdateRefs(updates, options...)
}
