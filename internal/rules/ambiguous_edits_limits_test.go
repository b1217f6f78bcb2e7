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

// One side appends a record, and the other a field of the last old one.
func TestUnionMovesNoFieldIntoANewRecord(t *testing.T) {
	const item, table = "- type: pt100\n  id: %d\n", "[[sensor]]\ntype = 1\nid = %d\n"
	for name, test := range map[string][3]string{
		"indented below prose":   {"Run 1 started\n  mode: 0\n", "  a: 1\nRun 2 started\n  rate: 0\n", "  off: 2\n"},
		"unindented below prose": {"Run 1 started\nmode: 0\n", "Run 2 started\nrate: 0\n", "off: 2\n"},
		"distinct values":        {"Run 1 started\ngain: 1\nRun 2 started\ngain: 2\n", "Run 3 started\ngain: 3\n", "off: 2\n"},
		"numbered fields":        {"# S1\nid = 1\nc0 = 1\nc1 = 2\n", "# S2\nid = 2\nc0 = 3\nc1 = 4\n", "c2 = 5\n"},
		"rows below a field":     {"1 start\nby: A\n0 0.5\n1 0.6\n", "2 start\nby: B\n0 0.7\n", "3 0.8\n"},
		"rows like the title":    {"1 log\nby: A\n0 0.5\n1 0.6\n", "by: B\n0 0.7\n", "note: x\n"},
		"prose below a field":    {"Sample 1\nmass: 2\nlooks fine\n", "Sample 2\nmass: 3\nfailed\n", "note: wet\n"},
		"parent with a comment":  {"ch0:  # probe\n  gain: 4\n", "  a: 3\nch4:  # probe\n  gain: 4\n", "  unit: 1\n"},
		"block":                  {"ch0 {\n  gain: 4\n", "  a: 3\n}\nch4 {\n  gain: 4\n", "  unit: 1\n"},
		"nested numbers":         {"a:\n  b: [\n    1,\n", "    2,\n  ]\n  c: [\n    3,\n", "    4,\n"},
		"equal items":            {fmt.Sprintf("sensors:\n"+item+item, 1, 2), "  a: 1\n" + fmt.Sprintf(item, 3), "  range: 2\n"},
		"equal tables":           {fmt.Sprintf(table+"\n"+table, 1, 2), fmt.Sprintf("\n"+table, 3), "range = 2\n"},
		"text after one heading": {"[a] ; first\nx=1\n[b] // old\ny=1\n[c] ; third\nz=1\n", "[d] ; fourth\nq=1\n", "w=2\n"},
		"heading like an array":  {"[inf 1]\na=1\n", "[inf 2]\nc=2\n", "b=1\n"},
		"row of units":           {"[d]\n[s]\t[V]\n1\t2\n[1]\na=1\n", "[2]\na=2\n", "b=1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			ambiguousEdit{test[0], test[0] + test[1], test[0] + test[2], "# title\n" + test[0]}.expectConflict(t, &Rule{Strategy: Union})
		})
	}
}

func TestUnionMergesEditsOfOneRepeatedSection(t *testing.T) {
	for _, format := range []string{
		"[[s]]\nid = %d\n[s.cal]\ngain = %d\nunit = 1\noffset = %d\n", "## Day %d\n### Results\n- gain %d\n  - ok\n- offset %d\n",
		"# Sensor %[1]d in room %[2]d\nid = %[1]d\nc0 = 0\nc1 = 0\nc2 = %[3]d\n",
	} {
		formatText := func(first, second int) string {
			return fmt.Sprintf(format, 1, first, second) + fmt.Sprintf(format, 2, 5, 5)
		}
		merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, formatText(0, 0), formatText(1, 0), formatText(0, 1))
		if expected := formatText(1, 1); merged != expected {
			t.Errorf("merged to %q, %v; expected %q", merged, err, expected)
		}
	}
}

func TestUnionMovesNoFieldOfAnEditedRecord(t *testing.T) {
	const base, appended = "Run 100 started\n  mode: 0\n", "Run 206 started\n  rate: 0\n  gain: 2\n"
	for _, edited := range []string{"Run 100 started\n  mode: 6\n", "Run 100 stopped\n  mode: 6\n"} {
		ambiguousEdit{base, base + appended, edited + "  off: 2\n", edited}.expectConflict(t, &Rule{Strategy: Union})
	}
}

