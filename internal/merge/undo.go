package merge

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A revert of several commits is one merge, so a key has one conflict, to which one resolution applies. This file computes the base
// and the target of that merge for one key. For each element that the commits have edited, the base has their last content and the
// target the content before their first edit. The two are equal in every other element.

// interleavedBase is the sentinel that replaces the base of a key whose changes cannot be separated from those of other commits.
var interleavedBase = makeSentinel(math.MaxUint64 - 1)

const interleavedReason = "another commit has changed it between the selected commits; give its value, or revert the later commits first"

// Inverter undoes changes in the tree of one commit.
type Inverter struct {
	merger  *merger
	objects object.ReadWriter
	set     rules.Set
	// isInterleaved has the keys that get interleavedBase.
	isInterleaved map[string]bool
}

// NewInverter returns an Inverter for the commit ours.
func NewInverter(ctx context.Context, objects object.ReadWriter, ours object.Hash, options Options) (*Inverter, error) {
	inverter := &Inverter{merger: newMerger(objects, ours, nil, options), objects: objects, set: options.Rules, isInterleaved: map[string]bool{}}
	ref, err := inverter.merger.cache.readKey(ctx, ours, RulesKey)
	if err == nil && options.Rules == nil {
		inverter.set, err = ReadRules(ctx, objects, ref)
	}
	inverter.set = inverter.set.AdaptToChange()
	return inverter, failure.Ignore(err, failure.ErrInvalid) // ApplyInverses reports malformed rules
}

// HasRule reports whether a rule merges key.
func (i *Inverter) HasRule(key string) bool { return i.set.Find(key) != nil }

// ForgetKey lets the caller replace the result of InvertChanges for key.
func (i *Inverter) ForgetKey(key string) { delete(i.isInterleaved, key) }

// RefuseKey makes key a conflict, whatever its base is.
func (i *Inverter) RefuseKey(key string) { i.isInterleaved[key] = true }

// ApplyInverses is ApplyChange for the commits base and target, which have Old and New of each result of InvertChanges. It may be repeated.
func (i *Inverter) ApplyInverses(ctx context.Context, base object.Hash, target Head) (Result, error) {
	m := newMerger(i.objects, i.merger.ours, nil, i.merger.options)
	cache := m.cache
	if err := cache.readCommits(ctx, []object.Hash{base}); err != nil {
		return Result{}, err
	}
	interleaved := sliceutil.Map(slices.Sorted(maps.Keys(i.isInterleaved)), func(key string) tree.Entry { return tree.Entry{Key: []byte(key), Value: interleavedBase} })
	root, err := applyEntries(ctx, cache.objects, cache.getTree(base), interleaved)
	if err == nil && len(interleaved) > 0 { // A sentinel stays in memory.
		commit := *cache.commits[base]
		commit.Tree = root
		base, err = cache.objects.Write(object.KindCommit, commit.Encode())
	}
	if err != nil {
		return Result{}, err
	}
	return m.applyChange(ctx, base, target)
}

// InvertChanges returns the inverse of changes, which are of key, children first, and need not be on one line of history.
// It stores the values that it computes.
func (i *Inverter) InvertChanges(ctx context.Context, key string, changes []tree.Change) (tree.Change, error) {
	inverse := tree.Change{Old: changes[0].New, New: changes[len(changes)-1].Old}
	if len(changes) == 1 {
		return inverse, nil
	}
	entry := newChangedKey(key, changes)
	isSeparable, err := i.loadRuleInputs(ctx, entry)
	if isSeparable {
		// Only the current value has all of several concurrent changes. The newest version lacks the later edits, which the rule may
		// be unable to set aside.
		if isSeparable, err = i.invertElements(ctx, entry, entry.initial, &inverse); !isSeparable && err == nil {
			isSeparable, err = i.invertElements(ctx, entry, changes[0].New, &inverse)
		}
	} else { // Other commits may have undone the earlier changes.
		isSeparable = !slices.ContainsFunc(changes, func(next tree.Change) bool { return next.Old != inverse.New })
	}
	if !isSeparable {
		i.isInterleaved[key] = true
	}
	return inverse, err
}

func newChangedKey(key string, changes []tree.Change) *contendedKey {
	return &contendedKey{key: key, changes: sliceutil.Map(changes, func(next tree.Change) change { return change{base: next.Old, value: next.New} })}
}

// loadRuleInputs sets the current value of entry as its initial one, and reports whether a rule can read its versions.
func (i *Inverter) loadRuleInputs(ctx context.Context, entry *contendedKey) (isReadable bool, err error) {
	cache := i.merger.cache
	if entry.initial, err = cache.readKey(ctx, i.merger.ours, entry.key); err != nil {
		return false, err
	}
	entry.setRule(i.set.Find(entry.key))
	if entry.rule == nil || slices.ContainsFunc(entry.changes, func(next change) bool { return next.base.IsZero() }) {
		return false, nil
	} else if err := cache.prefetchRuleInputs(ctx, []*contendedKey{entry}); err != nil {
		return false, err
	}
	hasManifest, err := cache.containsManifest(ctx, entry.listRuleInputs())
	return !hasManifest && err == nil, err
}

