package columnar

import (
	"math/rand/v2"
	"testing"
)

func TestShortNumbersPrintAsLongOnesDo(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	printer := newNumberPrinter(nil, '.')
	var output, expected numberBuffer
	for range 200_000 {
		rank := decodeZigzag(random.Uint64N(powersOfTen[random.IntN(17)])) * int64(powersOfTen[random.IntN(3)])
		scale := 2 - random.IntN(12)
		// Most bits are zero, so that most styles have few digits and no exponent.
		rowStyle := ^style(0)
		for range 3 {
			rowStyle &= style(random.Uint32())
		}
		length := printer.formatNumber(&output, rank < 0, getMagnitude(rank), scale, rowStyle)
		expectedLength := printer.formatDecimal(&expected, rank < 0, getMagnitude(rank), scale, rowStyle)
		if string(output[:length]) != string(expected[:expectedLength]) {
			t.Fatalf("rank %d, scale %d, style %#x: printed %q; expected %q",
				rank, scale, rowStyle, output[:length], expected[:expectedLength])
		}
	}
}
