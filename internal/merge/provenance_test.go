package merge

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
)

// addRevertedEqualChange returns two heads that have the value original of "k". Both have merged two labs' equal change
// to changed, and then the first lab's revert. Their bases are the second lab's change and that revert.
func (f *fixture) addRevertedEqualChange(options Options, original, changed string) (heads [2]object.Hash) {
	root := f.addCommit(contents{"k": original, "unrelated": fmt.Sprint(len(f.hashes))})
	first, second := f.addCommit(contents{"k": changed}, root), f.addCommit(contents{"k": changed}, root)
	revert := f.addCommit(contents{"k": original}, first)
	for index := range heads {
		heads[index] = f.mustMerge(options, f.mustMerge(options, f.addCommit(nil, second), first), revert)
		if actual := f.contents[heads[index]]["k"]; actual != original {
			f.Fatalf("the value is %q, expected %q", actual, original)
		}
	}
	return heads
}

func TestChangeThatIsMadeAgainAfterItsRevertIsNotLost(t *testing.T) {
	defer func(count int) { maxIndexedWriteCount = count }(maxIndexedWriteCount)
	for seed := range 24 { // the hashes decide the order of the steps
		maxIndexedWriteCount = []int{100, 100, 0}[seed%3]
		f, options := newFixture(t), Options{}
		original, changed := fmt.Sprint("ok ", seed), []string{"faulty", ""}[seed/12]
		heads := f.addRevertedEqualChange(options, original, changed)
		edited := f.addCommit(contents{"k": changed}, heads[0])
		f.expectConflict(options, "k", "common ancestors conflict", edited, heads[1])
		f.expectConflict(options, "k", "", f.addCommit(nil, heads[1]), edited, f.addCommit(nil, heads[1]))
		options.Resolutions = map[string]Resolution{"k": {Take: TakeOurs}}
		if actual := f.contents[f.mustMerge(options, edited, heads[1])]["k"]; actual != changed {
			t.Errorf("seed %d: the resolved value is %q, expected %q", seed, actual, changed)
		}
	}
}

func TestRevertOfAChangeThatOnlyOneBaseHasMerges(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{"k": "ok"})
	changed, unchanged := f.addCommit(contents{"k": "faulty"}, root), f.addCommit(nil, root)
	left, right := f.mustMerge(Options{}, f.addCommit(nil, changed), unchanged), f.mustMerge(Options{}, f.addCommit(nil, unchanged), changed)
	f.expectContents(f.mustMerge(Options{}, f.addCommit(contents{"k": "ok"}, left), right), contents{"k": "ok"})
}

func TestFieldThatIsChangedAgainAfterItsRevertIsNotLost(t *testing.T) {
	for seed := range 24 { // the hashes decide the order of the steps
		rule, format := rules.Rule{Pattern: "k", Strategy: rules.JSON}, `{"a":%q,"b":%d,"c":%d}`
		if seed%4 >= 2 {
			rule, format = rules.Rule{Pattern: "k", Strategy: rules.CSV, KeyColumns: []string{"id"}}, "id,a,b,c\nx,%s,%d,%d\n"
		}
		f, options := newFixture(t), Options{Rules: rules.Set{rule}}
		heads := f.addRevertedEqualChange(options, fmt.Sprintf(format, "ok", 0, seed), fmt.Sprintf(format, "faulty", 0, seed))
		addEdit := func(head int, a string, b, c int) object.Hash {
			return f.addCommit(contents{"k": fmt.Sprintf(format, a, b, c)}, heads[head])
		}
		f.expectConflict(options, "k", "common ancestors conflict", addEdit(0, "faulty", 0, seed), addEdit(1, "ok", 7, seed))
		f.expectConflict(options, "k", "common ancestors conflict", addEdit(0, "faulty", 0, 99), addEdit(1, "ok", 7, seed))
		f.expectConflict(options, "k", "common ancestors conflict", addEdit(0, "faulty", 0, 99), heads[1])
		f.expectConflict(options, "k", "", addEdit(0, "faulty", 0, seed), addEdit(1, "ok", 7, seed), addEdit(1, "ok", 0, 99))
		merged := f.mustMerge(options, addEdit(0, "ok", 0, 99), addEdit(1, "ok", 7, seed))
		if actual, expected := f.contents[merged]["k"], fmt.Sprintf(format, "ok", 7, 99); actual != expected {
			t.Errorf("seed %d: without the repeated change, the value is %q, expected %q", seed, actual, expected)
		}
	}
}

