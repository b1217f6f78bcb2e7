package bkv

import (
	"context"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mergecommand"
	"github.com/cuvela/bkv/internal/repo"
)

// PickOptions configures CherryPick and Revert. Of MergeOptions, they use Rules, Resolutions,
// DiscardCleanEdits and DryRun, and refuse Exclude and FastForwardOnly.
type PickOptions struct {
	MergeOptions
	// Mainline is the ancestor that the commit is compared with. The default is its only parent. A merge
	// commit requires it, since its parents are in hash order; see MergeResult.Previous.
	Mainline string
	// Message, if not empty, replaces the generated commit message.
	Message string
}

// CherryPick commits the changes that revision made onto the current branch. If the branch already
// has them, the status is MergeUpToDate. Conflicts and staged changes are treated as in Merge.
// The revision "A..B" stands for all that B changed since its merge base with A.
func (r *Repository) CherryPick(ctx context.Context, revision string, options PickOptions) (MergeResult, error) {
	return r.local.runPick(ctx, options, func(converted mergecommand.PickOptions) (mergecommand.Result, error) {
		return r.merger.CherryPick(ctx, revision, converted)
	})
}

// Revert commits the inverse of the changes that revision made onto the current branch. If they are
// already undone, the status is MergeUpToDate. It returns ErrInvalid for a range "A..B" with commits that B's
// branch may have pulled from another, unless that is the current branch. In all else it is like CherryPick.
func (r *Repository) Revert(ctx context.Context, revision string, options PickOptions) (MergeResult, error) {
	return r.local.runPick(ctx, options, func(converted mergecommand.PickOptions) (mergecommand.Result, error) {
		return r.merger.Revert(ctx, revision, converted)
	})
}

// CommitSelection selects changes of the current branch's history by the commits that made them. A merge has no author, and is never selected.
type CommitSelection struct {
	// Author is the name, or a pattern as in Snapshot.ListMatching, of the commits' author.
	Author string
	// Since and Until, unless zero, are inclusive bounds on a commit's time.
	Since, Until time.Time
	// Prefix selects the keys that start with it.
	Prefix string
}

// RevertSelection is Revert for the selected changes, in one commit. It changes no key that the selected commits have not changed. If
// there is no such key, it returns ErrNotFound. options.Mainline must be empty.
func (r *Repository) RevertSelection(ctx context.Context, selection CommitSelection, options PickOptions) (MergeResult, error) {
	return r.local.runPick(ctx, options, func(converted mergecommand.PickOptions) (mergecommand.Result, error) {
		return r.merger.RevertSelection(ctx, mergecommand.CommitSelection(selection), converted)
	})
}

func (r *localRepository) runPick(ctx context.Context, options PickOptions, pick func(mergecommand.PickOptions) (mergecommand.Result, error)) (MergeResult, error) {
	if len(options.Exclude) > 0 || options.FastForwardOnly {
		return MergeResult{}, failure.Errorf(ErrInvalid, "Exclude and FastForwardOnly apply only to a merge")
	}
	unpin, err := r.store.PinObjects(ctx) // the values of resolutions are stored before the write lock is taken
	if err != nil {
		return MergeResult{}, err
	}
	defer unpin()
	converted, err := r.convertMergeOptions(ctx, options.MergeOptions)
	if err != nil {
		return MergeResult{}, err
	}
	result, err := pick(mergecommand.PickOptions{Options: converted.Options, Mainline: options.Mainline, Message: options.Message})
	return describeMerge(ctx, result, err, options.DryRun)
}

// ResolveMainline returns the commit that the revision mainline names, or ErrInvalid if that is not a
// proper ancestor of commit. If mainline is empty, it returns the only parent, or for a merge the
// ancestor from which all its parents diverged. That is zero if there is none.
func (r *Repository) ResolveMainline(ctx context.Context, commit Commit, mainline string) (Hash, error) {
	return r.merger.ResolveMainline(ctx, repo.Commit(commit), mainline, true)
}
