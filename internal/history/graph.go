package history

import (
	"math/big"
	"math/bits"
	"slices"
)

// commitGraph answers ancestry queries for the commits in a record's logs.
type commitGraph struct {
	// commits is ordered parents first.
	commits []Commit
	indexes map[string]int
	// ancestors holds, for each commit, a bit set of the indexes of its ancestors and itself.
	ancestors []*big.Int
	// merges has the bit of each merge commit set.
	merges big.Int
	// incomplete lists the commits with a parent that is in no log.
	incomplete []string
}

func newCommitGraph(operations []*Operation) *commitGraph {
	pending := map[string]Commit{}
	var hashes []string
	for _, operation := range operations {
		for _, commit := range operation.Commits {
			pending[commit.Hash] = commit
			hashes = append(hashes, commit.Hash)
		}
	}
	graph := &commitGraph{indexes: map[string]int{}}
	for _, hash := range hashes {
		graph.addCommit(hash, pending)
	}
	return graph
}

func (g *commitGraph) addCommit(hash string, pending map[string]Commit) {
	commit, found := pending[hash]
	if !found {
		return
	}
	delete(pending, hash)
	ancestors := new(big.Int)
	for _, parent := range commit.Parents {
		g.addCommit(parent, pending)
		if !g.contains(parent) {
			g.incomplete = append(g.incomplete, hash)
		}
		ancestors.Or(ancestors, g.getAncestors(parent))
	}
	if len(commit.Parents) > 1 {
		g.merges.SetBit(&g.merges, len(g.commits), 1)
	}
	g.indexes[hash] = len(g.commits)
	g.ancestors = append(g.ancestors, ancestors.SetBit(ancestors, len(g.commits), 1))
	g.commits = append(g.commits, commit)
}

func (g *commitGraph) contains(hash string) bool {
	_, found := g.indexes[hash]
	return found
}

// getAncestors returns a set that the caller must not modify. It is empty for an unknown commit.
func (g *commitGraph) getAncestors(hash string) *big.Int {
	if index, found := g.indexes[hash]; found {
		return g.ancestors[index]
	}
	return new(big.Int)
}

// isAncestor is true for equal commits. The empty hash is an absent branch, and precedes every commit.
func (g *commitGraph) isAncestor(ancestor, descendant string) bool {
	index, found := g.indexes[ancestor]
	return ancestor == "" || ancestor == descendant || found && g.getAncestors(descendant).Bit(index) == 1
}

// isAncestorOfAny reports whether one of heads contains commit.
func (g *commitGraph) isAncestorOfAny(commit string, heads []string) bool {
	return slices.ContainsFunc(heads, func(head string) bool { return g.isAncestor(commit, head) })
}

func (g *commitGraph) haveDiverged(first, second string) bool {
	return !g.isAncestor(first, second) && !g.isAncestor(second, first)
}

// hasOtherMerge reports whether head lacks some merge of its own ancestors, which a sync may have published.
func (g *commitGraph) hasOtherMerge(head string) bool {
	isOutside := func(hash string) bool { return !g.isAncestor(hash, head) }
	return slices.ContainsFunc(g.commits, func(commit Commit) bool {
		return len(commit.Parents) > 1 && isOutside(commit.Hash) && !slices.ContainsFunc(commit.Parents, isOutside)
	})
}

// countCommitsAfter returns the number of commits in head that base lacks.
func (g *commitGraph) countCommitsAfter(base, head string) (commitCount int) {
	for _, word := range new(big.Int).AndNot(g.getAncestors(head), g.getAncestors(base)).Bits() {
		commitCount += bits.OnesCount(uint(word))
	}
	return commitCount
}
