package columnar

import (
	"math/bits"
	"slices"
)

// dictionary lists the distinct values of a sequence, in order of first occurrence.
type dictionary struct {
	entries []int64
	// indexes holds, for each value of the sequence, its index in entries.
	indexes []int64
	// slots is a hash table with linear probing. A used slot holds an index in entries, plus 1.
	slots []int64
}

func (d *dictionary) findSlot(value int64) *int64 {
	for index := uint64(value) * hashMultiplier >> 48; ; index++ {
		slot := &d.slots[index&uint64(len(d.slots)-1)]
		if *slot == 0 || d.entries[*slot-1] == value {
			return slot
		}
	}
}

// buildDictionary returns nil if values has more than maxEntryCount distinct values, or if these
// are so dense that their indexes would be no smaller. It gives up early where it can.
func (e *encoder) buildDictionary(values []int64, maxEntryCount int) *dictionary {
	result := &dictionary{
		entries: e.allocate(maxEntryCount)[:0],
		indexes: e.allocate(len(values)),
		slots:   e.allocate(2 << bits.Len(uint(maxEntryCount))),
	}
	clear(result.slots)
	neighborCount := 0
	for index, value := range values {
		slot := result.findSlot(value)
		if *slot == 0 {
			entryCount := len(result.entries)
			if *result.findSlot(value - 1) != 0 || *result.findSlot(value + 1) != 0 {
				neighborCount++
			}
			if entryCount == maxEntryCount || entryCount > 32+index*3/4 || neighborCount > 12 {
				return nil
			}
			result.entries = append(result.entries, value)
			*slot = int64(entryCount + 1)
		}
		result.indexes[index] = *slot - 1
	}
	return result
}

// planDictionary returns nil unless values has few distinct values. It sorts these, so that the
// indexes are as predictable as the values.
func (e *encoder) planDictionary(values []int64) *plan {
	top := e.top
	source := e.buildDictionary(values, min(len(values)/2, 2047))
	if source == nil {
		e.releaseTo(top)
		return nil
	}
	entries := append(e.allocate(len(source.entries))[:0], source.entries...)
	slices.Sort(entries)
	sortedIndexes := e.allocate(len(entries))
	for index, entry := range entries {
		sortedIndexes[*source.findSlot(entry)-1] = int64(index)
	}
	for row, index := range source.indexes {
		source.indexes[row] = sortedIndexes[index]
	}
	return newPlan(methodDictionary, []uint64{uint64(len(entries))},
		e.planRanks(entries, nil), e.planSignal(source.indexes, nil))
}

func (d *decoder) readDictionary(values []int64, depth int) {
	entries := d.readNewSequence(d.readBounded(1, len(values)), depth+1)
	d.readSequence(values, depth+1)
	for position, index := range values {
		if !d.require(uint64(index) < uint64(len(entries))) {
			return
		}
		values[position] = entries[index]
	}
}
