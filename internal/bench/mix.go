package bench

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Mix holds the percentages of new, edited and appended values. If it is empty, all values are new.
type Mix []int

// Validate returns an error unless m is empty, or has three percentages whose sum is 100.
func (m Mix) Validate() error {
	if len(m) == 0 || (len(m) == 3 && slices.Min(m) >= 0 && slices.Max(m) <= 100 && m[0]+m[1]+m[2] == 100) {
		return nil
	}
	return fmt.Errorf("--mix is %v; expected percentages NEW,EDITED,APPENDED whose sum is 100", m)
}

// generatePreviousValue returns the version that value replaces. The result is empty for a new value.
func (m Mix) generatePreviousValue(random *rand.Rand, value []byte) []byte {
	switch percentile := random.IntN(100); {
	case len(m) == 0 || percentile < m[0]:
		return nil
	case percentile < m[0]+m[1]:
		return editRanges(random, value)
	}
	return value[:alignOffset(value, len(value)*9/10)]
}

// editRanges returns a copy of value that differs in every byte of four random ranges, each 0.5% of its length.
func editRanges(random *rand.Rand, value []byte) []byte {
	const rangeCount = 4
	edited := bytes.Clone(value)
	rangeLength := max(1, len(value)/200)
	for range rangeCount {
		start := random.IntN(len(value) - rangeLength + 1)
		for index := start; index < start+rangeLength; index++ {
			edited[index] = value[index] ^ 1 // A digit remains a digit.
		}
	}
	return edited
}
