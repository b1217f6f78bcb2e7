package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/value"
)

// This file gives a key of a virtual base of version 2 its value if it has a rule. Current writes of the whole value do not
// decide such a key, since an edit of one element carries along the others, which a resolution may have discarded.

// contentMerger merges the values of one key under its rule. It returns the conflict of nestedState for what has no result.
type contentMerger struct {
	merger *merger
	foldedKey
	rule *rules.Rule
	// shortcutDepth is the number of folds in progress that may replace a replay.
	shortcutDepth int
}

// foldedKey identifies a key under the settings of a rule.
type foldedKey struct {
	key   string
	rules [object.HashSize]byte
}

// newContentMerger returns nil if set has no rule for key. RulesKey never has one.
func (m *merger) newContentMerger(key string, set rules.Set) *contentMerger {
	rule := set.Find(key)
	if rule == nil || key == RulesKey {
		return nil
	}
	return &contentMerger{m, foldedKey{key, rules.Set{*rule}.ComputeDigest()}, rule, 0}
}

// ruleInput identifies a call of a rule. A comparison has two values.
type ruleInput struct {
	rules  [object.HashSize]byte
	values [3]value.Ref
}

// editCache memoizes calls of rules, since the steps of a merge share most of their commits.
type editCache struct {
	editedElements map[ruleInput]map[string]string
	mergedValues   map[ruleInput]value.Ref
}

func newEditCache() editCache {
	return editCache{map[ruleInput]map[string]string{}, map[ruleInput]value.Ref{}}
}

// readContents returns nil if one of refs is a conflict or too large, or is absent and not at index optionalIndex.
func (c *contentMerger) readContents(ctx context.Context, optionalIndex int, refs ...value.Ref) (contents [][]byte, err error) {
	contents = make([][]byte, len(refs))
	for index, ref := range refs {
		if isSentinel(ref) || ref.Size > rules.MaxValueSize || ref.IsZero() && index != optionalIndex {
			return nil, nil
		} else if !ref.IsZero() {
			if contents[index], err = value.ReadAll(ctx, c.merger.cache.objects, ref, rules.MaxValueSize); err != nil {
				return nil, err
			}
		}
	}
	return contents, nil
}

// editFinder is rules.Rule.FindEditedElements for stored values.
type editFinder func(ctx context.Context, before, after value.Ref) (map[string]string, error)

// findWholeEdit is the editFinder for which a value is one element.
func findWholeEdit(_ context.Context, before, after value.Ref) (map[string]string, error) {
	if before == after {
		return map[string]string{}, nil
	}
	return map[string]string{"": string(before.Hash[:])}, nil
}

func (c *contentMerger) findEditedElements(ctx context.Context, before, after value.Ref) (map[string]string, error) {
	input := ruleInput{c.rules, [3]value.Ref{before, after}}
	elements, found := c.merger.nested.editedElements[input]
	if found {
		return elements, nil
	}
	contents, err := c.readContents(ctx, -1, before, after)
	if contents != nil {
		elements = c.rule.FindEditedElements(contents[0], contents[1])
	}
	c.merger.nested.editedElements[input] = elements
	return elements, err
}

// mergeValues is a three-way merge.
func (c *contentMerger) mergeValues(ctx context.Context, base, current, side value.Ref) (value.Ref, error) {
	input := ruleInput{c.rules, [3]value.Ref{base, current, side}}
	switch merged, found := c.merger.nested.mergedValues[input]; {
	case found:
		return merged, nil
	case side == base || side == current:
		return current, nil
	case current == base && !isSentinel(base):
		return side, nil
	}
	merged := c.merger.nested.conflict
	contents, err := c.readContents(ctx, 0, base, current, side)
	if contents != nil {
		if data, conflictErr := c.rule.Merge(contents[0], contents[1], contents[2]); conflictErr == nil {
			merged, err = value.WriteBytes(c.merger.cache.objects, data)
		}
	}
	c.merger.nested.mergedValues[input] = merged
	return merged, err
}

// replayEdits applies to one member's value the edits that the member lacks. An edit is a write by a commit with at most
// one parent, so its base is that parent, and nothing recurses.
func (c *contentMerger) replayEdits(ctx context.Context, d *divergence, values []value.Ref) (value.Ref, error) {
	edits, err := c.listEdits(ctx, d)
	if err != nil {
		return value.Ref{}, err
	}
	merged, err := c.replayChains(ctx, d, values, edits, findWholeEdit)
	if err != nil || !isSentinel(merged) {
		return merged, err
	}
	return c.replayChains(ctx, d, values, edits, c.findEditedElements)
}

func (c *contentMerger) listEdits(ctx context.Context, d *divergence) ([]keyWrite, error) {
	writes, err := c.merger.listWrites(ctx, d, c.key)
	return slices.DeleteFunc(writes, func(write keyWrite) bool { return len(write.replaced) > 1 }), err
}

