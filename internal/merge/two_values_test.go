package merge

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

var (
	twoValueCount = flag.Uint64("two-value-histories", 45, "number of histories in TestKeysWithTwoValuesMergeAsByTheFullRecursion")
	valueCount    = flag.Int("values", 2, "number of values of each key in that test")
)

// Equal writes and reverts make a merge's value depend on the order of earlier merges. The history is made, and each
// merge repeated, with maxProjectedKeyCount 0, which recurses to the first commit as releases 0.1 to 0.3 do.
func TestKeysWithTwoValuesMergeAsByTheFullRecursion(t *testing.T) {
	compareWithFullRecursion(t, *twoValueCount, 7, 7)
}

// From the third day on, only one lab writes each key, so its later writes form a chain.
func TestChainsOfRecurringValuesMergeAsByTheFullRecursion(t *testing.T) {
	compareWithFullRecursion(t, *twoValueCount/9, 3, 13)
}

// compareWithFullRecursion lets any lab write any key on the first sharedDayCount days.
func compareWithFullRecursion(t *testing.T, historyCount uint64, sharedDayCount, dayCount int) {
	const keyCount = 200
	defaultCount := maxProjectedKeyCount
	defer func() { maxProjectedKeyCount = defaultCount }()
	mergeCount := 0
	for seed := range historyCount {
		random, f, initial := rand.New(rand.NewPCG(seed, 3)), newFixture(t), contents{}
		for index := range keyCount {
			initial[fmt.Sprint(index)] = "0"
		}
		heads := slices.Repeat([]object.Hash{f.addCommit(initial)}, 3+random.IntN(3))
		for day := range dayCount {
			for index := range heads {
				edits := contents{}
				for range keyCount / (3 + 3*(seed%3)) {
					edits[fmt.Sprint(random.IntN(keyCount))] = fmt.Sprint(random.IntN(*valueCount))
				}
				if day >= sharedDayCount {
					clear(edits)
					for key := index; key < keyCount; key += len(heads) {
						edits[fmt.Sprint(key)] = fmt.Sprint((day + random.IntN(8)/7) % *valueCount)
					}
				}
				heads[index] = f.addCommit(edits, heads[index])
			}
			previous := slices.Clone(heads)
			f.check(f.graph.Add(t.Context(), previous...))
			for index := range heads {
				var others []object.Hash
				for range 1 + random.IntN(2) {
					others = append(others, previous[(index+1+random.IntN(len(heads)-1))%len(heads)])
				}
				maxProjectedKeyCount = defaultCount
				actual, actualConflictCount := f.mergeTakingOurs(Options{}, heads[index], others...)
				maxProjectedKeyCount = 0
				expected, conflictCount := f.mergeTakingOurs(Options{}, heads[index], others...)
				if mergeCount++; actual != expected {
					t.Errorf("seed %d: the merge is %.12s after %d conflicts, expected %.12s after %d", seed, actual, actualConflictCount, expected, conflictCount)
				}
				heads[index] = expected
			}
		}
	}
	t.Logf("%d merges", mergeCount)
}
