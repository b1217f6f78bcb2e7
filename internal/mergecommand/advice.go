package mergecommand

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/merge"
	"github.com/cuvela/bkv/internal/repo"
	"github.com/cuvela/bkv/internal/tracking"
)

// exclusionSearch finds the heads to exclude from a conflicted merge, and checks them by dry runs.
type exclusionSearch struct {
	merger  *Merger
	checker *exclusionChecker
	ours    Hash
	heads   []repo.Ref
	options Options
	// participants are the heads that took part in a conflict of some merge.
	participants []Hash
}

// adviseExclusions sets ConflictingBranches and MergeableBranchCount in result, which describes the
// merge of heads into branch.
func (m *Merger) adviseExclusions(ctx context.Context, result *Result, branch string, heads []repo.Ref, options Options) {
	// The heads may share commits of the remote branch that ours lacks. Those belong to none of them.
	_, defaultRemote, _ := m.Remotes.ListNames()
	upstream, _, _ := m.Store.GetRef(tracking.GetPrefix(defaultRemote) + branch)
	options.DryRun = true
	checker := m.newExclusionChecker(Exclusion{}, result.Previous, upstream)
	search := exclusionSearch{m, checker, result.Previous, heads, options, result.ListConflictingCommits()}
	candidates := selectExclusions(result.Result, heads)
	excludedCommits, hasChanges, err := search.findExclusions(ctx, candidates)
	if err != nil { // as when a resolution names an excluded head; the conflict is still the error to report
		excludedCommits = candidates
	}
	kept, excluded := search.splitHeads(excludedCommits)
	result.ConflictingBranches = collectNames(excluded)
	if hasChanges {
		result.MergeableBranchCount = len(kept)
	}
}

// findExclusions extends candidates until the other heads merge, and then removes the commits that
// have become unnecessary. hasChanges is false if ours already contains the other heads.
func (s *exclusionSearch) findExclusions(
	ctx context.Context, candidates []Hash,
) (excluded []Hash, hasChanges bool, err error) {
	if len(s.heads) > 1 {
		if err := s.checker.useRecentHistory(ctx, repo.CollectCommits(s.heads)); err != nil {
			return nil, false, err
		}
	}
	for additional := candidates; len(additional) > 0; {
		excluded = append(excluded, additional...)
		if additional, hasChanges, err = s.tryMerge(ctx, excluded); err != nil {
			return nil, false, err
		}
	}
	// A head that is merged after all can make an earlier exclusion unnecessary.
	for checkedCount := 0; checkedCount != len(excluded); {
		checkedCount = len(excluded)
		for _, commit := range excluded {
			fewer := slices.DeleteFunc(slices.Clone(excluded), func(other Hash) bool { return other == commit })
			if len(fewer) == len(excluded) {
				continue
			}
			if hasConflict, err := s.hasConflictAmongParticipants(ctx, commit, fewer); err == nil && hasConflict {
				continue
			}
			if fewer, err = s.deleteIndirectlyMerged(ctx, fewer); err != nil {
				return nil, false, err
			}
			additional, fewerHasChanges, err := s.tryMerge(ctx, fewer)
			if err != nil {
				return nil, false, err
			}
			if len(additional) == 0 {
				excluded, hasChanges = fewer, fewerHasChanges
			}
		}
	}
	return excluded, hasChanges, nil
}

// deleteIndirectlyMerged returns excludedCommits without the heads whose commits the other heads contain. Heads that
// have merged each other can only be kept together.
func (s *exclusionSearch) deleteIndirectlyMerged(ctx context.Context, excludedCommits []Hash) ([]Hash, error) {
	for {
		kept, excluded := s.splitHeads(excludedCommits)
		indirectMerges, err := s.checker.findIndirectMerges(ctx, kept, excluded)
		if err != nil || len(indirectMerges) == 0 {
			return excludedCommits, err
		}
		for _, indirect := range indirectMerges {
			excludedCommits = slices.DeleteFunc(excludedCommits, func(commit Hash) bool { return commit == indirect.excluded.Commit })
		}
	}
}

// hasConflictAmongParticipants reports whether commit conflicts in a dry run with just the participants that are not
// in excludedCommits. That is far quicker than one with every head.
func (s *exclusionSearch) hasConflictAmongParticipants(ctx context.Context, commit Hash, excludedCommits []Hash) (bool, error) {
	kept, _ := s.splitHeads(excludedCommits)
	kept = slices.DeleteFunc(kept, func(head repo.Ref) bool {
		return head.Commit != commit && !slices.Contains(s.participants, head.Commit)
	})
	computed, err := s.merger.Compute(ctx, s.ours, kept, s.options)
	return computed.Status == merge.StatusConflict, err
}

// tryMerge returns the additional commits to exclude, or none if the merge succeeds without excludedCommits.
func (s *exclusionSearch) tryMerge(
	ctx context.Context, excludedCommits []Hash,
) (additional []Hash, hasChanges bool, err error) {
	kept, excluded := s.splitHeads(excludedCommits)
	indirectMerges, err := s.checker.findIndirectMerges(ctx, kept, excluded)
	if err != nil {
		return nil, false, err
	}
	if len(indirectMerges) > 0 {
		return repo.CollectCommits(indirectMerges[0].containingHeads), false, nil
	}
	computed, err := s.merger.Compute(ctx, s.ours, kept, s.options)
	s.participants = append(s.participants, computed.ListConflictingCommits()...)
	return selectExclusions(computed, kept), computed.Status != merge.StatusUpToDate, err
}

// selectExclusions returns the heads to exclude from the merge computed. If its conflicts name none, that is all of
// heads, of which findExclusions then keeps as many as it can.
func selectExclusions(computed merge.Result, heads []repo.Ref) []Hash {
	if excluded := computed.SelectExclusions(); len(excluded) > 0 || computed.Status != merge.StatusConflict {
		return excluded
	}
	return repo.CollectCommits(heads)
}

func (s *exclusionSearch) splitHeads(excludedCommits []Hash) (kept, excluded []repo.Ref) {
	return splitRefs(s.heads, func(head repo.Ref) bool { return slices.Contains(excludedCommits, head.Commit) })
}
