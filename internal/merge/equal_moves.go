package merge

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// The check of equal_edits.go ignores the order of lines, because merges order the records of a log differently on
// each branch. This file checks the order where a commit, and not a merge, has moved lines.

// refuseDroppedMoves turns each of entries into a conflict of the whole value if its rule has dropped an order of
// lines that a commit has made.
func (m *merger) refuseDroppedMoves(ctx context.Context, folded *fold, entries []*contendedKey) error {
	for _, entry := range entries {
		orders := entry.droppedOrders
		if entry.droppedOrders = nil; folded.isBase || len(orders) == 0 {
			continue
		}
		checker, versions := m.newEditChecker(entry.key, entry.rule), entry.listVersions()
		for _, order := range orders {
			isMove, err := checker.isCommittedOrder(ctx, folded, folded.findStep(versions[order.Head].head), order)
			if err != nil {
				return err
			} else if isMove {
				entry.isSettled, entry.rule, entry.reason = false, nil, rules.DroppedMoveReason
				break
			}
		}
	}
	return nil
}

// isCommittedOrder reports whether a commit since the bases of the step stepIndex may have made order.
func (c *editChecker) isCommittedOrder(ctx context.Context, folded *fold, stepIndex int, order rules.DroppedOrder) (bool, error) {
	if c.merger.graph == nil { // ApplyChange has no history
		return true, nil
	}
	steps := folded.steps[stepIndex : stepIndex+1]
	if order.IsOfEarlierHeads {
		steps = folded.steps[:stepIndex]
	}
	var heads []object.Hash
	for _, step := range steps {
		heads = append(heads, step.head)
	}
	return c.hasDeletingCommit(ctx, heads, folded.steps[stepIndex].bases, func(text string) bool { return order.Lines[text] })
}

// hasReplacedMove checks the pairs of versions that include the first one, or one whose step moves lines
// and has a commit that deletes any.
func (c *editChecker) hasReplacedMove(ctx context.Context, folded *fold) (bool, error) {
	isMoving := make([]bool, len(c.versions))
	for index, later := range c.versions {
		stepBase, laterValue, err := c.readChange(ctx, later)
		if err != nil {
			return false, err
		}
		if index > 0 && len(rules.FindMovedLines(stepBase, laterValue)) > 0 {
			bases := folded.steps[folded.findStep(later.head)].bases
			if isMoving[index], err = c.hasDeletingCommit(ctx, []object.Hash{later.head}, bases, func(string) bool { return true }); err != nil {
				return false, err
			}
		}
		for earlierIndex, earlier := range c.versions[:index] {
			if earlierIndex > 0 && !isMoving[earlierIndex] && !isMoving[index] {
				continue
			}
			isMoved, err := c.findOrderDependentMoves(ctx, folded, later, earlier)
			isReplaced := len(isMoved) > 0
			if err == nil && isReplaced {
				isReplaced, err = c.hasMovingCommit(ctx, later.head, earlier.head, isMoved)
			}
			if err != nil || isReplaced {
				return isReplaced, err
			}
		}
	}
	return false, nil
}

// findOrderDependentMoves returns the lines that two heads have moved since their bases, if their merge depends on the
// merge order over each of those.
func (c *editChecker) findOrderDependentMoves(ctx context.Context, folded *fold, later, earlier change) (isMoved map[string]bool, _ error) {
	roots, err := c.merger.findSharedTrees(ctx, folded, later.head, earlier.head)
	if err != nil || len(roots) == 0 {
		return nil, err
	}
	refs, err := tree.GetInTrees(ctx, c.merger.objects, roots, []byte(c.key))
	if err != nil || slices.Contains(refs, later.base) || slices.Contains(refs, earlier.value) {
		return nil, err
	}
	stepBase, laterValue, err := c.readChange(ctx, later)
	if err != nil {
		return nil, err
	}
	isMoved = rules.FindMovedLines(stepBase, laterValue)
	for _, earlier.base = range slices.DeleteFunc(refs, func(ref value.Ref) bool { return ref.Size > rules.MaxValueSize }) {
		sharedBase, earlierValue, err := c.readChange(ctx, earlier)
		if err != nil {
			return nil, err
		}
		maps.Copy(isMoved, rules.FindMovedLines(sharedBase, earlierValue))
		maps.Copy(isMoved, rules.FindMovedLines(sharedBase, stepBase))
		if len(isMoved) == 0 || !c.rule.DependsOnLineOrder(sharedBase, earlierValue, stepBase, laterValue) {
			return nil, nil
		}
	}
	return isMoved, nil
}

// hasMovingCommit reports whether just one of two heads has a commit with one parent that deletes a line in isMoved.
func (c *editChecker) hasMovingCommit(ctx context.Context, head, otherHead object.Hash, isMoved map[string]bool) (bool, error) {
	bases, err := c.merger.graph.FindMergeBases(ctx, head, otherHead)
	if err != nil {
		return false, err
	}
	return c.hasDeletingCommit(ctx, []object.Hash{head, otherHead}, bases, func(text string) bool { return isMoved[text] })
}

// hasDeletingCommit reports whether heads have, and bases lack, a commit with one parent that deletes a line which
// isSelected accepts.
func (c *editChecker) hasDeletingCommit(ctx context.Context, heads, bases []object.Hash, isSelected func(text string) bool) (bool, error) {
	m := c.merger
	if m.indexedGraph == nil {
		m.indexedGraph = m.graph.Fork(m.objects)
	}
	if err := m.indexedGraph.Add(ctx, bases...); err != nil { // ListNew is exact only for indexed commits
		return false, err
	}
	commits, _, err := m.indexedGraph.ListNew(ctx, heads, bases)
	if err == nil {
		err = m.readCommits(ctx, commits)
	}
	if err != nil {
		return false, err
	}
	for _, commit := range commits {
		isDeleted, err := c.findDeletedLines(ctx, commit)
		if err != nil || isDeleted == nil {
			return err == nil, err
		}
		for text := range isDeleted {
			if isSelected(text) {
				return true, nil
			}
		}
	}
	return false, nil
}

// findDeletedLines returns the lines that commit deletes, or none if it is a merge. It returns nil if a value exceeds
// rules.MaxValueSize.
func (c *editChecker) findDeletedLines(ctx context.Context, commit object.Hash) (isDeleted map[string]bool, err error) {
	if isDeleted, isCached := c.deletedLines[commit]; isCached {
		return isDeleted, nil
	}
	var edit change
	if parents := c.merger.commits[commit].Parents; len(parents) == 1 {
		if edit.base, err = c.merger.readKey(ctx, parents[0], c.key); err == nil {
			edit.value, err = c.merger.readKey(ctx, commit, c.key)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case edit.base == edit.value:
		isDeleted = map[string]bool{}
	case max(edit.base.Size, edit.value.Size) <= rules.MaxValueSize:
		before, after, err := c.readChange(ctx, edit)
		if err != nil {
			return nil, err
		}
		isDeleted = map[string]bool{}
		for text := range rules.FindDeletedLines(before, after) {
			isDeleted[strings.Clone(text)] = true // a substring would keep the whole value in memory
		}
	}
	c.deletedLines[commit] = isDeleted
	return isDeleted, nil
}
