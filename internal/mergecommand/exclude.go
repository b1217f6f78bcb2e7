package mergecommand

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/tracking"
)

// Exclusion selects the heads to leave out of a merge.
type Exclusion struct {
	// Patterns are names or globs, which may omit OptionalPrefix.
	Patterns       []string
	OptionalPrefix string
	// IsFetchedOnly skips the check for the pushes that the fetched heads lack.
	IsFetchedOnly bool
}

// Exclude returns heads without those that exclusion selects. It returns ErrInvalid unless the commit graph and the
// remote's records show that a merge of the remaining heads into ours adds no commit of an excluded branch.
func (m *Merger) Exclude(ctx context.Context, ours Hash, heads []repo.Ref, exclusion Exclusion) ([]repo.Ref, error) {
	kept, excluded, err := partitionHeads(heads, exclusion.Patterns, exclusion.OptionalPrefix)
	if err != nil || len(excluded) == 0 {
		return kept, err
	}
	// A pattern also excludes the remote branches that are not among heads.
	fetched, err := m.ListVisibleRefs(ctx, repo.RemoteNamespace)
	if err != nil {
		return nil, err
	}
	for _, ref := range fetched {
		if exclusion.matchesName(ref.Name) && !hasBranch(heads, ref.Name) {
			excluded = append(excluded, ref)
		}
	}
	checker := m.newExclusionChecker(exclusion, ours)
	if err := checker.useRecentHistory(ctx, repo.CollectCommits(slices.Concat(kept, excluded))); err != nil {
		return nil, err
	}
	indirectMerges, err := checker.findIndirectMerges(ctx, kept, excluded)
	if err == nil && checker.hasRecentHistory && len(indirectMerges) > 0 && indirectMerges[0].unknownCause != "" {
		indirectMerges, err = m.newExclusionChecker(exclusion, ours).findIndirectMerges(ctx, kept, excluded)
	}
	if err != nil || len(indirectMerges) == 0 {
		return kept, err
	}
	first := indirectMerges[0]
	names := collectNames(first.containingHeads)
	if omittedCount := len(names) - maxListedNames; omittedCount > 0 {
		names = append(names[:maxListedNames], fmt.Sprintf("and %d more", omittedCount))
	}
	if first.unknownCause != "" {
		return nil, failure.Errorf(failure.ErrInvalid, "nothing was merged, because %s, so commits of the excluded %s may arrive through %s; "+
			"exclude those too, or add --exclude-fetched-only to leave out only the commits that its fetched head has",
			first.unknownCause, first.excluded.Name, strings.Join(names, ", "))
	}
	return nil, failure.Errorf(failure.ErrInvalid, "nothing was merged, because commit %.12s of the excluded %s would arrive through %s; "+
		"exclude those too, or accept the commit first with `bkv merge %.12[1]s`", first.commit, first.excluded.Name, strings.Join(names, ", "))
}

// maxListedNames bounds the branches or authors that an error names.
const maxListedNames = 20

func (e Exclusion) matchesName(name string) bool {
	return slices.ContainsFunc(e.Patterns, func(pattern string) bool {
		return refname.Match(pattern, name) || refname.Match(e.OptionalPrefix+pattern, name)
	})
}

// hasBranch reports whether one of heads is the remote branch name, or the other head of that branch if it is split.
func hasBranch(heads []repo.Ref, name string) bool {
	return slices.ContainsFunc(heads, func(head repo.Ref) bool { return parseBranch(head.Name) == parseBranch(name) })
}

// partitionHeads separates the heads that match one of patterns from the others. A pattern may omit
// optionalPrefix, and also selects the second head of a split branch. A pattern that matches no head
// is ErrInvalid.
func partitionHeads(heads []repo.Ref, patterns []string, optionalPrefix string) (kept, excluded []repo.Ref, err error) {
	isExcluded := map[repo.Ref]bool{}
	for _, pattern := range patterns {
		hasMatch := false
		for _, head := range heads {
			if matchesHead(pattern, head) || matchesHead(optionalPrefix+pattern, head) {
				isExcluded[head], hasMatch = true, true
			}
		}
		if !hasMatch {
			return nil, nil, newUnmatchedExclusionError(pattern, heads)
		}
	}
	kept, excluded = splitRefs(heads, func(head repo.Ref) bool { return isExcluded[head] })
	return kept, excluded, nil
}

