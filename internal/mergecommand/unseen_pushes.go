package mergecommand

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tracking"
)

// An excluded branch can have pushes that its fetched head lacks, and that a kept branch has pulled: unfetched ones, those on an
// unreadable server, and those that were lost with a server's data. A push only fast-forwards, so each of them descends
// from an earlier head of the branch. A kept head that does not descend from that head contains none of them. For any other
// kept head nothing stored can tell, and the merge is refused. A fetch is no snapshot, so this holds for the heads of a pull too.

// unseenPushes describes the pushes that a branch may have had after base, which is zero if the branch did not exist.
type unseenPushes struct {
	base  Hash
	cause string
	// limits and earlyHeads are set for lost pushes. limits is the result of findHeadsAfterLosses. earlyHeads has those heads, and all
	// earlier ones. A later head of a branch in limits can have a lost push only through one of earlyHeads.
	limits     map[string]Hash
	earlyHeads []Hash
}

// findUnseenPushes returns the first excluded branch whose unseen pushes a kept head may contain. isAdded has the commits that kept would add.
func (c *exclusionChecker) findUnseenPushes(ctx context.Context, kept, excluded []repo.Ref, isAdded map[Hash]bool) ([]indirectMerge, error) {
	remotes, _, err := c.Remotes.ListNames()
	if err != nil {
		return nil, err
	}
	for _, remote := range remotes {
		if !slices.ContainsFunc(excluded, func(head repo.Ref) bool { return parseBranch(head.Name).remote == remote }) {
			continue
		}
		// What the clone has stored gives an upper bound, which is usually empty.
		records, err := c.Remotes.ReadRecords(ctx, remote, nil, nil)
		if err != nil {
			return nil, err
		}
		indirectMerges, err := c.checkRemote(ctx, remote, records, kept, excluded, isAdded)
		// So do the records without the accepted heads.
		for _, mayOmitAccepted := range []bool{true, false} {
			if err == nil && len(indirectMerges) > 0 {
				if records, err = c.readRecords(ctx, remote, excluded, nil, mayOmitAccepted); err == nil {
					indirectMerges, err = c.checkRemote(ctx, remote, records, kept, excluded, isAdded)
				}
			}
		}
		if err != nil || len(indirectMerges) > 0 {
			return indirectMerges, err
		}
	}
	return nil, nil
}

// checkRemote is findUnseenPushes for the branches of one remote, according to records.
func (c *exclusionChecker) checkRemote(
	ctx context.Context, remote string, records []ServerRecord, kept, excluded []repo.Ref, isAdded map[Hash]bool,
) ([]indirectMerge, error) {
	for _, head := range c.addUnfetchedBranches(remote, records, kept, excluded) {
		branch := parseBranch(head.Name)
		if branch.remote != remote || hasBranch(kept, head.Name) { // the two heads of a split branch have the same later pushes
			continue
		}
		allPushes, err := c.listUnseenPushes(ctx, records, branch)
		if err != nil {
			return nil, err
		}
		for _, pushes := range allPushes {
			pushes.earlyHeads = slices.DeleteFunc(pushes.earlyHeads, func(commit Hash) bool { return !isAdded[commit] })
			indirect := indirectMerge{excluded: head, unknownCause: pushes.cause}
			for _, other := range kept {
				if mayContain, err := c.mayContainPushes(ctx, other, remote, pushes, isAdded); err != nil {
					return nil, err
				} else if mayContain {
					indirect.containingHeads = append(indirect.containingHeads, other)
				}
			}
			if len(indirect.containingHeads) > 0 {
				return []indirectMerge{indirect}, nil
			}
		}
	}
	return nil, nil
}

// addUnfetchedBranches returns excluded, and the other branches of remote that a pattern matches. A glob stands for the branches
// that only an unread or lost record has.
func (c *exclusionChecker) addUnfetchedBranches(remote string, records []ServerRecord, kept, excluded []repo.Ref) []repo.Ref {
	heads, isChecked := slices.Clone(excluded), map[string]bool{}
	for _, record := range records {
		for _, move := range record.Moves {
			if name := remote + "/" + move.Branch; !isChecked[name] {
				if isChecked[name] = true; move.Branch != "" && c.matchesName(name) && !hasBranch(heads, name) && !hasBranch(kept, name) {
					heads = append(heads, repo.Ref{Name: name})
				}
			}
		}
	}
	for _, pattern := range c.Patterns {
		if refname.IsPattern(pattern) {
			heads = append(heads, repo.Ref{Name: remote + "/" + strings.TrimPrefix(pattern, remote+"/")})
		}
	}
	return heads
}

