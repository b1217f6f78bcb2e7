package mergecommand

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rev"
	"github.com/cuvela/bkv/internal/tree"
)

// PickOptions configures CherryPick, Revert and RevertSelection. bkv.PickOptions documents the fields.
type PickOptions struct {
	merge.Options
	Mainline, Message string
}

// CherryPick commits the changes that revision made onto the current branch.
func (m *Merger) CherryPick(ctx context.Context, revision string, options PickOptions) (Result, error) {
	picked, err := m.readPickedChange(ctx, revision, options)
	if err != nil {
		return Result{}, err
	}
	message := fmt.Sprintf("%s\n\nCherry-picked from %s.", strings.TrimRight(picked.commit.Message, "\n"), picked)
	return m.commitChange(ctx, picked.ancestor, repo.Ref{Name: revision, Commit: picked.commit.Hash}, message, options)
}

// Revert commits the inverse of the changes that revision made onto the current branch.
func (m *Merger) Revert(ctx context.Context, revision string, options PickOptions) (Result, error) {
	picked, err := m.readPickedChange(ctx, revision, options)
	if err != nil {
		return Result{}, err
	}
	if _, end, isRange := strings.Cut(revision, ".."); isRange {
		if err := m.checkRevertedRange(ctx, picked, end); err != nil {
			return Result{}, err
		}
	}
	subject, _, _ := strings.Cut(picked.commit.Message, "\n")
	message := fmt.Sprintf("Revert \"%.200s\"\n\nThis reverts %s.", subject, picked)
	target := repo.Ref{Name: "parent of " + revision, Commit: picked.ancestor}
	return m.commitChange(ctx, picked.commit.Hash, target, message, options)
}

// pickedChange is the difference from ancestor to commit. ancestor is zero for a first commit.
type pickedChange struct {
	ancestor Hash
	commit   repo.Commit
	// start is ancestor, or the start of the range if ancestor is the virtual base of several merge bases.
	start Hash
}

// String describes the change for a commit message.
func (c pickedChange) String() string {
	if c.ancestor.IsZero() || slices.Equal(c.commit.Parents, []Hash{c.ancestor}) {
		return "commit " + c.commit.Hash.String()
	}
	return fmt.Sprintf("commits %s..%s", c.start, c.commit.Hash)
}

func (m *Merger) readPickedChange(ctx context.Context, revision string, options PickOptions) (pickedChange, error) {
	mainline := options.Mainline
	if strings.Contains(revision, "..") {
		if mainline != "" {
			return pickedChange{}, failure.Errorf(failure.ErrInvalid, "give either the range %s or --mainline", revision)
		}
		return m.readPickedRange(ctx, revision, options.Options)
	}
	commit, err := m.ReadSourceCommit(ctx, revision)
	if err != nil {
		return pickedChange{}, err
	}
	if mainline == "" && len(commit.Parents) > 1 {
		return pickedChange{}, failure.Errorf(failure.ErrInvalid, "%s is a merge; to select the changes of all the branches that it merged, give --mainline the head that the "+
			"branch had before it, which `bkv reflog` lists if it was pushed", revision)
	}
	ancestor, err := m.ResolveMainline(ctx, commit, mainline, false)
	return pickedChange{ancestor, commit, ancestor}, err
}

func (m *Merger) readPickedRange(ctx context.Context, revisionRange string, options merge.Options) (pickedChange, error) {
	included, excluded := rev.SplitRanges([]string{revisionRange})
	commit, err := m.ReadSourceCommit(ctx, included[0])
	if err != nil {
		return pickedChange{}, err
	}
	start, err := m.ReadSourceCommit(ctx, excluded[0])
	if err != nil {
		return pickedChange{}, err
	}
	bases, err := m.FindMergeBases(ctx, start.Hash, commit.Hash)
	switch {
	case err != nil:
		return pickedChange{}, err
	case len(bases) == 0:
		return pickedChange{}, newAmbiguousRangeError(revisionRange, "its ends have 0 merge bases")
	case len(bases) > 1:
		base, conflictingKeys, err := m.WriteVirtualBase(ctx, start.Hash, commit.Hash, options)
		if err == nil && len(conflictingKeys) > 0 {
			err = newAmbiguousRangeError(revisionRange, fmt.Sprintf("its %d merge bases conflict on %q", len(bases), conflictingKeys[0]))
		}
		return pickedChange{base, commit, start.Hash}, err
	case bases[0] == commit.Hash:
		return pickedChange{}, failure.Errorf(failure.ErrInvalid,
			"the range %s is empty, because %s contains %s", revisionRange, excluded[0], included[0])
	}
	return pickedChange{bases[0], commit, bases[0]}, nil
}

