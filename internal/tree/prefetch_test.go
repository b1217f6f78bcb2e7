package tree

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// generateRun yields count consecutive keys under prefix, from the index start.
func generateRun(prefix string, start, count int) func(func(Entry, error) bool) {
	return func(yield func(Entry, error) bool) {
		var key []byte
		for index := start; index < start+count; index++ {
			key = fmt.Appendf(key[:0], "%s%08d", prefix, index)
			if !yield(Entry{key, newRef(index)}, nil) {
				return
			}
		}
	}
}

func mustApplyRun(t testing.TB, objects object.ReadWriter, root object.Hash, prefix string, start, count int) object.Hash {
	t.Helper()
	root, err := Apply(t.Context(), objects, root, generateRun(prefix, start, count))
	mustSucceed(t, err)
	return root
}

// generateScatteredEdits returns updates, insertions and deletions among the first keyCount keys under
// "data/". The edits of side 0 and side 1 have no key in common.
func generateScatteredEdits(side, keyCount, editCount int) model {
	random, edits := rand.New(rand.NewPCG(uint64(side), 2)), model{}
	for index := range editCount {
		key := fmt.Sprintf("data/%08d", random.IntN(keyCount/2)*2+side)
		switch index % 4 {
		case 0:
			edits[key] = value.Ref{}
		case 1:
			edits[key+"/new"] = newRef(keyCount + index)
		default:
			edits[key] = newRef(keyCount + index)
		}
	}
	return edits
}

func rejectConflict([]byte, value.Ref, value.Ref, value.Ref) (value.Ref, error) {
	return value.Ref{}, errors.New("unexpected conflict")
}

func mustMerge(t testing.TB, objects object.ReadWriter, base, left, right object.Hash) object.Hash {
	t.Helper()
	root, err := Merge(t.Context(), objects, base, left, right, rejectConflict)
	mustSucceed(t, err)
	return root
}

func mustCountChanges(t testing.TB, reader object.Reader, oldRoot, newRoot object.Hash, prefix string) (count int) {
	t.Helper()
	for _, err := range Diff(t.Context(), reader, oldRoot, newRoot, []byte(prefix)) {
		mustSucceed(t, err)
		count++
	}
	return count
}

func (s *lazyStore) checkRequests(t *testing.T, maxBatchCount, maxDownloadCount int) {
	t.Helper()
	t.Logf("%d misses, %d batches, %d nodes", s.missCount, s.batchCount, s.downloadCount)
	if s.missCount > 0 || s.batchCount > maxBatchCount || s.downloadCount > maxDownloadCount {
		t.Errorf("expected no miss, at most %d batches and at most %d nodes", maxBatchCount, maxDownloadCount)
	}
	if limit := maxTreeCount * limits.taskCount; s.largestBatch > limit {
		t.Errorf("largest batch has %d hashes, expected at most %d", s.largestBatch, limit)
	}
}