// listUnseenPushes returns an entry for each reason why the fetched heads of branch may lack a push.
func (c *exclusionChecker) listUnseenPushes(ctx context.Context, records []ServerRecord, branch remoteBranch) (allPushes []unseenPushes, _ error) {
	fetched := slices.Clone(c.acceptedHeads)
	for _, suffix := range []string{"", tracking.SplitSuffix} {
		if head, found, err := c.Store.GetRef(tracking.GetPrefix(branch.remote) + branch.name + suffix); err != nil {
			return nil, err
		} else if found {
			fetched = append(fetched, head)
		}
	}
	for _, record := range records {
		heads, cause := []Hash{record.LastSeenHeads[branch.name]}, describeUnreadServer([]ServerRecord{record})
		if cause == "" {
			heads, cause = record.listHeads(branch.name, math.MaxInt), fmt.Sprintf("`bkv fetch %s %s` has not fetched the last push", refname.QuoteForShell(branch.remote), refname.QuotePattern(branch.name))
		}
		base, skippedCount, err := c.findLastFetched(ctx, heads, fetched)
		if err != nil {
			return nil, err
		}
		if skippedCount > 0 || record.ReadErr != nil {
			allPushes = append(allPushes, unseenPushes{base: base, cause: cause})
		}
	}
	const lossCause = "a server has lost data, possibly with the only record of a push"
	if record, found := findRecordOfLosses(records); found {
		_, end := record.findLossRange()
		base, _, err := c.findLastFetched(ctx, record.listHeads(branch.name, 0), fetched)
		limits := record.findHeadsAfterLosses()
		earlyHeads := slices.AppendSeq(sliceutil.Map(record.Moves[:end], func(move Move) Hash { return move.Commit }), maps.Values(limits))
		return append(allPushes, unseenPushes{base, lossCause, limits, earlyHeads}), err
	} else if slices.ContainsFunc(records, func(record ServerRecord) bool { return record.ReadErr != nil && record.HasSeenLoss }) {
		allPushes = append(allPushes, unseenPushes{cause: lossCause})
	}
	return allPushes, nil
}

// findLastFetched returns the last of heads that one of fetched contains, or zero, and the number of heads that follow it.
func (c *exclusionChecker) findLastFetched(ctx context.Context, heads, fetched []Hash) (_ Hash, skippedCount int, _ error) {
	for _, head := range slices.Backward(heads) {
		if c.Graph.Contains(head) {
			if isFetched, err := c.Graph.IsAncestorOfAny(ctx, head, fetched); isFetched || err != nil {
				return head, skippedCount, err
			}
		}
		skippedCount++
	}
	return Hash{}, skippedCount, nil
}

// mayContainPushes reports whether merging head may add a commit of pushes, which are to a branch of remote.
func (c *exclusionChecker) mayContainPushes(ctx context.Context, head repo.Ref, remote string, pushes unseenPushes, isAdded map[Hash]bool) (bool, error) {
	candidates, branch := []Hash{head.Commit}, parseBranch(head.Name)
	if limit := pushes.limits[branch.name]; branch.remote == remote && c.Graph.Contains(limit) {
		if isAncestor, err := c.Graph.IsAncestor(ctx, limit, head.Commit); err != nil {
			return false, err
		} else if isAncestor {
			candidates = pushes.earlyHeads
		}
	}
	for _, commit := range candidates {
		if !isAdded[commit] || commit == pushes.base {
			continue
		}
		mayContain, err := c.Graph.IsAncestor(ctx, commit, head.Commit)
		if mayContain && !pushes.base.IsZero() {
			mayContain, err = c.wholeGraph.IsAncestor(ctx, pushes.base, commit)
		}
		if mayContain || err != nil {
			return mayContain, err
		}
	}
	return false, nil
}