func TestUnionRefusesTwoValuesOfASettingWithAnyName(t *testing.T) {
	for _, test := range [][2]string{
		{"[a]\n## comment\nx=1\n", "y%s=%d\n"}, {"## comment\nx: 1\n", "y%s: %d\n"}, {"## Day 1\nx = 1\n## Day 2\nx = 2\n", "y%s = %d\n"},
		{"[a]\nx=1\n", "range%s (V) = %d\n"}, {"x = 1\n", "upper limit of the input range%s = %d\n"}, {"[a]\nx=1\n", "\"a%s\" = %d\n"},
		{"[gains]\n1=0.5\n", "3%s=%d\n"}, {"[ 1]\nx = 1\n[ 2]\nx = 2\n", "y%s = %d\n"}, {"gain: 1\n", "y%s: %[2]d\nrange%[2]d (V): 0 to 5\n"},
		{"gains:\n  1: 0.5\n", "  3%s: %d\n"}, {"gains:\n  1002345: 0.5\n", "  1002347%s: %d\n"},
		{"[gains]\n1 kHz = 1\n", "10%s kHz = %d\n"}, {"gains:\n  20 °C: 1\n", "  25%s °C: %d\n"}, {"[gains]\n-10C = 1\n", "-20%sC = %d\n"},
		{"gains:\n  1002345: [1, 1]\n", "  1002347%s: [%d, 1]\n"},
		{"[gains]\n0-5V = 1\n", "4-20mA%s = %d\n"}, {"[gains]\n20°C = 1\n", "25%s°C = %d\n"},
		{"## Sensor A\nx = 1\n## Sensor B\nx = 2\n", "y%s = %d mV\n"}, {"import numpy\n## Calibration\nx = 1\n", "y%s = [%d, 2]\n"},
		{"[[s]]\nid = 1\n[s.cal]\nx = 1\n[[s]]\nid = 2\n[s.cal]\nx = 1\n", "y%s = %d\n"},
		{"[[s]]\nid = 1\n[s.cal]\nx = 1\n[[s]]\nid = 2\n[s.cal]\nx = 2\n", "y%s = %d\n"},
	} {
		addSetting := func(suffix string, value int) string { return test[0] + fmt.Sprintf(test[1], suffix, value) }
		ambiguousEdit{test[0], addSetting("", 1), addSetting("", 2), addSetting("0", 2)}.expectConflict(t, &Rule{Strategy: Union})
	}
}

func TestUnionMergesAppendsThatResembleFieldsOrHeadings(t *testing.T) {
	const run = "Run %d started\ngain: 1\nresult: PASS\n"
	for _, test := range [][3]string{
		{fmt.Sprintf(run+run, 1, 2), fmt.Sprintf(run, 3), fmt.Sprintf(run, 4)},
		{"", fmt.Sprintf(run, 3), fmt.Sprintf(run+run, 4, 5)},
		{"Run 1 started\n  gain: 1\n  note: x\n", "Run 2 started\n  gain: 2\n", "Run 3 started\n  gain: 0\n  note: y\n"},
		{"run 1\n[0.1 0.2]\nrun 2\n[0.2 0.2]\n", "run 3\n[ 3.e-05 -4.e-01]\n", "run 4\n[0.5 nan]\n"},
		{"run 1\n[1.02 0.98]\n", "run 2\n[ nan 0.98]\n", "run 3\n[1.01 0.97]\n"},
		{"Operator: Ann\nInstrument: X1\n", "10:00 start\nNote: a b\n", "11:00 stop\nNote: c d\n"},
		{"time value\n   1   1.5\n", "   2   2.5\nPAUSE\n1000   0.5\n", "   3   3.5\n"},
		{"Log\n INFO a\n", " INFO b\nERROR c\n", " WARN d\n"},
	} {
		merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, test[0], test[0]+test[1], test[0]+test[2])
		if expected := test[0] + test[1] + test[2]; merged != expected {
			t.Errorf("merged to %q, %v; expected %q", merged, err, expected)
		}
	}
}

func TestProgressBarWithoutALineFeedConvertsNoLineEndings(t *testing.T) {
	ambiguousEdit{"run 0\n", "run 0\nrun 1\n", "1%\r2%\r", "run 0\n1%\r2%\r"}.expectConflict(t, &Rule{Strategy: Union})
}

func TestDecimalCommasOfOneColumnConflict(t *testing.T) {
	for _, header := range []string{"", "gain\n", "gain, dB\n", "gain,dB\n"} {
		for _, format := range []string{"%s\n", "%s V\n", "%s°C\n", "<%s\n", "pH %s\n", "%s/s\n", "1.00%s\n"} {
			rule := newTableRule()
			rule.IsHeaderless = header == ""
			formatTable := func(first, second string) string { return header + fmt.Sprintf(format+format, first, second) }
			ambiguousEdit{formatTable("1,25", "2,5"), formatTable("1,25", "4,5"), formatTable("1,25", "2,75"), formatTable("1,75", "2,5")}.expectConflict(t, rule)
		}
	}
}

func TestDelimiterOrKeyShowsTwoColumnsOfIntegers(t *testing.T) {
	const base = "x,y\n2,5\n"
	delimited := newTableRule()
	delimited.Delimiter = ','
	for rule, test := range map[*Rule][2]string{delimited: {"x,y\n4,5\n", "x,y\n4,75\n"}, newTableRule("x"): {"y,x\n5,2\n", "y,x\n75,2\n"}} {
		if merged, err := mergeSymmetrically(t, rule, base, test[0], "x,y\n2,75\n"); merged != test[1] {
			t.Errorf("merged to %q, %v; expected %q", merged, err, test[1])
		}
	}
}

