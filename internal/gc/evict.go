package gc

import (
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/store"
)

// visitEvictable calls isSelected for each evictable object, oldest first, and flags those for which it returns true.
func (m *marking) visitEvictable(isSelected func(store.InventoryEntry) bool) {
	for _, index := range m.order {
		entry := &m.inventory[index]
		if entry.Flags&(flagRetained|flagLost) != 0 || entry.Counts[ownedCount] > 0 || !isSelected(*entry) {
			continue
		}
		if entry.Flags |= flagEvicted; entry.Counts[ownerIndex] > 0 {
			m.inventory[entry.Counts[ownerIndex]-1].Counts[ownedCount]--
		}
	}
}

// selectEvicted flags the oldest evictable objects until the others and overhead fit in maxSize, and returns them in batches.
func (m *marking) selectEvicted(overhead, maxSize int64) (batches [][]object.Hash) {
	// The index has a few more bytes for each entry, and the manifest grows.
	const reservedSize = 16 << 10
	size, batchSize := m.summarize(false).Size+overhead+2*int64(len(m.inventory))+reservedSize, maxBatchSize
	m.visitEvictable(func(entry store.InventoryEntry) bool {
		if size <= maxSize {
			return false
		}
		if batchSize >= maxBatchSize || len(batches[len(batches)-1]) == maxBatchCount {
			batches, batchSize = append(batches, nil), 0
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], entry.Hash)
		size, batchSize = size-int64(entry.Size), batchSize+int(entry.Size)
		return true
	})
	return batches
}

// summarize counts the garbage and, with isEvicting, the evicted objects. Its Size is that of the others.
func (m *marking) summarize(isEvicting bool) (result Result) {
	for _, entry := range m.inventory {
		switch {
		case entry.Flags == 0:
			result.UnreachableCount++
		case isEvicting && isRemoved(entry):
			result.EvictedCount++
		default:
			result.Size += int64(entry.Size)
		}
	}
	return result
}
