package merge

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Version 2 of the algorithm gives a key the value of its current writes; docs/format/merge.md defines those. A write
// that every member of a set of commits contains is never current where the members differ. So only the commits that
// some member lacks are read, however long the history is.

// divergence holds the commits that some, but not all, of members contain.
type divergence struct {
	members []object.Hash
	// commits memoizes findDivergentRange.
	commits graph.Range
	// isLacking has, for each such commit, whether each member lacks it. It is nil until loadDivergence.
	isLacking map[object.Hash][]bool
	// runEnds has, for each such commit, the last commit of its run. A merge is its own.
	runEnds map[object.Hash]object.Hash
	// unindexed lists those of the commits whose writes may not be in nestedState.writes.
	unindexed []object.Hash
	// rules memoizes readCurrentRules, and folded mergeKey.
	rules  *rules.Set
	folded map[foldedKey]value.Ref
	// windows and hasAllWindows memoize findWindow.
	windows       []*window
	hasAllWindows bool
}

// nestedState holds the caches of a merge of version 2.
type nestedState struct {
	divergences map[string]*divergence
	// writes has, by key, the writes of the commits in isIndexed.
	writes    map[string][]keyWrite
	isIndexed map[object.Hash]bool
	// conflict is the value of a key that has no single current value.
	conflict value.Ref
	// resolvedKeys is nil, or has the keys of mayBeResolved.
	resolvedKeys *ResolvedKeys
	// ownChanges memoizes findOwnChanges.
	ownChanges map[string]*ownChanges
	editCache
}

func newNestedState(conflict value.Ref) nestedState {
	return nestedState{
		divergences: map[string]*divergence{}, writes: map[string][]keyWrite{}, isIndexed: map[object.Hash]bool{},
		conflict: conflict, ownChanges: map[string]*ownChanges{}, editCache: newEditCache(),
	}
}

// hasNestedStep reports whether the bases of one of steps are nested. Few bases are quicker to examine than many, and usually decide it.
func (m *merger) hasNestedStep(ctx context.Context, steps []step) (_ bool, err error) {
	steps = slices.DeleteFunc(slices.Clone(steps), func(outer step) bool { return len(outer.bases) < 2 })
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(len(a.bases), len(b.bases)) })
	for count := 1; len(steps) > 0 && err == nil; count *= 8 {
		isNested := make([]bool, min(count, len(steps)))
		err = m.runReads(ctx, len(isNested), func(_ context.Context, index int) (err error) {
			isNested[index], err = m.usesVersion2(ctx, steps[index].bases)
			return err
		})
		if steps = steps[len(isNested):]; slices.Contains(isNested, true) {
			return true, nil
		}
	}
	return false, err
}

// getIndexedGraph returns m.indexedGraph, which it creates at the first call.
func (m *merger) getIndexedGraph() *graph.Graph {
	if m.indexedGraph == nil {
		m.indexedGraph = m.graph.ForkInMemory()
	}
	return m.indexedGraph
}

// findDivergentRange returns the commits that some, but not all, of the members of d contain.
func (m *merger) findDivergentRange(ctx context.Context, d *divergence) (_ graph.Range, err error) {
	if d.commits.Heads != nil {
		return d.commits, nil
	}
	common := d.members[:1]
	for index := 1; index < len(d.members) && len(common) > 0 && err == nil; index++ {
		common, err = m.graph.FindMergeBasesOfSets(ctx, common, d.members[index:index+1])
	}
	if err == nil {
		d.commits = graph.Range{Heads: d.members, Others: common}
	}
	return d.commits, err
}

// readCommitsOfRange reads and returns the commits of r, parents first.
func (m *merger) readCommitsOfRange(ctx context.Context, r graph.Range) ([]object.Hash, error) {
	commits, err := m.getIndexedGraph().ListCommits(ctx, r)
	if err != nil {
		return nil, err
	}
	return commits, m.cache.readCommits(ctx, commits)
}

// mayBeResolved reports whether a merge that some head lacks may have resolved key.
func (m *merger) mayBeResolved(ctx context.Context, key string) (bool, error) {
	if m.nested.resolvedKeys == nil {
		divergent, err := m.findDivergentRange(ctx, m.getDivergence(m.heads))
		if err != nil {
			return false, err
		}
		commits, err := m.readCommitsOfRange(ctx, divergent)
		if err != nil {
			return false, err
		}
		m.nested.resolvedKeys = &ResolvedKeys{}
		for _, hash := range commits {
			if commit := m.cache.commits[hash]; len(commit.Parents) > 1 {
				m.nested.resolvedKeys.AddMerge(commit)
			}
		}
	}
	return m.nested.resolvedKeys.MayContain(key), nil
}

func listHeads(steps []step) (heads []object.Hash) {
	for _, step := range steps {
		heads = append(heads, step.head)
	}
	return heads
}

func joinHashes(hashes []object.Hash) string {
	var joined []byte
	for _, hash := range hashes {
		joined = append(joined, hash[:]...)
	}
	return string(joined)
}

// getDivergence requires that members were read, and are heads of the merge or their ancestors. The first listWrites loads its commits.
func (m *merger) getDivergence(members []object.Hash) *divergence {
	name := joinHashes(members)
	if m.nested.divergences[name] == nil {
		m.nested.divergences[name] = &divergence{members: members, folded: map[foldedKey]value.Ref{}}
	}
	return m.nested.divergences[name]
}

func (m *merger) loadDivergence(ctx context.Context, d *divergence) error {
	if d.isLacking != nil {
		return nil
	}
	divergent, err := m.findDivergentRange(ctx, d)
	if err != nil {
		return err
	}
	return m.loadCommitsOfRange(ctx, d, divergent)
}

