package merge

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/value"
)

// describeCells fills in the cells of conflict, and adds the heads that take part in them to graph. If 50
// heads changed one table and two of them the same cell, only those two get IsConflicting.
func (m *merger) describeCells(
	ctx context.Context, folded *fold, entry *contendedKey, conflict *Conflict, graph *conflictGraph,
) error {
	cells := m.newCellMerger(entry)
	outcome, err := cells.getOutcome(ctx, entry)
	if err != nil {
		return err
	}
	inspector := cells.newCellInspector(listCellConflicts(outcome))
	conflict.CellCount = outcome.ConflictCount
	for _, found := range outcome.Conflicts {
		if found.IsZero() {
			conflict.CellCount--
			isMergeable, err := cells.findMergeableValues(ctx, folded, entry, conflict, found)
			if err != nil {
				return err
			}
			graph.addWholeValueConflict(entry, conflict, isMergeable)
		} else {
			cell := CellConflict{Location: found.Location, Reason: found.Reason, Base: found.Base}
			conflict.Cells = append(conflict.Cells, cell)
		}
	}
	for index := 0; index < len(conflict.Theirs) && len(conflict.Cells) > 0; index++ {
		side, err := m.readSide(ctx, folded, entry, conflict.Theirs[index].Commit)
		if err != nil {
			return err
		}
		if err := inspector.addSide(ctx, conflict, &conflict.Theirs[index], side, graph); err != nil {
			return err
		}
	}
	for _, cell := range conflict.Cells {
		groups := map[cellText][]Head{}
		for _, side := range cell.Sides {
			if side.Commit != m.ours {
				group := getGroup(cell.Location, side.Value)
				groups[group] = append(groups[group], side.Head)
			}
		}
		graph.addConflict(slices.Collect(maps.Values(groups)), false)
	}
	return nil
}

// findMergeableValues returns a function that is false for the values at fault in rejection, a conflict of the
// whole value. Ours cannot be excluded, so if the rule rejected it, those are the values that conflict with it.
func (c *cellMerger) findMergeableValues(
	ctx context.Context, folded *fold, entry *contendedKey, conflict *Conflict, rejection rules.Conflict,
) (func(value.Ref) bool, error) {
	isOpposed := map[value.Ref]bool{}
	for index := 0; index < len(conflict.Theirs) && c.isListed(conflict.Ours, rejection); index++ {
		side, err := c.merger.readSide(ctx, folded, entry, conflict.Theirs[index].Commit)
		if err != nil {
			return nil, err
		}
		pair := &contendedKey{key: entry.key, initial: conflict.Ours, changes: []change{side}, rule: entry.rule}
		if pair.findObstacle(entry.rule) != "" {
			continue
		}
		outcome, err := c.merger.newCellMerger(pair).mergeWithoutReport(ctx, nil)
		if err != nil {
			return nil, err
		}
		if outcome.ConflictCount > 0 {
			isOpposed[side.value] = true
		}
	}
	if len(isOpposed) > 0 {
		return func(ref value.Ref) bool { return !isOpposed[ref] }, nil
	}
	return func(ref value.Ref) bool { return !c.isListed(ref, rejection) }, nil
}

// addSide adds theirs, whose change is side, to the cells of conflict in which it takes part. It also adds
// ours to those that ours has changed differently since the two diverged.
func (c *cellInspector) addSide(
	ctx context.Context, conflict *Conflict, theirs *Side, side change, graph *conflictGraph,
) error {
	takesPart, err := c.findParticipation(ctx, side)
	if err != nil || !slices.Contains(takesPart, true) {
		return err
	}
	theirChanges, err := c.inspectChange(ctx, side.base, side.value)
	if err != nil {
		return err
	}
	ourChanges, err := c.inspectChange(ctx, side.base, conflict.Ours)
	if err != nil {
		return err
	}
	for index := range conflict.Cells {
		cell, ourChange, theirValue := &conflict.Cells[index], ourChanges[index], theirChanges[index].New
		agreesWithOurs := getGroup(cell.Location, ourChange.New) == getGroup(cell.Location, theirValue)
		if !takesPart[index] || ourChange.IsChanged && agreesWithOurs {
			continue
		}
		theirs.IsConflicting = true
		cell.Sides = append(cell.Sides, CellSide{theirs.Head, theirValue})
		if !ourChange.IsChanged {
			continue
		}
		graph.addConflict([][]Head{{theirs.Head}}, true)
		if cell.Sides[0].Commit != c.merger.ours {
			cell.Sides = slices.Insert(cell.Sides, 0, CellSide{Head{TakeOurs, c.merger.ours}, ourChange.New})
		}
	}
	return nil
}

// cellText is a comparable form of the text of a cell that may be absent.
type cellText struct {
	text      string
	isPresent bool
}

func getCellText(text *string) cellText {
	if text == nil {
		return cellText{}
	}
	return cellText{*text, true}
}

// getGroup returns equal results for two texts at location that do not conflict. All heads that keep a
// row agree on it.
func getGroup(location rules.Location, text *string) cellText {
	if len(location.Row) > 0 && location.Column == "" {
		return cellText{isPresent: text != nil}
	}
	return getCellText(text)
}