// provenanceFormat gives the tests of the provenance check a key with two elements.
type provenanceFormat struct {
	rules  rules.Set
	format string
}

var provenanceFormats = map[string]provenanceFormat{
	"key":   {nil, "%s%.0s"},
	"field": {rules.Set{{Pattern: "k", Strategy: rules.JSON}}, `{"a":%q,"b":%q}`},
	"cell":  {rules.Set{{Pattern: "k", Strategy: rules.CSV, KeyColumns: []string{"id"}}}, "id,a,b\nx,%s,%s\n"},
}

func (p provenanceFormat) encode(a, b string) contents {
	return contents{"k": fmt.Sprintf(p.format, a, b)}
}

// addEmptyCommits returns the last of count commits after head.
func (f *fixture) addEmptyCommits(head object.Hash, count int) object.Hash {
	for range count {
		head = f.addCommit(nil, head)
	}
	return head
}

// Two labs make the same change, and the first reverts it. One head has merged the change before the revert, and the other both at once.
// Their merge used to be clean, and then replaced any later write of the other value.
func TestHeadsWhoseValuesDifferOnlyByTheOrderOfMergesConflict(t *testing.T) {
	t.Parallel()
	for name, format := range provenanceFormats {
		for seed := range 24 { // the hashes decide the order of the steps
			f, options := newFixture(t), Options{Rules: format.rules}
			left := f.addCommit(format.encode("ok", fmt.Sprint(seed)))
			right, isNested := left, seed%2 == 1
			for day := 0; day < 2 && isNested; day++ {
				left, right = f.addCommit(nil, left), f.addCommit(nil, right)
				left, right = f.mustMerge(options, f.addCommit(nil, left), right), f.mustMerge(options, f.addCommit(nil, right), left)
			}
			// The length of each lab's run decides which base is the reference.
			lengths := [][2]int{{0, 3}, {3, 0}, {128, 256}}[seed/2%3]
			first := f.addCommit(format.encode("faulty", fmt.Sprint(seed)), f.addEmptyCommits(left, lengths[0]))
			second := f.addCommit(format.encode("faulty", fmt.Sprint(seed)), f.addEmptyCommits(right, lengths[1]))
			revert := f.addCommit(format.encode("ok", fmt.Sprint(seed)), first)
			reverted, changed := f.mustMerge(options, f.mustMerge(options, second, first), revert), f.mustMerge(options, second, revert)
			f.expectContents(reverted, format.encode("ok", fmt.Sprint(seed)))
			f.expectContents(changed, format.encode("faulty", fmt.Sprint(seed)))
			if f.hasNestedBases([]object.Hash{reverted, changed}) != isNested {
				t.Fatalf("%s, seed %d: expected nested bases to be %v", name, seed, isNested)
			}
			f.expectConflict(options, "k", "common ancestors conflict", reverted, changed)
			f.expectConflict(options, "k", "common ancestors conflict", f.addCommit(format.encode("ok", "edited"), reverted), changed)
			f.expectConflict(options, "k", "common ancestors conflict", reverted, f.addCommit(format.encode("faulty", "edited"), changed))
			for head, texts := range map[object.Hash][2]string{reverted: {"faulty", "ok"}, changed: {"ok", "faulty"}} {
				rewritten := f.addCommit(format.encode(texts[1], fmt.Sprint(seed)), f.addCommit(format.encode(texts[0], fmt.Sprint(seed)), head))
				f.expectConflict(options, "k", "common ancestors conflict", rewritten, reverted, changed)
			}
		}
	}
}

func TestLastWriteIsNotLostInHistoriesThatLostOne(t *testing.T) {
	t.Parallel()
	recurringWrites{values: []string{"0", "1"}, sharedDayCount: 7, dayCount: 7}.checkHistory(t, 198, map[string]int{})
	cells := recurringWrites{[]string{"0", "1", "2"}, 3, 9, &rules.Rule{Pattern: "*", Strategy: rules.CSV, KeyColumns: []string{"id"}}, true}
	cells.checkHistory(t, 0, map[string]int{})
	// The edits that one head lacks form a chain of whole values, so they can be replayed. Between two of them, a merge has taken a
	// value of another cell, which that head has since replaced in a resolution.
	cells.checkHistory(t, 2, map[string]int{})
	// A merge that resolves one cell also takes a value of the other from an order of merges.
	cells.checkHistory(t, 1170, map[string]int{})
	// The own runs lead from one side's whole value to the other's, but the base has a third.
	recurringWrites{[]string{"0", "1"}, 3, 9, &rules.Rule{Pattern: "*", Strategy: rules.JSON}, true}.checkHistory(t, 2118, map[string]int{})
}

