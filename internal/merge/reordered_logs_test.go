package merge

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

func (f *fixture) appendToLog(parent object.Hash, record string) object.Hash {
	return f.addCommit(contents{"n.log": f.contents[parent]["n.log"] + record}, parent)
}

func (f *fixture) deleteFromLog(parent object.Hash, record string) object.Hash {
	return f.addCommit(contents{"n.log": strings.Replace(f.contents[parent]["n.log"], record, "", 1)}, parent)
}

// Each commit only appends or merges, and two merges put the record "a4" in different positions. One branch then deletes it.
func TestDeletionOfARecordThatAMergeHasReorderedMerges(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: logRules, "n.log": "start\n"})
	first, second, third := f.appendToLog(f.appendToLog(root, "e1\n"), "b3\n"), f.appendToLog(root, "a2\n"), f.appendToLog(root, "a4\n")
	ours, theirs := f.mustMerge(Options{}, first, third), f.mustMerge(Options{}, third, f.mustMerge(Options{}, first, second))
	deleting := f.deleteFromLog(ours, "a4\n")
	if actual := slices.Sorted(strings.FieldsSeq(f.contents[f.mustMerge(Options{}, deleting, theirs)]["n.log"])); !slices.Equal(actual, []string{"a2", "b3", "e1", "start"}) {
		t.Errorf("the merge has the records %q", actual)
	}
	// The other branch rotates the record out and appends it again, in two commits or in one.
	rotated := f.appendToLog(f.deleteFromLog(theirs, "a4\n"), "x5\na4\n")
	for _, other := range []object.Hash{rotated, f.addCommit(contents{"n.log": strings.Replace(f.contents[theirs]["n.log"], "a2\n", "", 1) + "a2\n"}, theirs)} {
		if result, err := f.runMerge(Options{}, deleting, other); err != nil || result.Status != StatusConflict {
			t.Errorf("the merge with %q has the status %q and the error %v, expected a conflict", f.contents[other]["n.log"], result.Status, err)
		}
	}
}

// Each record is added once. A clean merge has those that an ancestor has added and none has deleted.
func TestMergedLogsWithDeletionsHaveTheRemainingRecords(t *testing.T) {
	t.Parallel()
	mergeCount, moveConflictCount := 0, 0
	for seed := range uint64(300) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 8))
		root := f.addCommit(contents{RulesKey: "rule = [{pattern = 'n.log', merge = 'set'}]", "n.log": "start\n"})
		heads, isDeleted := slices.Repeat([]object.Hash{root}, 4), map[object.Hash]map[string]bool{root: {"start": false}}
		for step := range 30 {
			index := random.IntN(len(heads))
			head, expected := heads[index], maps.Clone(isDeleted[heads[index]])
			records := strings.Fields(f.contents[head]["n.log"])
			if choice := random.IntN(10); choice < 4 {
				record := fmt.Sprintf("%c%d.", 'a'+random.IntN(26), 10+step)
				heads[index], expected[record] = f.appendToLog(head, record+"\n"), false
			} else if choice == 4 && len(records) > 1 {
				record := records[1+random.IntN(len(records)-1)]
				heads[index], expected[record] = f.deleteFromLog(head, record+"\n"), true
			} else {
				others := []object.Hash{heads[random.IntN(len(heads))], heads[random.IntN(len(heads))]}[:1+random.IntN(2)]
				result, err := f.runMerge(Options{}, head, others...)
				if f.check(err); result.Status == StatusConflict {
					if strings.Contains(result.Conflicts[0].Reason, "moved it") {
						moveConflictCount++
					}
					continue
				}
				heads[index], mergeCount = f.recordCommit(result.Commit), mergeCount+1
				for _, other := range others {
					for record, isGone := range isDeleted[other] {
						expected[record] = expected[record] || isGone
					}
				}
			}
			isDeleted[heads[index]] = expected
			remaining := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(record string) bool { return expected[record] })
			if actual := slices.Sorted(strings.FieldsSeq(f.contents[heads[index]]["n.log"])); !slices.Equal(actual, remaining) {
				t.Fatalf("seed %d, step %d: the records are %q, expected %q", seed, step, actual, remaining)
			}
		}
	}
	if t.Logf("%d clean merges", mergeCount); moveConflictCount > 0 {
		t.Errorf("%d merges conflict on a record that only merges have moved", moveConflictCount)
	}
}
