package merge

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

// Only the rejected head may carry the edits of main, which is the base of two other heads. The order of the steps follows the hashes.
func TestReportBesideARejectedHeadHasTheValuesOfTheOtherHeads(t *testing.T) {
	t.Parallel()
	expected := []string{`row "1", column "gain" was changed to both "first" and "second"`, `row "1", column "offset" was changed to both "main" and "stale"`}
	for seed := range 30 {
		f := newFixture(t)
		addTable := func(rows string, parent object.Hash) object.Hash {
			return f.addCommit(contents{"t.csv": "id,gain,offset\n" + rows}, parent)
		}
		root := addTable("1,root,root\n", f.addCommit(contents{RulesKey: tableRules, "seed": fmt.Sprint(seed)}))
		main := addTable("1,main,main\n", root)
		rejected := addTable("1,main,main\n1,duplicate,key\n", main)
		result := f.expectConflict(Options{}, "t.csv", "duplicate row key", main,
			rejected, addTable("1,root,stale\n", root), addTable("1,first,main\n", main), addTable("1,second,main\n", main))
		var reasons []string
		for _, cell := range result.Conflicts[0].Cells {
			reasons = append(reasons, cell.Reason)
		}
		if slices.Sort(reasons); !slices.Equal(reasons, expected) {
			t.Errorf("seed %d: the cells in conflict are %q, expected %q", seed, reasons, expected)
		}
	}
}
