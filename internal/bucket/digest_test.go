package bucket

import (
	"slices"
	"testing"
)

func TestStoredDigestsMatchKeySets(t *testing.T) {
	entries := generateEntries(1, 20_000)
	for _, prefixBits := range []int{0, 3, 4} {
		layout := testLayout
		layout.PrefixBits = prefixBits
		root := NewRegion(0xa5<<56, prefixBits)
		sorted := layout.SelectRegion(Sort(testLayout, slices.Concat(entries, entries[:len(entries)/2])), root)
		data, err := Encode(layout, sorted)
		if err != nil {
			t.Fatal(err)
		}
		entryCount := len(sorted) / layout.GetEntrySize()
		reader := NewRangeReader(layout, entryCount, newReadFunc(AppendDigests(layout, data, sorted)), 0)
		for depth := prefixBits + 1; depth <= layout.GetBucketDepth(entryCount); depth++ {
			expected := map[Region]uint64{}
			for _, entry := range splitEntries(entries) {
				expected[NewRegion(GetKeyPrefix(entry), depth)] += ComputeKeyDigest(GetKeyPrefix(entry))
			}
			regions := root.Split(depth)[1:]
			digests, err := reader.ReadDigests(t.Context(), regions)
			if err != nil || !slices.EqualFunc(digests, regions, func(digest uint64, region Region) bool { return digest == expected[region] }) {
				t.Fatalf("PrefixBits %d: digests at depth %d differ from the model, error %v", prefixBits, depth, err)
			}
		}
	}
}
