package merge

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// This file decides the provenance check for one candidate key: for its whole value and, under a rule, for each cell, field or record.

// elementReader compares the values of one key by their elements.
type elementReader struct {
	findEdits editFinder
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
	return isDifferent && actual == content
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
		reader.findEdits = contents.findEditedElements
		isUnreadable := func(ref value.Ref) bool { return reader.findContents(ctx, ref, candidate.base) == nil }
		if !isSentinel(candidate.sides[0]) && slices.ContainsFunc(candidate.sides[:], isUnreadable) {
			reader.findEdits = findWholeEdit
		}
	}
	var earlier []value.Ref // the first head's value, and then the base and the value of each earlier step
	if isSentinel(candidate.sides[0]) {
		roots := []object.Hash{folded.firstTree}
		for _, pair := range folded.trees[:check.index-1] {
			roots = append(roots, pair.Base, pair.Side)
		}
		if earlier, reader.err = tree.GetInTrees(ctx, m.objects, roots, []byte(key)); reader.err != nil {
			return false, reader.err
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
			if earlier != nil {
				sides[0] = reader.findLastEditor(ctx, earlier, element)
			}
			for side, ref := range sides {
				if !reader.hasContent(ctx, ref, candidate.base, element, content) {
					continue
				} else if _, isContended := reader.findContents(ctx, sides[1-side], candidate.base)[element]; isContended {
					break
				}
				if isWritten, err := m.hasOwnWrite(ctx, check, side, key, reader, element, content); !isWritten || err != nil {
					return err == nil, err
				}
			}
		}
	}
	return false, reader.err
}

// findLastEditor returns the value from which a fold of versions has element. versions is a first value, and then pairs of a base and a value.
func (r *elementReader) findLastEditor(ctx context.Context, versions []value.Ref, element string) value.Ref {
	for index := len(versions) - 1; index > 0; index -= 2 {
		contents := r.findContents(ctx, versions[index], versions[index-1])
		if _, isEdited := contents[element]; isEdited || contents == nil {
			return versions[index]
		}
	}
	return versions[0]
}

// hasOwnWrite reports whether a run or a merge that only side has gives element of key content. A resolution
// decides each element in which it differs from a parent.
func (m *merger) hasOwnWrite(ctx context.Context, check *stepCheck, side int, key string, reader *elementReader, element, content string) (bool, error) {
	if check.ownRuns[side] == nil {
		commits, err := m.listOwnCommits(ctx, check.heads[side], check.heads[1-side])
		if err != nil {
			return false, err
		}
		grouped, err := m.groupRuns(ctx, commitList{commits: commits})
		if err != nil {
			return false, err
		}
		check.ownRuns[side] = &grouped[0]
	}
	var roots []object.Hash
	for _, run := range check.ownRuns[side].runs {
		roots = append(roots, run.Side, run.Base)
	}
	refs, err := tree.GetInTrees(ctx, m.objects, roots, []byte(key))
	replaces := func(ref, previous value.Ref) bool {
		return reader.replaces(ctx, ref, previous, check.candidates[key].base, element, content)
	}
	for pair := range slices.Chunk(refs, 2) {
		if replaces(pair[0], pair[1]) {
			return true, nil
		}
	}
	for _, commit := range check.ownRuns[side].merges {
		resolvedKeys, hasAppliedRule, isComplete := decodeRecord(m.commits[commit].MergeRecord)
		isResolved := slices.Contains(resolvedKeys, key)
		if err != nil || isComplete && !hasAppliedRule && !isResolved {
			continue
		} else if refs, err = tree.GetInTrees(ctx, m.objects, append([]object.Hash{m.getTree(commit)}, m.listParentTrees(commit)...), []byte(key)); err != nil {
			break
		}
		replaced := slices.DeleteFunc(slices.Clone(refs[1:]), func(parent value.Ref) bool { return !replaces(refs[0], parent) })
		if len(replaced) == len(refs[1:]) || isResolved && len(replaced) > 0 {
			return true, nil
		}
	}
	return false, cmp.Or(err, reader.err)
}

// isWrittenForAll is the provenance check of a replay. It reports whether each member of d, whose values are values, lacks an edit
// that gives its content in merged to each element in which that member differs.
func (c *contentMerger) isWrittenForAll(ctx context.Context, d *divergence, values []value.Ref, merged value.Ref) (bool, error) {
	writes, err := c.listWrites(ctx, d, c.key)
	reader := &elementReader{c.findEditedElements, err}
	for member, ref := range values {
		for element, content := range reader.findContents(ctx, merged, ref) {
			if !slices.ContainsFunc(writes, func(write keyWrite) bool {
				return d.isLacking[write.commit][member] && len(write.replaced) == 1 && reader.replaces(ctx, write.value, write.replaced[0], ref, element, content)
			}) {
				return false, reader.err
			}
		}
	}
	return true, reader.err
}
