package bench

import (
	"bytes"
	"math"
	"testing"
)

func TestGeneratedValuesHaveExpectedMeanSize(t *testing.T) {
	const sampleCount = 100_000
	random, total := NewRandom(1, "sizes"), 0
	for range sampleCount {
		total += GenerateSize(random, StandardValueSize)
	}
	if mean := float64(total) / sampleCount; math.Abs(mean/StandardValueSize-1) > 0.02 {
		t.Errorf("mean size = %.0f; expected %d", mean, StandardValueSize)
	}
}

func TestGenerateCSVDependsOnSeedAndName(t *testing.T) {
	value := GenerateCSV(NewRandom(1, "a"), 1000)
	if len(value) != 1000 || !bytes.Equal(value, GenerateCSV(NewRandom(1, "a"), 1000)) {
		t.Errorf("value of %d bytes is not reproducible; expected 1000 equal bytes", len(value))
	}
	if bytes.Equal(value, GenerateCSV(NewRandom(2, "a"), 1000)) || bytes.Equal(value, GenerateCSV(NewRandom(1, "b"), 1000)) {
		t.Error("another seed or name generated the same value")
	}
}

func TestGetPercentileUsesNearestRank(t *testing.T) {
	samples := NewRandom(1, "samples").Perm(300)
	for percentile, expected := range map[float64]int{0: 0, 50: 149, 99: 296, 100: 299} {
		if actual := GetPercentile(samples, percentile); actual != expected {
			t.Errorf("percentile %v = %d; expected %d", percentile, actual, expected)
		}
	}
}
