package merge

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/rules"
)

// foldOrderCount is the number of times that a test repeats a history. Other commit hashes give another fold order.
const foldOrderCount = 24

func resolveTable(partial PartialResolution) Options {
	return Options{Resolutions: map[string]Resolution{"t.csv": {Partial: &partial}}}
}

func (f *fixture) commitTable(table string, parent object.Hash) object.Hash {
	return f.addCommit(contents{"t.csv": table}, parent)
}

// expectTableOrRefusal fails if the merge succeeds with another table than expected.
func (f *fixture) expectTableOrRefusal(options Options, expected string, ours object.Hash, others ...object.Hash) {
	f.Helper()
	result, err := f.runMerge(options, ours, others...)
	if errors.Is(err, failure.ErrInvalid) || result.Status == StatusConflict {
		return
	}
	f.check(err)
	if actual := f.readTree(result.Tree)["t.csv"]; actual != expected {
		f.Fatalf("table = %q, expected %q or a refusal", actual, expected)
	}
}

func TestPreferredSidesGiveOneCommitOnEveryHead(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: tableRules, "t.csv": "id,v\n1,0\n"})
	edit, q := f.commitTable("id,v\n1,p\n", root), f.commitTable("id,v\n1,q\n", root)
	p, main := f.addCommit(contents{"p": "1"}, edit), f.addCommit(contents{"main": "1"}, edit)
	options := resolveTable(PartialResolution{Prefer: []string{p.String(), q.String()}})
	merged := f.mustMerge(options, p, q, main)
	if f.mustMerge(options, q, p, main) != merged || f.contents[merged]["t.csv"] != "id,v\n1,p\n" {
		t.Errorf("the merges on p and q differ, or lack the cell of p: %q", f.contents[merged])
	}
	f.expectConflict(options, "t.csv", "does not decide", main, p, q)
}

func TestPreferredSideWinsWithAnEditThatAnotherHeadShares(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: tableRules, "t.csv": "id,v\n1,0\n2,0\n3,0\n"})
	for range foldOrderCount {
		edit, q := f.commitTable("id,v\n1,p\n2,0\n3,0\n", root), f.commitTable("id,v\n1,q\n2,0\n3,0\n", root)
		p, other := f.commitTable("id,v\n1,p\n2,p\n3,0\n", edit), f.commitTable("id,v\n1,p\n2,0\n3,x\n", edit)
		merged := f.mustMerge(resolveTable(PartialResolution{Prefer: []string{p.String(), q.String()}}), root, p, q, other)
		if table := f.contents[merged]["t.csv"]; table != "id,v\n1,p\n2,p\n3,x\n" {
			t.Fatalf("table = %q, expected the cell of p", table)
		}
	}
}

func TestTakeOursWritesTheCellOfAnAncestor(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: tableRules, "t.csv": "id,v\n1,1\n"})
	cell := CellResolution{Location: rules.Location{Row: []string{"1"}, Column: "v"}, Take: TakeOurs}
	for range foldOrderCount {
		main := f.commitTable("id,v\n1,2\n", root)
		merged := f.mustMerge(resolveTable(PartialResolution{Cells: []CellResolution{cell}}),
			main, f.commitTable("id,v\n1,3\n", main), f.commitTable("id,v\n1,4\n", root))
		f.expectContents(merged, f.contents[main])
	}
}

func TestKeepingDeletedRowOrColumnUndoesNoEdit(t *testing.T) {
	const old, current = "id,v,w\n1,a,b\n2,old,d\n3,e,f\n", "id,v,w\n1,a,b\n2,new,d\n3,e,f\n"
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: tableRules, "t.csv": old})
	main := f.commitTable(current, root)
	for _, test := range []struct {
		location        rules.Location
		deleted, edited string
	}{
		{rules.Location{Row: []string{"2"}}, "id,v,w\n1,a,b\n3,e,f\n", strings.Replace(current, "new,d", "new,D", 1)},
		{rules.Location{Column: "v"}, "id,w\n1,b\n2,d\n3,f\n", strings.Replace(current, "a", "A", 1)},
	} {
		for trial := range foldOrderCount {
			cell := CellResolution{Location: test.location, Take: []string{TakeOurs, TakeBase}[trial%2]}
			options, expected := resolveTable(PartialResolution{Cells: []CellResolution{cell}}), strings.Replace(current, "f", "F", 1)
			deleted, edited := f.commitTable(test.deleted, main), f.commitTable(test.edited, main)
			f.expectTableOrRefusal(options, expected, main, deleted, edited, f.commitTable(strings.Replace(old, "f", "F", 1), root))
			merged := f.mustMerge(options, main, deleted, edited, f.commitTable(expected, main))
			f.expectContents(merged, contents{RulesKey: tableRules, "t.csv": expected})
		}
	}
}

func TestResolutionStaysInItsRowIfBasesNumberRowsDifferently(t *testing.T) {
	const positionRules = "[[rule]]\npattern = '*.csv'\nmerge = 'csv'\nrows = 'position'\n"
	const old, current = "s,v\ns1,a\ns2,b\ns3,c\ns4,d\n", "s,v\ns0,z\ns1,a\ns2,b\ns3,c\ns4,d\n"
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: positionRules, "t.csv": old})
	inserted := f.commitTable(current, root)
	for range foldOrderCount {
		main := f.commitTable(strings.Replace(current, "b", "main", 1), inserted)
		f.expectTableOrRefusal(resolveTable(PartialResolution{Prefer: []string{TakeOurs}}),
			strings.NewReplacer("b", "main", "d", "new").Replace(current), main,
			f.commitTable(strings.Replace(old, "b", "old", 1), root), f.commitTable(strings.Replace(current, "d", "new", 1), inserted))
	}
}

func TestResolutionByPositionAppliesBesideAnotherHeadsDeletion(t *testing.T) {
	const positionRules = "[[rule]]\npattern = '*.csv'\nmerge = 'csv'\nrows = 'position'\n"
	const format = "s,v\ns1,a\ns2,b\ns3,%s\n"
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: positionRules, "t.csv": fmt.Sprintf(format, "c")})
	for range foldOrderCount {
		merged := f.mustMerge(resolveTable(PartialResolution{Prefer: []string{"head-0"}}), root,
			f.commitTable(fmt.Sprintf(format, "x"), root), f.commitTable(fmt.Sprintf(format, "y"), root), f.commitTable("s,v\ns2,b\ns3,c\n", root))
		f.expectContents(merged, contents{RulesKey: positionRules, "t.csv": "s,v\ns2,b\ns3,x\n"})
	}
}

func TestTakingSideWithoutChangeKeepsCleanEditOfAncestor(t *testing.T) {
	f := newFixture(t)
	root := f.addCommit(contents{RulesKey: tableRules, "t.csv": "id,v\n1,0\n2,0\n"})
	main := f.commitTable("id,v\n1,0\n2,main\n", root)
	_, err := f.runMerge(Options{Resolutions: map[string]Resolution{"t.csv": {Take: "head-2"}}}, main,
		f.commitTable("id,v\n1,a\n2,main\n", main), f.commitTable("id,v\n1,b\n2,main\n", main), f.addCommit(contents{"c": "1"}, root))
	if !errors.Is(err, failure.ErrInvalid) || !strings.Contains(err.Error(), "not in conflict, from ours") {
		t.Errorf("merge: %v, expected a refusal that names ours", err)
	}
}
