package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// listReappliedElementKeys is listReappliedKeys for the cells, fields and records of the keys under a rule, whose other
// edits hide the case from a comparison of whole values. previousRoot is the result of the fold before step index.
func (m *merger) listReappliedElementKeys(ctx context.Context, folded *fold, index int, previousRoot object.Hash) (keys [][]byte, _ error) {
	current, pair := folded.steps[index], folded.trees[index-1]
	if len(current.bases) < 2 || m.isVersion2 {
		return nil, nil
	}
	set, _, err := m.getRules(ctx, folded)
	if err != nil || len(set) == 0 {
		return nil, err
	}
	finder := &elementFinder{merger: m, heads: [2][]object.Hash{{current.head}, listHeads(folded.steps[:index])}, edits: map[elementQuery]map[string]string{}}
	for _, base := range current.bases {
		changes := pipeline.Filter(tree.Diff(ctx, m.objects, m.getTree(base), pair.Base, nil), func(change tree.Change) bool {
			return !change.Old.IsZero() && !change.New.IsZero() && set.Find(string(change.Key)) != nil
		})
		for change, err := range changes {
			var isLost bool
			if err == nil {
				isLost, err = finder.losesElement(ctx, set.Find(string(change.Key)), change, base, previousRoot)
			}
			if err != nil {
				return nil, err
			} else if isLost {
				keys = append(keys, change.Key)
			}
		}
	}
	return keys, nil
}

// elementQuery names a comparison of two values under a rule.
type elementQuery struct {
	rule          *rules.Rule
	before, after value.Ref
}

// elementFinder examines the two sides of one step: its head, and the earlier heads.
type elementFinder struct {
	*merger
	heads, ownCommits [2][]object.Hash
	edits             map[elementQuery]map[string]string
	// readErr is the first error of findEdits.
	readErr error
}

// findEdits is rules.Rule.FindEditedElements. It finds no edit in a value that the rule cannot read.
func (f *elementFinder) findEdits(ctx context.Context, rule *rules.Rule, before, after value.Ref) map[string]string {
	query := elementQuery{rule, before, after}
	isUnreadable := func(ref value.Ref) bool { return ref.IsZero() || isSentinel(ref) || ref.Size > rules.MaxValueSize }
	if edits, found := f.edits[query]; found || before == after || f.readErr != nil || isUnreadable(before) || isUnreadable(after) {
		return edits
	}
	var contents [2][]byte
	for index, ref := range []value.Ref{before, after} {
		if contents[index], f.readErr = value.ReadAll(ctx, f.objects, ref, rules.MaxValueSize); f.readErr != nil {
			return nil
		}
	}
	f.edits[query] = rule.FindEditedElements(contents[0], contents[1])
	return f.edits[query]
}

// losesElement reports whether one side has an element as in base without having written it, while the other side has
// written the element after seeing that, and has it as in the base tree. change leads from base to the base tree.
func (f *elementFinder) losesElement(ctx context.Context, rule *rules.Rule, change tree.Change, base, previousRoot object.Hash) (bool, error) {
	refs, err := tree.GetInTrees(ctx, f.objects, []object.Hash{f.getTree(f.heads[0][0]), previousRoot}, change.Key)
	if err == nil && isSentinel(refs[1]) { // the earlier heads contend, so each of their values counts
		roots := []object.Hash{f.getTree(f.heads[0][0])}
		for _, head := range f.heads[1] {
			roots = append(roots, f.getTree(head))
		}
		refs, err = tree.GetInTrees(ctx, f.objects, roots, change.Key)
	}
	if err != nil {
		return false, err
	}
	for _, earlier := range refs[1:] {
		values := [2]value.Ref{refs[0], earlier}
		for side := 0; side < len(values) && values[0] != values[1]; side++ {
			for element := range f.findEdits(ctx, rule, change.New, values[side]) {
				hasEdit := func(before, after value.Ref) bool {
					_, found := f.findEdits(ctx, rule, before, after)[element]
					return found
				}
				if hasEdit(change.New, values[1-side]) || !hasEdit(change.Old, change.New) || hasEdit(change.Old, values[side]) {
					continue
				}
				isLost, err := f.hasElementWrite(ctx, 1-side, change.Key, base, hasEdit)
				if isLost {
					var isWritten bool
					isWritten, err = f.hasElementWrite(ctx, side, change.Key, object.Hash{}, hasEdit)
					isLost = !isWritten
				}
				if f.readErr == nil && (isLost || err != nil) {
					return isLost, err
				}
			}
		}
	}
	return false, f.readErr
}

// hasElementWrite reports whether a commit that only side has gives key a value for which hasEdit holds against each
// parent's. Unless base is zero, only a commit that has seen its element counts.
func (f *elementFinder) hasElementWrite(
	ctx context.Context, side int, key []byte, base object.Hash, hasEdit func(before, after value.Ref) bool,
) (_ bool, err error) {
	if f.ownCommits[side] == nil {
		if f.ownCommits[side], err = f.readOwnCommits(ctx, f.heads[side], f.heads[1-side]); err != nil {
			return false, err
		}
	}
	for _, commit := range f.ownCommits[side] {
		if _, isWritten := f.writeSets[commit].writes[string(key)]; !isWritten && !f.writeSets[commit].hasAllKeys {
			continue
		}
		refs, err := tree.GetInTrees(ctx, f.objects, append([]object.Hash{f.getTree(commit)}, f.listParentTrees(commit)...), key)
		isWritten := err == nil && !slices.ContainsFunc(refs[1:], func(parent value.Ref) bool { return !hasEdit(parent, refs[0]) })
		if isWritten && !base.IsZero() {
			isWritten, err = f.hasSeenValue(ctx, commit, base, key, hasEdit)
		}
		if isWritten || err != nil {
			return isWritten, err
		}
	}
	return false, nil
}
