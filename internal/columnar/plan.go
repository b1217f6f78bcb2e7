package columnar

import (
	"math/bits"
)

// plan is one way to store a sequence. The encoder compares plans by their estimated sizes, and
// writes only the best one.
type plan struct {
	method     int
	parameters []uint64
	children   []*plan
	// values holds the input of methodRice or methodPacked, or the multipliers of methodQuantized.
	values []int64
	// bitCount is the estimated size, children included.
	bitCount int
}

func newPlan(method int, parameters []uint64, children ...*plan) *plan {
	bitCount := 4
	for _, parameter := range parameters {
		length := bits.Len64(parameter)
		bitCount += max(length, 1) + 2*bits.Len(uint(length+1)) - 2
	}
	for _, child := range children {
		bitCount += child.bitCount
	}
	return &plan{method: method, parameters: parameters, children: children, bitCount: bitCount}
}

// chooseSmaller returns the plan with the smaller estimate. candidate may be nil.
func chooseSmaller(best, candidate *plan) *plan {
	if candidate != nil && candidate.bitCount < best.bitCount {
		return candidate
	}
	return best
}

func (e *encoder) writePlan(p *plan) {
	e.writer.writeCounts(p.method)
	for _, parameter := range p.parameters {
		e.writer.writeUnsigned(parameter)
	}
	switch p.method {
	case methodRice:
		e.writer.writeRice(p.values, decodeZigzag(p.parameters[0]), int(p.parameters[1]))
	case methodPacked:
		e.writer.writePacked(p.values, decodeZigzag(p.parameters[0]), uint(p.parameters[1]))
	}
	for _, child := range p.children {
		e.writePlan(child)
	}
}

// writeColumn writes the column at index, whose type and row count are already set. It takes
// ownership of values.
func (e *encoder) writeColumn(index int, values []int64) {
	defer e.releaseTo(e.top)
	e.columnIndex = index
	e.getColumn().signal = values
	best := planConstant(values)
	if best == nil {
		best = chooseSmaller(e.planRanks(values, e.listReferences()), e.planGrouped(values))
		e.getColumn().isKey[keySignal] = isCyclic(values)
	}
	e.writePlan(best)
	if best.method == methodQuantized {
		copy(values, best.values)
	}
}

// planRanks plans values of the current column's number type, by mapping them to smaller integers
// if it can, and then predicting those.
func (e *encoder) planRanks(values []int64, references []reference) *plan {
	best := e.planQuantized(values, references)
	// A grid is doubtful if its corrections are not much smaller than its multipliers.
	if best == nil || best.children[1].bitCount > best.children[0].bitCount/4 {
		best = chooseSmaller(e.planScaled(values, references), best)
	}
	// Indexes into a dictionary seldom take fewer bits than this.
	const minIndexBits = 3
	if len(values) < minModelLength || best.bitCount < minIndexBits*len(values) {
		return best
	}
	return chooseSmaller(best, e.planDictionary(values))
}

// minModelLength is the length below which no transform repays its parameters.
const minModelLength = 16

// maxResidualDepth limits the nesting of the transforms that planResiduals chooses.
const maxResidualDepth = 2

// planResiduals plans values whose neighbors do not predict them linearly.
func (e *encoder) planResiduals(values []int64, depth int) *plan {
	if constant := planConstant(values); constant != nil {
		return constant
	}
	return e.planDistribution(values, measureDistribution(values), depth)
}

// planDistribution chooses the code of residuals whose distribution is already measured.
func (e *encoder) planDistribution(values []int64, measured distribution, depth int) *plan {
	if constant := planConstant(values); constant != nil {
		return constant
	}
	if len(values) < minModelLength || depth == maxResidualDepth {
		return planRice(values, measured)
	}
	if measured.isSparse() {
		return e.planSparse(values, measured.center, depth)
	}
	best := planRice(values, measured)
	best = chooseSmaller(best, planPacked(values, best.bitCount))
	return chooseSmaller(best, e.planMatches(values, best.bitCount, depth))
}