// loadCommitsOfRange gives d the commits of r, whose heads are the members of d.
func (m *merger) loadCommitsOfRange(ctx context.Context, d *divergence, r graph.Range) error {
	commits, err := m.readCommitsOfRange(ctx, r)
	if err == nil {
		err = m.readWriteSets(ctx, commits)
	}
	if err != nil {
		return err
	}
	d.isLacking = map[object.Hash][]bool{}
	for _, commit := range commits {
		d.isLacking[commit] = slices.Repeat([]bool{true}, len(d.members))
	}
	for index, member := range d.members {
		if isLacking := d.isLacking[member]; isLacking != nil {
			isLacking[index] = false
		}
	}
	for _, commit := range slices.Backward(commits) {
		lacksChild := d.isLacking[commit]
		for _, parent := range m.cache.commits[commit].Parents {
			lacksParent := d.isLacking[parent]
			for index := range lacksParent {
				lacksParent[index] = lacksParent[index] && lacksChild[index]
			}
		}
	}
	d.runEnds = m.cache.findRunEnds(commits)
	for _, commit := range commits {
		if set := m.writeSets[commit]; set.hasAllKeys {
			d.unindexed = append(d.unindexed, commit)
		} else if !m.nested.isIndexed[commit] {
			m.nested.isIndexed[commit] = true
			for key, write := range set.writes {
				m.nested.writes[key] = append(m.nested.writes[key], write)
			}
		}
	}
	return nil
}

// findRunEnds returns divergence.runEnds for commits, which were read and are ordered parents first.
func (m *commitCache) findRunEnds(commits []object.Hash) map[object.Hash]object.Hash {
	runEnds, children := map[object.Hash]object.Hash{}, map[object.Hash][]object.Hash{}
	for _, commit := range slices.Backward(commits) {
		parents, next := m.commits[commit].Parents, children[commit]
		if runEnds[commit] = commit; len(parents) < 2 && len(next) == 1 && len(m.commits[next[0]].Parents) < 2 {
			runEnds[commit] = runEnds[next[0]]
		}
		for _, parent := range parents {
			children[parent] = append(children[parent], commit)
		}
	}
	return runEnds
}

// combineWritesOfRuns replaces the writes of each run, in a result of listWrites, by that run's net change, if it has one.
func (d *divergence) combineWritesOfRuns(writes []keyWrite) (combined []keyWrite) {
	indexes := map[object.Hash]int{}
	for _, write := range writes {
		if index, isFound := indexes[d.runEnds[write.commit]]; isFound {
			combined[index].value = write.value
		} else {
			indexes[d.runEnds[write.commit]], combined = len(combined), append(combined, write)
		}
	}
	return slices.DeleteFunc(combined, keyWrite.keepsParentValue)
}

// listWrites returns the writes of key in d, by generation and hash. A resolution that takes a parent's value is no write.
func (m *merger) listWrites(ctx context.Context, d *divergence, key string) (writes []keyWrite, _ error) {
	if err := m.loadDivergence(ctx, d); err != nil {
		return nil, err
	}
	for _, write := range m.nested.writes[key] {
		if d.isLacking[write.commit] != nil {
			writes = append(writes, write)
		}
	}
	for _, commit := range d.unindexed {
		refs, err := tree.GetInTrees(ctx, m.cache.objects, append([]object.Hash{m.cache.getTree(commit)}, m.cache.listParentTrees(commit)...), []byte(key))
		if err != nil {
			return nil, err
		}
		writes = append(writes, keyWrite{commit, refs[0], refs[1:]})
	}
	writes = slices.DeleteFunc(writes, keyWrite.keepsParentValue)
	slices.SortFunc(writes, func(a, b keyWrite) int { return m.cache.compareCommits(a.commit, b.commit) })
	return slices.CompactFunc(writes, func(a, b keyWrite) bool { return a.commit == b.commit }), nil
}

// findCurrentValue returns the value of key on which the members of d agree, or else that of its current writes, or else
// m.nested.conflict. values has the key's value in each member.
func (m *merger) findCurrentValue(ctx context.Context, d *divergence, key string, values []value.Ref) (value.Ref, error) {
	if areAllEqual(values) {
		return values[0], nil
	}
	writes, err := m.listWrites(ctx, d, key)
	current := m.nested.conflict
	for index, write := range writes {
		isCurrent := write.value != current
		for member, isLacking := range d.isLacking[write.commit] {
			isCurrent = isCurrent && (isLacking || values[member] == write.value)
		}
		for _, later := range writes[index+1:] {
			if isCurrent && later.value != write.value {
				isReplaced, err := m.indexedGraph.IsAncestor(ctx, write.commit, later.commit)
				if err != nil {
					return value.Ref{}, err
				}
				isCurrent = !isReplaced
			}
		}
		if isCurrent && current != m.nested.conflict {
			return m.nested.conflict, nil
		} else if isCurrent {
			current = write.value
		}
	}
	// Another value must be one that a write which the member lacks has replaced. Otherwise the member has chosen it.
	for member, ref := range values {
		if ref != current && !slices.ContainsFunc(writes, func(write keyWrite) bool {
			return d.isLacking[write.commit][member] && slices.Contains(write.replaced, ref)
		}) {
			return m.nested.conflict, err
		}
	}
	return current, err
}

// readKeyOfMembers returns the value of key in each of members.
func (m *commitCache) readKeyOfMembers(ctx context.Context, members []object.Hash, key string) ([]value.Ref, error) {
	return tree.GetInTrees(ctx, m.objects, sliceutil.Map(members, m.getTree), []byte(key))
}
