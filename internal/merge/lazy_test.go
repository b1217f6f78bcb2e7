package merge

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
)

// addRandomKeys adds a commit with keyCount new keys under prefix, without recording its contents.
func (f *fixture) addRandomKeys(random *rand.Rand, parent object.Hash, prefix string, keyCount int) object.Hash {
	keys, ref := map[string]bool{}, f.writeValue("v")
	for range keyCount {
		keys[fmt.Sprintf("%s%016x", prefix, random.Uint64())] = true
	}
	var entries []tree.Entry
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		entries = append(entries, tree.Entry{Key: []byte(key), Value: ref})
	}
	commit, err := object.ReadCommit(f.Context(), f.objects, parent)
	f.check(err)
	commit.Tree, err = applyEntries(f.Context(), f.objects, commit.Tree, entries)
	f.check(err)
	hash, err := f.objects.Write(object.KindCommit, (&object.Commit{Tree: commit.Tree, Parents: []object.Hash{parent}, Generation: commit.Generation + 1}).Encode())
	f.check(err)
	return hash
}

// Each day a new lazy clone merges 50 labs, each of which changes about 100 of its leaves.
func TestLazyMergeOfManyHeadsDownloadsLittle(t *testing.T) {
	const labCount, initialKeyCount, dailyKeyCount = 50, 4000, 200
	for _, labsPullMain := range []bool{false, true} {
		f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
		main := f.addCommit(contents{RulesKey: tableRules})
		labs := slices.Repeat([]object.Hash{main}, labCount)
		for day, keyCount := range []int{initialKeyCount, dailyKeyCount, dailyKeyCount} {
			for lab := range labs {
				if labsPullMain {
					labs[lab] = main
				}
				labs[lab] = f.addRandomKeys(random, labs[lab], fmt.Sprintf("lab/%d/", lab), keyCount)
			}
			result, store := f.runRecordedMerge(Options{IsLazy: true}, main, labs)
			t.Logf("day %d: %d round trips, %d nodes", day, store.roundTripCount, store.nodeCount)
			if main = result.Commit; store.roundTripCount > 12 || store.nodeCount > 25*labCount || store.blobCount > 0 {
				t.Errorf("day %d: %d round trips, %d nodes and %d values", day, store.roundTripCount, store.nodeCount, store.blobCount)
			}
		}
		commit, err := object.ReadCommit(t.Context(), f.objects, main)
		f.check(err)
		if count := len(f.readTree(commit.Tree)); count != 1+labCount*(initialKeyCount+2*dailyKeyCount) {
			t.Errorf("the merge has %d keys", count)
		}
	}
}