// invertElements undoes the changes of entry in the version start, under the rule. It sets inverse if the rule gives a result.
func (i *Inverter) invertElements(ctx context.Context, entry *contendedKey, start value.Ref, inverse *tree.Change) (isSeparable bool, _ error) {
	reader := i.merger.newCellMerger(entry)
	current, content, err := reader.readChange(ctx, change{base: entry.initial, value: start})
	if err != nil {
		return false, err
	}
	combined := elementInverse{rule: entry.rule, base: content, target: content}
	for index, next := range entry.changes {
		before, after, err := reader.readChange(ctx, next)
		if err != nil {
			return false, err
		} else if index == 0 && next.value == start {
			combined.target = before
		} else if next.value.IsZero() || index == 0 && start.IsZero() || !combined.addEarlierChange(before, after) {
			return false, nil
		}
	}
	if inverse.New, err = value.WriteBytes(i.objects, combined.target); err == nil && !start.IsZero() {
		inverse.Old, err = value.WriteBytes(i.objects, combined.base)
	}
	return combined.conflictsInOverwrittenElements(current), err
}

// elementInverse is the inverse of some changes under a rule. base is empty if the last change has deleted the key.
type elementInverse struct {
	rule         *rules.Rule
	base, target []byte
	// overwritten names the elements in which a change has replaced another commit's edit of an earlier change. base has the
	// content of the earlier change there, so that the merge reports a conflict.
	overwritten []string
	// restored names the elements in which another commit has undone an earlier change instead. target has that commit's content.
	restored []string
}

// addEarlierChange extends e by the change from before to after. It returns false if the rule cannot separate that from other edits.
func (e *elementInverse) addEarlierChange(before, after []byte) bool {
	edited, editedSince := e.rule.FindEditedElements(before, after), e.rule.FindEditedElements(after, e.target)
	if edited == nil || editedSince == nil || slices.ContainsFunc(e.restored, newNameFilter(edited)) {
		return false
	}
	var shared []string
	for name, oldContent := range edited {
		// If both have added it, it is a repeated record, and the two additions are independent.
		if content, found := editedSince[name]; found && (content != "" || oldContent != "") {
			shared = append(shared, name)
		}
	}
	if len(shared) == 0 {
		if target, isClean := e.mergeVersions(after, e.target, before); isClean {
			e.target = target
			return true
		}
	}
	if len(e.base) == 0 {
		return false
	}
	// The target lacks a part of the change: another commit has replaced or undone that.
	const ours, theirs = 0, 1
	undone, isUndone := e.mergeVersions(after, e.target, before, theirs)
	applied, isApplied := e.mergeVersions(before, e.target, after, theirs)
	if !isUndone || !isApplied || !maps.Equal(e.rule.FindEditedElements(applied, undone), e.rule.FindEditedElements(after, before)) {
		return false // The two would also differ in another commit's edit, such as one within an added row or object.
	}
	editedLater, otherThanBefore := e.rule.FindEditedElements(e.target, e.base), e.rule.FindEditedElements(before, e.target)
	shared = slices.DeleteFunc(shared, func(name string) bool { return !newNameFilter(editedLater)(name) })
	var preferred []int
	if slices.ContainsFunc(shared, newNameFilter(otherThanBefore)) {
		preferred, e.overwritten = []int{theirs}, append(e.overwritten, shared...)
	} else if len(shared) > 0 {
		preferred, e.restored = []int{ours}, append(e.restored, shared...)
	}
	base, isMerged := e.mergeVersions(e.target, e.base, applied, preferred...)
	e.base, e.target = base, undone
	return isMerged
}

// mergeVersions is a three-way merge. preferred may have the index of the side that wins conflicts: 0 for ours, and 1 for theirs.
func (e *elementInverse) mergeVersions(base, ours, theirs []byte, preferred ...int) (_ []byte, isClean bool) {
	sides := [][]byte{ours, theirs}
	for index, side := range sides {
		if slices.Equal(side, base) || slices.Equal(ours, theirs) {
			return sides[1-index], true
		}
	}
	readSide := func(index int) (_, _ []byte, _ error) { return base, sides[index], nil }
	outcome, err := e.rule.MergeHeads(len(sides), readSide, rules.Resolution{Preferred: preferred, OmitsValues: true})
	return outcome.Value, err == nil && outcome.ConflictCount == 0
}

// conflictsInOverwrittenElements reports whether current differs from both the base and the target in each of e.overwritten.
func (e *elementInverse) conflictsInOverwrittenElements(current []byte) bool {
	if len(e.overwritten) == 0 {
		return true
	}
	for _, pair := range [][2][]byte{{e.base, current}, {e.target, current}, {e.base, e.target}} {
		edited := e.rule.FindEditedElements(pair[0], pair[1])
		if slices.ContainsFunc(e.overwritten, func(name string) bool { return !newNameFilter(edited)(name) }) {
			return false
		}
	}
	return true
}

// newNameFilter returns a function that reports whether elements, a result of FindEditedElements, has a name.
func newNameFilter(elements map[string]string) func(name string) bool {
	return func(name string) bool { _, found := elements[name]; return found }
}
