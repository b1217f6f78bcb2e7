package merge

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/value"
)

// A clean edit is one that the key's rule merges without a conflict. The functions here keep a
// resolution of a conflict between some heads from discarding the clean edits of the others.

// maxNamedSideCount bounds the sides that an error names.
const maxNamedSideCount = 5

// checkTakenSides returns failure.ErrInvalid if a Resolution.Take of the batch discards the edits of a
// head that is in no conflict on that key.
func (m *merger) checkTakenSides(ctx context.Context, folded *fold) error {
	taken := slices.DeleteFunc(slices.Clone(folded.keys), func(entry *contendedKey) bool {
		// Every edit conflicts with a deletion that is taken.
		takesDeletion := entry.result.IsZero() && entry.hasDeletion()
		return !entry.isSettled || m.options.Resolutions[entry.key].Take == "" || takesDeletion
	})
	if len(taken) == 0 || m.options.DiscardCleanEdits {
		return nil
	}
	set, _, err := m.getRules(ctx, folded)
	if err != nil {
		return err
	}
	for _, entry := range taken {
		rule := set.Find(entry.key)
		if rule != nil && entry.hasDeletion() {
			if err := m.ignoreDeletions(ctx, folded, entry); err != nil {
				return err
			}
		}
		entry.setRule(rule)
	}
	taken = slices.DeleteFunc(taken, func(entry *contendedKey) bool { return entry.rule == nil || entry.hasDeletion() })
	if err := m.prefetchRuleInputs(ctx, taken); err != nil {
		return err
	}
	conflicts, err := m.findSides(ctx, folded, taken)
	if err != nil {
		return err
	}
	for start, end := range splitByRuleMemory(taken) {
		names := make([][]string, end-start)
		err := runConcurrently(ctx, end-start, func(ctx context.Context, offset int) (err error) {
			names[offset], err = m.listDiscardedSides(ctx, folded, taken[start+offset], conflicts[start+offset])
			return err
		})
		if err != nil {
			return err
		}
		for offset, entry := range taken[start:end] {
			if len(names[offset]) > 0 {
				return m.newDiscardError(entry.key, names[offset])
			}
		}
	}
	return nil
}

func (m *merger) newDiscardError(key string, names []string) error {
	if len(names) > maxNamedSideCount {
		names = append(names[:maxNamedSideCount], fmt.Sprintf("and %d more", len(names)-maxNamedSideCount))
	}
	return failure.Errorf(failure.ErrInvalid,
		`key %q: taking %q would discard edits that are not in conflict, from %s; `+
			`use "prefer" to decide only the conflicts, or add --discard-clean-edits`,
		key, m.options.Resolutions[key].Take, strings.Join(names, ", "))
}

// listDiscardedSides names the sides that are in no conflict on the key of entry, and have an edit that
// entry.result lacks. conflict comes from findSides.
func (m *merger) listDiscardedSides(
	ctx context.Context, folded *fold, entry *contendedKey, conflict Conflict,
) (names []string, err error) {
	cleanSides, err := m.listCleanSides(ctx, folded, entry, conflict)
	if err != nil {
		return nil, err
	}
	for _, side := range cleanSides {
		isKept, err := m.newCellMerger(entry).containsChange(ctx, entry.result, side)
		switch {
		case err != nil:
			return nil, err
		case isKept:
		case side.head == m.ours:
			names = append(names, TakeOurs)
		default:
			names = append(names, m.getName(side.head))
		}
	}
	return names, nil
}

// listCleanSides returns the sides that edited the key of entry, and are in no conflict on it.
func (m *merger) listCleanSides(
	ctx context.Context, folded *fold, entry *contendedKey, conflict Conflict,
) ([]change, error) {
	var sides []change
	// The edits of ours that are at stake are those since it diverged from the taken side.
	ours, hasOursChanged := change{head: m.ours, base: entry.result, value: conflict.Ours}, false
	for _, theirs := range conflict.Theirs {
		side, err := m.readSide(ctx, folded, entry, theirs.Commit)
		if err != nil {
			return nil, err
		}
		hasOursChanged = hasOursChanged || side.base != conflict.Ours && !m.ours.IsZero()
		if side.value == entry.result {
			ours.base = side.base
		}
		sides = append(sides, side)
	}
	// Of two sides, both take part in any conflict, also one over a deletion or an unreadable value.
	if len(sides) == 1 || len(sides) == 2 && !hasOursChanged {
		outcome, err := m.newCellMerger(entry).mergeWithoutReport(ctx, entry.partial)
		if err != nil || outcome.ConflictCount > 0 || entry.undeletedVersions != nil {
			return nil, err
		}
	}
	if err := m.describeCells(ctx, folded, entry, &conflict, &conflictGraph{}); err != nil {
		return nil, err
	}
	var cleanSides []change
	for index, side := range sides {
		if !conflict.Theirs[index].IsConflicting && !side.value.IsZero() {
			cleanSides = append(cleanSides, side)
		}
	}
	involvesOurs := func(cell CellConflict) bool { return len(cell.Sides) > 0 && cell.Sides[0].Commit == m.ours }
	if hasOursChanged && !ours.value.IsZero() && !slices.ContainsFunc(conflict.Cells, involvesOurs) {
		cleanSides = append(cleanSides, ours)
	}
	return cleanSides, nil
}

// containsChange reports whether merging version into the value ref leaves that as it is.
func (c *cellMerger) containsChange(ctx context.Context, ref value.Ref, version change) (bool, error) {
	if version.value == ref || version.value == version.base {
		return true, nil
	}
	if isSentinel(version.base) || max(ref.Size, version.base.Size, version.value.Size) > rules.MaxValueSize {
		return false, nil
	}
	base, changed, err := c.readChange(ctx, version)
	if err != nil {
		return false, err
	}
	content, err := c.readValue(ctx, ref)
	if err != nil {
		return false, err
	}
	merged, conflictErr := c.rule.Merge(base, content, changed)
	return conflictErr == nil && bytes.Equal(merged, content), nil
}
