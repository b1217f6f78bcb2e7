package columnar

// A predictor estimates the difference between a value and the one before it, as a weighted sum of
// the column's own earlier differences and of those of earlier columns.
const (
	// historyLength is the number of the column's own differences in the sum.
	historyLength = 3
	// maxTermCount limits the differences of other columns in the sum.
	maxTermCount = 8
	// weightBits is the number of fractional bits of a weight.
	weightBits = 12
)

// reference is the aligned signal of the column that is distance before the current one.
type reference struct {
	distance int
	signal   []int64
}

// term is the weighted difference of a reference, lag rows before the predicted one.
type term struct {
	reference
	lag    int
	weight int64
}

type predictor struct {
	historyWeights [historyLength]int64
	terms          []term
}

// addTerm adds t to sums, whose element i belongs to the difference between rows i+1 and i.
//
//go:noinline
func addTerm(sums []int64, t term) {
	sums = sums[t.lag:]
	previous := t.signal[0]
	for index, value := range t.signal[1:][:len(sums)] {
		sums[index] += t.weight * (value - previous)
		previous = value
	}
}

// allocateSums returns count sums that hold only the rounding offset.
func (a *arena) allocateSums(count int) []int64 {
	sums := a.allocate(count)
	fillSlice(sums, 1<<(weightBits-1))
	return sums
}

// computeDifferences returns the len(values)-1 differences between neighbors.
func (a *arena) computeDifferences(values []int64) []int64 {
	differences := a.allocate(len(values) - 1)
	previous := values[0]
	for index, value := range values[1:][:len(differences)] {
		differences[index] = value - previous
		previous = value
	}
	return differences
}

// listReferences returns the nearest columns that may predict the current one.
func (e *encoder) listReferences() []reference {
	const maxDistance = 8
	rowCount := e.getColumn().rowCount
	if rowCount < minFitLength {
		return nil
	}
	references := make([]reference, 0, maxReferenceCount)
	for distance := 1; distance <= maxDistance && len(references) < maxReferenceCount; distance++ {
		if e.canRefer(distance) && e.columns[e.columnIndex-distance].rowCount > rowCount/2 {
			references = append(references, reference{distance, e.getReference(distance)})
		}
	}
	return references
}

// planSignal stores values as they are, as differences, or as the errors of a fitted predictor.
func (e *encoder) planSignal(values []int64, references []reference) *plan {
	if len(values) < 3 {
		return e.planResiduals(values, 0)
	}
	var model predictor
	residuals := e.computeDifferences(values)
	measured := measureDistribution(residuals)
	if fitted, isUseful := fitPredictor(residuals, measured, references); isUseful {
		fittedResiduals := e.computeResiduals(residuals, fitted)
		if candidate := measureDistribution(fittedResiduals); candidate.estimateEntropy() < measured.estimateEntropy() {
			model, residuals, measured = fitted, fittedResiduals, candidate
		}
	}
	if direct := measureDistribution(values); direct.estimateEntropy() < measured.estimateEntropy() {
		return e.planDistribution(values, direct, 0)
	}

	parameters := append(make([]uint64, 0, 2+historyLength+3*len(model.terms)), encodeZigzag(values[0]))
	for _, weight := range model.historyWeights {
		parameters = append(parameters, encodeZigzag(weight))
	}
	parameters = append(parameters, uint64(len(model.terms)))
	for _, t := range model.terms {
		parameters = append(parameters, uint64(t.distance), uint64(t.lag), encodeZigzag(t.weight))
	}
	predicted := newPlan(methodPredicted, parameters, e.planDistribution(residuals, measured, 0))
	return chooseSmaller(predicted, planPacked(values, predicted.bitCount))
}

func (a *arena) computeResiduals(differences []int64, model predictor) []int64 {
	sums := a.allocateSums(len(differences))
	for _, t := range model.terms {
		addTerm(sums, t)
	}
	subtractPredictions(sums, differences, &model.historyWeights)
	return sums
}

// subtractPredictions replaces sums with residuals.
//
//go:noinline
func subtractPredictions(sums, differences []int64, weights *[historyLength]int64) {
	sums = sums[:len(differences)]
	var last, second, third int64
	for index, difference := range differences {
		sums[index] = difference - (sums[index]+weights[2]*third+weights[1]*second+weights[0]*last)>>weightBits
		last, second, third = difference, last, second
	}
}

func (d *decoder) readPredicted(values []int64, depth int) {
	if !d.require(len(values) > 1) {
		return
	}
	values[0] = d.readInteger()
	var weights [historyLength]int64
	for index := range weights {
		weights[index] = d.readInteger()
	}
	termCount := d.readBounded(0, maxTermCount)
	if termCount == 0 && weights == [historyLength]int64{} {
		d.readSequence(values[1:], depth+1)
		accumulateDifferences(values)
		return
	}
	sums := d.allocateSums(len(values) - 1)
	top := d.top
	for range termCount {
		var t term
		t.distance = d.readDistance(1, len(values))
		t.lag = d.readBounded(0, 1)
		t.weight = d.readInteger()
		if d.hasFailed {
			return
		}
		t.signal = d.getReference(t.distance)
		addTerm(sums, t)
		d.releaseTo(top)
	}
	d.readSequence(values[1:], depth+1)
	restoreValues(values, sums, &weights)
}

// restoreValues replaces the residuals in values[1:] with the values that they were computed from.
func restoreValues(values, sums []int64, weights *[historyLength]int64) {
	value := values[0]
	values = values[1:][:len(sums)]
	var last, second, third int64
	for index, sum := range sums {
		difference := values[index] + (sum+weights[2]*third+weights[1]*second+weights[0]*last)>>weightBits
		last, second, third = difference, last, second
		value += difference
		values[index] = value
	}
}

// accumulateDifferences is a faster restoreValues for a predictor without weights.
func accumulateDifferences(values []int64) {
	var sum int64
	for index, difference := range values {
		sum += difference
		values[index] = sum
	}
}
