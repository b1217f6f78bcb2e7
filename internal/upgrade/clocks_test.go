package upgrade

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

const (
	startTime = 1_800_000_000
	year      = 365 * 86400
)

// countCertainDates converts entryCount moves at random intervals, whose clocks readClocks gives. It checks that the true head is a
// candidate shortly before and after each move, and returns the number of those dates for which it is the only one.
func countCertainDates(t *testing.T, random *rand.Rand, entryCount int, readClocks func(index int, unixTime int64) clockSample) (certainCount int) {
	t.Helper()
	var samples []clockSample
	var times []int64
	for index, unixTime := 0, int64(startTime); index < entryCount; index++ {
		unixTime += 20 + random.Int64N(1<<random.IntN(20))
		times, samples = append(times, unixTime), append(samples, readClocks(index, unixTime))
	}
	var moves []*move
	for index, bounds := range boundTimes(nil, samples) {
		moves = append(moves, &move{arrival: &arrival{hasServerTime: samples[index].hasServerTime && !samples[index].isInferred}, interval: bounds})
	}
	sortIntervals(moves)
	for index, unixTime := range times {
		for moveCount, date := range map[int]int64{index: unixTime - 10, index + 1: unixTime + 10} {
			var minCount, maxCount int
			for _, next := range moves {
				if next.latest <= date {
					minCount++
				}
				if next.earliest <= date {
					maxCount++
				}
			}
			if moveCount < minCount || moveCount > maxCount {
				t.Fatalf("%d to %d moves precede the date after %d moves", minCount, maxCount, moveCount)
			} else if minCount == maxCount {
				certainCount++
			}
		}
	}
	return certainCount
}

func generateOffset(random *rand.Rand) int64 {
	return (2*random.Int64N(2) - 1) * (60 + random.Int64N(year>>random.IntN(10)))
}

func TestAnyClientClocksAreSafeWithARightServer(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		countCertainDates(t, random, 1+random.IntN(30), func(_ int, unixTime int64) clockSample {
			offset := random.Int64N(2) * generateOffset(random)
			return clockSample{fmt.Sprint(random.IntN(5)), unixTime + offset, unixTime, true, false}
		})
	}
}

func TestAnyServerClockIsSafeWithRightClients(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		offset := generateOffset(random)
		countCertainDates(t, random, 1+random.IntN(30), func(_ int, unixTime int64) clockSample {
			if random.IntN(8) == 0 {
				offset = random.Int64N(2) * generateOffset(random)
			}
			clock, source := fmt.Sprint(random.IntN(5)), random.IntN(3)
			return clockSample{clock, unixTime, unixTime + offset, source > 0, source == 1}
		})
	}
}

func TestOrderAloneExposesAMinorityOfWrongClocks(t *testing.T) {
	const entryCount = 60
	for seed := range uint64(100) {
		offsets := [10]int64{4: -10 * year, 5: 10 * year}
		count := countCertainDates(t, rand.New(rand.NewPCG(seed, 2)), entryCount, func(index int, unixTime int64) clockSample {
			return clockSample{clock: fmt.Sprint(index % len(offsets)), clientTime: unixTime + offsets[index%len(offsets)]}
		})
		// Of every ten intervals between moves, three border on a wrong clock.
		if expected := 2 * entryCount * 7 / 10; count != expected {
			t.Fatalf("seed %d: %d dates are certain, expected %d", seed, count, expected)
		}
	}
}
