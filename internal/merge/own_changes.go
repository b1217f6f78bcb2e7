package merge

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// The bases of a daily merge differ in all keys of a day or two, and each lab has other bases. Merging those for each step would
// cost the number of labs times the keys of the whole fleet. Version 2 instead takes one side's tree and undoes that side's own
// commits, so a step costs what its head has changed. Only the keys that cannot be undone, or that the other side has changed too,
// are merged from the bases.

// maxBaseValueCount bounds the values of bases that are in memory at once.
const maxBaseValueCount = 1 << 18

// commitRuns describes a set of commits.
type commitRuns struct {
	// runs has the trees before and after each unbranched sequence of ordinary commits, in the order of their last commits.
	runs   []tree.RootPair
	merges []object.Hash
}

// ownChanges describes the commits of one side of a step that the other side lacks.
type ownChanges struct {
	commitRuns
	head object.Hash
	// isSegmented has the keys of which buildNestedBase has merged the manifest or a segment from the bases.
	isSegmented map[string]bool
}

// findOwnChanges returns those of the head of current, or of the only one of earlierHeads if that has fewer own commits.
func (m *merger) findOwnChanges(ctx context.Context, current step, earlierHeads []object.Hash) (*ownChanges, error) {
	name := joinHashes(append([]object.Hash{current.head}, earlierHeads...))
	if own := m.nested.ownChanges[name]; own != nil {
		return own, nil
	}
	side, err := selectOwnSide(ctx, m.getIndexedGraph(), current, earlierHeads)
	if err != nil {
		return nil, err
	}
	runs, err := m.readRunsOfRange(ctx, side)
	if err == nil {
		m.nested.ownChanges[name] = &ownChanges{runs, side.Heads[0], map[string]bool{}}
	}
	return m.nested.ownChanges[name], err
}

func (m *merger) readRunsOfRange(ctx context.Context, commits graph.Range) (commitRuns, error) {
	lists, err := m.getIndexedGraph().ListRuns(ctx, []graph.Range{commits}, nil)
	if err != nil {
		return commitRuns{}, err
	}
	runs, err := m.cache.readRuns(ctx, lists)
	return runs[0], err
}

// readRuns reads, in one batch, the ends of the runs in lists.
func (m *commitCache) readRuns(ctx context.Context, lists [][]ancestry.Run) ([]commitRuns, error) {
	var needed []object.Hash
	for _, run := range slices.Concat(lists...) {
		needed = append(needed, run.Parent, run.Last)
	}
	grouped, err := make([]commitRuns, len(lists)), m.readCommits(ctx, needed)
	for index := 0; index < len(lists) && err == nil; index++ {
		for _, run := range slices.SortedFunc(slices.Values(lists[index]), func(a, b ancestry.Run) int { return m.compareCommits(a.Last, b.Last) }) {
			if run.IsMerge {
				grouped[index].merges = append(grouped[index].merges, run.Last)
			} else {
				grouped[index].runs = append(grouped[index].runs, tree.RootPair{Base: m.getTree(run.Parent), Side: m.getTree(run.Last)})
			}
		}
	}
	return grouped, err
}

// selectOwnSide returns the commits of findOwnChanges. It does not count a far longer side, which may be a fleet's history.
func selectOwnSide(ctx context.Context, history *graph.Graph, current step, earlierHeads []object.Hash) (graph.Range, error) {
	sides := []graph.Range{{Heads: []object.Hash{current.head}, Others: current.bases}, {Heads: earlierHeads, Others: current.bases}}
	if len(earlierHeads) != 1 {
		return sides[0], nil
	}
	return selectSmallestRange(ctx, history, sides)
}

// selectSmallestRange returns the first of ranges with the fewest commits.
func selectSmallestRange(ctx context.Context, history *graph.Graph, ranges []graph.Range) (graph.Range, error) {
	counts := make([]int, len(ranges))
	for limit := 128; ; limit *= 4 {
		err := runOnWorkers(context.WithoutCancel(ctx), len(ranges), len(ranges), func(_ context.Context, index int) (err error) {
			counts[index], err = history.CountCommits(ctx, ranges[index], limit)
			return err
		})
		if count := slices.Min(counts); count <= limit || err != nil {
			return ranges[slices.Index(counts, count)], err
		}
	}
}

