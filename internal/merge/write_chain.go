package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// chainLength is the number of older writes with which a sequence of recurring values must form a chain.
// docs/format/merge.md states it.
const chainLength = 6

// keyCommit identifies the value of a key in a commit.
type keyCommit struct {
	key    string
	commit object.Hash
}

// writeChain records that the writes of a key which heads contain, and one older write lacks, form a chain from that write.
type writeChain struct {
	heads     []object.Hash
	lastWrite object.Hash
}

// endsWriteChain reports whether writes, and the chainLength writes of key before them, each descend from the one
// before, and bases contain no other write that the oldest of those lacks. A key with fewer writes has them all checked.
//
// If all writes of a key form a chain, every fold gives its last write, whichever values recur: the base of a step
// has the same last write as one of the two sides.
func (m *merger) endsWriteChain(ctx context.Context, bases []object.Hash, key string, writes writeSequence) (bool, error) {
	oldest := writes[0].commit
	for range chainLength {
		previous, isKnown, err := m.findPreviousWrite(ctx, key, oldest)
		if err != nil || !isKnown {
			return false, err
		} else if previous.IsZero() {
			break
		}
		oldest = previous
	}
	chain, isFound := m.writeChains[keyCommit{key, oldest}]
	if !isFound {
		chain = writeChain{[]object.Hash{oldest}, oldest}
	}
	bases = slices.DeleteFunc(slices.Clone(bases), func(base object.Hash) bool { return slices.Contains(chain.heads, base) })
	if len(bases) == 0 {
		return true, nil
	}
	commits, _, err := m.indexedGraph.ListNew(ctx, bases, chain.heads)
	if err != nil || len(commits) > (len(writes)+chainLength)*commitsPerFold*int(m.foldCount) {
		return false, err
	}
	if err := m.readWriteSets(ctx, commits); err != nil {
		return false, err
	}
	for _, commit := range commits { // parents first
		if m.writeSets[commit].hasAllKeys {
			return false, nil
		} else if _, isWrite := m.writeSets[commit].writes[key]; !isWrite {
			continue
		}
		if isAncestor, err := m.indexedGraph.IsAncestor(ctx, chain.lastWrite, commit); err != nil || !isAncestor {
			return false, err
		}
		chain.lastWrite = commit
	}
	m.writeChains[keyCommit{key, oldest}] = writeChain{append(chain.heads, bases...), chain.lastWrite}
	return true, nil
}

// findPreviousWrite returns an earlier write of the value that the commit write has replaced, following the first parent with that
// value. It is zero if there is none. One call visits commitsPerFold commits, and the next continues from there.
func (m *merger) findPreviousWrite(ctx context.Context, key string, write object.Hash) (_ object.Hash, isKnown bool, _ error) {
	start := keyCommit{key, write}
	current, isStarted := m.previousWrites[start]
	if parents := m.commits[write].Parents; !isStarted && len(parents) > 0 {
		current = parents[0]
	}
	for range commitsPerFold {
		if m.previousWrites[start] = current; current.IsZero() {
			return current, true, nil
		}
		if err := m.readWriteSets(ctx, []object.Hash{current}); err != nil || m.writeSets[current].hasAllKeys {
			return current, false, err
		}
		if _, isWrite := m.writeSets[current].writes[key]; isWrite {
			return current, true, nil
		}
		parents, index := m.commits[current].Parents, 0
		if len(parents) > 1 {
			roots := []object.Hash{m.getTree(current)}
			for _, parent := range parents {
				roots = append(roots, m.getTree(parent))
			}
			refs, err := tree.GetInTrees(ctx, m.objects, roots, []byte(key))
			if index = slices.Index(refs[1:], refs[0]); err != nil || index < 0 {
				return current, false, err
			}
		}
		if current = (object.Hash{}); len(parents) > 0 {
			current = parents[index]
		}
	}
	return current, false, nil
}
