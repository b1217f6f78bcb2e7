package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

func TestUnionRefusesTwoValuesOfASettingThatResemblesALogEntry(t *testing.T) {
	for _, test := range [][3]string{
		{"env:\n  X: 1\n", "  DEBUG: true\n", "  DEBUG: false\n"},
		{"env:\n", "  DEBUG: true\n", "  DEBUG: false\n"},
		{"env:\n  X: 1\n", "  DEBUG: app\n", "  DEBUG: database\n"},
		{"limits:\n  warning: 80\n", "  critical: 90\n", "  critical: 95\n"},
		{"gain: 1\n", "debug: true\n", "debug: false\n"},
		{"gain: 1\n", "title: first run\n", "title: second run\n"},
		{"[a]\nx=1\n", "PORT1:5\n", "PORT1:6\n"},
		{"[a]\nx=1\n", "path:/a\n", "path:/b\n"},
		{"[a]\nx=1\n", "_b=1\n", "_b=2\n"},
		{"[a]\nx=1\n", "  range=1\n", "y=2\n  range=2\n"},
	} {
		if merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, test[0], test[0]+test[1], test[0]+test[2]); err == nil {
			t.Errorf("merged to %q, expected a conflict", merged)
		}
	}
}

func TestUnionMergesLogEntriesThatResembleSettingsOrHeadings(t *testing.T) {
	for _, test := range [][3]string{
		{"[10:00:01] start\n", "[10:00:02] #2 done\n", "[10:00:03] waiting\n"},
		{"[10:00:01] start\n", "[10:00:02] \n[10:00:02] done\n", "[10:00:03] waiting\n"},
		{"[INFO] start\n", "[INFO] #1 done\n", "[INFO] x done\n"},
		{"Info: started\n", "Error: a\n", "Error: b\n"},
		{"Instrument: X1\n[2027-01-01 10:00] start\n", "Note: a\n", "Note: b\n"},
		{"Run 1 started\n  warning: low\nRun 2 started\n", "  warning: cold\n", "  warning: hot\n"},
		{"C:\\a.csv\n", "D:\\b.csv\n", "D:\\c.csv\n"},
		{"arXiv:1234.1\n", "doi:10.1/a\n", "doi:10.1/b\n"},
		{"Ann: cleaned probe\n", "Bob: filled tank\n", "Bob: moved probe\n"},
	} {
		merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, test[0], test[0]+test[1], test[0]+test[2])
		if expected := test[0] + test[1] + test[2]; merged != expected {
			t.Errorf("merged to %q, %v; expected %q", merged, err, expected)
		}
	}
}

func TestUnionAdoptsAConversionOfMixedLineEndings(t *testing.T) {
	for _, test := range [][4]string{
		{"a\rb\rc\r", "a\nb\nc\n", "a2\rb\rc\rx\n", "a2\nb\nc\nx\n"},
		{"a\rb\rc\n", "a\nb\nc\n", "a\rb2\rc\n", "a\nb2\nc\n"},
	} {
		if merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, test[0], test[1], test[2]); merged != test[3] {
			t.Errorf("merged to %q, %v; expected %q", merged, err, test[3])
		}
	}
}

