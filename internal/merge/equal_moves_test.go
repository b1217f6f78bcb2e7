package merge

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
)

// main has reverted lab a's move of a line. Lab c makes that move independently, and appends a line.
func TestRevertOfOneEqualMoveDoesNotUndoTheOther(t *testing.T) {
	const base, moved = "a\nb\nc\nd\ne\nf\n", "b\nc\na\nd\ne\nf\n"
	f, options := newFixture(t), Options{Rules: rules.Set{{Pattern: "k", Strategy: rules.Union}}}
	root := f.addCommit(contents{"k": base})
	for range 48 { // the hashes decide the order of the steps
		changed := f.addCommit(contents{"k": moved}, root)
		main, a := f.addCommit(f.contents[root], changed), f.addCommit(contents{"run": "1"}, changed)
		result, err := f.runMerge(options, main, a, f.addCommit(contents{"k": moved + "g\n"}, root))
		if f.check(err); result.Status != StatusConflict && f.readTree(result.Tree)["k"] != moved+"g\n" {
			t.Fatalf("merged to %q", f.readTree(result.Tree))
		}
	}
}

// The labs' merges order the records differently, which is no move.
func TestDailyMergesOfAnAppendedLogDoNotConflict(t *testing.T) {
	const labCount, dayCount = 6, 7
	history := newDailyMerges(t, labCount, contents{"log": "---\nrun: 0\nresult: PASS\n"}, Options{Rules: rules.Set{{Pattern: "log", Strategy: rules.Union}}})
	history.runUntil(dayCount, func(lab object.Hash, labIndex int) contents {
		return contents{"log": fmt.Sprintf("%s---\nrun: %d\nresult: PASS\n", history.contents[lab]["log"], 100+history.random.IntN(900)*100+history.day*10+labIndex)}
	})
	merged := history.contents[history.mustMerge(history.options, history.labs[0], history.labs[1:]...)]["log"]
	if count := strings.Count(merged, "run: "); history.conflictCount > 0 || count != 1+labCount*dayCount {
		t.Errorf("the log has %d records after %d conflicts", count, history.conflictCount)
	}
}
