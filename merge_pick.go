package bkv

import (
	"context"
	"fmt"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/merge"
)

// PickOptions configures CherryPick and Revert. Of MergeOptions, they use Rules, Resolutions and DryRun.
type PickOptions struct {
	MergeOptions
	// Mainline is the parent that a merge commit is compared with: a revision, such as "main~1" or
	// "COMMIT^2". It is required for a merge commit, whose parents are in hash order.
	Mainline string
	// Message, if not empty, replaces the generated commit message.
	Message string
}

// CherryPick commits the changes that revision made onto the current branch. If the branch already
// has them, the status is MergeUpToDate. Conflicts and staged changes are treated as in Merge.
func (r *Repository) CherryPick(ctx context.Context, revision string, options PickOptions) (MergeResult, error) {
	commit, parent, err := r.readPickedCommit(ctx, revision, options.Mainline)
	if err != nil {
		return MergeResult{}, err
	}
	message := fmt.Sprintf("%s\n\nCherry-picked from commit %s.", strings.TrimRight(commit.Message, "\n"), commit.Hash)
	return r.commitChange(ctx, parent, Ref{Name: revision, Commit: commit.Hash}, message, options)
}

// Revert commits the inverse of the changes that revision made onto the current branch. If they are
// already undone, the status is MergeUpToDate. Conflicts and staged changes are treated as in Merge.
func (r *Repository) Revert(ctx context.Context, revision string, options PickOptions) (MergeResult, error) {
	commit, parent, err := r.readPickedCommit(ctx, revision, options.Mainline)
	if err != nil {
		return MergeResult{}, err
	}
	subject, _, _ := strings.Cut(commit.Message, "\n")
	message := fmt.Sprintf("Revert \"%.200s\"\n\nThis reverts commit %s.", subject, commit.Hash)
	return r.commitChange(ctx, commit.Hash, Ref{Name: "parent of " + revision, Commit: parent}, message, options)
}

// readPickedCommit returns a commit and the parent to compare it with, which is zero for a first commit.
func (r *Repository) readPickedCommit(ctx context.Context, revision, mainline string) (commit Commit, parent Hash, err error) {
	if commit, err = r.ReadCommit(ctx, revision); err != nil {
		return commit, parent, err
	}
	if mainline != "" {
		if parent, err = r.Resolve(ctx, mainline); err != nil {
			return commit, parent, err
		}
	}
	for _, candidate := range commit.Parents {
		if candidate == parent || mainline == "" && len(commit.Parents) == 1 {
			return commit, candidate, nil
		}
	}
	switch {
	case mainline != "":
		err = failure.Errorf(ErrInvalid, "mainline %q is not a parent of %s; `bkv show %[2]s` lists the parents", mainline, revision)
	case len(commit.Parents) > 1:
		err = failure.Errorf(ErrInvalid, "%s is a merge; name the parent to compare it with by --mainline (`bkv show %[1]s` lists the parents)", revision)
	}
	return commit, Hash{}, err
}

// commitChange applies the change from base to target to the current branch, as an ordinary commit.
func (r *Repository) commitChange(ctx context.Context, base Hash, target Ref, message string, options PickOptions) (MergeResult, error) {
	converted, err := r.convertMergeOptions(ctx, options.MergeOptions)
	if err != nil {
		return MergeResult{}, err
	}
	if options.Message != "" {
		message = options.Message
	}
	return r.updateHead(ctx, nil, options.DryRun, func(head headState) (merge.Result, error) {
		result, err := merge.ApplyChange(ctx, r.objects, head.Commit, base, merge.Head(target), converted)
		if err == nil && result.Status == MergeUpToDate {
			result.Commit = head.Commit
		} else if err == nil && result.Status == MergeMerged && !options.DryRun {
			result.Commit, err = r.writeCommit(ctx, result.Tree, head.Commit, message)
		}
		return result, err
	})
}