// Both labs revert their equal changes, and each revert is merged with the other lab's change. The merge of those two has a value that
// none of its bases against a merge of the reverts has.
func TestValueThatOnlyTheInsideOfRunsHasConflicts(t *testing.T) {
	t.Parallel()
	for name, format := range provenanceFormats {
		for _, length := range []int{0, 1, 2, 128} {
			f, options := newFixture(t), Options{Rules: format.rules}
			root := f.addCommit(format.encode("ok", name))
			var changes, reverts [2]object.Hash
			for lab := range changes {
				changes[lab] = f.addCommit(format.encode("faulty", name), f.addEmptyCommits(root, length))
				reverts[lab] = f.addCommit(format.encode("ok", name), changes[lab])
			}
			crossed := f.mustMerge(options, f.mustMerge(options, reverts[0], changes[1]), f.mustMerge(options, reverts[1], changes[0]))
			f.expectContents(crossed, format.encode("faulty", name))
			f.expectConflict(options, "k", "common ancestors conflict", f.mustMerge(options, reverts[0], reverts[1]), crossed)
		}
	}
}

// The step with several bases can follow one in which two heads contend for the key.
func TestFieldThatDiffersOnlyByTheOrderOfMergesConflictsBesideEditsOfOthers(t *testing.T) {
	t.Parallel()
	for seed := range 24 { // the hashes decide the order of the steps
		f, options := newFixture(t), Options{Rules: provenanceFormats["field"].rules}
		encode := func(a string, b, c int) contents {
			return contents{"k": fmt.Sprintf(`{"a":%q,"b":%d,"c":%d}`, a, b, c)}
		}
		root := f.addCommit(encode("ok", 0, seed))
		first, second := f.addCommit(encode("faulty", 0, seed), root), f.addCommit(encode("faulty", 0, seed), root)
		revert := f.addCommit(encode("ok", 0, seed), first)
		reverted, changed := f.mustMerge(options, f.mustMerge(options, second, first), revert), f.mustMerge(options, second, revert)
		f.expectConflict(options, "k", "", f.addCommit(encode("ok", 1, seed), reverted), f.addCommit(encode("ok", 0, 99), reverted),
			f.addCommit(nil, changed), f.addCommit(nil, changed))
	}
}

// A lab changes a value and restores it in one run, and a concurrent resolution chooses the other value. The second write is the only
// current one, but no later provenance check can see it, so it must not settle the conflict of the bases.
func TestRunWithoutANetChangeDoesNotOverrideAConcurrentResolution(t *testing.T) {
	t.Parallel()
	for name, format := range provenanceFormats {
		for seed := range 16 { // the hashes decide the order of the steps
			f, options := newFixture(t), Options{Rules: format.rules}
			restored, other := format.encode("restored", ""), format.encode("other", "")
			if seed%2 == 1 {
				restored = contents{"k": ""}
			}
			left, right := f.addCrissCross(f.addCommit(contents{"k": format.encode("initial", "")["k"], "unrelated": fmt.Sprint(seed)}))
			left, right = f.addCommit(restored, left), f.addCommit(other, right)
			resolve := func(chosen contents) object.Hash {
				resolutions := map[string]Resolution{"k": {Value: f.writeValue(chosen["k"])}}
				return f.mustMerge(Options{Rules: format.rules, Resolutions: resolutions}, f.addCommit(nil, left), right)
			}
			changed, concurrent := f.addCommit(other, resolve(restored)), resolve(other)
			head := f.addCommit(restored, changed)
			if !f.hasNestedBases([]object.Hash{head, concurrent}) {
				t.Fatalf("%s, seed %d: the bases are not nested", name, seed)
			}
			f.expectConflict(options, "k", "common ancestors conflict", head, concurrent)

			// A fork ends the run, so the second write counts.
			forked := f.mustMerge(options, head, f.addCommit(nil, changed))
			if result, err := f.runMerge(options, forked, concurrent); format.rules == nil && (err != nil || result.Status != StatusMerged) {
				t.Errorf("%s, seed %d: the merge after a fork = %+v, %v; expected no conflict", name, seed, result.Conflicts, err)
			}
		}
	}
}
