package merge

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// This file builds the virtual base of version 2, key by key, and settles the keys on which it conflicts.

// baseBatchSize is the number of entries of a virtual base that are in memory at once.
const baseBatchSize = 1 << 16

// buildNestedBase returns the tree of several bases that were read.
func (m *merger) buildNestedBase(ctx context.Context, bases []object.Hash) (object.Hash, error) {
	if root, found := m.virtualBases[joinHashes(bases)]; found {
		return root, nil
	}
	d, err := m.findDivergence(ctx, bases)
	if err != nil {
		return object.Hash{}, err
	}
	set := m.options.Rules
	if set == nil {
		var ref value.Ref
		values, err := m.readKeyOfMembers(ctx, bases, RulesKey)
		if err == nil {
			ref, err = m.findCurrentValue(ctx, d, RulesKey, values)
		}
		if err == nil && !isSentinel(ref) {
			set, err = ReadRules(ctx, m.objects, ref)
		}
		if err != nil && !errors.Is(err, failure.ErrInvalid) { // malformed rules are no rules
			return object.Hash{}, err
		}
	}
	defer func() { d.cursors = nil }()
	for _, commit := range d.unindexed {
		next, stop := iter.Pull2(tree.Diff(ctx, m.objects, m.listParentTrees(commit)[0], m.getTree(commit), nil))
		defer stop()
		d.cursors = append(d.cursors, diffCursor{next: next})
	}
	// Any base can be the start. The one with the most commits needs the fewest changes.
	start := d.findFullestMember(maps.Keys(d.isLacking))
	root := m.getTree(bases[start])
	var entries []tree.Entry
	err = m.visitDifferences(ctx, bases, start, func(key []byte, values []value.Ref) (err error) {
		var merged value.Ref
		if contents := m.newContentMerger(string(key), set); contents != nil {
			merged, err = contents.mergeKey(ctx, d, values)
		} else if m.nested.isResolved[string(key)] || m.nested.mayAllBeResolved {
			// A head may have resolved a merge of these bases otherwise, so its next write could equal their current value.
			merged = m.nested.conflict
		} else {
			merged, err = m.findCurrentValue(ctx, d, string(key), values)
		}
		if err == nil && merged != values[start] {
			entries = append(entries, tree.Entry{Key: key, Value: merged})
		}
		if err == nil && len(entries) == baseBatchSize {
			root, err = applyEntries(ctx, m.objects, root, entries)
			entries = nil
		}
		return err
	})
	if err == nil {
		root, err = applyEntries(ctx, m.objects, root, entries)
		m.virtualBases[joinHashes(bases)] = root
	}
	return root, err
}

// findFullestMember returns the index of the first member that lacks the fewest of commits.
func (d *divergence) findFullestMember(commits iter.Seq[object.Hash]) int {
	lackingCounts := make([]int, len(d.members))
	for commit := range commits {
		for member, isLacking := range d.isLacking[commit] {
			if isLacking {
				lackingCounts[member]++
			}
		}
	}
	return slices.Index(lackingCounts, slices.Min(lackingCounts))
}

// visitDifferences visits, in order, each key in which a member differs from the one at index start, with its value in
// each member. visit must not retain values.
func (m *merger) visitDifferences(ctx context.Context, members []object.Hash, start int, visit func(key []byte, values []value.Ref) error) error {
	cursors, values := make([]diffCursor, len(members)), make([]value.Ref, len(members))
	for index, member := range members {
		next, stop := iter.Pull2(tree.Diff(ctx, m.objects, m.getTree(members[start]), m.getTree(member), nil))
		defer stop()
		cursors[index].next = next
	}
	for previous := (tree.Change{}); ; {
		var first tree.Change
		for index := range cursors {
			cursor := &cursors[index]
			if bytes.Equal(cursor.current.Key, previous.Key) { // an exhausted cursor has no key, and no key is empty
				var err error
				if cursor.current, err, _ = cursor.next(); err != nil {
					return err
				}
			}
			if cursor.current.Key != nil && (first.Key == nil || bytes.Compare(cursor.current.Key, first.Key) < 0) {
				first = cursor.current
			}
		}
		if previous = first; first.Key == nil {
			return nil
		}
		for index, cursor := range cursors {
			if values[index] = first.Old; bytes.Equal(cursor.current.Key, first.Key) {
				values[index] = cursor.current.New
			}
		}
		if err := visit(first.Key, values); err != nil {
			return err
		}
	}
}

// settleBaseConflicts settles each open key of the batch whose bases conflict, if the writes of the heads decide it.
func (m *merger) settleBaseConflicts(ctx context.Context, folded *fold) error {
	open := slices.DeleteFunc(slices.Clone(folded.keys), func(entry *contendedKey) bool {
		return m.nested == nil || entry.isSettled || entry.isResolved || entry.reason != "" || !entry.hasBaseConflict()
	})
	if len(open) == 0 {
		return nil
	}
	d, err := m.findDivergence(ctx, listHeads(folded.steps))
	if err != nil {
		return err
	}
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
	var merged value.Ref
	values, err := m.readKeyOfMembers(ctx, d.members, entry.key)
	if err == nil && contents != nil {
		merged, err = contents.replayEdits(ctx, d, values)
	} else if err == nil {
		merged, err = m.findCurrentValue(ctx, d, entry.key, values)
	}
	if err == nil && !isSentinel(merged) {
		entry.isSettled, entry.result = true, merged
	}
	return err
}
