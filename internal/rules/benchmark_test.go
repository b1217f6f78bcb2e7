package rules

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkMergeReplacedRows is the worst case of the search for renames: both sides replace every row.
func BenchmarkMergeReplacedRows(b *testing.B) {
	const rowCount = 490_000
	random := rand.New(rand.NewPCG(1, 0))
	var texts versions[[]byte]
	for index := range texts {
		texts[index] = []byte("id,gain,count\n")
		for row := range rowCount {
			texts[index] = fmt.Appendf(texts[index], "%d,%.4f,%d\n",
				index*rowCount+row, random.Float64(), random.IntN(1000))
		}
	}
	for b.Loop() {
		if _, err := newTableRule("id").Merge(texts[baseIndex], texts[leftIndex], texts[rightIndex]); err != nil {
			b.Fatal(err)
		}
	}
}
