package columnar

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestShortTokensParseAsLongOnesDo(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	parsedCount := 0
	for range 100_000 {
		var window tokenWindow
		copy(window[:], generateNumberText(random))
		window[random.IntN(len(window))] = byte(random.Uint32())
		actual, expected := parseShortToken(&window, '.'), parseToken(window[:], '.')
		if actual.shape != 0 && actual != expected {
			t.Fatalf("parseShortToken(%q) returned %x; expected %x", window, actual, expected)
		}
		parsedCount += convertBool(actual.shape != 0)
	}
	if parsedCount < 10_000 {
		t.Errorf("only %d tokens were parsed", parsedCount)
	}
}

func TestRiceCodesOfAnyWidthRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for range 5000 {
		width := random.IntN(maxWidth + 1)
		values := make([]int64, 1+random.IntN(40))
		for index := range values {
			values[index] = int64(random.Uint64()) >> max(63-width-random.IntN(1+random.IntN(10)), 0)
		}
		var writer bitWriter
		writer.writeRice(values, 3, width)
		var reader bitReader
		reader.reset(writer.getBytes())
		decoded := make([]int64, len(values))
		if !reader.readRice(decoded, 3, width) || !reader.isAtEnd() || !slices.Equal(decoded, values) {
			t.Fatalf("width %d: decoded %v; expected %v", width, decoded, values)
		}
	}
}

func TestGridRanksMatchExactArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	generateInteger := func() int64 { return int64(random.Uint64()) >> random.IntN(64) }
	for range 100_000 {
		g := grid{generateInteger(), 1 | random.Int64()>>random.IntN(63), random.IntN(64), random.IntN(100)}
		multiplier, columnType := generateInteger(), getBinaryType(random.IntN(54))

		// Rounding x/2^shift with halves upwards gives (2x/2^shift + 1)/2, with both quotients rounded down.
		exact := new(big.Int).Mul(big.NewInt(multiplier), big.NewInt(g.step))
		exact.Lsh(exact, 1).Rsh(exact, uint(g.shift)).Add(exact, big.NewInt(1)).Rsh(exact, 1)
		point := g.origin + int64(exact.And(exact, new(big.Int).SetUint64(1<<64-1)).Uint64())
		expected := columnType.applySign(columnType.joinMagnitude(getMagnitude(point), g.exponent), point>>63)

		ranks := []int64{0}
		if g.approximateRanks(ranks, []int64{multiplier}, columnType); ranks[0] != expected {
			t.Fatalf("grid %+v, multiplier %d, type %+v: rank %d; expected %d", g, multiplier, columnType, ranks[0], expected)
		}
	}
}
