package merge

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// This file decides the provenance check for one candidate key: for its whole value and, under a rule, for each cell, field or record.

// elementReader compares the values of one key by their elements.
type elementReader struct {
	findEdits editFinder
	// rule is nil if the key has none.
	rule *rules.Rule
	// err is the first error of findEdits, after which no values differ.
	err error
}

// findContents returns the content of each element of ref that differs in other, or nil if a rule cannot read those values.
func (r *elementReader) findContents(ctx context.Context, ref, other value.Ref) (contents map[string]string) {
	if ref == other || r.err != nil {
		return map[string]string{}
	}
	contents, r.err = r.findEdits(ctx, ref, other)
	return contents
}

// hasContent reports whether element has content in ref, and another one in other.
func (r *elementReader) hasContent(ctx context.Context, ref, other value.Ref, element, content string) bool {
	actual, isDifferent := r.findContents(ctx, ref, other)[element]
	return isDifferent && (actual == content || element != "" && r.rule.AreEqualContents(actual, content))
}

// replaces is hasContent for a write of ref over previous. If a rule cannot read previous, as for a new key, it compares with fallback.
func (r *elementReader) replaces(ctx context.Context, ref, previous, fallback value.Ref, element, content string) bool {
	if r.findContents(ctx, ref, previous) == nil {
		previous = fallback
	}
	return r.hasContent(ctx, ref, previous, element, content)
}

// takesUnwrittenValue reports whether the step of check gives an element of key a content that only a common commit has written. Without
// a rule that can read the values, contents may be nil, and the only element is the whole value.
func (m *merger) takesUnwrittenValue(ctx context.Context, folded *fold, check *stepCheck, key string, contents *contentMerger) (bool, error) {
	candidate, reader := check.candidates[key], &elementReader{findEdits: findWholeEdit}
	if contents != nil {
		reader.findEdits, reader.rule = contents.findEditedElements, contents.rule
		isUnreadable := func(ref value.Ref) bool { return reader.findContents(ctx, ref, candidate.base) == nil }
		if !isSentinel(candidate.sides[0]) && slices.ContainsFunc(candidate.sides[:], isUnreadable) {
			reader.findEdits = findWholeEdit
		}
	}
	var stepValues []value.Ref
	if isSentinel(candidate.sides[0]) {
		if stepValues, reader.err = m.cache.readStepValues(ctx, folded, []byte(key)); reader.err != nil {
			return false, reader.err
		} else if stepValues = stepValues[1 : 2*check.index]; hasContendedBase(stepValues) {
			return false, nil // No rule merges the key.
		}
	}
	isChecked := map[[2]string]bool{}
	for _, write := range candidate.writes {
		written := reader.findContents(ctx, write[1], write[0])
		if written == nil {
			written = reader.findContents(ctx, write[1], candidate.base)
		}
		for element, content := range written {
			if isChecked[[2]string{element, content}] {
				continue
			}
			isChecked[[2]string{element, content}] = true
			sides := candidate.sides
			if stepValues != nil { // the earlier heads contend
				sides[0] = reader.findLastEditor(ctx, stepValues, element)
			}
			for side, ref := range sides {
				if !reader.hasContent(ctx, ref, candidate.base, element, content) {
					continue
				} else if _, isContended := reader.findContents(ctx, sides[1-side], candidate.base)[element]; isContended {
					break
				}
				search := writeSearch{m, reader, key, element, content, candidate.base}
				if isWritten, err := search.hasOwnWrite(ctx, check.heads[side], check.heads[1-side]); !isWritten || err != nil {
					return err == nil, err
				}
			}
		}
	}
	return false, reader.err
}

// hasContendedBase reports whether a step of a fold changes a key against a base in conflict. versions is the key's first value, and then
// pairs of a base and a value.
func hasContendedBase(versions []value.Ref) bool {
	current := versions[0]
	for pair := range slices.Chunk(versions[1:], 2) {
		switch base, side := pair[0], pair[1]; {
		case side == base || side == current:
		case isSentinel(base):
			return true
		case base == current:
			current = side
		default:
			current = makeSentinel(1) // The key is contended, and equals no value.
		}
	}
	return false
}

// findLastEditor returns the value from which a fold of versions, as for hasContendedBase, has element.
func (r *elementReader) findLastEditor(ctx context.Context, versions []value.Ref, element string) value.Ref {
	for index := len(versions) - 1; index > 0; index -= 2 {
		contents := r.findContents(ctx, versions[index], versions[index-1])
		if _, isEdited := contents[element]; isEdited || contents == nil && !isSentinel(versions[index-1]) {
			return versions[index]
		}
	}
	return versions[0]
}

// writeSearch looks for a commit that has given content to element of key.
type writeSearch struct {
	merger *merger
	*elementReader
	key, element, content string
	// base is the key's value in the base tree, which has another content.
	base value.Ref
}