// planConstant returns nil unless all values are equal.
func planConstant(values []int64) *plan {
	for _, value := range values {
		if value != values[0] {
			return nil
		}
	}
	return newPlan(methodConstant, []uint64{encodeZigzag(values[0])})
}

// planRice estimates the size by running the Rice model over a sample.
func planRice(values []int64, measured distribution) *plan {
	head := values[:min(len(values), 8)]
	lengthSum := 0
	for _, value := range head {
		lengthSum += bits.Len64(encodeZigzag(value - measured.center))
	}
	initialWidth := min(max(lengthSum-len(head)/2, 0)/len(head), maxWidth)

	sum := getInitialSum(min(int(max(measured.meanLength-1, 0)), maxWidth))
	var batchSum uint64
	var bitCount, sampleCount int
	for index, stride := 0, getSampleStride(len(values)); index < len(values); index += stride {
		code := encodeZigzag(values[index] - measured.center)
		width := getWidth(sum)
		batchSum += min(code, escapeQuotient<<width)
		if quotient := code >> width; quotient < escapeQuotient {
			bitCount += int(quotient) + 1 + int(width)
		} else {
			bitCount += escapeQuotient + escapeLengthBits + bits.Len64(code) - 1
		}
		sampleCount++
		if sampleCount%batchLength == 0 {
			sum, batchSum = updateSum(sum, batchSum), 0
		}
	}
	result := newPlan(methodRice, []uint64{encodeZigzag(measured.center), uint64(initialWidth)})
	result.values = values
	result.bitCount += int(float64(bitCount) / float64(sampleCount) * float64(len(values)))
	return result
}

// getSampleStride returns the distance between the samples of a sequence. It has no factor in
// common with the usual periods, such as 2, 3, 10, 12 and 60.
func getSampleStride(length int) int {
	stride := length/96 | 1
	for stride%3 == 0 || stride%5 == 0 {
		stride += 2
	}
	return stride
}

// distribution summarizes a sample of a sequence.
type distribution struct {
	// center approximates the median.
	center int64
	// centerShare is the fraction of values that equal center.
	centerShare float64
	// meanLength is the mean bit length of the other values' codes.
	meanLength float64
}

func measureDistribution(values []int64) distribution {
	center := estimateMedian(values, 3)
	var sampleCount, otherCount, lengthSum int
	for index, stride := 0, getSampleStride(len(values)); index < len(values); index += stride {
		length := bits.Len64(encodeZigzag(values[index] - center))
		lengthSum += length
		otherCount += min(length, 1)
		sampleCount++
	}
	return distribution{
		center:      center,
		centerShare: 1 - float64(otherCount)/float64(sampleCount),
		meanLength:  float64(lengthSum) / float64(max(otherCount, 1)),
	}
}

// isSparse reports whether listing the values that differ from the center beats a Rice code.
func (d distribution) isSparse() bool {
	return d.centerShare > 0.75 || d.centerShare*(d.meanLength-2) > 1
}

// estimateEntropy approximates the bits per value of the best plan of planResiduals.
func (d distribution) estimateEntropy() float64 {
	return (1 - d.centerShare) * (d.meanLength + 1.5 + 3*d.centerShare)
}

// estimateMedian returns a median of medians of up to 3^levelCount evenly spaced values.
func estimateMedian(values []int64, levelCount int) int64 {
	third := len(values) / 3
	if third == 0 {
		return values[len(values)/2]
	}
	first, second, last := values[third/2], values[len(values)/2], values[len(values)-1-third/2]
	if levelCount > 1 {
		first = estimateMedian(values[:third], levelCount-1)
		second = estimateMedian(values[third:2*third], levelCount-1)
		last = estimateMedian(values[2*third:], levelCount-1)
	}
	return max(min(first, second), min(max(first, second), last))
}
