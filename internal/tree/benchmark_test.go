package tree

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/vfs"
)

var benchmarkKeyCount = flag.Int("keys", 1_000_000, "number of keys in the benchmarks' base tree")

func BenchmarkTree(b *testing.B) {
	b.Run("Memory", func(b *testing.B) { runBenchmarks(b, &object.Memory{}, func() {}) })
	b.Run("Store", func(b *testing.B) {
		directory := filepath.Join(b.TempDir(), "store")
		mustSucceed(b, store.Init(vfs.OS, directory))
		objects, err := store.Open(vfs.OS, directory)
		mustSucceed(b, err)
		defer objects.Close()
		runBenchmarks(b, objects, func() { mustSucceed(b, objects.Flush()) })
	})
}

// runBenchmarks reads from objects, and writes the results of the timed operations to memory.
func runBenchmarks(b *testing.B, objects object.ReadWriter, flush func()) {
	keyCount := *benchmarkKeyCount
	base := mustApplyRun(b, objects, EmptyRoot, "data/", 0, keyCount)
	left := mustApply(b, objects, base, generateScatteredEdits(0, keyCount, 50_000))
	right := mustApply(b, objects, base, generateScatteredEdits(1, keyCount, 50_000))
	leftRun, rightRun := mustApplyRun(b, objects, base, "left/", 0, 50_000), mustApplyRun(b, objects, base, "right/", 0, 50_000)
	oneEdit := mustApply(b, objects, base, model{"data/00001234": newRef(0)})
	labBase, labs := mustBuildLabs(b, objects, 300, 1000, 1200)
	mergeLabs := func(b *testing.B, objects object.ReadWriter) object.Hash {
		merged := labBase
		for _, lab := range labs {
			merged = mustMerge(b, objects, labBase, merged, lab)
		}
		return merged
	}
	mergedLabs := mergeLabs(b, objects)
	flush()
	walkAdded := func(b *testing.B, reader object.Reader, root object.Hash, bases ...object.Hash) {
		mustSucceed(b, WalkAdded(b.Context(), reader, root, bases, func(object.Hash, object.Kind) error { return nil }))
	}
	random := rand.New(rand.NewPCG(1, 1))
	generateKey := func() string { return fmt.Sprintf("data/%08d", random.IntN(keyCount)) }

	for _, benchmark := range []struct {
		name string
		run  func(*testing.B, object.ReadWriter)
	}{
		{"Build", func(b *testing.B, objects object.ReadWriter) {
			mustApplyRun(b, objects, EmptyRoot, "data/", 0, keyCount)
		}},
		{"Get", func(b *testing.B, objects object.ReadWriter) {
			_, _, err := Get(b.Context(), objects, base, []byte(generateKey()))
			mustSucceed(b, err)
		}},
		{"ApplyOne", func(b *testing.B, objects object.ReadWriter) {
			mustApply(b, objects, base, model{generateKey(): newRef(0)})
		}},
		{"Scan", func(b *testing.B, objects object.ReadWriter) { mustCountChanges(b, objects, EmptyRoot, base, "") }},
		{"DiffScattered", func(b *testing.B, objects object.ReadWriter) { mustCountChanges(b, objects, base, left, "") }},
		{"MergeScattered", func(b *testing.B, objects object.ReadWriter) { mustMerge(b, objects, base, left, right) }},
		{"MergeDisjointPrefixes", func(b *testing.B, objects object.ReadWriter) { mustMerge(b, objects, base, leftRun, rightRun) }},
		{"Merge300Heads", func(b *testing.B, objects object.ReadWriter) { mergeLabs(b, objects) }},
		{"WalkAddedOneKey", func(b *testing.B, objects object.ReadWriter) { walkAdded(b, objects, oneEdit, base) }},
		{"WalkAddedScattered", func(b *testing.B, objects object.ReadWriter) { walkAdded(b, objects, left, base) }},
		{"WalkAddedWithoutBase", func(b *testing.B, objects object.ReadWriter) { walkAdded(b, objects, base) }},
		{"WalkAdded300Bases", func(b *testing.B, objects object.ReadWriter) { walkAdded(b, objects, mergedLabs, labs...) }},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				benchmark.run(b, &object.Memory{Base: objects})
			}
			// The requests of a cold lazy clone, averaged over up to 1,000 runs.
			runCount := min(1+b.N/10, 1000)
			var requestCount, downloadBytes int
			for range runCount {
				lazy := newLazyStore(objects)
				benchmark.run(b, lazy)
				requestCount, downloadBytes = requestCount+lazy.missCount+lazy.batchCount, downloadBytes+lazy.downloadBytes
			}
			b.ReportMetric(float64(requestCount)/float64(runCount), "lazy-requests")
			b.ReportMetric(float64(downloadBytes)/float64(runCount)/1000, "lazy-kB")
		})
	}
}
