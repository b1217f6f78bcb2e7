package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// ruleMemoryLimit bounds the sum, over the keys that rules merge concurrently, of the largest version.
// A larger value is merged alone.
const ruleMemoryLimit = 4 << 20

// ReadRules returns the rules in the value ref, which may be zero. Malformed rules are failure.ErrInvalid.
func ReadRules(ctx context.Context, reader object.Reader, ref value.Ref) (rules.Set, error) {
	if ref.IsZero() {
		return nil, nil
	}
	data, err := value.ReadAll(ctx, reader, ref, rules.MaxFileSize)
	if err != nil {
		return nil, err
	}
	return rules.Parse(data)
}

// getRules returns the rules of a fold, or the reason why it has no usable ones.
func (m *merger) getRules(ctx context.Context, folded *fold) (_ rules.Set, reason string, err error) {
	if m.options.Rules != nil {
		return m.options.Rules, "", nil
	}
	ref, _, err := tree.Get(ctx, m.objects, folded.root, []byte(RulesKey))
	if err != nil {
		return nil, "", err
	}
	if isSentinel(ref) {
		entry := folded.rulesEntry
		if !entry.isSettled {
			return nil, "no rule applies until the conflict in " + RulesKey + " is resolved", nil
		}
		ref = entry.result
	}
	set, err := ReadRules(ctx, m.objects, ref)
	if errors.Is(err, failure.ErrInvalid) {
		return nil, fmt.Sprintf("no rule applies until %s is corrected: %v", RulesKey, err), nil
	}
	return set, "", err
}

// applyRules settles the open keys that a rule can merge, and gives each other one a reason. It reads
// only the values that a rule applies to.
func (m *merger) applyRules(ctx context.Context, folded *fold) error {
	open := slices.DeleteFunc(slices.Clone(folded.keys), func(entry *contendedKey) bool { return entry.isSettled || entry.reason != "" })
	if len(open) == 0 {
		return nil
	}
	set, rulesProblem, err := m.getRules(ctx, folded)
	if err != nil {
		return err
	}
	var mergeable []*contendedKey
	var valueHashes []object.Hash
	for _, entry := range open {
		rule := set.Find(entry.key)
		if entry.reason = entry.findObstacle(rule); entry.reason == "" {
			entry.rule, mergeable, folded.rules = rule, append(mergeable, entry), set
			for _, ref := range slices.DeleteFunc(entry.listVersions(), value.Ref.IsZero) {
				valueHashes = append(valueHashes, ref.Hash)
			}
		} else if entry.isResolved {
			entry.reason += "; no rule merges it, so take a side instead of preferring one"
		} else if rulesProblem != "" && entry.key != RulesKey {
			entry.reason += "; " + rulesProblem
		}
	}
	if len(mergeable) == 0 {
		return nil
	}
	if err := m.objects.Prefetch(ctx, valueHashes); err != nil {
		return err
	}
	memory := semaphore.NewWeighted(ruleMemoryLimit)
	return runConcurrently(ctx, len(mergeable), func(ctx context.Context, index int) error {
		weight := min(mergeable[index].getLargestSize(), ruleMemoryLimit)
		if err := memory.Acquire(ctx, weight); err != nil {
			return err
		}
		defer memory.Release(weight)
		return m.mergeContents(ctx, mergeable[index])
	})
}

// listValues returns the values that the heads gave the key.
func (k *contendedKey) listValues() []value.Ref {
	values := []value.Ref{k.initial}
	for _, change := range k.changes {
		values = append(values, change.value)
	}
	return values
}

// listVersions returns listValues and the bases.
func (k *contendedKey) listVersions() []value.Ref {
	versions := k.listValues()
	for _, change := range k.changes {
		versions = append(versions, change.base)
	}
	return versions
}

func (k *contendedKey) getLargestSize() (size int64) {
	for _, ref := range k.listVersions() {
		size = max(size, ref.Size)
	}
	return size
}

// findObstacle returns why rule, which may be nil, cannot merge the key, or "" if it can try.
func (k *contendedKey) findObstacle(rule *rules.Rule) string {
	switch {
	case slices.ContainsFunc(k.listVersions(), isSentinel):
		return "the common ancestors conflict on this key, and the heads disagree"
	case slices.ContainsFunc(k.listValues(), value.Ref.IsZero):
		return "deleted on one side and changed on another"
	case rule == nil && k.changes[0].base.IsZero():
		return "added with different values"
	case rule == nil:
		return "changed to different values"
	case k.getLargestSize() > rules.MaxValueSize:
		return fmt.Sprintf("changed to different values, and a rule merges at most %d bytes", rules.MaxValueSize)
	}
	return ""
}

// mergeContents folds the changes of entry under its rule. It skips a change that conflicts, so
// that it finds every such change.
func (m *merger) mergeContents(ctx context.Context, entry *contendedKey) error {
	merged, err := m.readVersion(ctx, entry.initial)
	if err != nil {
		return err
	}
	if len(entry.changes) > 1 {
		// A malformed initial value would reject every change, and the report would name every head.
		if err := entry.rule.Validate(merged); err != nil {
			entry.reason, entry.rejected = err.Error(), []change{{value: entry.initial}}
			if merged, err = m.readVersion(ctx, entry.changes[0].value); err != nil {
				return err
			}
		}
	}
	for _, change := range entry.changes {
		result, reason, err := m.mergeChange(ctx, entry, merged, change)
		if err != nil {
			return err
		}
		if reason == "" {
			merged = result
		} else {
			entry.reason, entry.rejected = cmp.Or(entry.reason, reason), append(entry.rejected, change)
		}
	}
	if entry.isSettled = entry.reason == ""; entry.isSettled {
		entry.result, err = value.WriteBytes(m.objects, merged)
	}
	return err
}

// mergeChange applies a change to current, or returns the reason why that conflicts.
func (m *merger) mergeChange(ctx context.Context, entry *contendedKey, current []byte, applied change) (merged []byte, reason string, err error) {
	base, err := m.readVersion(ctx, applied.base)
	if err != nil {
		return nil, "", err
	}
	side, err := m.readVersion(ctx, applied.value)
	if err != nil {
		return nil, "", err
	}
	switch entry.preferred {
	case entry.initial:
		merged, err = entry.rule.MergePreferring(base, current, side)
	case applied.value:
		merged, err = entry.rule.MergePreferring(base, side, current)
	default:
		merged, err = entry.rule.Merge(base, current, side)
	}
	if err != nil {
		return nil, err.Error(), nil
	}
	return merged, "", nil
}

func (m *merger) readVersion(ctx context.Context, ref value.Ref) ([]byte, error) {
	if ref.IsZero() {
		return nil, nil
	}
	return value.ReadAll(ctx, m.objects, ref, rules.MaxValueSize)
}