// applyEdits merges into the value of the member at index start those of edits that it lacks.
func (c *contentMerger) applyEdits(ctx context.Context, d *divergence, values []value.Ref, edits []keyWrite, start int) (merged value.Ref, err error) {
	merged = values[start]
	for _, edit := range edits {
		if d.isLacking[edit.commit][start] && err == nil && !isSentinel(merged) {
			merged, err = c.mergeValues(ctx, edit.replaced[0], merged, edit.value)
		}
	}
	return merged, err
}

// elementEdit is one commit's edit of an element.
type elementEdit struct {
	commit     object.Hash
	oldContent string
}

// replayChains has a result only if the edits of each element descend from one another, and each member is at some
// point of that chain. Any other version of an element comes from a concurrent edit or from a resolution.
func (c *contentMerger) replayChains(ctx context.Context, d *divergence, values []value.Ref, edits []keyWrite, findEdits editFinder) (value.Ref, error) {
	chains := map[string][]elementEdit{}
	for _, edit := range edits {
		elements, err := findEdits(ctx, edit.replaced[0], edit.value)
		if err != nil || elements == nil {
			return c.merger.nested.conflict, err
		}
		isAncestor := map[object.Hash]bool{}
		for element, oldContent := range elements {
			if chain := chains[element]; len(chain) > 0 && !isAncestor[chain[len(chain)-1].commit] {
				previous := chain[len(chain)-1].commit
				if isAncestor[previous], err = c.merger.indexedGraph.IsAncestor(ctx, previous, edit.commit); err != nil || !isAncestor[previous] {
					return c.merger.nested.conflict, err
				}
			}
			chains[element] = append(chains[element], elementEdit{edit.commit, oldContent})
		}
	}
	merged, err := c.applyEdits(ctx, d, values, edits, d.findFullestMember(edits))
	if err != nil || isSentinel(merged) {
		return merged, err
	}
	for member, ref := range values {
		elements, err := findEdits(ctx, ref, merged)
		if err != nil || elements == nil {
			return c.merger.nested.conflict, err
		}
		for element, content := range elements {
			next := slices.IndexFunc(chains[element], func(edit elementEdit) bool { return d.isLacking[edit.commit][member] })
			if next < 0 || chains[element][next].oldContent != content {
				return c.merger.nested.conflict, nil
			}
		}
	}
	return merged, nil
}

// mergeKey returns the key's value in the virtual base of the members of d, in which it has values.
func (c *contentMerger) mergeKey(ctx context.Context, d *divergence, values []value.Ref) (value.Ref, error) {
	if merged, found := d.folded[c.foldedKey]; found {
		return merged, nil
	}
	merged, err := c.readOrComputeKey(ctx, d, values)
	d.folded[c.foldedKey] = merged
	return merged, err
}

// computeKey returns the result of the replay, or else of the fold. isCostly is set unless a short replay has given it.
func (c *contentMerger) computeKey(ctx context.Context, d *divergence, values []value.Ref) (merged value.Ref, isCostly bool, _ error) {
	predicted, isLong, err := c.predictReplay(ctx, d, values)
	if err == nil && isLong && (c.shortcutDepth < maxShortcutDepth || isSentinel(predicted)) {
		c.shortcutDepth++
		merged, err = c.foldKey(ctx, d, values)
		if c.shortcutDepth--; merged == predicted || isSentinel(predicted) {
			return merged, true, err
		}
	}
	if err == nil {
		merged, err = c.replayEdits(ctx, d, values)
	}
	if err != nil || !isSentinel(merged) {
		return merged, isLong, err
	}
	merged, err = c.foldKey(ctx, d, values)
	return merged, true, err
}

// foldKey merges values in the steps of version 1. The recursion ends at the first level of bases that needs no fold.
func (c *contentMerger) foldKey(ctx context.Context, d *divergence, values []value.Ref) (merged value.Ref, err error) {
	steps, err := c.merger.planBaseSteps(ctx, d.members)
	if err == nil {
		err = c.merger.cache.readSteps(ctx, steps)
	}
	if err != nil {
		return merged, err
	}
	merged = values[slices.Index(d.members, steps[0].head)]
	for _, step := range steps[1:] {
		side := values[slices.Index(d.members, step.head)]
		if side == merged {
			continue
		}
		base, err := c.mergeBaseValues(ctx, step.bases)
		if err == nil {
			merged, err = c.mergeValues(ctx, base, merged, side)
		}
		if err != nil || isSentinel(merged) {
			return merged, err
		}
	}
	return merged, nil
}

// mergeBaseValues returns the key's value in the virtual base of any number of bases.
func (c *contentMerger) mergeBaseValues(ctx context.Context, bases []object.Hash) (value.Ref, error) {
	values, err := c.merger.cache.readKeyOfMembers(ctx, bases, c.key)
	if err != nil || len(bases) == 0 {
		return value.Ref{}, err
	} else if areAllEqual(values) {
		return values[0], nil
	}
	return c.mergeKey(ctx, c.merger.getDivergence(bases), values)
}
