package merge

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/segment"
)

// Labs store few contents in different segments, so a merge often replaces segments without a resolution.
func TestNestedMergesKeepSegmentsWithTheirManifest(t *testing.T) {
	t.Parallel()
	nestedCount := 0
	for seed := range *historyCount {
		random, f := rand.New(rand.NewPCG(seed, 4)), newFixture(t)
		getManifest := func(content string) string { return string(segment.EncodeManifest(f.writeValue(content))) }
		addLog := func(parent object.Hash) object.Hash {
			content, edits := []string{"abcd", "abcdef", "uvwxyz"}[random.IntN(3)], contents{}
			for key := range f.contents[parent] {
				edits[key] = ""
			}
			for offset, end := 0, 0; offset < len(content); offset = end {
				end = min(len(content), offset+1+random.IntN(4))
				edits[string(segment.GetKey("log", int64(offset)))] = content[offset:end]
			}
			edits["log"] = getManifest(content)
			return f.addCommit(edits, parent)
		}
		labs := slices.Repeat([]object.Hash{addLog(f.addCommit(nil))}, 4)
		for range 7 {
			for index := range labs {
				if labs[index] = f.addCommit(nil, labs[index]); random.IntN(4) == 0 {
					labs[index] = addLog(labs[index])
				}
			}
			previous := slices.Clone(labs)
			for index := range labs {
				labs[index], _ = f.mergeTakingOurs(Options{}, previous[index], previous[random.IntN(4)], previous[random.IntN(4)])
				if record := f.readCommit(labs[index]).MergeRecord; len(record) > 0 && record[0] == nestedVersion {
					nestedCount++
				}
				var joined strings.Builder
				merged := f.contents[labs[index]]
				for _, key := range slices.Sorted(maps.Keys(merged))[1:] {
					if key != string(segment.GetKey("log", int64(joined.Len()))) {
						t.Fatalf("seed %d: the segment %s does not follow the one before in %q", seed, key, merged)
					}
					joined.WriteString(merged[key])
				}
				if getManifest(joined.String()) != merged["log"] {
					t.Fatalf("seed %d: the segments are not those of the manifest in %q", seed, merged)
				}
			}
		}
	}
	if nestedCount < 1000 {
		t.Errorf("%d merges have nested bases, expected at least 1,000", nestedCount)
	}
}
