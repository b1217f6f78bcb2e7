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
	heads := listHeads(steps)
	for index := 1; index < len(steps); index++ {
		moves, err := m.listConcurrentMoves(ctx, entry, steps[index], heads[:index])
		if err != nil {
			return false, err
		} else if len(moves) == 0 {
			continue
		}
		if _, reversed := entry.rule.SplitMoves(moves, result); len(reversed) > 0 {
			return true, nil
		}
	}
	return false, nil
}

// listConcurrentMoves returns the moves of both sides of current, or none unless each side has one that the other lacks.
func (m *merger) listConcurrentMoves(ctx context.Context, entry *contendedKey, current step, earlierHeads []object.Hash) ([]rules.RecordPair, error) {
	own, err := m.findOwnChanges(ctx, current, earlierHeads)
	if err != nil {
		return nil, err
	}
	ownMoves, err := m.listMoves(ctx, entry, []object.Hash{own.head}, own.runs)
	if len(ownMoves) == 0 || err != nil { // the other side may be the history of a whole fleet
		return nil, err
	}
	otherHeads := earlierHeads
	if own.head != current.head {
		otherHeads = []object.Hash{current.head}
	}
	other, err := m.readRunsOfRange(ctx, graph.Range{Heads: otherHeads, Others: current.bases})
	if err != nil {
		return nil, err
	}
	otherMoves, err := m.listMoves(ctx, entry, otherHeads, other.runs)
	if len(otherMoves) == 0 || err != nil {
		return nil, err
	}
	return append(ownMoves, otherMoves...), nil
}

// listMoves returns the moves that runs have made in the log of entry, and that one of heads still has.
func (m *merger) listMoves(ctx context.Context, entry *contendedKey, heads []object.Hash, runs []tree.RootPair) (kept []rules.RecordPair, _ error) {
	var roots []object.Hash
	for _, head := range heads {
		roots = append(roots, m.cache.getTree(head))
	}
	for _, run := range runs {
		roots = append(roots, run.Base, run.Side)
	}
	refs, err := tree.GetInTrees(ctx, m.cache.objects, roots, []byte(entry.key))
	if err != nil {
		return nil, err
	}
	var moves []rules.RecordPair
	for pair := range slices.Chunk(refs[len(heads):], 2) {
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
	for index := 0; index < len(heads) && len(moves) > 0; index++ {
		text, err := m.readLog(ctx, refs[index])
		if err != nil {
			return nil, err
		}
		headMoves, _ := entry.rule.SplitMoves(moves, text)
		kept = append(kept, headMoves...)
	}
	return kept, nil
}

// readLog returns no text for an absent key, or for a value that no rule merges.
func (m *merger) readLog(ctx context.Context, ref value.Ref) ([]byte, error) {
	if ref.IsZero() || isSentinel(ref) || ref.Size > rules.MaxValueSize {
		return nil, nil
	}
	return value.ReadAll(ctx, m.cache.objects, ref, rules.MaxValueSize)
}
