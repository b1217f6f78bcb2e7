package columnar

import "math/bits"

// hashMultiplier is 2^64 divided by the golden ratio.
const hashMultiplier = 0x9e3779b97f4a7c15

// planSparse lists the values that differ from common, and the gaps between them. At least one
// value must differ.
func (e *encoder) planSparse(values []int64, common int64, depth int) *plan {
	gaps := e.allocate(len(values))
	count := 0
	for index, value := range values {
		gaps[count] = int64(index)
		count += convertBool(value != common) // A branch here would often be mispredicted.
	}
	exceptions := e.allocate(count)
	var gapStart int64
	for index, position := range gaps[:count] {
		exceptions[index] = values[position]
		gaps[index] = position - gapStart
		gapStart = position + 1
	}
	return newPlan(methodSparse, []uint64{encodeZigzag(common), uint64(count)},
		e.planResiduals(gaps[:count], depth+1), e.planResiduals(exceptions, depth+1))
}

func (d *decoder) readSparse(values []int64, depth int) {
	fillSlice(values, d.readInteger())
	count := d.readBounded(1, len(values))
	gaps := d.readNewSequence(count, depth+1)
	exceptions := d.readNewSequence(count, depth+1)
	for index, gap := range gaps {
		if !d.require(uint64(gap) < uint64(len(values))) {
			return
		}
		values[gap] = exceptions[index]
		values = values[gap+1:]
	}
}

// planMatches replaces runs that occurred earlier in values with references, as LZ77 does. It
// returns nil if too few values repeat. plainBitCount is the size of values without matches.
func (e *encoder) planMatches(values []int64, plainBitCount, depth int) *plan {
	if len(e.tokenFields) == 0 {
		return nil // An array with long repeats is left to zstd.
	}
	// A match must replace at least matchBitCount bits.
	const matchBitCount = 32
	minLength := max(2, matchBitCount*len(values)/plainBitCount)
	top := e.top
	// Each value is shifted out of the rolling hash after at most minLength steps.
	finder := matchFinder{hashFactor: 1 << (63/minLength + 1), slots: e.allocate(1 << min(bits.Len(uint(len(values))), 12))}
	clear(finder.slots)

	var gaps, lengths, distances []int64
	literals := e.allocate(len(values))[:0]
	literalStart := 0
	for index := 0; ; index++ {
		var distance int
		if index, distance = finder.findCandidate(values, index); distance == 0 {
			break
		}
		start, end := extendMatch(values, literalStart, index, distance)
		if end-start < minLength {
			continue
		}
		literals = append(literals, values[literalStart:start]...)
		gaps = append(gaps, int64(start-literalStart))
		lengths = append(lengths, int64(end-start))
		distances = append(distances, int64(distance))
		literalStart = end
		index = max(index, end-1)
	}
	if literalStart-len(literals) < len(values)/8 {
		e.releaseTo(top)
		return nil
	}
	literals = append(literals, values[literalStart:]...)
	return newPlan(methodMatches, []uint64{uint64(len(gaps)), uint64(len(literals))},
		e.planResiduals(gaps, depth+1), e.planResiduals(lengths, depth+1),
		e.planResiduals(distances, depth+1), e.planResiduals(literals, depth+1))
}

// matchFinder is a hash table of the runs that end at each index.
type matchFinder struct {
	// A slot holds an index in its low half, and a check of the hash in its high half.
	slots            []int64
	hash, hashFactor uint64
}

// findCandidate adds values[start:] until the hash has occurred before. It returns that index and the
// distance to the earlier one, or a distance of 0 at the end of values.
func (f *matchFinder) findCandidate(values []int64, start int) (index, distance int) {
	hash := f.hash
	for index = start; index < len(values); index++ {
		hash = hash*f.hashFactor + uint64(values[index])
		mixed := hash * hashMultiplier
		slot := &f.slots[mixed>>32*uint64(len(f.slots))>>32]
		entry := int64(mixed>>16<<32) | int64(index)
		difference := entry - *slot
		*slot = entry
		if uint64(difference-1) < uint64(index) {
			f.hash = hash
			return index, int(difference)
		}
	}
	return index, 0
}

// extendMatch returns the longest range around index, starting at minStart or later, whose values
// equal those that are distance before them.
func extendMatch(values []int64, minStart, index, distance int) (start, end int) {
	start, end = index, index
	for end < len(values) && values[end] == values[end-distance] {
		end++
	}
	for start > max(minStart, distance) && values[start-1] == values[start-1-distance] {
		start--
	}
	return start, end
}

func (d *decoder) readMatches(values []int64, depth int) {
	matchCount := d.readBounded(1, len(values))
	literalCount := d.readBounded(1, len(values)-matchCount)
	gaps := d.readNewSequence(matchCount, depth+1)
	lengths := d.readNewSequence(matchCount, depth+1)
	distances := d.readNewSequence(matchCount, depth+1)
	literals := d.readNewSequence(literalCount, depth+1)
	position := 0
	for index, gap := range gaps {
		if !d.require(uint64(gap) <= uint64(len(literals))) {
			return
		}
		position += copy(values[position:], literals[:gap])
		literals = literals[gap:]
		length, distance := lengths[index], distances[index]
		d.require(length > 0 && length <= int64(len(values)-position))
		if !d.require(distance > 0 && distance <= int64(position)) {
			return
		}
		for range length {
			values[position] = values[position-int(distance)]
			position++
		}
	}
	d.require(len(literals) == len(values)-position)
	copy(values[position:], literals)
}
