package merge

import (
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

// main has merged and reverted the change of lab a. Lab c makes the same change independently.
func TestRevertOfOneEqualChangeDoesNotUndoTheOther(t *testing.T) {
	f, counts := newFixture(t), map[Status]int{}
	root := f.addCommit(contents{"status": "ok"})
	for range 48 { // the hashes decide the order of the steps
		changed := f.addCommit(contents{"status": "faulty"}, root)
		main := f.addCommit(contents{"status": "ok"}, changed)
		a, c := f.addCommit(contents{"run": "1"}, changed), f.addCommit(contents{"status": "faulty"}, root)
		for _, heads := range [][]object.Hash{{main, a, c}, {a, c, main}, {c, main, a}} {
			result, err := f.runMerge(Options{}, heads[0], heads[1:]...)
			f.check(err)
			options := Options{}
			if counts[result.Status]++; result.Status == StatusConflict {
				f.expectConflict(options, "status", replacedChangeReason, heads[0], heads[1:]...)
				options.Resolutions = map[string]Resolution{"status": {Take: c.String()}}
			}
			f.expectContents(f.mustMerge(options, heads[0], heads[1:]...), contents{"status": "faulty", "run": "1"})
		}
	}
	if counts[StatusMerged] == 0 || counts[StatusConflict] == 0 {
		t.Errorf("the orders cover too little: %v", counts)
	}
}