// hasOwnWrite reports whether such a run or merge is among the ancestors of heads that otherHeads lack.
func (s writeSearch) hasOwnWrite(ctx context.Context, heads, otherHeads []object.Hash) (bool, error) {
	own, err := s.merger.findOwnRuns(ctx, heads, otherHeads)
	if err != nil {
		return false, err
	}
	var roots []object.Hash
	for _, run := range own.runs {
		roots = append(roots, run.Side, run.Base)
	}
	refs, err := tree.GetInTrees(ctx, s.merger.cache.objects, roots, []byte(s.key))
	for pair := range slices.Chunk(refs, 2) {
		if s.replaces(ctx, pair[0], pair[1], s.base, s.element, s.content) {
			return true, nil
		}
	}
	isWritten := false
	for index := 0; index < len(own.merges) && !isWritten && err == nil; index++ {
		isWritten, err = s.isDecidedByMerge(ctx, own.merges[index])
	}
	return isWritten, cmp.Or(err, s.err)
}

// findOwnRuns memoizes the runs of the ancestors of heads that otherHeads lack.
func (m *merger) findOwnRuns(ctx context.Context, heads, otherHeads []object.Hash) (commitRuns, error) {
	name := [2]string{joinHashes(heads), joinHashes(otherHeads)}
	if own, found := m.ownRuns[name]; found {
		return own, nil
	}
	own, err := m.readRunsOfRange(ctx, graph.Range{Heads: heads, Others: otherHeads})
	if err == nil {
		m.ownRuns[name] = own
	}
	return own, err
}

// isDecidedByMerge reports whether the merge commit has the content, and either no parent has that, or a resolution has chosen it.
func (s writeSearch) isDecidedByMerge(ctx context.Context, commit object.Hash) (bool, error) {
	resolvedKeys, hasAppliedRule, isComplete := decodeRecord(s.merger.cache.commits[commit].MergeRecord)
	isResolved, parents := slices.Contains(resolvedKeys, s.key), s.merger.cache.commits[commit].Parents
	if isComplete && !hasAppliedRule && !isResolved {
		return false, nil
	} else if err := s.merger.cache.readCommits(ctx, parents); err != nil {
		return false, err
	}
	refs, err := s.merger.cache.readKeyOfMembers(ctx, append([]object.Hash{commit}, parents...), s.key)
	if err != nil {
		return false, err
	}
	sources := slices.DeleteFunc(slices.Clone(parents), func(parent object.Hash) bool {
		return s.replaces(ctx, refs[0], refs[1+slices.Index(parents, parent)], s.base, s.element, s.content)
	})
	if len(sources) == 0 || !isResolved {
		return len(sources) == 0, nil
	}
	// A record does not say which elements a resolution has chosen. Those are the ones that a parent would not have taken from a source.
	for index, parent := range parents {
		isTaken := slices.Contains(sources, parent)
		for next := 0; s.element != "" && next < len(sources) && !isTaken && err == nil; next++ {
			isTaken, err = s.isTakenWithoutResolution(ctx, commit, parent, sources[next], refs[1+index])
		}
		if !isTaken || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// isTakenWithoutResolution reports whether a merge of parent, which has the value ref, and source gives the element the content of source.
// Both are parents of commit, whose version selects their base.
func (s writeSearch) isTakenWithoutResolution(ctx context.Context, commit, parent, source object.Hash, ref value.Ref) (bool, error) {
	earlier := s.merger.earlierMergers[commit]
	if earlier == nil {
		earlier = newMerger(s.merger.cache.objects, object.Hash{}, nil, s.merger.options)
		earlier.cache, earlier.graph, earlier.indexedGraph, earlier.writeSets = s.merger.cache, s.merger.graph, s.merger.indexedGraph, s.merger.writeSets
		earlier.heads, earlier.isVersion2 = s.merger.cache.commits[commit].Parents, s.merger.cache.commits[commit].MergeRecord[0] == nestedVersion
		earlier.nested.editCache, s.merger.earlierMergers[commit] = s.merger.nested.editCache, earlier
	}
	base, err := earlier.readPairBase(ctx, parent, source, []byte(s.key))
	contents := s.findContents(ctx, ref, base)
	if _, isChanged := contents[s.element]; isChanged || contents == nil || err != nil {
		return false, err
	}
	return s.hasOwnWrite(ctx, []object.Hash{source}, []object.Hash{parent})
}

// isWrittenForAll is the provenance check of step 5. It reports whether each member of d, whose values of key are values, lacks a write that
// gives its content in result to each element in which that member differs. Under a rule that can read both values, only a run counts.
func (m *merger) isWrittenForAll(ctx context.Context, d *divergence, key string, findEdits editFinder, values []value.Ref, result value.Ref) (bool, error) {
	writes, err := m.listWrites(ctx, d, key)
	writes = d.combineWritesOfRuns(writes)
	for member := 0; member < len(values) && err == nil; member++ {
		ref, reader := values[member], &elementReader{findEdits: findEdits}
		if reader.findContents(ctx, result, ref) == nil {
			reader.findEdits = findWholeEdit
		}
		for element, content := range reader.findContents(ctx, result, ref) {
			if !slices.ContainsFunc(writes, func(write keyWrite) bool {
				return d.isLacking[write.commit][member] && (len(write.replaced) == 1 || element == "") &&
					reader.replaces(ctx, write.value, write.replaced[0], ref, element, content)
			}) {
				return false, reader.err
			}
		}
		err = reader.err
	}
	return err == nil, err
}
