package merge

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

const droppedMoveReason = "several branches have moved records, and the result would lack one of those moves"

// refuseDroppedMoves turns each settled log in entries into a conflict of the whole value if ordinary commits of two heads have moved
// records, and the result reverses such a move. Merges also give heads different orders, which only the history distinguishes.
func (m *merger) refuseDroppedMoves(ctx context.Context, folded *fold, entries []*contendedKey) error {
	for _, entry := range entries {
		if folded.isBase || m.graph == nil || !entry.isSettled || entry.partial != nil || entry.rule.Strategy != rules.Log {
			continue
		}
		if isDropped, err := m.hasDroppedMove(ctx, folded.steps, entry); err != nil {
			return err
		} else if isDropped {
			entry.isSettled, entry.rule, entry.reason = false, nil, droppedMoveReason
		}
	}
	return nil
}

func (m *merger) hasDroppedMove(ctx context.Context, steps []step, entry *contendedKey) (bool, error) {
	result, err := m.readLog(ctx, entry.result)
	keepsOrders := true
	for _, version := range entry.listVersions() {
		if keepsOrders && err == nil {
			var text []byte
			text, err = m.readLog(ctx, version.value)
			keepsOrders = rules.KeepsLines(text, result)
		}
	}
	if keepsOrders || err != nil {
		return false, err
	}
	// One side of a step has a move if two heads have. The other side may be the history of a whole fleet.
	heads, hasMove := listHeads(steps), false
	for index := 1; index < len(steps) && !hasMove; index++ {
		own, err := m.findOwnChanges(ctx, steps[index], heads[:index])
		if err != nil {
			return false, err
		}
		moves, err := m.listMoves(ctx, entry, own.head, own.runs)
		if hasMove = len(moves) > 0; err != nil {
			return false, err
		}
	}
	var allMoves []rules.RecordPair
	moverCount := 0
	for index := 0; index < len(heads) && hasMove; index++ {
		own, err := m.readRunsOfRange(ctx, graph.Range{Heads: heads[index : index+1], Others: slices.Concat(heads[:index], heads[index+1:])})
		if err != nil {
			return false, err
		}
		moves, err := m.listMoves(ctx, entry, heads[index], own.runs)
		if err != nil {
			return false, err
		} else if len(moves) > 0 {
			allMoves, moverCount = append(allMoves, moves...), moverCount+1
		}
	}
	if moverCount < 2 {
		return false, nil
	}
	_, reversed := entry.rule.SplitMoves(allMoves, result)
	return len(reversed) > 0, nil
}

// listMoves returns the moves that runs have made in the log of entry, and that head still has.
func (m *merger) listMoves(ctx context.Context, entry *contendedKey, head object.Hash, runs []tree.RootPair) (moves []rules.RecordPair, _ error) {
	roots := []object.Hash{m.cache.getTree(head)}
	for _, run := range runs {
		roots = append(roots, run.Base, run.Side)
	}
	refs, err := tree.GetInTrees(ctx, m.cache.objects, roots, []byte(entry.key))
	if err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(refs[1:], 2) {
		if pair[0] == pair[1] {
			continue
		}
		before, err := m.readLog(ctx, pair[0])
		if err != nil {
			return nil, err
		}
		after, err := m.readLog(ctx, pair[1])
		if err != nil {
			return nil, err
		}
		moves = append(moves, entry.rule.ListMoves(before, after)...)
	}
	if len(moves) == 0 {
		return nil, nil
	}
	text, err := m.readLog(ctx, refs[0])
	moves, _ = entry.rule.SplitMoves(moves, text)
	return moves, err
}

// readLog returns no text for an absent key, or for a value that no rule merges.
func (m *merger) readLog(ctx context.Context, ref value.Ref) ([]byte, error) {
	if ref.IsZero() || isSentinel(ref) || ref.Size > rules.MaxValueSize {
		return nil, nil
	}
	return value.ReadAll(ctx, m.cache.objects, ref, rules.MaxValueSize)
}
