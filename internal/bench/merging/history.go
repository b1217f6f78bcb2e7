package merging

import (
	"fmt"
	"iter"
	"strings"

	"github.com/cuvela/bkv/internal/bench"
)

// The branches of a history. Both sides start at the only commit of mainBranch, and the timed merge takes theirBranch into ourBranch.
const (
	mainBranch  = "main"
	ourBranch   = "ours"
	theirBranch = "theirs"
)

// history is a base commit of KeyCount keys, and CommitCount one-key commits on each side. No key is edited twice, so the
// merge is clean, and its result is known.
type history Options

// getKey returns 16 hexadecimal digits that are distinct for each index, and uniformly distributed.
func (h history) getKey(index int) string {
	mixed := (uint64(index) + h.Seed) * 0x9e3779b97f4a7c15
	return fmt.Sprintf("%016x", (mixed^mixed>>32)*0xbf58476d1ce4e5b9)
}

func (h history) getBaseValue(key string) string {
	return strings.Repeat(key, h.ValueSize/len(key)+1)[:h.ValueSize]
}

// generateRecords yields the keys from firstIndex up to endIndex, each with the base value of valuePrefix and its name.
func (h history) generateRecords(firstIndex, endIndex int, valuePrefix string) iter.Seq[bench.Record] {
	return func(yield func(bench.Record) bool) {
		for index := firstIndex; index < endIndex; index++ {
			if key := h.getKey(index); !yield(bench.Record{Key: key, Value: h.getBaseValue(valuePrefix + key)}) {
				return
			}
		}
	}
}

func (h history) generateBase() iter.Seq[bench.Record] { return h.generateRecords(0, h.KeyCount, "") }

// generateEdits yields the edit of each commit of branch. An edit beyond the base keys adds a key.
func (h history) generateEdits(branch string) iter.Seq[bench.Record] {
	if branch == ourBranch {
		return h.generateRecords(0, h.CommitCount, "edit ")
	}
	return h.generateRecords(h.CommitCount, 2*h.CommitCount, "edit ")
}

// mapEdits returns the value of each key that either side has edited.
func (h history) mapEdits() map[string]string {
	values := make(map[string]string, 2*h.CommitCount)
	for edit := range h.generateRecords(0, 2*h.CommitCount, "edit ") {
		values[edit.Key] = edit.Value
	}
	return values
}
