package mergecommand

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/rev"
)

// revertAdvice names the forms of the command that undo no commit of another branch.
const revertAdvice = "revert single commits, or one author's with --author, --since and --until"

// rangeChecker holds a reverted range.
type rangeChecker struct {
	*Merger
	picked pickedChange
	// commits lists the range, parents first.
	commits []Hash
	// currentBranch is the current branch. endBranch is the branch that the end of the range names, or empty.
	currentBranch, endBranch string
	// local and fetched are the local and the remote branches.
	local, fetched []repo.Ref
}

// checkRevertedRange returns ErrInvalid if picked, a range that ends at the revision end, may have commits of another
// branch than that of end. A range of the current branch's own history includes whatever that branch merged.
func (m *Merger) checkRevertedRange(ctx context.Context, picked pickedChange, end string) error {
	current, headErr := m.ReadHeadRef()
	local, localErr := m.ListRefs(repo.BranchNamespace)
	fetched, fetchedErr := m.ListRefs(repo.RemoteNamespace)
	remotes, defaultRemote, remotesErr := m.Remotes.ListNames()
	if err := cmp.Or(headErr, localErr, fetchedErr, remotesErr); err != nil {
		return err
	}
	name, _ := rev.SplitAtOperator(end)
	name, _, _ = strings.Cut(name, "@{")
	c, named := &rangeChecker{Merger: m, picked: picked, currentBranch: current.Branch, local: local, fetched: fetched}, parseBranch(name)
	if slices.ContainsFunc(local, func(ref repo.Ref) bool { return ref.Name == name }) {
		c.endBranch = name
	} else if slices.Contains(remotes, named.remote) && hasBranch(fetched, name) {
		c.endBranch, remotes, defaultRemote = named.name, []string{named.remote}, named.remote
	}
	if name == "" || name == "HEAD" || name == "@" || c.endBranch == current.Branch {
		return nil
	}
	heads := append(repo.CollectCommits(slices.Concat(local, fetched)), picked.commit.Hash, picked.start)
	if err := m.Objects.EnsureHistory(ctx, heads...); err != nil {
		return err
	}
	m.Objects.IndexCommits(ctx, heads...)
	var err error
	if c.commits, _, err = m.Graph.ListNew(ctx, []Hash{picked.commit.Hash}, []Hash{picked.start}); err != nil {
		return err
	}
	// The default remote decides, unless the commits have reached it only with the current branch.
	isPushed := map[Hash]bool{}
	for index, remote := range append([]string{defaultRemote}, remotes...) {
		if index > 0 && defaultRemote != "" {
			others := slices.DeleteFunc(slices.Clone(fetched), func(ref repo.Ref) bool {
				branch := parseBranch(ref.Name)
				return branch.remote != remote || remote == defaultRemote || branch.name == current.Branch
			})
			if shared, err := c.findSharedCommits(ctx, others); err != nil {
				return err
			} else if len(shared) == 0 {
				continue
			}
		}
		if isDecided, err := c.checkRemote(ctx, remote, isPushed); err != nil {
			return err
		} else if isDecided && index == 0 {
			break
		}
	}
	return c.checkLocalBranches(ctx, isPushed)
}

