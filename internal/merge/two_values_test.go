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
	twoValueCount = flag.Uint64("two-value-histories", 90, "number of histories in TestLastWriteOfKeysWithTwoValuesIsNeverLost")
	valueCount    = flag.Int("values", 2, "number of values of each key in that test")
)

// Equal writes and reverts make a merge's value depend on the order of earlier merges. In every order, a write or resolution
// that descends from all other writes and resolutions of its key must give the result. The only exception is that of any three-way
// merge, and of version 1: a side that has the value of all its bases counts as unchanged.
func TestLastWriteOfKeysWithTwoValuesIsNeverLost(t *testing.T) {
	t.Parallel()
	checkLastWrites(t, *twoValueCount, 7, 7)
}

// From the third day on, only one lab writes each key, so its later writes form a chain.
func TestLastWriteOfAChainOfRecurringValuesIsNeverLost(t *testing.T) {
	t.Parallel()
	checkLastWrites(t, *twoValueCount/9, 3, 13)
}

// lastDecisions has, for each commit and key, the latest commits in its history that write or resolve the key.
type lastDecisions map[object.Hash]map[string][]object.Hash

func (d lastDecisions) addCommit(f *fixture, commit object.Hash) {
	parents := f.readCommit(commit).Parents
	d[commit] = map[string][]object.Hash{}
	for key, text := range f.contents[commit] {
		if slices.Contains(f.resolvedKeys[commit], key) || len(parents) == 0 || len(parents) == 1 && f.contents[parents[0]][key] != text {
			d[commit][key] = []object.Hash{commit}
			continue
		}
		for _, parent := range parents {
			d[commit][key] = append(d[commit][key], d[parent][key]...)
		}
		d[commit][key] = f.dropAncestors(d[commit][key])
	}
}

// checkLastWrites lets any lab write any key on the first sharedDayCount days.
func checkLastWrites(t *testing.T, historyCount uint64, sharedDayCount, dayCount int) {
	const keyCount = 200
	counts := map[string]int{}
	for seed := range historyCount {
		random, f, initial := rand.New(rand.NewPCG(seed, 3)), newFixture(t), contents{}
		for index := range keyCount {
			initial[fmt.Sprint(index)] = "0"
		}
		heads := slices.Repeat([]object.Hash{f.addCommit(initial)}, 3+random.IntN(3))
		decisions := lastDecisions{}
		decisions.addCommit(f, heads[0])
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
				decisions.addCommit(f, heads[index])
			}
			previous := slices.Clone(heads)
			f.check(f.graph.Add(t.Context(), previous...))
			for index := range heads {
				var others []object.Hash
				for range 1 + random.IntN(2) {
					others = append(others, previous[(index+1+random.IntN(len(heads)-1))%len(heads)])
				}
				merged, conflictCount := f.mergeTakingOurs(Options{}, heads[index], others...)
				heads[index], counts["conflicts"] = merged, counts["conflicts"]+conflictCount
				decisions.addCommit(f, merged)
				for key, last := range decisions[merged] {
					version := f.readCommit(merged).MergeRecord[0]
					if counts[fmt.Sprint("version ", version)]++; len(last) > 1 || f.contents[merged][key] == f.contents[last[0]][key] {
						continue
					}
					if version == nestedVersion || !f.hasBasesWith(merged, key, f.contents[last[0]][key]) {
						t.Errorf("seed %d, day %d: key %s lacks the value of its last write after a merge of version %d:\n%s", seed, day, key, version, f.describeKey(merged, key))
					}
					decisions[merged][key] = []object.Hash{merged}
					counts["exceptions"]++
				}
			}
		}
	}
	if t.Log(counts); counts["version 2"] < 5000 || counts["exceptions"] > 2 || counts["conflicts"] > counts["version 2"]/100 {
		t.Errorf("the histories cover too little, or have too many exceptions or conflicts: %v", counts)
	}
}

// hasBasesWith reports whether a step of the commit merged has the value text of key in each of its bases.
func (f *fixture) hasBasesWith(merged object.Hash, key, text string) bool {
	ordered := f.orderHeads(f.readCommit(merged).Parents)
	for index, head := range ordered {
		if bases := f.findBases(head, ordered[:index]); len(bases) > 0 && !f.haveOtherValues(bases, key) && f.contents[bases[0]][key] == text {
			return true
		}
	}
	return false
}

// describeKey lists the history of head, with each commit's parents and value of key.
func (f *fixture) describeKey(head object.Hash, key string) (text string) {
	for index, commit := range f.hashes {
		if f.ancestors[head][commit] && slices.Index(f.hashes, commit) == index {
			var parents []int
			for _, parent := range f.readCommit(commit).Parents {
				parents = append(parents, slices.Index(f.hashes, parent))
			}
			text += fmt.Sprintf("%d%v=%s%s ", index, parents, f.contents[commit][key], map[bool]string{true: "(resolved)"}[slices.Contains(f.resolvedKeys[commit], key)])
		}
	}
	return text
}
