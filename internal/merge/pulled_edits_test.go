package merge

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/rules"
)

// One lab sets an offset, a second pulls that and edits further, and a third conflicts with the second.
func TestResolutionKeepsAPulledEditOrIsRefused(t *testing.T) {
	formatTable := func(row string) contents {
		return contents{"k": "id,gain,offset\n1,1.01,0.11\n" + row + "3,1.03,0.13\n"}
	}
	for name, test := range map[string]struct {
		pulling, other                         contents
		isTaken, selectsPulling, allowsRefusal bool
	}{
		"take the other lab":         {formatTable("2,0.98,0.77\n"), formatTable("2,0.97,0.12\n"), true, false, true},
		"take the pulling lab":       {formatTable("2,0.98,0.77\n"), formatTable("2,0.97,0.12\n"), true, true, false},
		"take an overwriting lab":    {formatTable("2,0.98,0.778\n"), formatTable("2,0.97,0.12\n"), true, true, true},
		"prefer a cell":              {formatTable("2,0.98,0.77\n"), formatTable("2,0.97,0.12\n"), false, false, false},
		"prefer a row to a deletion": {formatTable(""), formatTable("2,0.97,0.12\n"), false, false, true},
		"prefer the pulling lab":     {formatTable("2,0.98,0.77\n"), formatTable(""), false, true, true},
		"prefer a key to a deletion": {contents{"k": ""}, formatTable("2,0.97,0.12\n"), false, false, true},
		"take a key over a deletion": {contents{"k": ""}, formatTable("2,0.97,0.12\n"), true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			root := f.addCommit(formatTable("2,1.02,0.12\n"))
			for iteration := range 48 { // the hashes decide the order of the steps
				pulled := f.addCommit(formatTable("2,1.02,0.77\n"), root)
				pulling, other := f.addCommit(test.pulling, pulled), f.addCommit(test.other, root)
				if iteration%2 == 1 {
					pulled = f.addCommit(contents{"run": "1"}, pulled)
				}
				resolution := Resolution{Take: other.String()}
				if test.selectsPulling {
					resolution.Take = pulling.String()
				}
				if !test.isTaken {
					resolution = Resolution{Partial: &PartialResolution{Prefer: []string{resolution.Take}}}
				}
				result, err := f.runMerge(Options{
					Rules:       rules.Set{{Pattern: "k", Strategy: rules.CSV, KeyColumns: []string{"id"}}},
					Resolutions: map[string]Resolution{"k": resolution},
				}, root, pulled, pulling, other)
				if test.allowsRefusal && errors.Is(err, failure.ErrInvalid) {
					continue
				}
				if f.check(err); result.Status != StatusMerged {
					t.Fatalf("iteration %d: conflicts %+v", iteration, result.Conflicts)
				}
				if merged := f.readTree(result.Tree)["k"]; !strings.Contains(merged, "0.77") {
					t.Fatalf("iteration %d: merged to %q, expected the offset 0.77", iteration, merged)
				}
			}
		})
	}
}
