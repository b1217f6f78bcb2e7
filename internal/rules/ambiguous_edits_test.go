package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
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
		"cut in an empty first cell": {keyed, ambiguousEdit{"note,id\n,1\n,2\n", "note,id\nx,1\n,2\n", "note,id\n,1\n,", "note,id\n,1\n"}},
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

func TestAmbiguousEditsOfSettingsConflict(t *testing.T) {
	const flat, probe, nested = "gain = 1\nrate = 3\n", "[probe]\ngain = 1\n", "lab:\n  ch1:\n    gain: 1\n  ch2:\n    gain: 2\n"
	tests := map[string]ambiguousEdit{
		"no section":      {flat, flat + "range = 5\n", flat + "range = 10\n", flat + "mode = 10\n"},
		"other spacing":   {probe, probe + "range = 5\n", probe + "range=10\n", probe + "mode=10\n"},
		"space in a name": {probe, probe + "max range=5\n", probe + "max range=10\n", probe + "max gain=10\n"},
		"nested mapping":  {nested, nested + "    offset: 1\n", nested + "    offset: 3\n", strings.Replace(nested, "gain: 1\n", "gain: 1\n    offset: 1\n", 1)},
		"deleted setting moved and edited": {
			"offset = 2\n" + flat, flat, flat + "offset = 7\n", flat + "mode = 7\n",
		},
	}
	for _, heading := range []string{"[2]", "[10V]", `["probe 2"]`, "[range] ; new", "[range] "} {
		tests[heading] = ambiguousEdit{probe, probe + "offset=7\n", probe + "\n" + heading + "\nlimit=5\n", heading + "\nlimit=5\n" + probe}
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test.expectConflict(t, &Rule{Strategy: Union}) })
	}
}

func TestUnionMergesTheFirstEntriesOfALog(t *testing.T) {
	for _, test := range []struct{ base, format string }{
		{"runs:\n", "  - id: %[1]d\n    gain: 1.%[1]d\n"},
		{"runs:\n  - id: 0\n    gain: 1\n", "  - id: %[1]d\n    note: x%[1]d\n"},
		{"lab:\n  ch0:\n    gain: 1\n", "  ch%[1]d:\n    offset: %[1]d\n"},
		{"[log]\nINFO: started\n", "ERROR: failure %d\n"},
		{"INFO: started\n", "ERROR: failure %d\n"},
		{"# log\n", "id: %[1]d\ngain: %[1]d\n"},
		{"[log]\n", "Started at 10:0%d\n"},
		{"[links]\n", "https://example.org/%d\n"},
	} {
		left, right := fmt.Sprintf(test.format, 1), fmt.Sprintf(test.format, 2)
		if merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, test.base, test.base+left, test.base+right); merged != test.base+left+right {
			t.Errorf("%q merged to %q, %v", test, merged, err)
		}
	}
}

func TestProgressBarConvertsNoLineEndings(t *testing.T) {
	const bar = "10%\r50%\r100%\n"
	for _, texts := range [][4]string{
		{"start\n" + bar + "run 1\n", bar + "run 1\n", "start\n" + bar + "run 1\nrun 2\n", bar + "run 1\nrun 2\n"},
		{bar + "run 1\n", "run 1\n", bar + "run 1\n1%\r2%\n", "run 1\n1%\r2%\n"},
	} {
		if merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, texts[baseIndex], texts[leftIndex], texts[rightIndex]); merged != texts[3] {
			t.Errorf("merged to %q, %v; expected %q", merged, err, texts[3])
		}
	}
}

func TestDeletedLineThatWasMovedAndEditedConflicts(t *testing.T) {
	for _, test := range []ambiguousEdit{
		{"run 1 passed\nheat\ndry\n", "heat\ndry\n", "heat\ndry\nrun 7 passed\n", "heat\ndry\ncool\n"},
		{"run 1 passed\nheat\ndry\n", "run 1 failed\nheat\ndry\n", "heat\ndry\nrun 7 passed\n", "run 1 failed\nheat\ndry\nrun 7 passed\n"},
		{"S1 ok\nS2 ok\nS3 ok\n", "S1 ok\nS3 ok\n", "S1 ok\nS3 ok\nS2 bad\n", "S1 ok\nS3 ok\nend\n"},
		{"S1 ok\nS2 ok\nS3 ok\n", "S2 ok\nS3 ok\n", "S2 ok\nS1 bad\nS3 ok\n", "S2 ok\nS3 ok\nS4 ok\n"},
		{"log\nS3 ok\nS2 ok\nS1 ok\n", "log\nS3 ok\nS2 ok\n", "log\nS3 ok\nS1 bad\nS2 ok\n", "log\nS4 ok\nS3 ok\nS2 ok\n"},
	} {
		test.expectConflict(t, &Rule{Strategy: Union})
	}
}

// First history: both sides drop the oldest entry of a log, and one appends a new one. Second: that side moves and edits it.
func TestKnownIssueDeletedLineReturnsAsARotation(t *testing.T) {
	const kept = "S2 ok\nS3 ok\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, "S1 ok\n"+kept, kept, kept+"S1 bad\n", kept+"S1 bad\n")
	knownissue.ExpectFailure(t, "MR8", "without a conflict", failure)
}

func TestUnionLeavesNoClosingLineOfADeletedSection(t *testing.T) {
	formatSections := func(sections ...string) (text string) {
		for _, section := range sections {
			name, lines, _ := strings.Cut(section, " ")
			text += "## " + name + "\n```\n" + lines + "\n```\n"
		}
		return text
	}
	const first, kept, last = "s2 b = 2\nc = 1\nd = 2", "s4 a = 1\nb = 1\nc = 2\nd = 1", "s5 b = 2"
	base, left, right := formatSections(first, "s3 a = 2\nd = 2", kept, last), formatSections(first, "s3 a = 2", last), formatSections(first, kept, last)
	if merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, base, left, right); err == nil && merged != formatSections(first, last) {
		t.Errorf("merged to %q", merged)
	}
}

func TestUnionMergesAppendedBlocksWithDistinctNames(t *testing.T) {
	const base, left, right = "a {\n  gain 1\n}\nb {\n  gain 2\n}\n", "c {\n  gain 3\n}\n", "d {\n  gain 4\n}\n"
	if merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, base, base+left, base+right); merged != base+left+right {
		t.Errorf("merged to %q, %v", merged, err)
	}
}