// readRunsOfSteps sets m.commonChanges, and in version 2 memoizes findOwnChanges, for all of steps together.
func (m *merger) readRunsOfSteps(ctx context.Context, steps []step) error {
	var ownIndexes, commonIndexes []int
	for index, current := range steps {
		if m.isVersion2 && len(current.bases) > 0 {
			ownIndexes = append(ownIndexes, index)
		}
		if len(current.bases) > 1 {
			commonIndexes = append(commonIndexes, index)
		}
	}
	if len(ownIndexes)+len(commonIndexes) == 0 {
		return nil
	}
	history := m.getIndexedGraph()
	listRuns := func(indexes []int, descendants []object.Hash, selectRange func(index int) (graph.Range, error)) ([]graph.Range, [][]ancestry.Run, error) {
		ranges := make([]graph.Range, len(indexes))
		err := m.runReads(ctx, len(indexes), func(_ context.Context, number int) (err error) {
			ranges[number], err = selectRange(indexes[number])
			return err
		})
		if err != nil || len(ranges) == 0 {
			return nil, nil, err
		}
		lists, err := history.ListRuns(ctx, ranges, descendants)
		return ranges, lists, err
	}
	var ownRanges []graph.Range
	var ownLists [][]ancestry.Run
	var group errgroup.Group
	group.Go(func() (err error) {
		ownRanges, ownLists, err = listRuns(ownIndexes, nil, func(index int) (graph.Range, error) {
			return selectOwnSide(ctx, history, steps[index], listHeads(steps[:index]))
		})
		return err
	})
	commonRanges, commonLists, err := listRuns(commonIndexes, m.heads, func(index int) (graph.Range, error) {
		return m.selectReference(ctx, steps[index].bases)
	})
	if err := cmp.Or(group.Wait(), err); err != nil {
		return err
	}
	runs, err := m.cache.readRuns(ctx, slices.Concat(ownLists, commonLists))
	for number, index := range ownIndexes {
		name := joinHashes(append([]object.Hash{steps[index].head}, listHeads(steps[:index])...))
		m.nested.ownChanges[name] = &ownChanges{runs[number], ownRanges[number].Heads[0], map[string]bool{}}
	}
	for number, index := range commonIndexes {
		m.commonChanges[index] = commonChanges{runs[len(ownLists)+number], commonRanges[number].Others[0]}
	}
	return err
}

// compareCommits orders commits that were read by generation and hash.
func (m *commitCache) compareCommits(a, b object.Hash) int {
	return cmp.Or(cmp.Compare(m.commits[a].Generation, m.commits[b].Generation), a.Compare(b))
}

// reverseRuns returns the changes that undo own.runs.
func (own *ownChanges) reverseRuns() (reversed []tree.RootPair) {
	for _, run := range slices.Backward(own.runs) {
		reversed = append(reversed, tree.RootPair{Base: run.Side, Side: run.Base})
	}
	return reversed
}

// buildNestedBase is getBaseTree for version 2.
func (m *merger) buildNestedBase(ctx context.Context, current step, earlierHeads []object.Hash, left object.Hash) (object.Hash, error) {
	own, err := m.findOwnChanges(ctx, current, earlierHeads)
	if err == nil {
		err = m.readWriteSets(ctx, own.merges)
	}
	if err != nil {
		return object.Hash{}, err
	}
	otherTree := left
	if own.head != current.head {
		otherTree = m.cache.getTree(current.head)
	}
	objects := newScratch(m.cache.objects) // the intermediate trees end with this call
	root, irregularChanges, err := m.applyRuns(ctx, objects, m.cache.getTree(own.head), own.reverseRuns())
	if err != nil {
		return object.Hash{}, err
	}
	_, contendedChanges, err := m.applyRuns(ctx, objects, otherTree, own.runs)
	if err != nil {
		return object.Hash{}, err
	}
	sides := []object.Hash{otherTree, m.cache.getTree(own.head)}
	for _, changes := range append(m.listChangesOfMerges(ctx, own.merges), irregularChanges, contendedChanges) {
		for batch, err := range pipeline.Group(changes, maxBaseValueCount/int64(len(current.bases))+1, pipeline.CountOne) {
			var entries []tree.Entry
			keys := listChangedKeys(batch)
			if err == nil {
				err = m.cache.addSegmentedKeys(ctx, own.isSegmented, sides, keys)
			}
			if err == nil {
				entries, err = m.mergeBaseKeys(ctx, current.bases, keys)
			}
			if err == nil {
				err = m.exposeWrites(ctx, entries, own, otherTree)
			}
			if err == nil {
				root, err = applyEntries(ctx, objects, root, entries)
			}
			if err != nil {
				return object.Hash{}, err
			}
		}
	}
	return root, objects.storeTree(ctx, root)
}

