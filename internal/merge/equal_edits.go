package merge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// This file is the check of equal_changes.go for the cells, fields and lines of a value.

// elementState is a cell or field with one of its values, or the presence or absence of a line.
type elementState struct {
	location, text string
	isAbsent       bool
}

// editSet has the states that the edits between two versions of a value have replaced, and those that they have set.
type editSet struct{ replaced, set map[elementState]bool }

// refuseReplacedEdits returns entries without those in which a step would replace an edit that an earlier head made
// independently of the step's head. Each of those becomes a conflict of the whole value.
func (m *merger) refuseReplacedEdits(ctx context.Context, folded *fold, entries []*contendedKey) (kept []*contendedKey, _ error) {
	if folded.isBase || !slices.ContainsFunc(folded.trees, func(pair tree.RootPair) bool { return pair.Base != folded.trees[0].Base }) {
		return entries, nil
	}
	for _, entry := range entries {
		isReplaced, err := m.hasReplacedEdit(ctx, folded, entry)
		if err != nil {
			return nil, err
		} else if isReplaced {
			entry.rule, entry.reason = nil, replacedChangeReason+"; merge the branches one at a time"
		} else {
			kept = append(kept, entry)
		}
	}
	return kept, nil
}

func (m *merger) hasReplacedEdit(ctx context.Context, folded *fold, entry *contendedKey) (bool, error) {
	baseRoots, sideRoots := []object.Hash{folded.trees[0].Base}, []object.Hash{folded.firstTree}
	for _, pair := range folded.trees {
		baseRoots, sideRoots = append(baseRoots, pair.Base), append(sideRoots, pair.Side)
	}
	bases, err := tree.GetInTrees(ctx, m.objects, baseRoots, []byte(entry.key))
	if err != nil || len(slices.Compact(slices.Clone(bases))) == 1 {
		return false, err
	}
	sides, err := tree.GetInTrees(ctx, m.objects, sideRoots, []byte(entry.key))
	if err != nil {
		return false, err
	}
	// Of two steps that make an equal edit, at least the later one shows it against its base.
	earlierStates := map[elementState]bool{}
	for index := 1; index < len(folded.steps); index++ {
		edits, err := m.compareVersions(ctx, entry.rule, bases[index], sides[index])
		if err != nil {
			return false, err
		}
		maps.DeleteFunc(edits.replaced, func(state elementState, _ bool) bool { return !earlierStates[state] })
		for earlier := 0; earlier < index && len(edits.replaced) > 0; earlier++ {
			root, err := m.findBaseTree(ctx, folded.steps[index].head, folded.steps[earlier].head)
			if err != nil {
				return false, err
			}
			shared, _, err := tree.Get(ctx, m.objects, root, []byte(entry.key))
			if err != nil || isSentinel(shared) {
				return err == nil, err
			}
			independent, err := m.compareVersions(ctx, entry.rule, shared, sides[earlier])
			if err != nil {
				return false, err
			}
			for state := range independent.set {
				if edits.replaced[state] {
					return true, nil
				}
			}
		}
		maps.Copy(earlierStates, edits.set)
	}
	return false, nil
}

// compareVersions returns no edits if rule cannot read a version. The rule's merge reports that.
func (m *merger) compareVersions(ctx context.Context, rule *rules.Rule, oldRef, newRef value.Ref) (editSet, error) {
	edits := editSet{map[elementState]bool{}, map[elementState]bool{}}
	if oldRef == newRef || isSentinel(oldRef) || max(oldRef.Size, newRef.Size) > rules.MaxValueSize {
		return edits, nil
	}
	var contents [2][]byte
	for index, ref := range []value.Ref{oldRef, newRef} {
		var err error
		if !ref.IsZero() {
			contents[index], err = value.ReadAll(ctx, m.objects, ref, rules.MaxValueSize)
		}
		if err != nil {
			return edits, err
		}
	}
	compare := rule.Compare
	switch rule.Strategy {
	case rules.Union:
		compare = rules.CompareLineCounts
	case rules.JSON:
		compare = rule.CompareJSONFields
	}
	differences, _ := compare(contents[0], contents[1])
	for _, difference := range differences {
		location := fmt.Sprintf("%q %d %q", difference.Row, difference.Occurrence, difference.Column)
		if difference.Field != nil {
			location = *difference.Field
		} else if rule.Strategy == rules.Union {
			location += *cmp.Or(difference.Old, difference.New)
		}
		edits.replaced[newElementState(rule, location, difference.Old)] = true
		edits.set[newElementState(rule, location, difference.New)] = true
	}
	return edits, nil
}

func newElementState(rule *rules.Rule, location string, text *string) elementState {
	if text == nil {
		return elementState{location: location, isAbsent: true}
	}
	return elementState{location: location, text: rule.NormalizeValue(*text)}
}