func splitRefs(refs []repo.Ref, isExcluded func(repo.Ref) bool) (kept, excluded []repo.Ref) {
	for _, ref := range refs {
		if isExcluded(ref) {
			excluded = append(excluded, ref)
		} else {
			kept = append(kept, ref)
		}
	}
	return kept, excluded
}

// collectNames returns the distinct names of refs, in byte order.
func collectNames(refs []repo.Ref) []string {
	var names []string
	for _, ref := range refs {
		names = append(names, ref.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func matchesHead(pattern string, head repo.Ref) bool {
	return refname.Match(pattern, head.Name) || refname.Match(pattern+tracking.SplitSuffix, head.Name)
}

func newUnmatchedExclusionError(pattern string, heads []repo.Ref) error {
	example := ""
	if len(heads) > 0 {
		example = fmt.Sprintf(", such as %q", heads[0].Name)
	}
	return failure.Errorf(failure.ErrInvalid, "cannot exclude %q: it matches none of the revisions to merge%s", pattern, example)
}

// indirectMerge describes commits of an excluded head that other heads may bring into a merge.
type indirectMerge struct {
	excluded repo.Ref
	// containingHeads are the merged heads that may contain one of those commits.
	containingHeads []repo.Ref
	// commit is one of those commits. If the excluded head lacks them, unknownCause says why instead.
	commit       Hash
	unknownCause string
}

// exclusionChecker finds the commits of excluded branches that a merge of the other heads may add. It contacts a remote
// only if the commit graph leaves that open.
type exclusionChecker struct {
	*Merger
	Exclusion
	// acceptedHeads are the commits whose ancestors are not checked.
	acceptedHeads []Hash
	// records caches the online results of Remotes.ReadRecords, by the remote's name.
	records map[string]cachedRecords
	// hasRecentHistory is set once useRecentHistory has replaced the graph. wholeGraph stays that of the repository.
	hasRecentHistory bool
	wholeGraph       *graph.Graph
}

// cachedRecords is a result of readRecords for commits.
type cachedRecords struct {
	servers       []ServerRecord
	commits       map[Hash]bool
	omitsAccepted bool
}

// newExclusionChecker ignores the zero hashes in acceptedHeads.
func (m *Merger) newExclusionChecker(exclusion Exclusion, acceptedHeads ...Hash) *exclusionChecker {
	return &exclusionChecker{m, exclusion, slices.DeleteFunc(acceptedHeads, Hash.IsZero), map[string]cachedRecords{}, false, m.Graph}
}

// readRecords returns at least the moves that contain one of commits, and those of each excluded branch from its fetched head on.
// After a loss it returns all moves, unless mayOmitAccepted permits it to stop at an accepted head: no earlier one adds a commit.
func (c *exclusionChecker) readRecords(ctx context.Context, remote string, excluded []repo.Ref, commits []Hash, mayOmitAccepted bool) ([]ServerRecord, error) {
	cached, isRead := c.records[remote]
	if isRead && (mayOmitAccepted || !cached.omitsAccepted) && !slices.ContainsFunc(commits, func(commit Hash) bool { return !cached.commits[commit] }) {
		return cached.servers, nil
	}
	var omitsAccepted atomic.Bool
	lacksCommits := c.newOwnerFilter(ctx, commits)
	servers, err := c.Remotes.ReadRecords(ctx, remote, listBranches(remote, excluded), func(move Move, generation int64, hasLoss bool) bool {
		if hasLoss {
			isAccepted := mayOmitAccepted && c.Graph.Contains(move.Commit)
			if isAccepted {
				isAccepted, _ = c.Graph.IsAncestorOfAny(ctx, move.Commit, c.acceptedHeads) // after a failure, more is read
			}
			omitsAccepted.CompareAndSwap(false, isAccepted)
			return isAccepted
		} else if !lacksCommits(move, generation) {
			return false
		} else if name := remote + "/" + move.Branch; !c.matchesName(name) && !hasBranch(excluded, name) {
			return true
		}
		fetched, _, _ := c.Store.GetRef(tracking.GetPrefix(remote) + move.Branch) // after a failure, the whole record is read
		isFetched := move.Commit == fetched
		if !isFetched && c.Graph.Contains(move.Commit) && !fetched.IsZero() {
			isFetched, _ = c.Graph.IsAncestor(ctx, move.Commit, fetched)
		}
		return isFetched
	})
	cached = cachedRecords{servers, map[Hash]bool{}, omitsAccepted.Load()}
	for _, commit := range commits {
		cached.commits[commit] = true
	}
	c.records[remote] = cached
	return servers, err
}

// findIndirectMerges returns an entry for each excluded head that has commits in a kept head. If there is none, it
// returns the first excluded branch whose unseen pushes a kept head may contain.
func (c *exclusionChecker) findIndirectMerges(ctx context.Context, kept, excluded []repo.Ref) (indirectMerges []indirectMerge, _ error) {
	if len(kept) == 0 || len(excluded) == 0 {
		return nil, nil
	}
	allHeads := slices.Concat(repo.CollectCommits(kept), repo.CollectCommits(excluded), c.acceptedHeads)
	if !c.hasRecentHistory {
		if err := c.Objects.EnsureHistory(ctx, allHeads...); err != nil {
			return nil, err
		}
		c.Objects.IndexCommits(ctx, allHeads...)
	}
	added, _, err := c.Graph.ListNew(ctx, repo.CollectCommits(kept), c.acceptedHeads)
	if err != nil || len(added) == 0 {
		return nil, err
	}
	isAdded := map[Hash]bool{}
	for _, commit := range added {
		isAdded[commit] = true
	}
	for _, head := range excluded {
		owned, err := c.listOwnedCommits(ctx, head, excluded, isAdded)
		if err != nil {
			return nil, err
		} else if len(owned) == 0 {
			continue
		}
		indirect := indirectMerge{excluded: head, commit: owned[len(owned)-1]}
		for _, other := range kept {
			if isContained, err := c.containsAny(ctx, other.Commit, owned); err != nil {
				return nil, err
			} else if isContained {
				indirect.containingHeads = append(indirect.containingHeads, other)
			}
		}
		indirectMerges = append(indirectMerges, indirect)
	}
	if len(indirectMerges) > 0 || c.IsFetchedOnly {
		return indirectMerges, nil
	}
	return c.findUnseenPushes(ctx, kept, excluded, isAdded)
}

// listOwnedCommits returns, parents first, the commits in isAdded that the excluded head contains, and that are
// not known to belong to another branch.
func (c *exclusionChecker) listOwnedCommits(ctx context.Context, head repo.Ref, excluded []repo.Ref, isAdded map[Hash]bool) ([]Hash, error) {
	commits, _, err := c.Graph.ListNew(ctx, []Hash{head.Commit}, c.acceptedHeads)
	shared := slices.DeleteFunc(commits, func(commit Hash) bool { return !isAdded[commit] })
	if err != nil || len(shared) == 0 {
		return nil, err
	}
	branch := parseBranch(head.Name)
	records, err := c.readRecords(ctx, branch.remote, excluded, shared, false)
	if err != nil {
		return nil, err
	}
	if cause := describeUnreadServer(records); cause != "" {
		c.Warn("cannot tell to which branch the shared commits belong, because " + cause)
		return shared, nil
	}
	owners, err := c.findOwners(ctx, records, shared)
	return slices.DeleteFunc(shared, func(commit Hash) bool {
		return len(owners[commit]) > 0 && !slices.Contains(owners[commit], branch.name) && !slices.Contains(owners[commit], unknownBranch)
	}), err
}
