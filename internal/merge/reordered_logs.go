package merge

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
)

// A rule refuses the deletion of a record that the other side has in another position, since that side may have added it again. Merges
// also reorder records, which only the history distinguishes.

// settleReorderedLogs settles each of entries that conflicts only for that reason, if merges have made all moves. A merge of bases keeps the
// conflict, so that every release computes the same bases.
func (m *merger) settleReorderedLogs(ctx context.Context, folded *fold, entries []*contendedKey) error {
	for _, entry := range entries {
		if folded.isBase || m.graph == nil || entry.isSettled || entry.isResolved || entry.rule.Strategy != rules.Log && entry.rule.Strategy != rules.RecordSet {
			continue
		}
		retried := *entry
		retried.rule, retried.reason, retried.outcome = entry.rule.IgnoreMoves(), "", nil
		if err := m.mergeContents(ctx, &retried); err != nil {
			return err
		} else if !retried.isSettled {
			continue
		}
		if areIncidental, err := m.areMovesIncidental(ctx, listHeads(folded.steps), entry); err != nil {
			return err
		} else if areIncidental {
			*entry = retried
		}
	}
	return nil
}

// areMovesIncidental reports whether, among the commits that one of heads lacks, only merges under a rule have moved records of entry,
// and each deletion of a record descends from all its additions.
func (m *merger) areMovesIncidental(ctx context.Context, heads []object.Hash, entry *contendedKey) (bool, error) {
	writes, err := m.listWrites(ctx, m.getDivergence(heads), entry.key)
	if err != nil {
		return false, err
	}
	var edits []keyWrite
	var valueHashes []object.Hash
	for _, write := range writes {
		if len(write.replaced) > 1 {
			if resolvedKeys, _, isComplete := decodeRecord(m.cache.commits[write.commit].MergeRecord); !isComplete || slices.Contains(resolvedKeys, entry.key) {
				return false, nil
			}
		} else if max(write.value.Size, write.replaced[0].Size) > rules.MaxValueSize {
			return false, nil
		} else {
			edits, valueHashes = append(edits, write), append(valueHashes, write.value.Hash, write.replaced[0].Hash)
		}
	}
	if err := m.cache.objects.Prefetch(ctx, slices.DeleteFunc(valueHashes, object.Hash.IsZero)); err != nil {
		return false, err
	}
	additions, deletions := map[string][]object.Hash{}, map[string][]object.Hash{}
	for _, edit := range edits {
		before, err := m.readLog(ctx, edit.replaced[0])
		if err != nil {
			return false, err
		}
		after, err := m.readLog(ctx, edit.value)
		added, deleted, isOrdered := entry.rule.CompareRecords(before, after)
		if err != nil || !isOrdered {
			return false, err
		}
		for _, record := range added {
			additions[record] = append(additions[record], edit.commit)
		}
		for _, record := range deleted {
			deletions[record] = append(deletions[record], edit.commit)
		}
	}
	for _, record := range slices.Sorted(maps.Keys(deletions)) {
		for _, deletion := range deletions[record] {
			for _, addition := range additions[record] {
				if isSeen, err := m.indexedGraph.IsAncestor(ctx, addition, deletion); !isSeen || err != nil {
					return false, err
				}
			}
		}
	}
	return true, nil
}