func TestSequentialRequestCounts(t *testing.T) {
	const keyCount = 200_000 // about 6,400 nodes
	remote := &object.Memory{}
	base := mustApplyRun(t, remote, EmptyRoot, "data/", 0, keyCount)
	leftEdits := generateScatteredEdits(0, keyCount, 500)
	left, right := mustApply(t, remote, base, leftEdits), mustApply(t, remote, base, generateScatteredEdits(1, keyCount, 500))
	leftRun, rightRun := mustApplyRun(t, remote, base, "left/", 0, 50_000), mustApplyRun(t, remote, base, "right/", 0, 50_000)
	for _, test := range []struct {
		name                            string
		maxBatchCount, maxDownloadCount int
		run                             func(*testing.T, *lazyStore)
	}{
		{"Scan", 6, 7000, func(t *testing.T, lazy *lazyStore) { mustCountChanges(t, lazy, EmptyRoot, base, "") }},
		{"ScanPrefix", 5, 12, func(t *testing.T, lazy *lazyStore) { mustCountChanges(t, lazy, EmptyRoot, base, "data/001234") }},
		{"GetInTrees", 5, 15, func(t *testing.T, lazy *lazyStore) {
			_, err := GetInTrees(t.Context(), lazy, []object.Hash{base, left, right}, []byte("data/00001234"))
			mustSucceed(t, err)
		}},
		{"Diff", 7, 1400, func(t *testing.T, lazy *lazyStore) { mustCountChanges(t, lazy, base, left, "") }},
		{"Apply", 8, 700, func(t *testing.T, lazy *lazyStore) { mustApply(t, lazy, base, leftEdits) }},
		{"ApplyAppend", 5, 5, func(t *testing.T, lazy *lazyStore) { mustApplyRun(t, lazy, base, "next/", 0, 5000) }},
		{"MergeScattered", 9, 800, func(t *testing.T, lazy *lazyStore) { mustMerge(t, lazy, base, left, right) }},
		{"MergeDisjointPrefixes", 10, 30, func(t *testing.T, lazy *lazyStore) { mustMerge(t, lazy, base, leftRun, rightRun) }},
		{"WalkAdded", 7, 1400, func(t *testing.T, lazy *lazyStore) { mustWalkAdded(t, lazy, left, base) }},
		{"WalkAddedWithoutBase", 6, 7000, func(t *testing.T, lazy *lazyStore) { mustWalkAdded(t, lazy, base) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			lazy := newLazyStore(remote)
			test.run(t, lazy)
			lazy.checkRequests(t, test.maxBatchCount, test.maxDownloadCount)
		})
	}
}

// mustBuildLabs returns a base with keyCount keys for each lab, and each lab's tree with addedCount more.
func mustBuildLabs(t testing.TB, objects object.ReadWriter, labCount, keyCount, addedCount int) (base object.Hash, sides []object.Hash) {
	base = EmptyRoot
	for lab := range labCount {
		base = mustApplyRun(t, objects, base, fmt.Sprintf("lab/%03d/", lab), 0, keyCount)
	}
	for lab := range labCount {
		sides = append(sides, mustApplyRun(t, objects, base, fmt.Sprintf("lab/%03d/", lab), keyCount, addedCount))
	}
	return base, sides
}

func TestPrefetchMergesServesManyMerges(t *testing.T) {
	for _, keyCount := range []int{0, 3, 2000} {
		remote := &object.Memory{}
		base, sides := mustBuildLabs(t, remote, 50, keyCount, 1200)
		var pairs []RootPair
		for _, side := range sides {
			pairs = append(pairs, RootPair{base, side})
		}
		lazy := newLazyStore(remote)
		mustSucceed(t, PrefetchMerges(t.Context(), lazy, base, pairs))
		merged := base
		for _, side := range sides {
			merged = mustMerge(t, lazy, base, merged, side)
		}
		lazy.checkRequests(t, 8, 1000)
		if expected, _ := mustBuildLabs(t, remote, 50, keyCount+1200, 0); merged != expected {
			t.Errorf("keyCount %d: merged root is %s, expected %s", keyCount, merged, expected)
		}
	}
}

func TestPrefetchMergesSkipsLongRuns(t *testing.T) {
	remote := &object.Memory{}
	lazy := newLazyStore(remote)
	side := mustApplyRun(t, remote, EmptyRoot, "data/", 0, 600_000) // about 19,000 nodes
	mustSucceed(t, PrefetchMerges(t.Context(), lazy, EmptyRoot, []RootPair{{EmptyRoot, side}}))
	lazy.checkRequests(t, 6, 50)
}

func TestConcurrentMerges(t *testing.T) {
	objects := &object.Memory{}
	base := mustApplyRun(t, objects, EmptyRoot, "data/", 0, 20_000)
	leftEdits, rightEdits := generateScatteredEdits(0, 20_000, 1000), generateScatteredEdits(1, 20_000, 1000)
	left, right := mustApply(t, objects, base, leftEdits), mustApply(t, objects, base, rightEdits)
	expected := mustApply(t, objects, left, rightEdits)
	var merges sync.WaitGroup
	for range 8 {
		merges.Go(func() {
			if root, err := Merge(t.Context(), objects, base, left, right, rejectConflict); err != nil || root != expected {
				t.Errorf("Merge = %s, %v, expected %s", root, err, expected)
			}
		})
	}
	merges.Wait()
}
