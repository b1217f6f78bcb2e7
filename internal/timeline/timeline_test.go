package timeline

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

const (
	startTime = 1_800_000_000
	year      = 365 * 86400
)

// isEarlierHead is the IsAncestorFunc of a linear history whose heads count up.
func isEarlierHead(ancestor, descendant object.Hash) bool { return ancestor.Compare(descendant) <= 0 }

// generateRecord returns a record of entryCount moves at random intervals, and the true time of each.
func generateRecord(
	random *rand.Rand, entryCount int, readClocks func(index int, time int64) ClockSample,
) (Record, []int64) {
	var record Record
	var times []int64
	time := int64(startTime)
	for index := range entryCount {
		time += 20 + random.Int64N(1<<random.IntN(20))
		times = append(times, time)
		record.Samples = append(record.Samples, readClocks(index, time))
		record.Moves = append(record.Moves, Move{Head: object.Hash{byte(index + 1)}, SampleIndex: index})
	}
	return record, times
}

// countCertainDates checks that the true head is a candidate shortly before and after each move, and returns
// the number of those dates for which it is the only one.
func countCertainDates(t *testing.T, seed uint64, record Record, times []int64) (certainCount int) {
	t.Helper()
	for index, time := range times {
		for moveCount, date := range map[int]int64{index: time - 10, index + 1: time + 10} {
			candidates := FindCandidates([]Record{record}, NewInstant(date), isEarlierHead)
			if !slices.Contains(candidates.Heads, record.GetHead(moveCount)) {
				t.Fatalf("seed %d: the candidates %.2s lack the head after %d moves", seed, candidates.Heads, moveCount)
			}
			if candidates.IsCertain() {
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
		record, times := generateRecord(random, 1+random.IntN(30), func(_ int, time int64) ClockSample {
			offset := random.Int64N(2) * generateOffset(random)
			return ClockSample{fmt.Sprint(random.IntN(5)), time + offset, time, Observed}
		})
		countCertainDates(t, seed, record, times)
	}
}

func TestAnyServerClockIsSafeWithRightClients(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		offset := generateOffset(random)
		record, times := generateRecord(random, 1+random.IntN(30), func(_ int, time int64) ClockSample {
			if random.IntN(8) == 0 {
				offset = random.Int64N(2) * generateOffset(random)
			}
			return ClockSample{fmt.Sprint(random.IntN(5)), time, time + offset, Source(random.IntN(3))}
		})
		countCertainDates(t, seed, record, times)
	}
}

func TestOrderAloneExposesAMinorityOfWrongClocks(t *testing.T) {
	const entryCount = 60
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 2))
		offsets := [10]int64{4: -10 * year, 5: 10 * year}
		record, times := generateRecord(random, entryCount, func(index int, time int64) ClockSample {
			clock := index % len(offsets)
			return ClockSample{Clock: fmt.Sprint(clock), ClientTime: time + offsets[clock]}
		})
		// Of every ten intervals between moves, three border on a wrong clock.
		if count, expected := countCertainDates(t, seed, record, times), 2*entryCount*7/10; count != expected {
			t.Fatalf("seed %d: %d dates are certain, expected %d", seed, count, expected)
		}
	}
}

func TestDivergedServersGiveBothHeads(t *testing.T) {
	newRecord := func(head object.Hash) Record {
		return Record{Samples: []ClockSample{{ClientTime: startTime}}, Moves: []Move{{Head: head}}}
	}
	records := []Record{newRecord(object.Hash{1}), newRecord(object.Hash{2})}
	candidates := FindCandidates(records, NewInstant(startTime), func(_, _ object.Hash) bool { return false })
	if !candidates.IsSplit || len(candidates.Heads) != 2 {
		t.Errorf("candidates = %+v, expected a split with 2 heads", candidates)
	}
}