func TestEditsThatResembleAmbiguousOnesMerge(t *testing.T) {
	const samples, columns = "sample,type,v\ns1,blank,1\n", "id  gain  offset  note\n1   1.0   0.1     a\n"
	const window = "t,a,b,c\n2,6,x,ok\n3,7,x,ok\n4,8,x,ok\n"
	formatTimes := func(firstDay int) string {
		text := "id,time\n"
		for day := firstDay; day < 30; day++ {
			text += fmt.Sprintf("%d,2027-01-%d 10:00:33.5\n", day, day)
		}
		return text
	}
	const wholeSecond, fraction = "30,2027-01-30 10:00:33\n", "31,2027-01-31 10:00:33.2\n"
	for name, test := range map[string]struct {
		rule              *Rule
		base, left, right string
	}{
		"cell with the key's title": {newTableRule("sample"), samples, samples + "s2,sample,2\n", samples + "s3,blank,3\n"},
		"time of another precision": {newTableRule("id"), formatTimes(10), formatTimes(12) + wholeSecond, formatTimes(10) + fraction},
		"key of another precision":  {newTableRule("time"), formatTimes(10), formatTimes(12) + wholeSecond, formatTimes(10) + fraction},
		"padding of a short row": {
			&Rule{Strategy: CSV, KeyColumns: []string{"id"}, Delimiter: whitespaceDelimiter}, columns, columns + "3   1.2   0.3\n", columns + "3 1.2 0.3\n",
		},
		"new row with another delimiter": {
			newTableRule(), strings.Replace(window, "\n", "\n1,5,x,ok\n", 1), strings.ReplaceAll(window+"5,5,x,ok\n", ",", ";"), window + "5,5,x,ok\n6,9,x,ok\n",
		},
		"comment of a heading":   {&Rule{Strategy: Union}, "[a] ; old\na=1\nb=2\n", "[a] ; new\na=1\nb=2\n", "[a] ; old\na=1\nb=3\n"},
		"comment marker in data": {newTableRule("id"), "v,id\n#N/A,1\n2,2\n", "id,v\n1,#N/A\n2,2\n", "v,id\n#N/A,1\n2,2\n#N/A,3\n"},
	} {
		if _, err := mergeSymmetrically(t, test.rule, test.base, test.left, test.right); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEditsThatChangeTheMeaningOfARowConflict(t *testing.T) {
	keyed, numbered := newTableRule("id"), &Rule{Strategy: CSV, KeyColumns: []string{"1"}, HasKeyNumbers: true}
	const gains, dates = "id,g,o\n1,1,2\n2,3,4\n3,5,6\n", "id,d\n1,2027-10-05\n2,2027-10-06\n3,2027-10-07\n"
	for name, test := range map[string]struct {
		rule *Rule
		ambiguousEdit
	}{
		"row commented out":            {keyed, ambiguousEdit{"n,id\na,1\nb,2\n", "id,n\n1,a\n2,b\n", "n,id\na,1\n#b,2\n", "n,id\na,1\nc,2\n"}},
		"row becomes a comment":        {keyed, ambiguousEdit{"id,n\n1,a\n", "n,id\na,1\n", "id,n\n1,a\n2,#f00\n", "id,n\n1,a\n2,red\n"}},
		"moved row below a header":     {keyed, ambiguousEdit{gains, gains + "id,o\n7,7\n", "id,g,o\n2,3,4\n3,5,6\n1,1,2\n", "id,g,o\n2,3,4\n3,5,6\n"}},
		"header under a numbered key":  {numbered, ambiguousEdit{gains, gains + "z,3,3\n", gains + "id,o\n7,7\n", gains + "7,7,7\n"}},
		"percentages":                  {newTableRule(), ambiguousEdit{"g\n1,25%\n2,5%\n", "g\n1,25%\n4,5%\n", "g\n1,25%\n2,75%\n", "g\n1,5%\n2,5%\n"}},
		"unknown format after a blank": {keyed, ambiguousEdit{dates, dates + "4,2027-10-08\n", "id,d\n1,\n2,06-Okt-27\n3,07-Okt-27\n", "id,d\n1,\n2,\n3,\n"}},
	} {
		t.Run(name, func(t *testing.T) { test.expectConflict(t, test.rule) })
	}
}

func TestUnionKeepsANewFieldInItsNestedRecord(t *testing.T) {
	const mapping, list, tables = "lab:\n  ch1:\n    gain: 2\n", "runs:\n  - id: 94\n    gain: 1\n", "[[run]]\nid = 48\ngain = 1\n"
	for name, test := range map[string]ambiguousEdit{
		"mapping": {mapping, mapping + "    mode: 1\n", mapping + "    lim: 2\n  ch2:\n    gain: 0\n    rate: 1\n", strings.Replace(mapping, "ch1", "ch2", 1)},
		"list": {
			list, "runs:\n  - id: 94\n    gain: 2\n    mode: 0\n", list + "  - id: 61\n    gain: 0\n    rate: 1\n", "runs:\n  - id: 61\n    gain: 0\n  - id: 94\n    gain: 1\n",
		},
		"tables": {
			tables + "\n", "[[run]]\nid = 48\ngain = 2\n\n[[run]]\nid = 17\ngain = 1\nmode = 1\n\n",
			tables + "lim = 2\n\n[[run]]\nid = 70\ngain = 2\n\n", "title = 1\n" + tables + "\n",
		},
	} {
		t.Run(name, func(t *testing.T) { test.expectConflict(t, &Rule{Strategy: Union}) })
	}
}

func TestKnownIssueFieldMovesBelowANewLineOfProse(t *testing.T) {
	const base, edited, appended = "Run 100 started\n  mode: 0\n", "Run 100 started\n  mode: 6\n", "Run 206 started\n  rate: 0\n  gain: 2\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, base, edited+"  off: 2\n", base+appended, edited+appended+"  off: 2\n")
	knownissue.ExpectFailure(t, "WM10", "without a conflict", failure)
}

func TestKnownIssueSettingAfterADoubleCommentMarkerIsKeptTwice(t *testing.T) {
	const base = "[a]\n## comment\nx=1\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, base, base+"y=1\n", base+"y=2\n", base+"y=1\ny=2\n")
	knownissue.ExpectFailure(t, "WM3", "without a conflict", failure)
}

func TestKnownIssueProgressBarWithoutALineFeedConvertsLineEndings(t *testing.T) {
	var failure error
	if merged, _ := mergeSymmetrically(t, &Rule{Strategy: Union}, "run 0\n", "1%\r2%\r", "run 0\nrun 1\n"); strings.Contains(merged, "run 1\r") {
		failure = fmt.Errorf("%q has converted line endings", merged)
	}
	knownissue.ExpectFailure(t, "WM6", "converted line endings", failure)
}

func TestKnownIssueDecimalCommasWithoutAHeaderMergeAsTwoCells(t *testing.T) {
	rule := newTableRule()
	rule.IsHeaderless = true
	failure := expectCleanMerge(t, rule, "1,25\n2,5\n3,5\n", "1,25\n4,5\n3,5\n", "1,25\n2,75\n3,5\n", "1,25\n4,75\n3,5\n")
	knownissue.ExpectFailure(t, "WM9", "without a conflict", failure)
}
