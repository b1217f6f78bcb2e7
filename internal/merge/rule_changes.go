package merge

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
)

const changedRuleReason = "one of the branches changes this key's rule in " + RulesKey +
	"; to accept that rule, pass it with --rules"

// newRuleFilter returns a function that reports whether the merged rule of a key may apply in this merge. It keeps
// one head's change of the rules from disabling the conflicts of others, and never changes a merged value.
//
// If several heads with different rules are merged into ours, they may only add a rule for a table or JSON, under
// which contradicting edits still conflict. A merge of two heads must not depend on its direction, so there
// neither may replace the base's rule with a more permissive strategy.
func (m *merger) newRuleFilter(ctx context.Context, folded *fold) (func(key string, rule *rules.Rule) bool, error) {
	acceptAll := func(string, *rules.Rule) bool { return true }
	// The user has chosen the rules if they are given, or if their conflict is resolved.
	if folded.isBase || m.options.Rules != nil || folded.rulesEntry != nil && folded.rulesEntry.isResolved {
		return acceptAll, nil
	}
	if err := m.readCommits(ctx, []object.Hash{m.ours}); err != nil {
		return nil, err
	}
	roots := []object.Hash{m.getTree(m.ours)}
	for _, step := range folded.steps {
		if step.head != m.ours {
			roots = append(roots, m.getTree(step.head))
		}
	}
	hasSeveralHeads := len(roots) > 2 && !m.ours.IsZero()
	if !hasSeveralHeads {
		roots = []object.Hash{folded.trees[0].Base}
	}
	refs, err := tree.GetInTrees(ctx, m.objects, roots, []byte(RulesKey))
	if err != nil || isSentinel(refs[0]) || len(slices.Compact(refs[1:])) == 1 {
		return acceptAll, err
	}
	established, err := ReadRules(ctx, m.objects, refs[0])
	if err != nil && !errors.Is(err, failure.ErrInvalid) { // malformed rules are no rules
		return nil, err
	}
	return func(key string, rule *rules.Rule) bool {
		previous := established.FindFirst(key)
		switch {
		case previous == nil:
			return !hasSeveralHeads || rule.Strategy != rules.Union
		case hasSeveralHeads:
			return previous.HasSameSettings(rule)
		}
		return previous.Strategy == rule.Strategy || previous.Strategy != rules.AlwaysConflict && rule.Strategy != rules.Union
	}, nil
}
