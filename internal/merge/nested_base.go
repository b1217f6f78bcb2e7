package merge

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// This file merges several bases in single keys, as version 2 does, and settles the keys on which they conflict.

// mergeBaseKeys returns each of keys with its value in the merge of several bases that were read.
func (m *merger) mergeBaseKeys(ctx context.Context, bases []object.Hash, keys []string) ([]tree.Entry, error) {
	valuesByBase, err := m.cache.readValues(ctx, sliceutil.Map(bases, m.cache.getTree), keys)
	entries, values := make([]tree.Entry, len(keys)), make([]value.Ref, len(bases))
	for index := 0; index < len(keys) && err == nil; index++ {
		for base := range bases {
			values[base] = valuesByBase[base][keys[index]]
		}
		if entries[index] = (tree.Entry{Key: []byte(keys[index]), Value: values[0]}); !areAllEqual(values) {
			entries[index].Value, err = m.mergeDifferentValues(ctx, bases, keys[index], values)
		}
	}
	return entries, err
}

func areAllEqual(values []value.Ref) bool {
	return !slices.ContainsFunc(values, func(ref value.Ref) bool { return ref != values[0] })
}

// mergeDifferentValues takes the value of key in each of bases.
func (m *merger) mergeDifferentValues(ctx context.Context, bases []object.Hash, key string, values []value.Ref) (value.Ref, error) {
	d := m.getDivergence(bases)
	if d.rules == nil {
		set, err := m.readCurrentRules(ctx, d)
		if err != nil {
			return value.Ref{}, err
		}
		d.rules = set
	}
	if contents := m.newContentMerger(key, *d.rules); contents != nil {
		return contents.mergeKey(ctx, d, values)
	}
	// A head may have resolved a merge of these bases otherwise, so its next write could equal their current value.
	if mayBeResolved, err := m.mayBeResolved(ctx, key); mayBeResolved || err != nil {
		return m.nested.conflict, err
	}
	return m.findCurrentValue(ctx, d, key, values)
}

// readCurrentRules returns the rules of the options, or else the current ones of the members of d. Malformed rules are no rules.
func (m *merger) readCurrentRules(ctx context.Context, d *divergence) (*rules.Set, error) {
	set := m.options.Rules
	if set != nil {
		return &set, nil
	}
	var ref value.Ref
	values, err := m.cache.readKeyOfMembers(ctx, d.members, RulesKey)
	if err == nil && !areAllEqual(values) {
		d, err = m.reduceToRulesWriters(ctx, d)
	}
	if err == nil {
		ref, err = m.findCurrentValue(ctx, d, RulesKey, values)
	}
	if err == nil && !isSentinel(ref) {
		set, err = ReadRules(ctx, m.cache.objects, ref)
	}
	if errors.Is(err, failure.ErrInvalid) {
		err = nil
	}
	return &set, err
}

// findFullestMember returns the index of the first member that lacks the fewest of edits.
func (d *divergence) findFullestMember(edits []keyWrite) int {
	lackingCounts := make([]int, len(d.members))
	for _, edit := range edits {
		for member, isLacking := range d.isLacking[edit.commit] {
			if isLacking {
				lackingCounts[member]++
			}
		}
	}
	return slices.Index(lackingCounts, slices.Min(lackingCounts))
}

// settleBaseConflicts settles each open key of the batch whose bases conflict, if the writes of the heads decide it.
func (m *merger) settleBaseConflicts(ctx context.Context, folded *fold) error {
	open := slices.DeleteFunc(slices.Clone(folded.keys), func(entry *contendedKey) bool {
		return !m.isVersion2 || entry.isSettled || entry.isResolved || entry.reason != "" || !entry.hasBaseConflict() ||
			slices.Contains(entry.listRuleInputs(), unwrittenBase)
	})
	if len(open) == 0 {
		return nil
	}
	d := m.getDivergence(listHeads(folded.steps))
	if index := findKey(open, RulesKey); index >= 0 {
		if err := m.settleBaseConflict(ctx, d, open[index], nil); err != nil {
			return err
		}
	}
	set, rulesProblem, err := m.getRules(ctx, folded)
	if err != nil || rulesProblem != "" {
		return err
	}
	acceptsRule, err := m.newRuleFilter(ctx, folded)
	for index := 0; index < len(open) && err == nil; index++ {
		entry, contents := open[index], m.newContentMerger(open[index].key, set)
		if first := set.FindFirst(entry.key); first != nil && first.Problem != "" || contents != nil && !acceptsRule(entry.key, contents.rule) {
			continue
		}
		if err = m.settleBaseConflict(ctx, d, entry, contents); entry.isSettled && contents != nil {
			folded.rules = set
		}
	}
	return err
}

// settleBaseConflict takes contents, which is nil for a key without a rule.
func (m *merger) settleBaseConflict(ctx context.Context, d *divergence, entry *contendedKey, contents *contentMerger) error {
	values, err := m.cache.readKeyOfMembers(ctx, d.members, entry.key)
	if err != nil {
		return err
	}
	findEdits := findWholeEdit
	if contents == nil {
		entry.result, err = m.findCurrentValue(ctx, d, entry.key, values)
		if err == nil && !isSentinel(entry.result) {
			entry.isSettled, err = m.keepsConcurrentResolutions(ctx, d, entry.key, values, entry.result)
		}
	} else {
		entry.result, err = contents.replayEdits(ctx, d, values)
		entry.isSettled, findEdits = err == nil && !isSentinel(entry.result), contents.findEditedElements
	}
	if entry.isSettled {
		entry.isSettled, err = m.isWrittenForAll(ctx, d, entry.key, findEdits, values, entry.result)
	}
	if !entry.isSettled {
		entry.result = value.Ref{}
	}
	return err
}

// keepsConcurrentResolutions reports whether current, the current value of key, overrides no member's resolution. A merge that writes a new
// value replaces those of all its parents, but contradicts a concurrent resolution that has chosen one of them.
func (m *merger) keepsConcurrentResolutions(ctx context.Context, d *divergence, key string, values []value.Ref, current value.Ref) (bool, error) {
	writes, err := m.listWrites(ctx, d, key)
	for member, ref := range values {
		if ref == current || slices.ContainsFunc(writes, func(write keyWrite) bool {
			return d.isLacking[write.commit][member] && slices.Equal(write.replaced, []value.Ref{ref})
		}) {
			continue
		}
		for commit, isLacking := range d.isLacking {
			isConcurrent := !isLacking[member] && len(m.cache.commits[commit].Parents) > 1
			for other := range values {
				isConcurrent = isConcurrent && (isLacking[other] || values[other] != current)
			}
			if resolvedKeys, _, isComplete := decodeRecord(m.cache.commits[commit].MergeRecord); isConcurrent && (!isComplete || slices.Contains(resolvedKeys, key)) {
				return false, err
			}
		}
	}
	return err == nil, err
}
