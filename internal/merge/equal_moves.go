package merge

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// The check of equal_edits.go ignores the order of lines, because merges order the records of a log differently on
// each branch. This file checks the order where a commit, and not a merge, has moved lines.

// hasReplacedMove checks the pairs of versions that include the first one, or one whose step moves lines.
func (c *editChecker) hasReplacedMove(ctx context.Context, folded *fold) (bool, error) {
	isMoving := make([]bool, len(c.versions))
	for index, later := range c.versions {
		stepBase, laterValue, err := c.readChange(ctx, later)
		if err != nil {
			return false, err
		}
		isMoving[index] = len(rules.FindMovedLines(stepBase, laterValue)) > 0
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
	m := c.merger
	history := m.graph.Fork(m.objects)
	bases, err := history.FindMergeBases(ctx, head, otherHead)
	if err == nil {
		err = history.Add(ctx, bases...) // ListNew is exact only for indexed commits
	}
	if err != nil {
		return false, err
	}
	commits, _, err := history.ListNew(ctx, []object.Hash{head, otherHead}, bases)
	if err == nil {
		err = m.readCommits(ctx, commits)
	}
	if err != nil {
		return false, err
	}
	for _, commit := range commits {
		parents := m.commits[commit].Parents
		if len(parents) != 1 {
			continue
		}
		var edit change
		if edit.base, err = m.readKey(ctx, parents[0], c.key); err == nil {
			edit.value, err = m.readKey(ctx, commit, c.key)
		}
		if err != nil {
			return false, err
		} else if edit.base == edit.value {
			continue
		} else if max(edit.base.Size, edit.value.Size) > rules.MaxValueSize {
			return true, nil
		}
		before, after, err := c.readChange(ctx, edit)
		if err != nil {
			return false, err
		}
		for text := range rules.FindDeletedLines(before, after) {
			if isMoved[text] {
				return true, nil
			}
		}
	}
	return false, nil
}