func newAmbiguousRangeError(revisionRange, cause string) error {
	return failure.Errorf(failure.ErrInvalid, "the range %s is ambiguous, because %s; name single commits, which `bkv log %s` lists",
		revisionRange, cause, refname.QuoteForShell(revisionRange))
}

// ResolveMainline is bkv.Repository.ResolveMainline. followsMerges is that of ResolveRevision.
func (m *Merger) ResolveMainline(
	ctx context.Context, commit repo.Commit, mainline string, followsMerges bool,
) (Hash, error) {
	if mainline == "" {
		return m.findCommonAncestor(ctx, commit.Parents)
	}
	// A number that is too short for a hash prefix is git's parent number.
	if len(mainline) < rev.MinHashPrefixLength && strings.Trim(mainline, "0123456789") == "" {
		return Hash{}, rev.NewParentNumberError(mainline)
	}
	ancestor, err := m.ResolveRevision(ctx, mainline, followsMerges)
	if err != nil || slices.Contains(commit.Parents, ancestor) {
		return ancestor, err
	}
	bases, err := m.FindMergeBases(ctx, ancestor, commit.Hash)
	if err != nil {
		return Hash{}, err
	}
	if ancestor == commit.Hash {
		return Hash{}, failure.Errorf(failure.ErrInvalid, "mainline %q is commit %.12s itself; "+
			"expected an earlier commit, such as one that `bkv reflog` lists", mainline, commit.Hash)
	}
	if !slices.Contains(bases, ancestor) {
		return Hash{}, failure.Errorf(failure.ErrInvalid,
			"mainline %q is not an ancestor of commit %.12s", mainline, commit.Hash)
	}
	return ancestor, nil
}

// findCommonAncestor replaces commits with their merge bases until at most one remains.
func (m *Merger) findCommonAncestor(ctx context.Context, commits []Hash) (Hash, error) {
	for len(commits) > 1 {
		if err := m.Objects.EnsureMergeHistory(ctx, commits...); err != nil {
			return Hash{}, err
		}
		bases := commits[:1]
		for _, commit := range commits[1:] {
			var err error
			if bases, err = m.Graph.FindMergeBasesOfSets(ctx, bases, []Hash{commit}); err != nil || len(bases) == 0 {
				return Hash{}, err
			}
		}
		commits = bases
	}
	return cmp.Or(commits...), nil
}

// commitChange applies the change from base to target to the current branch, as an ordinary commit.
func (m *Merger) commitChange(ctx context.Context, base Hash, target repo.Ref, message string, options PickOptions) (Result, error) {
	result, err := m.commitTree(ctx, message, options, func(head repo.Head) (merge.Result, error) {
		computed, err := merge.ApplyChange(ctx, m.Objects, head.Commit, base, merge.Head(target), options.Options)
		// A resolution or a rule can take values from base too, which for a revert is the newer commit.
		for _, source := range []Hash{target.Commit, base} {
			if err == nil && computed.Status == merge.StatusMerged && !options.DryRun {
				err = m.Objects.DownloadCopied(ctx, source, computed.Tree, head.Tree)
			}
		}
		return computed, err
	})
	if result.Status == merge.StatusUpToDate {
		result.Reason, err = m.explainNoChange(ctx, result.Commit, base, target.Commit)
	}
	return result, err
}

// commitTree adds the tree that compute returns to the current branch, as an ordinary commit.
func (m *Merger) commitTree(ctx context.Context, message string, options PickOptions, compute func(repo.Head) (merge.Result, error)) (Result, error) {
	return m.updateHead(ctx, options.DryRun, func(head repo.Head) (result Result, err error) {
		if result.Result, err = compute(head); result.Status == merge.StatusUpToDate {
			result.Commit = head.Commit
		}
		if err != nil || result.Status != merge.StatusMerged || options.DryRun {
			return result, err
		}
		if err = result.listChanges(ctx, head); err == nil {
			result.Commit, err = m.WriteCommit(ctx, result.Tree, head.Commit, cmp.Or(options.Message, message))
		}
		return result, err
	})
}

// explainNoChange says why the change from the commit base to target leaves the commit ours as it is.
func (m *Merger) explainNoChange(ctx context.Context, ours, base, target Hash) (string, error) {
	ourTree, oursErr := m.ReadTree(ctx, ours)
	baseTree, baseErr := m.ReadTree(ctx, base)
	targetTree, targetErr := m.ReadTree(ctx, target)
	if err := cmp.Or(oursErr, baseErr, targetErr); err != nil {
		return "", err
	}
	for change, err := range tree.Diff(ctx, m.Objects, baseTree, targetTree, nil) {
		if err != nil {
			return "", err
		}
		current, _, err := tree.Get(ctx, m.Objects, ourTree, change.Key)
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
