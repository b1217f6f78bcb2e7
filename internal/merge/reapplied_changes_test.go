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
