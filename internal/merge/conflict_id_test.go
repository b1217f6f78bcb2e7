package merge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

func TestResolutionIsOutdatedOnceItsSideHasAnotherValue(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"k": "1.00"})
	a, b, c := f.addCommit(contents{"k": "0.98", "a": "1"}, root), f.addCommit(contents{"k": "0.98"}, root), f.addCommit(contents{"k": "0.97"}, root)
	id := f.expectConflict(Options{}, "k", "different", root, a, b, c).Conflicts[0].ID
	takeSide := func(side string) Options {
		return Options{Resolutions: map[string]Resolution{"k": {Take: side, ConflictID: id}}}
	}
	f.expectConflict(takeSide("head-0"), "k", "changed the key since", root, f.addCommit(contents{"k": "1.00"}, a), b, c)
	f.expectConflict(takeSide("head-0"), "k", "changed the key since", root, f.addCommit(contents{"k": "0.97"}, a), b, c)
	for index := range 8 {
		f.mustMerge(takeSide("head-0"), root, f.addCommit(contents{"other": fmt.Sprint(index)}, a), b, c)
	}
	f.mustMerge(takeSide("head-0"), root, a, b, c, f.addCommit(contents{"k": "0.97", "d": "1"}, root))
	f.expectConflict(takeSide("head-3"), "k", "changed the key since", root, a, b, c, f.addCommit(contents{"unlisted": "1"}, root))
	if f.mustMerge(takeSide(a.String()), root, a, b, c) != f.mustMerge(takeSide(a.String()), c, b, a) {
		t.Error("taking one hash gives another commit on another branch")
	}
}

// The order of the steps, and so the first base, depends on the hashes of the heads.
func TestResolutionTakesOnlyTheReportedBase(t *testing.T) {
	for key, format := range map[string]string{"k": "%s", "t.csv": "id,v\n1,%s\n"} {
		f := newFixture(t)
		commitValue := func(text string, parent object.Hash) object.Hash {
			return f.addCommit(contents{key: fmt.Sprintf(format, text)}, parent)
		}
		older := commitValue("9.80", f.addCommit(contents{RulesKey: tableRules}))
		newer := commitValue("1.00", older)
		ours, a, b := commitValue("1.01", newer), commitValue("0.97", older), commitValue("0.98", newer)
		conflict := f.expectConflict(Options{}, key, "", ours, a, b).Conflicts[0]
		resolution := Resolution{Take: TakeBase, ConflictID: conflict.ID}
		if len(conflict.Cells) > 0 {
			resolution.Partial = &PartialResolution{Cells: []CellResolution{{Location: conflict.Cells[0].Location, Take: TakeBase}}}
		}
		options := Options{Resolutions: map[string]Resolution{key: resolution}}
		expected := f.contents[f.mustMerge(options, ours, a, b)][key]
		for index := range 24 {
			a, b = f.addCommit(contents{"a": fmt.Sprint(index)}, a), f.addCommit(contents{"b": fmt.Sprint(index)}, b)
			result, err := f.runMerge(options, ours, a, b)
			if f.check(err); result.Status == StatusConflict {
				continue
			}
			if actual := f.contents[f.recordCommit(result.Commit)][key]; actual != expected {
				t.Fatalf("after %d unrelated commits, the base of %s is %q, expected %q", index+1, key, actual, expected)
			}
		}
	}
}

func TestPreferenceOfAnUnlistedSideIsOutdated(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: tableRules, "t.csv": "id,v\n1,x\n"})
	ours, equal, other := f.addCommit(contents{"t.csv": "id,v\n1,a\n"}, root), f.addCommit(contents{"t.csv": "id,v\n1,a\n", "k": "1"}, root), f.addCommit(contents{"t.csv": "id,v\n1,b\n"}, root)
	id := f.expectConflict(Options{}, "t.csv", "", ours, equal, other).Conflicts[0].ID
	options := Options{Resolutions: map[string]Resolution{"t.csv": {Partial: &PartialResolution{Prefer: []string{"head-0"}}, ConflictID: id}}}
	f.expectConflict(options, "t.csv", "changed the key since", ours, f.addCommit(contents{"t.csv": "id,v\n1,b\n"}, equal), other)
}

