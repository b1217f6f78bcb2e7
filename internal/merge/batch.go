package merge

import (
	"bytes"
	"context"
	"iter"

	"github.com/cuvela/bkv/internal/tree"
)

// batchSizeLimit bounds the estimated bytes of the contended keys that are in memory at once. It
// affects no result, and is a variable so that tests can exceed it.
var batchSizeLimit = 32 << 20

// estimateSize returns the bytes that settling a key takes, if changeCount steps changed it.
func estimateSize(keyLength, changeCount int) int { return keyLength + 500 + 250*changeCount }

// visitBatches sets folded.keys to each batch of the contended keys, in key order, and calls visit.
func (m *commitCache) visitBatches(ctx context.Context, folded *fold, visit func() error) error {
	if !folded.isStreamed {
		return visit()
	}
	cursors := make([]diffCursor, len(folded.trees))
	for index, pair := range folded.trees {
		next, stop := iter.Pull2(tree.Diff(ctx, m.objects, pair.Base, pair.Side, nil))
		defer stop()
		cursors[index].next = next
	}
	byteCount := 0
	for merged, err := range tree.Diff(ctx, m.objects, folded.firstTree, folded.root, nil) {
		if err != nil {
			return err
		}
		if merged.New != folded.sentinel {
			continue
		}
		// Repeat the fold for this key alone.
		entry := &contendedKey{key: string(merged.Key), initial: merged.Old, steps: folded.steps}
		for index := range cursors {
			changed, found, err := cursors[index].seekKey(merged.Key)
			isContended := len(entry.changes) > 0
			switch {
			case err != nil:
				return err
			case !found:
			case !isContended && (entry.initial == changed.Old || entry.initial == changed.New):
				entry.initial = changed.New
			default:
				entry.changes = append(entry.changes, change{head: folded.steps[index+1].head, base: changed.Old, value: changed.New})
			}
		}
		folded.keys = append(folded.keys, entry)
		if byteCount += estimateSize(len(entry.key), len(entry.changes)); byteCount > batchSizeLimit {
			if err := visit(); err != nil {
				return err
			}
			folded.keys, byteCount = nil, 0
		}
	}
	return visit()
}

// diffCursor looks up ascending keys in a tree.Diff.
type diffCursor struct {
	next    func() (tree.Change, error, bool)
	current tree.Change
}

// seekKey advances to key, and returns its change if it has one.
func (c *diffCursor) seekKey(key []byte) (_ tree.Change, found bool, _ error) {
	for bytes.Compare(c.current.Key, key) < 0 {
		changed, err, isPresent := c.next()
		if err != nil || !isPresent {
			return tree.Change{}, false, err
		}
		c.current = changed
	}
	return c.current, bytes.Equal(c.current.Key, key), nil
}
