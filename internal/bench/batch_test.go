package bench

import (
	"io"
	"maps"
	"strings"
	"testing"
)

func collectValues(batch Batch) map[string]string {
	values := map[string]string{}
	for record := range batch.GenerateRecords("lab") {
		if record.Commit == "" {
			values[record.Key] = record.Value
		}
	}
	return values
}

func TestMixSetsPercentagesAndKeepsValues(t *testing.T) {
	plain := Batch{Seed: 1, CommitCount: 2, ValueCount: 1000, ValueSize: 4000}
	mixed := plain
	mixed.Mix = Mix{50, 30, 20}
	values := collectValues(mixed)
	if !maps.Equal(values, collectValues(plain)) {
		t.Error("Mix changed the keys or values of the batch")
	}
	previousValues := collectValues(Batch{LaterBatches: []Batch{mixed}})
	var counts [3]int
	for key, value := range values {
		switch previous := previousValues[key]; {
		case previous == "":
			counts[0]++
		case len(previous) == len(value) && previous != value:
			counts[1]++
		case len(previous) < len(value) && strings.HasPrefix(value, previous):
			counts[2]++
		default:
			t.Errorf("key %s is neither new, edited nor appended", key)
		}
	}
	for index, count := range counts {
		if difference := 100*count/len(values) - mixed.Mix[index]; max(difference, -difference) > 3 {
			t.Errorf("counts = %v; expected percentages near %v", counts, mixed.Mix)
		}
	}
}

func TestStoredValuesOfEditsAndAppendsAreDeltas(t *testing.T) {
	batch := Batch{Seed: 1, CommitCount: 1, ValueCount: 5, ValueSize: 200_000}
	standaloneSize, err := batch.WriteStoredValues(io.Discard, "lab")
	if err != nil {
		t.Fatal(err)
	}
	for _, batch.Mix = range []Mix{{0, 100, 0}, {0, 0, 100}} {
		if size, err := batch.WriteStoredValues(io.Discard, "lab"); err != nil || size > standaloneSize/4 {
			t.Errorf("mix %v: size = %d, error = %v; expected at most a quarter of %d", batch.Mix, size, err, standaloneSize)
		}
	}
}