// computeNestedBaseValue is buildNestedBase for one key and one earlier head. It fails to compute it if an own merge does not list its writes.
func (m *merger) computeNestedBaseValue(ctx context.Context, current step, otherHead object.Hash, key []byte) (_ value.Ref, isComputed bool, _ error) {
	own, err := m.findOwnChanges(ctx, current, []object.Hash{otherHead})
	if err == nil {
		err = m.readWriteSets(ctx, own.merges)
	}
	if err != nil || slices.ContainsFunc(own.merges, func(commit object.Hash) bool { return m.writeSets[commit].hasAllKeys }) {
		return value.Ref{}, false, err
	} else if own.head != current.head {
		otherHead = current.head
	}
	roots := []object.Hash{m.cache.getTree(otherHead), m.cache.getTree(own.head)}
	for _, run := range own.runs {
		roots = append(roots, run.Base, run.Side)
	}
	refs, err := tree.GetInTrees(ctx, m.cache.objects, roots, key)
	if err != nil {
		return value.Ref{}, false, err
	}
	isRegular := !slices.ContainsFunc(own.merges, func(commit object.Hash) bool { return !m.writeSets[commit].writes[string(key)].commit.IsZero() })
	replayed, isChanged := refs[0], false
	for run := range slices.Chunk(refs[2:], 2) {
		if run[0] != run[1] {
			isRegular, replayed, isChanged = isRegular && run[0] == replayed, run[1], true
		}
	}
	if isRegular && !isChanged {
		return refs[1], true, nil
	} else if isRegular && replayed == refs[1] {
		return refs[0], true, nil
	}
	entries, err := m.mergeBaseKeys(ctx, current.bases, []string{string(key)})
	if err == nil {
		err = m.exposeWrites(ctx, entries, own, roots[0])
	}
	return entries[0].Value, true, err
}

// exposeWrites replaces a value of entries by a conflict if the own side has it from its last run that changes the key, and the
// other side has another. That write would otherwise look like no change.
func (m *merger) exposeWrites(ctx context.Context, entries []tree.Entry, own *ownChanges, otherTree object.Hash) error {
	var keys []string
	for _, entry := range entries {
		keys = append(keys, string(entry.Key))
	}
	values, err := m.cache.readValues(ctx, []object.Hash{m.cache.getTree(own.head), otherTree}, keys)
	for index := 0; index < len(keys) && err == nil; index++ {
		entry := &entries[index]
		for run := len(own.runs) - 1; run >= 0 && entry.Value == values[0][keys[index]] && entry.Value != values[1][keys[index]]; run-- {
			refs, err := tree.GetInTrees(ctx, m.cache.objects, []object.Hash{own.runs[run].Base, own.runs[run].Side}, entry.Key)
			if err != nil {
				return err
			} else if refs[0] != refs[1] {
				if refs[1] == entry.Value {
					entry.Value = m.nested.conflict
				}
				break
			}
		}
	}
	return err
}

// addSegmentedKeys sets isSegmented for the owner of each segment among keys, and for each that may have a manifest in one of roots.
func (m *commitCache) addSegmentedKeys(ctx context.Context, isSegmented map[string]bool, roots []object.Hash, keys []string) error {
	for _, key := range keys {
		if owner, isSegment := segment.CutKey(key); isSegment {
			isSegmented[owner] = true
		}
	}
	manifests, err := tree.FindKeysInTrees(ctx, m.objects, roots, keys, func(_ string, ref value.Ref) bool { return ref.Size == segment.ManifestSize })
	maps.Copy(isSegmented, manifests)
	return err
}

// applyRuns applies the change of each of runs to the tree start. mismatches yields the keys that did not have the value which a run replaces.
func (m *merger) applyRuns(
	ctx context.Context, objects object.ReadWriter, start object.Hash, runs []tree.RootPair,
) (root object.Hash, mismatches iter.Seq2[tree.Change, error], err error) {
	var hasMismatch atomic.Bool
	root = start
	for index := 0; index < len(runs) && err == nil; index++ {
		root, err = tree.Patch(ctx, objects, runs[index].Base, root, runs[index].Side, func([]byte, value.Ref, value.Ref, value.Ref) (value.Ref, error) {
			hasMismatch.Store(true)
			return m.nested.conflict, nil
		})
	}
	end := start
	if hasMismatch.Load() {
		end = root
	}
	return root, func(yield func(tree.Change, error) bool) {
		for change, err := range tree.Diff(ctx, objects, start, end, nil) {
			if (err != nil || change.New == m.nested.conflict) && !yield(change, err) {
				return
			}
		}
	}, err
}

// listChangesOfMerges returns sorted sequences with the keys that merges write or resolve. m.writeSets must have merges.
func (m *merger) listChangesOfMerges(ctx context.Context, merges []object.Hash) (sequences []iter.Seq2[tree.Change, error]) {
	isListed := map[string]bool{}
	for _, commit := range merges {
		for key := range m.writeSets[commit].writes {
			isListed[key] = true
		}
		if !m.writeSets[commit].hasAllKeys {
			continue
		}
		resolvedKeys, _, isComplete := decodeRecord(m.cache.commits[commit].MergeRecord)
		for _, key := range resolvedKeys {
			isListed[key] = true
		}
		if isComplete {
			sequences = append(sequences, m.cache.listNewValues(ctx, commit))
			continue
		}
		for _, parentTree := range m.cache.listParentTrees(commit) { // a resolution can give a key the value of any parent
			sequences = append(sequences, tree.Diff(ctx, m.cache.objects, parentTree, m.cache.getTree(commit), nil))
		}
	}
	return append(sequences, func(yield func(tree.Change, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(isListed)) {
			if !yield(tree.Change{Key: []byte(key)}, nil) {
				return
			}
		}
	})
}
