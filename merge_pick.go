package bkv

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rev"
	"github.com/cuvela/bkv/internal/tree"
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
	picked, err := r.readPickedChange(ctx, revision, options.Mainline)
	if err != nil {
		return MergeResult{}, err
	}
	message := fmt.Sprintf("%s\n\nCherry-picked from %s.", strings.TrimRight(picked.commit.Message, "\n"), picked)
	return r.commitChange(ctx, picked.ancestor, Ref{Name: revision, Commit: picked.commit.Hash}, message, options)
}

// Revert commits the inverse of the changes that revision made onto the current branch. If they are
// already undone, the status is MergeUpToDate. It returns ErrInvalid for a range "A..B" with commits that B's
// branch pulled from another, unless that is the current branch. In all else it is like CherryPick.
func (r *Repository) Revert(ctx context.Context, revision string, options PickOptions) (MergeResult, error) {
	picked, err := r.readPickedChange(ctx, revision, options.Mainline)
	if err != nil {
		return MergeResult{}, err
	}
	if _, end, isRange := strings.Cut(revision, ".."); isRange {
		if err := r.checkRevertedRange(ctx, picked, end); err != nil {
			return MergeResult{}, err
		}
	}
	subject, _, _ := strings.Cut(picked.commit.Message, "\n")
	message := fmt.Sprintf("Revert \"%.200s\"\n\nThis reverts %s.", subject, picked)
	target := Ref{Name: "parent of " + revision, Commit: picked.ancestor}
	return r.commitChange(ctx, picked.commit.Hash, target, message, options)
}

// pickedChange is the difference from ancestor to commit. ancestor is zero for a first commit.
type pickedChange struct {
	ancestor Hash
	commit   repo.Commit
}

// String describes the change for a commit message.
func (c pickedChange) String() string {
	if c.ancestor.IsZero() || slices.Equal(c.commit.Parents, []Hash{c.ancestor}) {
		return "commit " + c.commit.Hash.String()
	}
	return fmt.Sprintf("commits %s..%s", c.ancestor, c.commit.Hash)
}

func (r *Repository) readPickedChange(ctx context.Context, revision, mainline string) (pickedChange, error) {
	if strings.Contains(revision, "..") {
		if mainline != "" {
			return pickedChange{}, failure.Errorf(ErrInvalid, "give either the range %s or --mainline", revision)
		}
		return r.readPickedRange(ctx, revision)
	}
	commit, err := r.revisions.ReadSourceCommit(ctx, revision)
	if err != nil {
		return pickedChange{}, err
	}
	if mainline == "" && len(commit.Parents) > 1 {
		return pickedChange{}, failure.Errorf(ErrInvalid, "%s is a merge; give --mainline the head that the "+
			"branch had before it, which `bkv reflog` lists if it was pushed", revision)
	}
	ancestor, err := r.resolveMainline(ctx, commit, mainline, false)
	return pickedChange{ancestor, commit}, err
}

func (r *Repository) readPickedRange(ctx context.Context, revisionRange string) (pickedChange, error) {
	included, excluded := rev.SplitRanges([]string{revisionRange})
	commit, err := r.revisions.ReadSourceCommit(ctx, included[0])
	if err != nil {
		return pickedChange{}, err
	}
	start, err := r.revisions.ReadSourceCommit(ctx, excluded[0])
	if err != nil {
		return pickedChange{}, err
	}
	bases, err := r.FindMergeBases(ctx, start.Hash.String(), commit.Hash.String())
	switch {
	case err != nil:
		return pickedChange{}, err
	case len(bases) != 1:
		return pickedChange{}, failure.Errorf(ErrInvalid, "the ends of %s have %d merge bases; "+
			"name one commit, and its ancestor by --mainline", revisionRange, len(bases))
	case bases[0] == commit.Hash:
		return pickedChange{}, failure.Errorf(ErrInvalid,
			"the range %s is empty, because %s contains %s", revisionRange, excluded[0], included[0])
	}
	return pickedChange{bases[0], commit}, nil
}

// ResolveMainline returns the commit that the revision mainline names, or ErrInvalid if that is not a
// proper ancestor of commit. If mainline is empty, it returns the only parent, or for a merge the
// ancestor from which all its parents diverged. That is zero if there is none.
func (r *Repository) ResolveMainline(ctx context.Context, commit Commit, mainline string) (Hash, error) {
	return r.resolveMainline(ctx, repo.Commit(commit), mainline, true)
}