func TestUnrelatedCommitsOutdateNoResolution(t *testing.T) {
	f := newFixture(t)
	older := f.addCommit(contents{"k": "9.80"})
	newer := f.addCommit(contents{"k": "1.00"}, older)
	ours, a, b := f.addCommit(contents{"other": "1"}, newer), f.addCommit(contents{"k": "0.97"}, older), f.addCommit(contents{"k": "0.98"}, newer)
	id := f.expectConflict(Options{}, "k", "", ours, a, b).Conflicts[0].ID
	for index := range 24 {
		a, b = f.addCommit(contents{"a": fmt.Sprint(index)}, a), f.addCommit(contents{"b": fmt.Sprint(index)}, b)
		f.mustMerge(Options{Resolutions: map[string]Resolution{"k": {Take: "head-0", ConflictID: id}}}, ours, a, b)
	}
}

// Heads fork from any earlier commit. Further commits change the order of the steps, which is by hash.
func TestConflictIDChangesOnlyWithTheKey(t *testing.T) {
	t.Parallel()
	conflictCount, outdatedCount := 0, 0
	for seed := range uint64(300) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		commits := []object.Hash{f.addCommit(contents{"k": "initial"})}
		for index := range 6 {
			commits = append(commits, f.addCommit(contents{"k": fmt.Sprint(index)}, commits[random.IntN(len(commits))]))
		}
		var heads []object.Hash
		for index := range 3 + random.IntN(3) {
			heads = append(heads, f.addCommit(contents{fmt.Sprint("own", index): "0"}, commits[random.IntN(len(commits))]))
		}
		result, err := f.runMerge(Options{}, heads[0], heads[1:]...)
		if f.check(err); result.Status != StatusConflict {
			continue
		}
		options := Options{Resolutions: map[string]Resolution{"k": {Take: TakeOurs, ConflictID: result.Conflicts[0].ID}}}
		for round := range 4 {
			for index := range heads {
				heads[index] = f.addCommit(contents{fmt.Sprint("own", index): fmt.Sprint(round + 1)}, heads[index])
			}
			result, err = f.runMerge(options, heads[0], heads[1:]...)
			f.check(err)
			if conflictCount++; result.Status == StatusConflict {
				outdatedCount++
			}
		}
		for index := range heads {
			changed := slices.Clone(heads)
			changed[index] = f.addCommit(contents{"k": "unseen"}, heads[index])
			f.expectConflict(options, "k", "changed the key since", changed[0], changed[1:]...)
		}
	}
	if conflictCount == 0 || outdatedCount > 0 {
		t.Errorf("%d of %d resolutions were outdated by commits to other keys", outdatedCount, conflictCount)
	}
}

// One head restores an earlier value, at which another head may have forked. The restored value must be reported, in any order of the steps.
func TestRestoredValueOutdatesResolution(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		commits := []object.Hash{f.addCommit(contents{"k": "0", "seed": fmt.Sprint(seed)})}
		for index := 1; index < 5; index++ {
			commits = append(commits, f.addCommit(contents{"k": fmt.Sprint(index)}, commits[index-1]))
		}
		staleIndex := random.IntN(3)
		heads := []object.Hash{commits[4], f.addCommit(contents{"k": "stale"}, commits[staleIndex]), f.addCommit(contents{"run": "1"}, commits[3])}
		for index := range random.IntN(3) {
			heads = append(heads, f.addCommit(contents{fmt.Sprint("own", index): "1"}, commits[random.IntN(4)]))
		}
		takeOurs := func(heads []object.Hash) (Options, Conflict) {
			conflict := f.expectConflict(Options{}, "k", "", heads[0], heads[1:]...).Conflicts[0]
			return Options{Resolutions: map[string]Resolution{"k": {Take: TakeOurs, ConflictID: conflict.ID}}}, conflict
		}
		options, _ := takeOurs(heads)
		heads[2] = f.addCommit(contents{"k": fmt.Sprint(staleIndex)}, heads[2])
		if random.IntN(2) == 0 { // another head has pulled the write
			heads = append(heads, f.addCommit(contents{"pulled": "1"}, heads[2]))
			heads[2] = f.addCommit(contents{"run": "2"}, heads[2])
		}
		f.expectConflict(options, "k", "changed the key since", heads[0], heads[1:]...)
		options, conflict := takeOurs(heads)
		if !slices.ContainsFunc(conflict.Theirs, func(side Side) bool { return side.Commit == heads[2] }) {
			t.Fatalf("seed %d: the sides %v lack the head that has restored a value", seed, conflict.Theirs)
		}
		for index := range heads {
			heads[index] = f.addCommit(contents{fmt.Sprint("later", index): "1"}, heads[index])
		}
		if result, err := f.runMerge(options, heads[0], heads[1:]...); err != nil || result.Status == StatusConflict {
			t.Fatalf("seed %d: commits to other keys have outdated the resolution: %v", seed, err)
		}
	}
}
