package merge

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Version 2 of the algorithm gives a key the value of its current writes; docs/format/merge.md defines those. A write
// that every member of a set of commits contains is never current where the members differ. So only the commits that
// some member lacks are read, however long the history is.

// divergence holds the commits that some, but not all, of members contain.
type divergence struct {
	members []object.Hash
	// isLacking has, for each such commit, whether each member lacks it.
	isLacking map[object.Hash][]bool
	// unindexed lists those of the commits whose writes are not in nestedState.writes.
	unindexed []object.Hash
	// cursors has, while keys are visited in order, the diff of each of unindexed against its first parent.
	cursors []diffCursor
	// steps is nil until foldKey plans the merge of members, and folded memoizes mergeKey.
	steps  []step
	folded map[foldedKey]value.Ref
}

// nestedState holds the caches of a merge of version 2.
type nestedState struct {
	divergences map[string]*divergence
	// writes has, by key, the writes of the commits in isIndexed.
	writes    map[string][]keyWrite
	isIndexed map[object.Hash]bool
	// conflict is the value of a key that has no single current value.
	conflict value.Ref
	// isResolved has the keys of findResolvedKeys, and mayAllBeResolved is set if a record does not list its keys.
	isResolved       map[string]bool
	mayAllBeResolved bool
	editCache
}

// selectVersion sets m.nested if the options allow version 2, and the bases of one of steps are nested: a step of their
// own merge has several bases.
func (m *merger) selectVersion(ctx context.Context, steps []step) error {
	hasSeveralBases := func(candidate step) bool { return len(candidate.bases) > 1 }
	for _, outer := range steps {
		if !m.options.AllowsVersion2 || !hasSeveralBases(outer) {
			continue
		}
		inner, err := m.planSteps(ctx, outer.bases)
		if err != nil {
			return err
		} else if slices.ContainsFunc(inner, hasSeveralBases) {
			m.indexedGraph = m.graph.Fork(m.objects)
			m.nested = &nestedState{
				divergences: map[string]*divergence{}, writes: map[string][]keyWrite{}, isIndexed: map[object.Hash]bool{},
				conflict: m.newSentinel(), isResolved: map[string]bool{}, editCache: newEditCache(),
			}
			return m.findResolvedKeys(ctx, steps)
		}
	}
	return nil
}

// findResolvedKeys reads the resolutions of the merges that some head of steps lacks.
func (m *merger) findResolvedKeys(ctx context.Context, steps []step) error {
	// ListNew is exact only for indexed commits, and no result may depend on what this clone has indexed.
	heads := listHeads(steps)
	common, err := heads[:1], m.indexedGraph.Add(ctx, heads...)
	for index := 1; index < len(heads) && len(common) > 0 && err == nil; index++ {
		common, err = m.indexedGraph.FindMergeBasesOfSets(ctx, common, heads[index:index+1])
	}
	var commits []object.Hash
	if err == nil {
		commits, _, err = m.indexedGraph.ListNew(ctx, heads, common)
	}
	if err == nil {
		err = m.readCommits(ctx, commits)
	}
	if err != nil {
		return err
	}
	for _, hash := range commits {
		if commit := m.commits[hash]; len(commit.Parents) > 1 {
			keys, _, isComplete := decodeRecord(commit.MergeRecord)
			m.nested.mayAllBeResolved = m.nested.mayAllBeResolved || !isComplete
			for _, key := range keys {
				m.nested.isResolved[key] = true
			}
		}
	}
	return nil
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

// findDivergence requires that members were read, and are heads of the merge or their ancestors.
func (m *merger) findDivergence(ctx context.Context, members []object.Hash) (*divergence, error) {
	if found := m.nested.divergences[joinHashes(members)]; found != nil {
		return found, nil
	}
	d := &divergence{members: members, isLacking: map[object.Hash][]bool{}, folded: map[foldedKey]value.Ref{}}
	var commits []object.Hash
	for index := range members {
		lacking, _, err := m.indexedGraph.ListNew(ctx, members, members[index:index+1])
		if err != nil {
			return nil, err
		}
		for _, commit := range lacking {
			if d.isLacking[commit] == nil {
				d.isLacking[commit], commits = make([]bool, len(members)), append(commits, commit)
			}
			d.isLacking[commit][index] = true
		}
	}
	if err := m.readWriteSets(ctx, commits); err != nil {
		return nil, err
	}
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
	m.nested.divergences[joinHashes(members)] = d
	return d, nil
}

// listWrites returns the writes of key in d, by generation and hash. A resolution that takes a parent's value is no write.
func (m *merger) listWrites(ctx context.Context, d *divergence, key string) (writes []keyWrite, _ error) {
	for _, write := range m.nested.writes[key] {
		if d.isLacking[write.commit] != nil {
			writes = append(writes, write)
		}
	}
	keyBytes := []byte(key)
	for index, commit := range d.unindexed {
		if d.cursors != nil {
			change, found, err := d.cursors[index].seekKey(keyBytes)
			if err != nil {
				return nil, err
			} else if !found {
				continue
			} else if len(m.commits[commit].Parents) < 2 {
				writes = append(writes, keyWrite{commit, change.New, []value.Ref{change.Old}})
				continue
			}
		}
		refs, err := tree.GetInTrees(ctx, m.objects, append([]object.Hash{m.getTree(commit)}, m.listParentTrees(commit)...), keyBytes)
		if err != nil {
			return nil, err
		}
		writes = append(writes, keyWrite{commit, refs[0], refs[1:]})
	}
	writes = slices.DeleteFunc(writes, func(write keyWrite) bool { return slices.Contains(write.replaced, write.value) })
	slices.SortFunc(writes, func(a, b keyWrite) int {
		return cmp.Or(cmp.Compare(m.commits[a.commit].Generation, m.commits[b.commit].Generation), a.commit.Compare(b.commit))
	})
	return writes, nil
}

// findCurrentValue returns the value of key on which the members of d agree, or else that of its current writes, or else
// m.nested.conflict. values has the key's value in each member.
func (m *merger) findCurrentValue(ctx context.Context, d *divergence, key string, values []value.Ref) (value.Ref, error) {
	if !slices.ContainsFunc(values, func(ref value.Ref) bool { return ref != values[0] }) {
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
func (m *merger) readKeyOfMembers(ctx context.Context, members []object.Hash, key string) ([]value.Ref, error) {
	roots := make([]object.Hash, len(members))
	for index, member := range members {
		roots[index] = m.getTree(member)
	}
	return tree.GetInTrees(ctx, m.objects, roots, []byte(key))
}
