package remote

import "testing"

func TestAddEarlierContentsKeepsTheNewestSamples(t *testing.T) {
	const appendCount = 3 * maxKeptSampleCount
	var kept PackContents
	for offset := range int64(appendCount) {
		next := PackContents{Epoch: 1, Samples: []ExpectedBytes{{Offset: offset}}}
		next.AddEarlierContents(kept)
		kept = next
	}
	if len(kept.Samples) != maxKeptSampleCount+1 {
		t.Fatalf("%d samples remain, expected %d", len(kept.Samples), maxKeptSampleCount+1)
	}
	for index, sample := range kept.Samples {
		if expected := int64(appendCount - len(kept.Samples) + index); sample.Offset != expected {
			t.Fatalf("sample %d has offset %d, expected %d", index, sample.Offset, expected)
		}
	}
}
