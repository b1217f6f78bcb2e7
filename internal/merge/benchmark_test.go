package merge

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

// BenchmarkManyHeads merges 300 heads that each added 50 keys to 100,000, as a sync of a shared branch does.
func BenchmarkManyHeads(b *testing.B) {
	for _, layout := range []string{"own prefix", "scattered"} {
		f, random := newFixture(b), rand.New(rand.NewPCG(1, 0))
		base := f.addRandomKeys(random, f.addCommit(nil), "", 100_000)
		heads := make([]object.Hash, 300)
		for index := range heads {
			prefix := ""
			if layout == "own prefix" {
				prefix = fmt.Sprintf("lab/%d/", index)
			}
			heads[index] = f.addRandomKeys(random, base, prefix, 50)
		}
		f.check(f.graph.Add(b.Context(), heads...))
		b.Run(layout, func(b *testing.B) {
			for b.Loop() {
				if result, err := f.runMerge(Options{}, base, heads...); err != nil || result.Status != StatusMerged {
					b.Fatal(result.Status, err)
				}
			}
		})
	}
}
