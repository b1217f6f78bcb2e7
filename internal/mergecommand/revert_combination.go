package mergecommand

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/repo"
)

// valueChange is a change of one key by the selected commits from index oldest to index newest.
type valueChange struct {
	old, new       storedValue
	oldest, newest int
}

// changeCombiner combines the changes that the selected commits make to one key.
type changeCombiner struct {
	graph *graph.Graph
	// commits lists children first, and has no merge.
	commits []repo.Commit
	// branchRanks has the result of rankByBranch for commits.
	branchRanks []int
	// isAncestorByPair caches the queries by the indexes of the ancestor and the descendant.
	isAncestorByPair map[[2]int]bool
}

func newChangeCombiner(history *graph.Graph, commits []repo.Commit) *changeCombiner {
	return &changeCombiner{graph: history, commits: commits, branchRanks: rankByBranch(commits), isAncestorByPair: map[[2]int]bool{}}
}

// combineChanges takes the change of each commit, children first. A combined change hides its intermediate values, on which a concurrent
// change may build. So changes are combined only if the results all start from one value, or lie on one line of history.
func (c *changeCombiner) combineChanges(ctx context.Context, changes []valueChange) ([]valueChange, error) {
	combined := combineConsecutiveChanges(changes)
	if haveSameOldValue(combined) {
		return combined, nil
	}
	compareRanks := func(a, b valueChange) int { return cmp.Compare(c.branchRanks[a.newest], c.branchRanks[b.newest]) }
	if byBranch := combineConsecutiveChanges(slices.SortedFunc(slices.Values(changes), compareRanks)); haveSameOldValue(byBranch) {
		return byBranch, nil
	} else if len(combined) == len(changes) {
		return changes, nil
	}
	for index, earlier := range combined[1:] {
		if isLinear, err := c.isAncestor(ctx, earlier.newest, combined[index].oldest); !isLinear || err != nil {
			return changes, err
		}
	}
	return combined, nil
}

// areConcurrent reports whether changes, which has one for each commit, children first, is not on one line of history. It needs no
// query for a change of a child of the previous commit, nor if each change starts from the previous result and has a new one.
func (c *changeCombiner) areConcurrent(ctx context.Context, changes []valueChange) (bool, error) {
	isSeen := map[Hash]bool{changes[0].new.Hash: true}
	for _, change := range changes {
		isSeen[change.old.Hash] = true
	}
	if len(isSeen) > len(changes) && len(combineConsecutiveChanges(changes)) == 1 {
		return false, nil
	}
	for index, earlier := range changes[1:] {
		if later := changes[index].oldest; cmp.Or(c.commits[later].Parents...) != c.commits[earlier.newest].Hash {
			if isLinear, err := c.isAncestor(ctx, earlier.newest, later); !isLinear || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

func (c *changeCombiner) isAncestor(ctx context.Context, ancestor, descendant int) (_ bool, err error) {
	pair := [2]int{ancestor, descendant}
	if _, isCached := c.isAncestorByPair[pair]; !isCached {
		c.isAncestorByPair[pair], err = c.graph.IsAncestor(ctx, c.commits[ancestor].Hash, c.commits[descendant].Hash)
	}
	return c.isAncestorByPair[pair], err
}

// combineConsecutiveChanges combines each of changes with the previous one, if that starts from its new value.
func combineConsecutiveChanges(changes []valueChange) (combined []valueChange) {
	for _, change := range changes {
		if last := len(combined) - 1; last >= 0 && combined[last].old.Ref == change.new.Ref {
			combined[last].old, combined[last].oldest = change.old, change.oldest
		} else {
			combined = append(combined, change)
		}
	}
	return combined
}

func haveSameOldValue(changes []valueChange) bool {
	return !slices.ContainsFunc(changes, func(change valueChange) bool { return change.old.Ref != changes[0].old.Ref })
}

// rankByBranch returns the position of each of commits in an order in which each directly follows its listed children and theirs.
// The log alternates between concurrent branches instead. Both orders have children first, because a commit moves only towards its parent.
func rankByBranch(commits []repo.Commit) []int {
	isListed, children := map[Hash]bool{}, map[Hash][]int{}
	for _, commit := range commits {
		isListed[commit.Hash] = true
	}
	var stack []int
	for index, commit := range commits {
		if parent := cmp.Or(commit.Parents...); isListed[parent] {
			children[parent] = append(children[parent], index)
		} else {
			stack = append(stack, index)
		}
	}
	ranks := make([]int, len(commits))
	for rank := len(commits) - 1; len(stack) > 0; rank-- {
		index := stack[len(stack)-1]
		ranks[index], stack = rank, append(stack[:len(stack)-1], children[commits[index].Hash]...)
	}
	return ranks
}
