package columnar

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestUniformValuesTakeTheirEntropy(t *testing.T) {
	const rowCount, maxOverheadSize = 8000, 120
	random := rand.New(rand.NewPCG(1, 2))
	for _, width := range []int{3, 12, 30, maxWidth} {
		var value []byte
		for range rowCount {
			value = fmt.Appendln(value, random.Int64N(1<<width)-5)
		}
		frame := Encode(value, len(value))
		mustDecodeTo(t, frame, value)
		if maxSize := rowCount*width/8 + maxOverheadSize; len(frame) > maxSize {
			t.Errorf("%d values of %d bits take %d bytes, expected at most %d", rowCount, width, len(frame), maxSize)
		}
	}
}
