package columnar

// Tables often interleave the rows of several sensors. Grouping the rows by a key makes each
// sensor's values consecutive.
const (
	// keySignal is for numeric identifiers. It also includes the identifier of the previous row, which
	// distinguishes the uses of one that occurs more than once in each cycle.
	keySignal = iota
	// keyField is for names, which are part of the literal before a number.
	keyField
	keyKindCount
)

// groupCount is the number of groups into which keys are divided. It is prime.
const groupCount = 509

// getGroupedIndexes returns the index of each row of the current column after a stable sort by the
// keys of the column at distance.
func (t *table) getGroupedIndexes(keyKind, distance int) []int64 {
	var keys []int64
	var previousKey, previousWeight int64
	if keyKind == keySignal {
		keys, previousWeight = t.getReference(distance), 41
	} else {
		keys = t.alignRows(t.getFieldIndexes(t.columnIndex-distance), distance)
	}
	indexes := t.allocate(len(keys))
	var offsets [groupCount]int32
	for row, key := range keys {
		group := uint64(key+previousWeight*previousKey) % groupCount
		indexes[row] = int64(group)
		offsets[group]++
		previousKey = key
	}
	var start int32
	for group, count := range &offsets {
		offsets[group] = start
		start += count
	}
	for row, group := range indexes {
		indexes[row] = int64(offsets[group])
		offsets[group]++
	}
	return indexes
}

// isCyclic reports whether values keep changing, in an order that repeats.
func isCyclic(values []int64) bool {
	if len(values) < 2*minModelLength {
		return false
	}
	sample := values[:min(len(values), 256)]
	var successors [256]int64
	predictedCount := 0
	for index, value := range sample[2:] {
		successor := &successors[uint64(sample[index]<<16+sample[index+1])*hashMultiplier>>56]
		predictedCount += convertBool(*successor == value) & convertBool(value != sample[index+1])
		*successor = value
	}
	return predictedCount > len(sample)*2/5
}

// markFieldKeys finds the text columns whose literals are cyclic.
func (e *encoder) markFieldKeys() {
	defer e.releaseTo(e.top)
	fieldCounts := e.allocate(len(e.columns))
	clear(fieldCounts)
	// Field 1 is the start of the text, which does not recur.
	for _, current := range e.fields[2:] {
		fieldCounts[current.column]++
	}
	for index, fieldCount := range fieldCounts {
		if current := &e.columns[index]; fieldCount > 1 && current.rowCount > 8*int(fieldCount) {
			current.isKey[keyField] = isCyclic(e.getFieldIndexes(index))
		}
	}
}

// planGrouped groups the current column's values by the best of the nearest keys. It returns nil if
// no grouping makes neighbors more similar.
func (e *encoder) planGrouped(values []int64) *plan {
	if len(values) < minModelLength {
		return nil
	}
	const maxKeyDistance = 8
	var best []int64
	var bestParameters []uint64
	var bestEntropy float64
	for distance := range min(maxKeyDistance, e.columnIndex) + 1 {
		key := &e.columns[e.columnIndex-distance]
		for keyKind, isKey := range key.isKey {
			if !isKey || key.rowCount < len(values)*7/8 || !e.canRefer(distance) {
				continue
			}
			if best == nil {
				best, bestEntropy = values, 0.9*measureDistribution(e.computeDifferences(values)).estimateEntropy()
			}
			grouped := e.allocate(len(values))
			for row, index := range e.getGroupedIndexes(keyKind, distance) {
				grouped[index] = values[row]
			}
			if entropy := measureDistribution(e.computeDifferences(grouped)).estimateEntropy(); entropy < bestEntropy {
				best, bestEntropy = grouped, entropy
				bestParameters = []uint64{uint64(keyKind), uint64(distance)}
			}
		}
	}
	if bestParameters == nil {
		return nil
	}
	return newPlan(methodGrouped, bestParameters, e.planRanks(best, nil))
}

func (d *decoder) readGrouped(values []int64, depth int) {
	keyKind := d.readBounded(keySignal, keyField)
	distance := d.readDistance(convertBool(keyKind == keySignal), len(values))
	grouped := d.readNewSequence(len(values), depth+1)
	if !d.require(keyKind == keySignal || len(d.fields) > 0) {
		return
	}
	for row, index := range d.getGroupedIndexes(keyKind, distance) {
		values[row] = grouped[index]
	}
}
