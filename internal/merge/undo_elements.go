package merge

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// RestoreElements returns the current value of key, in which each element that changes have edited is as before the last of them.
// changes has one for each commit, and otherChanges every other edit since then, both children first. The result is zero unless the two edit
// disjoint elements, and none adds or removes one, which could change the identity of the others.
func (i *Inverter) RestoreElements(ctx context.Context, key string, changes []tree.Change, otherChanges iter.Seq2[tree.Change, error]) (value.Ref, error) {
	entry := newChangedKey(key, changes)
	if isReadable, err := i.loadRuleInputs(ctx, entry); !isReadable || entry.initial.IsZero() {
		return value.Ref{}, err
	}
	reader, rule := i.merger.newCellMerger(entry), entry.rule
	current, original, err := reader.readChange(ctx, change{base: entry.initial, value: changes[len(changes)-1].Old})
	if err != nil {
		return value.Ref{}, err
	}
	// isWritten has the contents that changes have given each element.
	isWritten := map[string]map[string]bool{}
	for _, next := range entry.changes {
		before, after, err := reader.readChange(ctx, next)
		contents := findReplacedElements(rule, before, after)
		if err != nil || contents == nil {
			return value.Ref{}, err
		}
		for name, content := range contents {
			if isWritten[name] == nil {
				isWritten[name] = map[string]bool{}
			}
			isWritten[name][content] = true
		}
	}
	isDisjoint := func(elements map[string]string) bool {
		for name := range elements {
			if isWritten[name] != nil {
				return false
			}
		}
		return elements != nil
	}
	var others []*contendedKey
	for other, err := range otherChanges {
		if err != nil {
			return value.Ref{}, err
		}
		otherEntry := newChangedKey(key, []tree.Change{other})
		if isReadable, err := i.loadRuleInputs(ctx, otherEntry); !isReadable {
			return value.Ref{}, err
		}
		before, after, err := i.merger.newCellMerger(otherEntry).readChange(ctx, otherEntry.changes[0])
		if err != nil || !isDisjoint(findReplacedElements(rule, before, after)) {
			return value.Ref{}, err
		}
		others = append(others, otherEntry)
	}
	restored := original
	for _, other := range slices.Backward(others) {
		before, after, err := i.merger.newCellMerger(other).readChange(ctx, other.changes[0])
		isClean := false
		if restored, isClean = (&elementInverse{rule: rule}).mergeVersions(before, restored, after); err != nil || !isClean {
			return value.Ref{}, err
		}
	}
	// The check of the contents finds another commit's edit within an element, such as an object that has replaced a number.
	replaced := findReplacedElements(rule, restored, current)
	for name, content := range replaced {
		if !isWritten[name][content] {
			return value.Ref{}, nil
		}
	}
	if replaced == nil || !isDisjoint(rule.FindEditedElements(original, restored)) {
		return value.Ref{}, nil
	}
	return value.WriteBytes(i.objects, restored)
}

// RepeatsContent reports whether two of changes give one element of key the same content, or replace the same content in it. Otherwise
// no merge has counted two of their edits as one.
func (i *Inverter) RepeatsContent(ctx context.Context, key string, changes []tree.Change) (bool, error) {
	entry := newChangedKey(key, changes)
	if isReadable, err := i.loadRuleInputs(ctx, entry); !isReadable {
		return i.HasRule(key), err
	}
	type elementContent struct {
		name, content string
		side          int
	}
	reader, isSeen := i.merger.newCellMerger(entry), map[elementContent]bool{}
	for _, next := range entry.changes {
		before, after, err := reader.readChange(ctx, next)
		for side, versions := range [][2][]byte{{before, after}, {after, before}} {
			contents := entry.rule.FindEditedElements(versions[0], versions[1])
			if err != nil || contents == nil {
				return true, err
			}
			for name, content := range contents {
				if isSeen[elementContent{name, content, side}] && content != "" {
					return true, nil
				}
				isSeen[elementContent{name, content, side}] = true
			}
		}
	}
	return false, nil
}

// KeepsEdit reports whether inverse applies cleanly to the current value of key, but leaves an element that only changes have edited
// different from the version before the last of them. The other arguments are those of RestoreElements. A zero inverse changes nothing.
func (i *Inverter) KeepsEdit(ctx context.Context, key string, inverse tree.Change, changes []tree.Change, otherChanges iter.Seq2[tree.Change, error]) (bool, error) {
	entry := newChangedKey(key, changes)
	original, result, isClean, err := i.previewInverse(ctx, entry, inverse)
	if !isClean {
		return false, err
	}
	reader, rule := i.merger.newCellMerger(entry), entry.rule
	differing, isKept := rule.FindEditedElements(original, result), map[string]bool{}
	for _, next := range entry.changes {
		before, after, err := reader.readChange(ctx, next)
		if err != nil {
			return false, err
		}
		for name := range rule.FindEditedElements(before, after) {
			if _, differs := differing[name]; differs {
				isKept[name] = true
			}
		}
	}
	if len(isKept) == 0 {
		return false, nil
	}
	for other, err := range otherChanges {
		if err != nil {
			return false, err
		}
		otherEntry := newChangedKey(key, []tree.Change{other})
		if isReadable, err := i.loadRuleInputs(ctx, otherEntry); !isReadable || other.New.IsZero() {
			return false, err
		}
		before, after, err := i.merger.newCellMerger(otherEntry).readChange(ctx, otherEntry.changes[0])
		edited := rule.FindEditedElements(before, after)
		if maps.DeleteFunc(isKept, func(name string, _ bool) bool { return newNameFilter(edited)(name) }); err != nil || edited == nil || len(isKept) == 0 {
			return false, err
		}
	}
	return true, nil
}

// previewInverse returns the version before the last change of entry, and the current value with inverse applied. isClean is false
// after an error, for a conflict, and if no rule can read the versions.
func (i *Inverter) previewInverse(ctx context.Context, entry *contendedKey, inverse tree.Change) (original, result []byte, isClean bool, err error) {
	if isReadable, err := i.loadRuleInputs(ctx, entry); !isReadable || entry.initial.IsZero() || i.isInterleaved[entry.key] {
		return nil, nil, false, err
	}
	reader := i.merger.newCellMerger(entry)
	result, original, err = reader.readChange(ctx, change{base: entry.initial, value: entry.changes[len(entry.changes)-1].base})
	if err != nil || inverse.Old == inverse.New {
		return original, result, err == nil, err
	}
	base, target, err := reader.readChange(ctx, change{base: inverse.Old, value: inverse.New})
	if err != nil {
		return nil, nil, false, err
	}
	result, isClean = (&elementInverse{rule: entry.rule}).mergeVersions(base, result, target)
	return original, result, isClean, nil
}

// findReplacedElements maps each edited element to its content in after. It returns nil if an element is added or removed.
func findReplacedElements(rule *rules.Rule, before, after []byte) map[string]string {
	oldContents, newContents := rule.FindEditedElements(before, after), rule.FindEditedElements(after, before)
	for name, content := range newContents {
		if content == "" || oldContents[name] == "" {
			return nil
		}
	}
	if len(after) == 0 || len(oldContents) != len(newContents) {
		return nil
	}
	return newContents
}