// checkRemote checks the range against the records of remote, and adds the commits that those have to isPushed. isDecided is set if
// one branch other than the current one has pushed them.
func (c *rangeChecker) checkRemote(ctx context.Context, remote string, isPushed map[Hash]bool) (isDecided bool, _ error) {
	lacksCommits := c.newOwnerFilter(ctx, c.commits)
	records, err := c.Remotes.ReadRecords(ctx, remote, listBranches(remote, c.fetched), func(move Move, generation int64, hasLoss bool) bool {
		return !hasLoss && lacksCommits(move, generation)
	})
	for _, record := range records {
		err = cmp.Or(err, record.ReadErr)
	}
	if err != nil {
		return false, fmt.Errorf("nothing was reverted, because only the remote's reflog shows whose commits the range has; %s: %w", revertAdvice, err)
	}
	owners, err := c.findOwners(ctx, records, c.commits)
	if err != nil {
		return false, err
	}
	for commit := range owners {
		isPushed[commit] = true
	}
	expected, hasOwner := []string{c.endBranch}, true
	if c.endBranch == "" {
		expected = owners[c.picked.commit.Hash]
		hasOwner = len(expected) > 0 && !slices.Contains(expected, c.currentBranch)
	}
	if !hasOwner {
		if c.wasHeadOfCurrentBranch(records) {
			return false, nil
		}
		// The end may be the head of any branch that the current one has merged, so no other branch's commit is expected.
		expected = []string{c.currentBranch}
		for _, ref := range c.local {
			if ref.Commit == c.picked.commit.Hash {
				expected = append(expected, ref.Name)
			}
		}
		for _, ref := range c.fetched {
			if ref.Commit == c.picked.commit.Hash {
				expected = append(expected, parseBranch(ref.Name).name)
			}
		}
	}
	for _, commit := range c.commits {
		for _, branch := range owners[commit] {
			if branch == unknownBranch || !slices.Contains(expected, branch) {
				return false, c.newForeignCommitError(commit, branch)
			}
		}
	}
	for _, record := range records {
		if branch, found := c.findUnfetchedEarlierBranch(record, expected); found && len(owners) > 0 {
			return false, failure.Errorf(failure.ErrInvalid, "nothing was reverted, because the range may have commits of %s/%s, which is not fetched; "+
				"run `bkv fetch %[3]s '*' %[4]s`, or %[5]s", remote, branch, refname.QuoteForShell(remote), refname.QuotePattern(branch), revertAdvice)
		}
	}
	return hasOwner && len(owners) > 0, nil
}

// wasHeadOfCurrentBranch reports whether the range ends at the head of the current branch, or at one that records have for it.
func (c *rangeChecker) wasHeadOfCurrentBranch(records []ServerRecord) bool {
	end := c.picked.commit.Hash
	return slices.Contains(c.local, repo.Ref{Name: c.currentBranch, Commit: end}) ||
		slices.ContainsFunc(records, func(record ServerRecord) bool {
			return slices.Contains(record.listHeads(c.currentBranch, math.MaxInt), end)
		})
}

// findUnfetchedEarlierBranch returns a branch that has moved, before the last fetched move of one of owners, beyond its fetched head.
func (c *rangeChecker) findUnfetchedEarlierBranch(record ServerRecord, owners []string) (branch string, found bool) {
	isFetched, precedesOwner := map[string]bool{}, false
	for _, move := range slices.Backward(record.Moves) {
		isLocal := move.Commit.IsZero() || c.Graph.Contains(move.Commit)
		isFetched[move.Branch] = isFetched[move.Branch] || isLocal
		if slices.Contains(owners, move.Branch) {
			precedesOwner = precedesOwner || isLocal
		} else if precedesOwner && move.Branch != "" && !isFetched[move.Branch] {
			return move.Branch, true
		}
	}
	return "", false
}

// checkLocalBranches refuses a range of which another local branch has only a part, unless isPushed has that part.
func (c *rangeChecker) checkLocalBranches(ctx context.Context, isPushed map[Hash]bool) error {
	shared, err := c.findSharedCommits(ctx, slices.DeleteFunc(slices.Clone(c.local), func(ref repo.Ref) bool {
		return ref.Name == c.endBranch || ref.Name == c.currentBranch
	}))
	if err != nil || c.endBranch == "" && shared[c.picked.commit.Hash] == "" { // no other branch contains the end
		return err
	}
	for _, commit := range c.commits {
		if branch := shared[commit]; branch != "" && !isPushed[commit] && commit != c.picked.commit.Hash {
			return c.newForeignCommitError(commit, branch)
		}
	}
	return nil
}

// findSharedCommits returns the commits of the range that are a merge base with one of heads, each with the name of such a head.
func (c *rangeChecker) findSharedCommits(ctx context.Context, heads []repo.Ref) (map[Hash]string, error) {
	shared := map[Hash]string{}
	for _, head := range heads {
		bases, err := c.Graph.FindMergeBases(ctx, c.picked.commit.Hash, head.Commit)
		if err != nil {
			return nil, err
		}
		for _, base := range bases {
			if (shared[base] == "" || base == head.Commit) && slices.Contains(c.commits, base) {
				shared[base] = head.Name
			}
		}
	}
	return shared, nil
}

func (c *rangeChecker) newForeignCommitError(commit Hash, branch string) error {
	return failure.Errorf(failure.ErrInvalid, "nothing was reverted, because the range also has commit %.12s of %s; `bkv log %.12s..%.12s` lists the range; %s",
		commit, branch, c.picked.start, c.picked.commit.Hash, revertAdvice)
}
