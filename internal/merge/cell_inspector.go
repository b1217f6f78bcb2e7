package merge

import (
	"context"

	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/value"
)

// cellInspector determines which sides take part in each of some conflicts. Its results are indexed
// like conflicts. A side is a head's change from its base against ours; see readSide.
//
// The heads that a rule lists do not tell this. A head that has pulled ours carries the edits of ours, and
// if ours is its ancestor, ours is not among the versions at all.
type cellInspector struct {
	*cellMerger
	conflicts []rules.Conflict
	// changes caches inspectChange.
	changes map[[2]value.Ref][]rules.ElementChange
}

func (c *cellMerger) newCellInspector(conflicts []rules.Conflict) *cellInspector {
	return &cellInspector{c, conflicts, map[[2]value.Ref][]rules.ElementChange{}}
}

// inspectChange returns how each conflicting cell differs between the whole values base and changed.
func (c *cellInspector) inspectChange(ctx context.Context, base, changed value.Ref) ([]rules.ElementChange, error) {
	pair := [2]value.Ref{base, changed}
	if cached, found := c.changes[pair]; found {
		return cached, nil
	}
	isReadable := !changed.IsZero() && !isSentinel(base) && max(base.Size, changed.Size) <= rules.MaxValueSize
	if base == changed || len(c.conflicts) == 0 || !isReadable {
		return make([]rules.ElementChange, len(c.conflicts)), nil
	}
	baseContent, changedContent, err := c.readChange(ctx, change{base: base, value: changed})
	if err != nil {
		return nil, err
	}
	c.changes[pair] = c.rule.InspectElements(baseContent, changedContent, c.conflicts)
	return c.changes[pair], nil
}

// findParticipation reports in which conflicts side takes part.
func (c *cellInspector) findParticipation(ctx context.Context, side change) ([]bool, error) {
	takesPart := make([]bool, len(c.conflicts))
	for index := range c.conflicts {
		var err error
		if takesPart[index], err = c.contradictsVersion(ctx, side.value, index); err != nil {
			return nil, err
		}
		if !takesPart[index] || side.head == c.merger.ours {
			continue
		}
		ownChanges, err := c.inspectChange(ctx, side.base, side.value)
		if err != nil {
			return nil, err
		}
		takesPart[index] = ownChanges[index].IsChanged
	}
	return takesPart, nil
}

// contradictsVersion reports whether the whole value ref and another version changed the cell of
// conflicts[index] differently.
func (c *cellInspector) contradictsVersion(ctx context.Context, ref value.Ref, index int) (bool, error) {
	conflict := c.conflicts[index]
	if c.findVersion(ref) > 0 {
		return c.isListed(ref, conflict), nil
	}
	// The first version has no base of its own, so like an ancestor it is compared with the others' bases.
	for _, head := range conflict.Heads {
		changes, err := c.inspectChange(ctx, c.versions[head.Head].base, ref)
		if err != nil {
			return false, err
		}
		if changes[index].IsChanged && getCellText(changes[index].New) != getCellText(head.Value) {
			return true, nil
		}
	}
	return false, nil
}

// findAgreeingVersion returns the index of a version that has the same cell of conflicts[index] as the
// whole value ref, or -1.
func (c *cellInspector) findAgreeingVersion(ctx context.Context, ref value.Ref, index int) (int, error) {
	if versionIndex := c.findVersion(ref); versionIndex >= 0 || ref.IsZero() {
		return versionIndex, nil
	}
	for versionIndex, version := range c.versions {
		changes, err := c.inspectChange(ctx, ref, version.value)
		if err != nil || !changes[index].IsChanged {
			return versionIndex, err
		}
	}
	return -1, nil
}

// chooseCells returns the choices that partial makes for the conflicts.
func (c *cellInspector) chooseCells(ctx context.Context, partial *preparedResolution) ([]rules.Choice, error) {
	preferredVersions, err := c.findPreferredVersions(ctx, partial.preferred)
	if err != nil {
		return nil, err
	}
	cells := map[rules.LocationID]resolvedCell{}
	for _, cell := range partial.cells {
		cells[cell.GetID()] = cell
	}
	var choices []rules.Choice
	for index, conflict := range c.conflicts {
		if cell, found := cells[conflict.GetID()]; found {
			choice, err := c.convertCell(ctx, cell, index)
			if err != nil {
				return nil, err
			}
			choices = append(choices, choice)
		} else if versionIndex, found := preferredVersions[index]; found {
			choices = append(choices, rules.Choice{Location: conflict.Location, Head: &versionIndex})
		}
	}
	return choices, nil
}

// findPreferredVersions maps the index of each conflict in which one of sides takes part to the index
// of a version with the cell of the first such side.
func (c *cellInspector) findPreferredVersions(ctx context.Context, sides []change) (map[int]int, error) {
	versionIndexes := map[int]int{}
	for _, side := range sides {
		takesPart, err := c.findParticipation(ctx, side)
		if err != nil {
			return nil, err
		}
		for index := range c.conflicts {
			if _, isDecided := versionIndexes[index]; isDecided || !takesPart[index] {
				continue
			}
			versionIndex, err := c.findAgreeingVersion(ctx, side.value, index)
			if err != nil {
				return nil, err
			}
			if versionIndex >= 0 {
				versionIndexes[index] = versionIndex
			}
		}
	}
	return versionIndexes, nil
}

// convertCell returns the choice that cell makes for conflicts[index].
func (c *cellInspector) convertCell(ctx context.Context, cell resolvedCell, index int) (rules.Choice, error) {
	choice := rules.Choice{Location: cell.Location, Value: cell.Value}
	if cell.Take == "" {
		return choice, nil
	}
	choice.Head = new(rules.BaseHead)
	if cell.Take == TakeBase {
		return choice, nil
	}
	// If no version agrees with the side, it is an ancestor of them all, and so stands for the base.
	versionIndex, err := c.findAgreeingVersion(ctx, cell.sideValue, index)
	if versionIndex >= 0 {
		choice.Head = &versionIndex
	}
	return choice, err
}
