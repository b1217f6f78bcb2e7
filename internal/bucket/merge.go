package bucket

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"slices"
)

// Sort returns a copy of entries in key order. Entries with equal keys keep their order.
func Sort(layout Layout, entries []byte) []byte {
	size := layout.GetEntrySize()
	entryCount := len(entries) / size

	// Distribute by leading bits into groups small enough for the processor's cache.
	groups := geometry{Layout: layout, bits: min(bits.Len(uint(entryCount/256)), 12)}
	sorted := make([]byte, len(entries))
	ends := groups.distribute(sorted, entries, nil)

	// Distribute each group again, which leaves about one entry a bucket.
	var scratch []byte
	var bucketEnds []int
	buckets := geometry{Layout: layout}
	buckets.PrefixBits += groups.bits
	start := 0
	for _, end := range ends {
		group := sorted[start:end]
		scratch = append(scratch[:0], group...)
		buckets.bits = bits.Len(uint(len(group) / size))
		bucketEnds = buckets.distribute(group, scratch, bucketEnds)
		bucketStart := 0
		for _, bucketEnd := range bucketEnds {
			if bucketEnd-bucketStart > size {
				layout.sortBucket(group[bucketStart:bucketEnd], scratch)
			}
			bucketStart = bucketEnd
		}
		start = end
	}
	return sorted
}

// distribute is a stable counting sort by bucket index. It returns the end offset of each bucket,
// reusing the capacity of offsets.
func (g *geometry) distribute(destination, entries []byte, offsets []int) []int {
	size := g.GetEntrySize()
	offsets = append(offsets[:0], make([]int, 1<<g.bits)...)
	for offset := 0; offset < len(entries); offset += size {
		offsets[g.getBucketIndex(GetKeyPrefix(entries[offset:]))] += size
	}
	total := 0
	for index, length := range offsets {
		offsets[index] = total
		total += length
	}
	for entry := range slices.Chunk(entries, size) {
		offset := &offsets[g.getBucketIndex(GetKeyPrefix(entry))]
		*offset += copy(destination[*offset:], entry)
	}
	return offsets
}

// sortBucket is a stable merge sort in place. scratch is at least as long as entries.
func (l Layout) sortBucket(entries, scratch []byte) {
	size := l.GetEntrySize()
	if len(entries) <= size {
		return
	}
	middle := len(entries) / size / 2 * size
	l.sortBucket(entries[:middle], scratch)
	l.sortBucket(entries[middle:], scratch)
	left, right := scratch[:copy(scratch, entries[:middle])], entries[middle:]
	for ; len(left) > 0; entries = entries[size:] {
		if len(right) > 0 && bytes.Compare(right[:l.KeySize], left[:l.KeySize]) < 0 {
			right = right[copy(entries, right[:size]):]
		} else {
			left = left[copy(entries, left[:size]):]
		}
	}
}

// Source returns the next batch of a sorted stream of entries, or io.EOF and no entries after the
// last. A batch may be empty, and stays valid until the next call.
type Source func() ([]byte, error)

// NewSource returns a Source of sorted entries.
func NewSource(entries []byte) Source {
	return func() (batch []byte, err error) {
		if len(entries) == 0 {
			return nil, io.EOF
		}
		batch, entries = entries, nil
		return batch, nil
	}
}

type mergeInput struct {
	source    Source
	order     int
	entries   []byte
	keyPrefix uint64
}

// fill loads the input's next entry, and reports whether there is one.
func (m *mergeInput) fill() (found bool, err error) {
	for len(m.entries) == 0 {
		if m.entries, err = m.source(); errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	m.keyPrefix = GetKeyPrefix(m.entries)
	return true, nil
}

func (m *mergeInput) compare(other *mergeInput, keySize int) int {
	if m.keyPrefix < other.keyPrefix {
		return -1
	} else if m.keyPrefix > other.keyPrefix {
		return 1
	}
	if order := bytes.Compare(m.entries[:keySize], other.entries[:keySize]); order != 0 {
		return order
	}
	return m.order - other.order
}

// Merge calls visit, which may be Writer.Add, for every entry of sources in key order. Entries with
// equal keys come in the order of their sources.
func Merge(layout Layout, sources []Source, visit func(entry []byte) error) error {
	var heap []*mergeInput
	for order, source := range sources {
		input := &mergeInput{source: source, order: order}
		if found, err := input.fill(); err != nil {
			return err
		} else if found {
			heap = append(heap, input)
		}
	}
	slices.SortFunc(heap, func(a, b *mergeInput) int { return a.compare(b, layout.KeySize) })
	size := layout.GetEntrySize()
	for len(heap) > 0 {
		input := heap[0]
		if err := visit(input.entries[:size:size]); err != nil {
			return err
		}
		input.entries = input.entries[size:]
		if found, err := input.fill(); err != nil {
			return err
		} else if !found {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
		for parent, child := 0, 1; child < len(heap); parent, child = child, 2*child+1 {
			if child+1 < len(heap) && heap[child+1].compare(heap[child], layout.KeySize) < 0 {
				child++
			}
			if heap[parent].compare(heap[child], layout.KeySize) < 0 {
				break
			}
			heap[parent], heap[child] = heap[child], heap[parent]
		}
	}
	return nil
}
