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

func TestAddEarlierContentsKeepsTheLastSampleOfEachFile(t *testing.T) {
	earlier := PackContents{Epoch: 1, Samples: []ExpectedBytes{{Path: "old", Offset: 1}, {Path: "old", Offset: 2}}}
	for offset := range int64(maxKeptSampleCount) {
		earlier.Samples = append(earlier.Samples, ExpectedBytes{Path: "new", Offset: offset})
	}
	kept := PackContents{Epoch: 1}
	kept.AddEarlierContents(earlier)
	if end := kept.getSampledEnds()["old"]; end != 2 || len(kept.Samples) != maxKeptSampleCount+1 {
		t.Errorf("%d samples remain and those of the old file end at %d, expected %d and 2", len(kept.Samples), end, maxKeptSampleCount+1)
	}
}