func TestUnionDoublesNoLineThatBothSidesAddedToAList(t *testing.T) {
	for _, test := range [][3]string{{"pear\nplum\n", "kiwi\n", "lime\n"}, {"# IDs\nS-1\nS-2\n", "S-9\n", "S-8\n"}} {
		ambiguousEdit{test[0], test[1] + test[0], test[0] + test[1], test[0] + test[2]}.expectConflict(t, &Rule{Strategy: Union})
	}
}

// First history: a log of one-line entries. Second: each "Loaded" starts the record of a sample.
func TestKnownIssueFieldThatResemblesItsStartMoves(t *testing.T) {
	const base, record, field = "Loaded sample 1\nMeasured gain 4\n", "Loaded sample 2\nMeasured gain 5\n", "Measured offset 7\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, base, base+record, base+field, base+record+field)
	knownissue.ExpectFailure(t, "WM10", "without a conflict", failure)
}

// First history: a logbook whose lines start with their authors. Second: settings whose values have several words.
func TestKnownIssueSettingThatResemblesALogEntryIsKeptTwice(t *testing.T) {
	const base, left, right = "title: first run\n", "owner: Ann Lee\n", "owner: Bo Chen\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, base, base+left, base+right, base+left+right)
	knownissue.ExpectFailure(t, "WM3", "without a conflict", failure)
}

func TestDeclaredDelimiterMustMatchTheRows(t *testing.T) {
	const base = "id,v\n1,a\n"
	ambiguousEdit{base, "sep=,\n" + base, "id;v\n1;b\n", "id,v\n1,b\n"}.expectConflict(t, newTableRule("id"))
}

func TestLegacyNameConflictsWithAnEscapedOne(t *testing.T) {
	ambiguousEdit{`{"a":1}`, "{\"a\":1,\"\xe4\":2}", `{"a":1,"\u00e4":3}`, `{"a":"\u00e4"}`}.expectConflict(t, &Rule{Strategy: JSON})
}

// First history: a log with entries such as "10 T=21". Second: settings whose names are quantities.
func TestKnownIssueUnspacedQuantityIsKeptTwice(t *testing.T) {
	const base, left, right = "[gains]\n1 kHz=0.9\n2 kHz=0.8\n", "10 kHz=0.6\n", "10 kHz=0.7\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, base, base+left, base+right, base+left+right)
	knownissue.ExpectFailure(t, "WM3", "without a conflict", failure)
}

// First history: two readings during a run. Second: two values of one field of its record.
func TestKnownIssueFieldBelowATitleIsKeptTwice(t *testing.T) {
	const base, left, right = "Run 1 started\ngain: 1\n", "rate: 1\n", "rate: 2\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, base, base+left, base+right, base+left+right)
	knownissue.ExpectFailure(t, "WM3", "without a conflict", failure)
}

// First history: one side inserts lines above "unit". Second: it deletes that field, and appends a record with an equal one.
func TestKnownIssueEditOfTheOnlyRecordMovesToAnEqualField(t *testing.T) {
	const title, inserted = "Run 100 started\n", "Run 171 started\ngain: 1\nmode: 1\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, title+"unit: 0\n", title+"unit: 1\n", title+inserted+"unit: 0\n", title+inserted+"unit: 1\n")
	knownissue.ExpectFailure(t, "WM10", "without a conflict", failure)
}

func TestKnownIssueAppendedRecordsConflict(t *testing.T) {
	const record = "\nJan %[1]d 2026\nRun %[1]d\nserial = S%[1]d\nc0 = 0.%[1]d\nc1 = 1.%[1]d\n"
	for name, test := range map[string]struct{ base, left, right, reason string }{
		"two title lines": {
			fmt.Sprintf(record, 1) + fmt.Sprintf(record, 2), fmt.Sprintf(record, 3), fmt.Sprintf(record, 4), "where neither side has it",
		},
		"titles like fields, and closing lines": {
			"Log\nfan:\nx = 1\nEND\n", "lamp:\nx = 2\nEND\npump:\nx = 3\nEND\n", "valve:\nx = 4\nEND\n", "may belong to the previous one",
		},
		"entry with an equals sign": {
			"Operator: Ann\n", "10:00:01 run 1 T=21.5\nResult: pass\n", "11:00:01 run 2 T=22.5\nResult: fail\n", `both sides added "Result"`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, "XT2", test.reason, findConflictOfAppends(t, test.base, test.left, test.right))
		})
	}
}

func TestKnownIssueLogEntriesThatResembleOneSettingConflict(t *testing.T) {
	for name, test := range map[string][3]string{
		"date":     {"2026-01-02: ok\n", "2026-01-03: cleaned\n", "2026-01-03: filled\n"},
		"sentence": {"## Notes\nmixed it\n", "pH = 6.9 at noon\n", "pH = 7.1 at night\n"},
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, "XN3", "would be there twice", findConflictOfAppends(t, test[0], test[1], test[2]))
		})
	}
}

// findConflictOfAppends returns the conflict of appending left and right to base. A clean merge must keep both in that order.
func findConflictOfAppends(t *testing.T, base, left, right string) error {
	t.Helper()
	merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, base, base+left, base+right)
	if expected := base + left + right; err == nil && merged != expected {
		t.Fatalf("merged to %q; expected %q", merged, expected)
	}
	return err
}