func (r *Repository) resolveMainline(
	ctx context.Context, commit repo.Commit, mainline string, followsMerges bool,
) (Hash, error) {
	if mainline == "" {
		return r.findCommonAncestor(ctx, commit.Parents)
	}
	// A number that is too short for a hash prefix is git's parent number.
	if len(mainline) < rev.MinHashPrefixLength && strings.Trim(mainline, "0123456789") == "" {
		return Hash{}, rev.NewParentNumberError(mainline)
	}
	ancestor, err := r.revisions.ResolveRevision(ctx, mainline, followsMerges)
	if err != nil || slices.Contains(commit.Parents, ancestor) {
		return ancestor, err
	}
	bases, err := r.FindMergeBases(ctx, ancestor.String(), commit.Hash.String())
	if err != nil {
		return Hash{}, err
	}
	if ancestor == commit.Hash {
		return Hash{}, failure.Errorf(ErrInvalid, "mainline %q is commit %.12s itself; "+
			"expected an earlier commit, such as one that `bkv reflog` lists", mainline, commit.Hash)
	}
	if !slices.Contains(bases, ancestor) {
		return Hash{}, failure.Errorf(ErrInvalid,
			"mainline %q is not an ancestor of commit %.12s", mainline, commit.Hash)
	}
	return ancestor, nil
}

// findCommonAncestor replaces commits with their merge bases until at most one remains.
func (r *Repository) findCommonAncestor(ctx context.Context, commits []Hash) (Hash, error) {
	for len(commits) > 1 {
		if err := r.objects.EnsureMergeHistory(ctx, commits...); err != nil {
			return Hash{}, err
		}
		bases := commits[:1]
		for _, commit := range commits[1:] {
			var err error
			if bases, err = r.graph.FindMergeBasesOfSets(ctx, bases, []Hash{commit}); err != nil || len(bases) == 0 {
				return Hash{}, err
			}
		}
		commits = bases
	}
	return cmp.Or(commits...), nil
}

// commitChange applies the change from base to target to the current branch, as an ordinary commit.
func (r *Repository) commitChange(
	ctx context.Context, base Hash, target Ref, message string, options PickOptions,
) (MergeResult, error) {
	if len(options.Exclude) > 0 || options.FastForwardOnly {
		return MergeResult{}, failure.Errorf(ErrInvalid, "Exclude and FastForwardOnly apply only to a merge")
	}
	converted, err := r.convertMergeOptions(ctx, options.MergeOptions)
	if err != nil {
		return MergeResult{}, err
	}
	if options.Message != "" {
		message = options.Message
	}
	var changes []Change
	var changeCount int64
	result, err := r.updateHead(ctx, options.DryRun, func(head repo.Head) (merge.Result, error) {
		computed, err := merge.ApplyChange(ctx, r.objects, head.Commit, base, merge.Head(target), converted)
		if computed.Status == MergeUpToDate {
			computed.Commit = head.Commit
		}
		if err != nil || computed.Status != MergeMerged || options.DryRun {
			return computed, err
		}
		// A resolution or a rule can take values from base too, which for a revert is the newer commit.
		for _, source := range []Hash{target.Commit, base} {
			if err := r.objects.DownloadCopied(ctx, source, computed.Tree, head.Tree); err != nil {
				return computed, err
			}
		}
		if changes, changeCount, err = listPlannedChanges(ctx, computed, head); err != nil {
			return computed, err
		}
		computed.Commit, err = r.core.WriteCommit(ctx, computed.Tree, head.Commit, message)
		return computed, err
	})
	switch {
	case err != nil:
	case result.Status == MergeUpToDate:
		result.Reason, err = r.explainNoChange(ctx, result.Commit, base, target.Commit)
	case !options.DryRun:
		result.Changes, result.ChangeCount = changes, changeCount
	}
	return result, err
}

// explainNoChange says why the change from the commit base to target leaves the commit ours as it is.
func (r *Repository) explainNoChange(ctx context.Context, ours, base, target Hash) (string, error) {
	ourTree, oursErr := r.core.ReadTree(ctx, ours)
	baseTree, baseErr := r.core.ReadTree(ctx, base)
	targetTree, targetErr := r.core.ReadTree(ctx, target)
	if err := cmp.Or(oursErr, baseErr, targetErr); err != nil {
		return "", err
	}
	for change, err := range tree.Diff(ctx, r.objects, baseTree, targetTree, nil) {
		if err != nil {
			return "", err
		}
		current, _, err := tree.Get(ctx, r.objects, ourTree, change.Key)
		switch {
		case current != change.New:
			return fmt.Sprintf("merging the edits into each key, such as %q, gives the value that the branch has",
				change.Key), err
		case current.IsZero():
			return fmt.Sprintf("the branch already has the result; for example, %q is absent", change.Key), err
		}
		return fmt.Sprintf("the branch already has the result; for example, %q has the resulting value", change.Key), err
	}
	return "the revision changes no key", nil
}
