package merge

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/rules"
)

// main has changed a field that lab a added. Another lab adds that field independently, and one other.
func TestChangeOfAFieldInANewObjectDoesNotReplaceAnEqualAddition(t *testing.T) {
	for name, base := range map[string]contents{"new object": {"k": `{"room": 1}`}, "new file": {"other": "1"}} {
		t.Run(name, func(t *testing.T) {
			f, options := newFixture(t), Options{Rules: rules.Set{{Pattern: "k", Strategy: rules.JSON}}}
			root := f.addCommit(base)
			var failure error
			for range 48 { // the hashes decide the order of the steps
				added := f.addCommit(contents{"k": `{"room": 1, "probe": {"gain": 1}}`}, root)
				main := f.addCommit(contents{"k": `{"room": 1, "probe": {"gain": 5}}`}, added)
				independent := f.addCommit(contents{"k": `{"room": 1, "probe": {"gain": 1}, "operator": "c"}`}, root)
				result, err := f.runMerge(options, main, f.addCommit(contents{"run": "1"}, added), independent)
				if f.check(err); result.Status != StatusConflict {
					failure = fmt.Errorf("the independent edit is lost: merged to %q", f.readTree(result.Tree)["k"])
				}
			}
			if failure != nil {
				t.Error(failure)
			}
		})
	}
}
