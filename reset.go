package bkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/repo"
)

// ResetOptions configures ResetTo.
type ResetOptions struct {
	// KeepChanges leaves the staged state as it is, so the changes of the dropped commits become staged changes. The
	// revision must then be an ancestor of the current commit. Otherwise nothing is staged afterwards.
	KeepChanges bool
}

// ResetResult describes a reset.
type ResetResult struct {
	// Commit and Previous are the branch's head afterwards and before. Commit is zero if every commit was dropped.
	Commit   Hash `json:"commit,omitzero"`
	Previous Hash `json:"previous,omitzero"`
	// DroppedCount is the number of commits that the branch no longer contains.
	DroppedCount int `json:"dropped_count"`
}

// ResetTo moves the current branch to revision, and drops the commits that revision lacks. It returns ErrInvalid if a tag has one of
// those, or if one may have reached a server, also by a push that failed or was refused. It waits for running transfers. On a
// branch of N commits, "HEAD~N" drops them all.
func (r *Repository) ResetTo(ctx context.Context, revision string, options ResetOptions) (result ResetResult, err error) {
	unlock, err := r.remotes.lockEveryRemote(ctx) // a running push has read the head, and may not have recorded that yet
	if err != nil {
		return ResetResult{}, err
	}
	defer unlock()
	err = r.worktree.ResetTo(ctx, options.KeepChanges, func(head repo.Head) (_ Hash, err error) {
		result.Previous = head.Commit
		if result.Commit, err = r.local.resolveResetTarget(ctx, head.Commit, revision); err == nil {
			listOlderHeads := func(commits []Hash) ([]Hash, error) { return r.worktree.ListOlderHeads(ctx, head.Branch, commits) }
			result.DroppedCount, err = r.remotes.checkDroppedCommits(ctx, head.Commit, result.Commit, options, listOlderHeads)
		}
		return result.Commit, err
	})
	if err != nil {
		return ResetResult{}, err
	}
	return result, nil
}

// resolveResetTarget returns the commit of revision, or zero for the parent of the first commit of head.
func (r *localRepository) resolveResetTarget(ctx context.Context, head Hash, revision string) (Hash, error) {
	target, err := r.revisions.ReadSourceCommit(ctx, revision)
	if errors.Is(err, ErrRevisionNotFound) && !head.IsZero() {
		current, loadErr := r.core.LoadCommit(ctx, head)
		if loadErr != nil || revision == fmt.Sprint("HEAD~", current.Generation) || current.Generation == 1 && (revision == "HEAD~" || revision == "HEAD^") {
			return Hash{}, loadErr
		}
	}
	return target.Hash, err
}

// checkDroppedCommits returns the number of commits that head has and target lacks. Either may be zero. It records them for a collection.
func (r *remoteAccess) checkDroppedCommits(ctx context.Context, head, target Hash, options ResetOptions,
	listOlderHeads func(commits []Hash) ([]Hash, error)) (droppedCount int, err error) {
	var bases, dropped []Hash
	if !head.IsZero() && !target.IsZero() {
		bases, err = r.revisions.FindMergeBases(ctx, head, target)
	}
	if err == nil && options.KeepChanges && !target.IsZero() && !slices.Contains(bases, target) {
		return 0, failure.Errorf(ErrInvalid, "commit %.12s is no ancestor of the current commit, so a soft reset would stage the reversal of its changes", target)
	}
	if err == nil && !head.IsZero() {
		r.objects.IndexCommits(ctx, bases...)
		dropped, _, err = r.graph.ListNew(ctx, []Hash{head}, bases)
	}
	_, published, listErr := r.listOwnAndPublishedHeads()
	olderHeads, olderErr := listOlderHeads(dropped)
	if err := cmp.Or(err, listErr, olderErr); err != nil {
		return 0, err
	}
	published = slices.DeleteFunc(published, func(head Hash) bool { return slices.Contains(olderHeads, head) })
	for _, commit := range dropped {
		if isPublished, err := r.isInAnyHead(ctx, commit, published); err != nil {
			return 0, err
		} else if isPublished {
			return 0, failure.Errorf(ErrInvalid, "nothing was reset, because commit %.12s has been sent to a server or fetched from one, or is in a tag; "+
				"such a commit stays in the history, and `bkv revert %.12[1]s` undoes its changes", commit)
		}
	}
	return len(dropped), r.addDroppedCommits(dropped)
}
