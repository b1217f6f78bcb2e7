package columnar

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// detectArray guesses, from samples, the layout of value and the offset of its first record. It
// finds none if the frame would clearly be longer than sizeLimit.
func detectArray(value []byte, sizeLimit int) (best arrayLayout, start int, isFound bool) {
	headerSize := measureTextHeader(value)
	body := value[headerSize:]
	period := findPeriod(body)
	if period == 0 {
		return arrayLayout{}, 0, false
	}

	// A layout is sampled fully only if its first windows are nearly as good as those of the best one.
	const trialWindowCount = 4
	windowCount := min(max(len(body)/1024, 8), 32)
	bestEstimate, bestTrialCost := layoutEstimate{cost: math.Inf(1)}, math.Inf(1)
	for _, elementSize := range []int{2, 8, 4, 3, 1} {
		if period%elementSize != 0 {
			continue
		}
		for offset := range elementSize {
			for _, isBigEndian := range []bool{false, true} {
				layout := arrayLayout{elementSize, period / elementSize, isBigEndian}
				trialCost := layout.estimateSize(body, offset, period, trialWindowCount).cost
				if trialCost > 1.15*bestTrialCost || isBigEndian && elementSize == 1 {
					continue
				}
				if estimate := layout.estimateSize(body, offset, period, windowCount); estimate.cost < bestEstimate.cost {
					best, start, bestEstimate, bestTrialCost = layout, offset, estimate, trialCost
				}
			}
		}
	}
	// Floats on a grid take far less than their differences do.
	if !bestEstimate.isFloat && bestEstimate.ratio*float64(len(value)) > 1.3*float64(sizeLimit) {
		return arrayLayout{}, 0, false
	}

	// The period may be a multiple of the record size, by chance or because the signal oscillates.
	maxRatio := 1.08 * bestEstimate.ratio
	for channelCount := 1; channelCount < best.channelCount; channelCount++ {
		layout := arrayLayout{best.elementSize, channelCount, best.isBigEndian}
		if best.channelCount%channelCount == 0 &&
			layout.estimateSize(body, start, period, windowCount).ratio < maxRatio {
			best = layout
		}
	}
	return best, headerSize + start, true
}

// measureTextHeader returns the size of the lines of text with which many binary formats start.
func measureTextHeader(value []byte) int {
	// A few other bytes are allowed for a magic number and a length.
	const maxBinaryCount, minHeaderSize = 6, 32
	var size, binaryCount int
	for index, character := range value[:len(value)/2] {
		binaryCount += convertBool(character >= 0x80 || characterClasses[character]&classControl != 0)
		if binaryCount > maxBinaryCount {
			break
		}
		if character == '\n' && index >= minHeaderSize {
			size = index + 1
		}
	}
	return size
}

// getSampleOffset spreads samples over the offsets below limit, without any period of their own.
func getSampleOffset(sample, limit int) int {
	offset, _ := bits.Mul64(uint64(sample+1)*hashMultiplier, uint64(limit))
	return int(offset)
}

// findPeriod returns the distance in bytes at which the bits of data agree most, or 0 if they agree
// no more than random bits do.
func findPeriod(data []byte) int {
	const roundCount, roundLength = 8, 12
	maxPeriod := min(maxRecordSize, max(len(data)/64, 32))
	type candidate struct{ period, differenceCount int }
	candidates := make([]candidate, maxPeriod, maxRecordSize)
	for index := range candidates {
		candidates[index].period = index + 1
	}
	// Each round eliminates the periods that are worse than the mean.
	for round := range roundCount {
		for sample := range roundLength {
			window := data[getSampleOffset(round*roundLength+sample, len(data)-maxPeriod-8):]
			word := binary.LittleEndian.Uint64(window)
			for index, c := range candidates {
				other := binary.LittleEndian.Uint64(window[c.period : c.period+8 : c.period+8])
				candidates[index].differenceCount += bits.OnesCount64(word ^ other)
			}
		}
		sum := 0
		for _, c := range candidates {
			sum += c.differenceCount
		}
		mean := sum / len(candidates)
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.differenceCount > mean })
	}
	best := slices.MinFunc(candidates, func(a, b candidate) int { return a.differenceCount - b.differenceCount })
	// Random words differ in 32 bits. A mean of 30 is five standard deviations below that.
	if best.differenceCount >= 30*roundCount*roundLength {
		return 0
	}
	return best.period
}

type layoutEstimate struct {
	// ratio is the size of the differences between consecutive records, over that of the records.
	ratio float64
	// cost ranks layouts. It is ratio, reduced for floats.
	cost    float64
	isFloat bool
}

// estimateSize samples the records that begin at data[start]. For one period, all layouts are
// sampled in the same windows.
func (l arrayLayout) estimateSize(data []byte, start, period, windowCount int) layoutEstimate {
	// windowSize is a multiple of every element size.
	const windowSize = 24
	// The sign bit of a float says nothing about the size of a difference.
	ignoredBits := (l.getUnusedBits() + uint(min(l.getFloatPrecision(), 1))) & 63
	var bitCount, trailingZeroCount, floatCount, elementCount int
	for window := range windowCount {
		first := start + windowSize*getSampleOffset(window, (len(data)-period-16)/windowSize)
		for offset := first; offset < first+windowSize; offset += l.elementSize {
			element := l.loadElement(data, offset)
			difference := l.loadElement(data, offset+l.getRecordSize()) - element
			code := encodeZigzag(difference << ignoredBits >> ignoredBits)
			bitCount += 1 + convertBool(difference != 0) + bits.Len64(code)
			trailingZeroCount += bits.TrailingZeros64(uint64(difference)) % 64
			floatCount += convertBool(element != 0 && l.isPlausibleFloat(element))
			elementCount += convertBool(element != 0)
		}
	}
	sampleBits := float64(8 * windowSize * windowCount)
	ratio := float64(bitCount) / sampleBits
	if floatCount <= elementCount*7/8 {
		return layoutEstimate{ratio: ratio, cost: ratio}
	}
	// Unused mantissa bits are free, and other data is unlikely to resemble floats, above all long ones.
	cost := float64(bitCount-trailingZeroCount) / sampleBits * (1 - 0.04*float64(l.elementSize))
	return layoutEstimate{ratio: ratio, cost: cost, isFloat: true}
}

// isPlausibleFloat reports whether element, as a float, is zero or has the magnitude of a measurement.
func (l arrayLayout) isPlausibleFloat(element int64) bool {
	switch l.elementSize {
	case 4:
		return element<<33 == 0 || getMagnitude(element>>23&0xff-127) < 44
	case 8:
		return element<<1 == 0 || getMagnitude(element>>52&0x7ff-1023) < 80
	}
	return false
}
