package rules

import (
	"fmt"
	"strings"
	"testing"
)

// ambiguousEdit has two versions of the right side: one that must conflict, and a control that must merge.
type ambiguousEdit struct{ base, left, right, control string }

func (e ambiguousEdit) expectConflict(t *testing.T, rule *Rule) {
	t.Helper()
	if merged, err := mergeSymmetrically(t, rule, e.base, e.left, e.right); err == nil {
		t.Errorf("%q and %q merged to %q, expected a conflict", e.left, e.right, merged)
	}
	if _, err := mergeSymmetrically(t, rule, e.base, e.left, e.control); err != nil {
		t.Errorf("%q and %q conflict: %v", e.left, e.control, err)
	}
}

func TestAmbiguousEditsOfATableConflict(t *testing.T) {
	keyed, positional := newTableRule("id"), newTableRule()
	aligned := &Rule{Strategy: CSV, KeyColumns: []string{"id"}, Delimiter: whitespaceDelimiter}
	headerless := &Rule{Strategy: CSV, KeyColumns: []string{"1"}, HasKeyNumbers: true, IsHeaderless: true}
	const gains, columns = "id,gain,offset\n1,1.0,0.1\n2,1.1,0.2\n", "id  gain  offset\n1   1.0   0.1\n2   1.1   0.2\n"
	const padded, dates = "  id  gain\n   1   1.0\n   2   1.1\n", "id,date\n1,2027-10-05\n2,2027-10-06\n"
	var times string
	for day := 11; day < 31; day++ {
		times += fmt.Sprintf("2027-01-%d 10:00:33,%d\n", day, day)
	}
	for name, test := range map[string]struct {
		rule *Rule
		ambiguousEdit
	}{
		"cut in the padding":         {aligned, ambiguousEdit{padded + "   3   1.2\n", "  id  gain\n   1   1.5\n   2   1.1\n   3   1.2\n", padded + "  ", padded}},
		"cut in an empty first cell": {keyed, ambiguousEdit{"note,id\ny,1\n,2\n", "note,id\nx,1\n,2\n", "note,id\ny,1\n,", "note,id\ny,1\n"}},
		"two blank rows filled": {positional, ambiguousEdit{
			"result,errors\nFAIL,3\n,\n,\nFAIL,5\n", "result,errors\nFAIL,3\nPASS,0\n,\nFAIL,5\n",
			"result,errors\nFAIL,3\n,\nPASS,0\nFAIL,5\n", "result,errors\nFAIL,3\nPASS,0\n,\nFAIL,5\nFAIL,6\n",
		}},
		"new header":       {keyed, ambiguousEdit{gains, gains + "3,1.2,0.3\n", gains + "\nid,offset\n7,0.7\n", gains + "\nid,gain,offset\n7,1.7,0.7\n"}},
		"comment":          {keyed, ambiguousEdit{gains, "gain,id,offset\n1.0,1,0.1\n1.1,2,0.2\n", gains + "#3,9.9,0.3\n", gains + "3,9.9,0.3\n"}},
		"one number a row": {positional, ambiguousEdit{"gain\n1,25\n2,5\n3,5\n", "gain\n1,25\n4,5\n3,5\n", "gain\n1,25\n2,75\n3,5\n", "gain\n1,25\n2,5\n3,75\n"}},
		"decimal point beside a version": {keyed, ambiguousEdit{
			"id,firmware,gain\n1,2.1,1.25\n", "id;firmware;gain\n1;2.1;1,25\n", "id,firmware,gain,offset\n1,2.1,1.25,1.125\n", "id,firmware,gain\n1,2.2,1.25\n",
		}},
		"short row and a deleted column": {aligned, ambiguousEdit{columns, columns + "3         0.4\n", "id  gain\n1   1.0\n2   1.1\n", "id  gain  offset\n1   1.5   0.1\n2   1.1   0.2\n"}},
		"two empty cells filled":         {aligned, ambiguousEdit{columns + "3\n", columns + "3   0.5\n", columns + "3         0.5\n", columns + "3   0.5   0.7\n"}},
		"unknown date format":            {keyed, ambiguousEdit{dates, dates + "3,2027-10-07\n", "id,date\n1,05-Okt-27\n2,06-Okt-27\n", "id,date\n1,unknown\n2,2027-10-06\n"}},
		"two of many times reformatted": {newTableRule("time"), ambiguousEdit{
			"time,v\n" + times, "time,v\n" + times + "2027-02-01 10:00:33,1\n",
			"time,v\n" + strings.NewReplacer("2027-01-11 10:00:33", "11/01/2027 10:00", "2027-01-12 10:00:33", "12/01/2027 10:00").Replace(times) + "01/02/2027 10:00,1\n",
			"time,v\n" + times + "2027-02-02 10:00:33,2\n",
		}},
		"column inserted without a header": {headerless, ambiguousEdit{"a,1\nb,2\n", "a,1\nb,2\nc,4\n", "a,x,1\nb,y,3\n", "a,1,x\nb,2,y\n"}},
		"deleted row moved and edited": {positional, ambiguousEdit{
			"a,b,c\nx,1,10\ny,2,20\nz,3,30\nw,4,40\n", "a,b,c\nx,1,10\nz,3,30\nw,4,40\n",
			"a,b,c\nx,1,10\nz,3,30\nw,4,40\ny,2,21\n", "a,b,c\nx,1,10\nz,3,30\nw,4,40\nv,5,20\n",
		}},
	} {
		t.Run(name, func(t *testing.T) { test.expectConflict(t, test.rule) })
	}
}
