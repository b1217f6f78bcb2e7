package rules

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// One side appends a record, and the other a field of the last old one.
func TestNoFieldMovesIntoANewRecord(t *testing.T) {
	const item, table = "- type: pt100\n  id: %d\n", "[[sensor]]\ntype = 1\nid = %d\n"
	for name, test := range map[string][4]string{
		"indented below prose":   {`^Run`, "Run 1 started\n  mode: 0\n", "  a: 1\nRun 2 started\n  rate: 0\n", "  off: 2\n"},
		"unindented below prose": {`^Run`, "Run 1 started\nmode: 0\n", "Run 2 started\nrate: 0\n", "off: 2\n"},
		"distinct values":        {`^Run`, "Run 1 started\ngain: 1\nRun 2 started\ngain: 2\n", "Run 3 started\ngain: 3\n", "off: 2\n"},
		"numbered fields":        {`^# S`, "# S1\nid = 1\nc0 = 1\nc1 = 2\n", "# S2\nid = 2\nc0 = 3\nc1 = 4\n", "c2 = 5\n"},
		"rows below a field":     {`start$`, "1 start\nby: A\n0 0.5\n1 0.6\n", "2 start\nby: B\n0 0.7\n", "3 0.8\n"},
		"rows like the title":    {`^by`, "1 log\nby: A\n0 0.5\n1 0.6\n", "by: B\n0 0.7\n", "note: x\n"},
		"prose below a field":    {`^Sample`, "Sample 1\nmass: 2\nlooks fine\n", "Sample 2\nmass: 3\nfailed\n", "note: wet\n"},
		"parent with a comment":  {`^ch`, "ch0:  # probe\n  gain: 4\n", "  a: 3\nch4:  # probe\n  gain: 4\n", "  unit: 1\n"},
		"block":                  {`^ch`, "ch0 {\n  gain: 4\n", "  a: 3\n}\nch4 {\n  gain: 4\n", "  unit: 1\n"},
		"nested numbers":         {`\[$`, "a:\n  b: [\n    1,\n", "    2,\n  ]\n  c: [\n    3,\n", "    4,\n"},
		"equal items":            {`^- `, fmt.Sprintf("sensors:\n"+item+item, 1, 2), "  a: 1\n" + fmt.Sprintf(item, 3), "  range: 2\n"},
		"equal tables":           {`^\[\[`, fmt.Sprintf(table+"\n"+table, 1, 2), fmt.Sprintf("\n"+table, 3), "range = 2\n"},
		"text after one heading": {`^\[`, "[a] ; first\nx=1\n[b] // old\ny=1\n[c] ; third\nz=1\n", "[d] ; fourth\nq=1\n", "w=2\n"},
		"heading like an array":  {`^\[`, "[inf 1]\na=1\n", "[inf 2]\nc=2\n", "b=1\n"},
		"row of units":           {`^\[.\]$`, "[d]\n[s]\t[V]\n1\t2\n[1]\na=1\n", "[2]\na=2\n", "b=1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			base, record, field := test[1], test[2], test[3]
			if merged, err := mergeSymmetrically(t, newLogRule(test[0]), base, base+record, base+field); merged != base+field+record &&
				(err == nil || regexp.MustCompile(test[0]).MatchString(strings.SplitN(strings.TrimSpace(record), "\n", 2)[0])) {
				t.Errorf("merged to %q, %v; expected %q before the new record, or a conflict if both sides extend the last one", merged, err, field)
			}
		})
	}
}

func TestNewFieldStaysInItsNestedRecord(t *testing.T) {
	const mapping, list, tables = "lab:\n  ch1:\n    gain: 2\n", "runs:\n  - id: 94\n    gain: 1\n", "[[run]]\nid = 48\ngain = 1\n"
	for name, test := range map[string]struct{ base, left, right string }{
		"mapping": {mapping, mapping + "    mode: 1\n", mapping + "    lim: 2\n  ch2:\n    gain: 0\n    rate: 1\n"},
		"list": {
			list, "runs:\n  - id: 94\n    gain: 2\n    mode: 0\n", list + "  - id: 61\n    gain: 0\n    rate: 1\n",
		},
		"tables": {
			tables + "\n", "[[run]]\nid = 48\ngain = 2\n\n[[run]]\nid = 17\ngain = 1\nmode = 1\n\n",
			tables + "lim = 2\n\n[[run]]\nid = 70\ngain = 2\n\n",
		},
	} {
		t.Run(name, func(t *testing.T) {
			rule := newLogRule(`^  ch|^  - |^\[\[`)
			if name != "list" {
				expectConflict(t, rule, test.base, test.left, test.right)
				return
			}
			runMergeCases(t, rule, []mergeCase{{name, test.base, test.left, test.right, test.left + test.right[len(list):]}})
		})
	}
}

func TestEditsOfDifferentLinesOfOneRepeatedSectionMerge(t *testing.T) {
	for _, format := range []string{
		"[[s]]\nid = %d\n[s.cal]\ngain = %d\nunit = 1\noffset = %d\n", "## Day %d\n### Results\n- gain %d\n  - ok\n- offset %d\n",
		"# Sensor %[1]d in room %[2]d\nid = %[1]d\nc0 = 0\nc1 = 0\nc2 = %[3]d\n",
	} {
		if strings.Contains(format, "Sensor") {
			expectConflict(t, newLogRule("^# "), fmt.Sprintf(format, 1, 0, 0), fmt.Sprintf(format, 1, 1, 0), fmt.Sprintf(format, 1, 0, 1))
		}
		formatText := func(first, second int) string {
			return fmt.Sprintf(format, 1, first, second) + fmt.Sprintf(format, 2, 5, 5)
		}
		merged, err := mergeSymmetrically(t, newLogRule(""), formatText(0, 0), formatText(1, 0), formatText(0, 1))
		if expected := formatText(1, 1); merged != expected {
			t.Errorf("merged to %q, %v; expected %q", merged, err, expected)
		}
	}
}

func TestNoFieldOfAnEditedRecordMoves(t *testing.T) {
	const base, appended = "Run 100 started\n  mode: 0\n", "Run 206 started\n  rate: 0\n  gain: 2\n"
	for _, edited := range []string{"Run 100 started\n  mode: 6\n", "Run 100 stopped\n  mode: 6\n"} {
		runMergeCases(t, newLogRule("^Run"), []mergeCase{{edited, base, base + appended, edited + "  off: 2\n", edited + "  off: 2\n" + appended}})
	}
}

// The order of two insertions depends on their bytes, so each case tries several fields.
func TestAppendedFieldStaysInItsRecord(t *testing.T) {
	for name, test := range map[string]struct{ start, header, record, field string }{
		"underlined titles":  {`^Sample`, "", "Sample @\n=====\nmass: 2.@\nc0: 0.@\nc1: 1.@\n", "%s: invalid\n"},
		"overlined titles":   {`^=====`, "", "=====\nSample @\n=====\nmass: 2.@\nc0: 0.@\nc1: 1.@\n", "%s: invalid\n"},
		"underlined prose":   {`^Sample`, "", "Sample @\n-----\nweighed it @ times\nweighed the dish @\n", "%s is invalid\n"},
		"closing lines":      {`started$`, "", "Run @ started\noperator: A\ngain: 1.@\nRun @ finished\n", "%s: invalid\n"},
		"subheadings":        {`^## `, "", "## Run @\n### Setup\nT: 2@\n### Result\ngain: 1.@\n", "%s: invalid\n"},
		"subheaded prose":    {`^## `, "", "## Run @\n### Setup\nused probe @\n### Result\nused up @ g\n", "%s is invalid\n"},
		"equal titles":       {`^BEGIN`, "Operator: Ann\n", "BEGIN\nrange (V): 0 to @\nEND\n", "%s (V): 1 to 2\n"},
		"distinct names":     {`^BEGIN`, "", "BEGIN\ngain@ = 1\n", "%s = 1\n"},
		"items":              {`^Sample`, "", "Sample @\n- weighed @\n- weighed again @\nEND\n", "- %s\n"},
		"no titles":          {`^type`, "Operator: Ann\n", "type: x\nid: @\ngain: 1\n", "%s: invalid\n"},
		"numbered names":     {`^Run`, "Lab log\n", "Run @: ok\ngain: @\nEND\n", "%s: invalid\n"},
		"dated titles":       {`March`, "", "1@ March: 2 samples\nmass: 1.@\n", "%s: invalid\n"},
		"indented fields":    {`^sensor`, "", "sensor: PT100\n  gain: 1.@\n  offset: 0.@\n", "%s: invalid\n"},
		"equal nested names": {`^sensor`, "", "sensor: PT100\nch1:\n  gain: 1.@\nch2:\n  gain: 2.@\n", "%s: invalid\n"},
		"block and record":   {`^type`, "", "type: x\ngain: 1.@\noffset: 0.@\n", "%s:\n  - bad\ntype: x\ngain: 9\noffset: 9\n"},
		"only a comment":     {`^Calibration`, "", "\nCalibration\n=====\ngain 0.@\n", "# %s\n"},
		"commented field":    {`^part`, "", "\npart@:\nmass: @\nvol: 1@\n", "# checked later\n%s: invalid\n"},
		"padded headings":    {`^\[\[`, "", "[[ sensor ]]\nid = @\n[sensor.cal]\ngain = @\n", "[sensor.%s]\nlow = 1\n"},
		"quoted headings":    {`^\[\[`, "", "[[\"sensor\"]]\nid = @\n", "[sensor.%s]\nlow = 1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			formatRecord := func(id int) string { return strings.ReplaceAll(test.record, "@", fmt.Sprint(id)) }
			base, record := test.header, formatRecord(7)
			for id := range 3 {
				base += formatRecord(id)
				for _, fieldName := range []string{"Age", "status", "zone"} {
					field := fmt.Sprintf(test.field, fieldName)
					if merged, err := mergeSymmetrically(t, newLogRule(test.start), base, base+record, base+field); merged != base+field+record {
						t.Errorf("merged to %q, %v; expected %q before the new record", merged, err, field)
					}
				}
			}
			expectAppendsMerge(t, newLogRule(test.start), base, record, formatRecord(8))
		})
	}
}

func TestAppendedLinesThatResembleFieldsMerge(t *testing.T) {
	for name, test := range map[string][3]string{
		"commented setting":    {"# input\ngain = 1\n", "# output\nlimit = 1\n", "rate = 5\n"},
		"filled section":       {"[a]\nx = 1\ny = 1\n[b]\nq = 1\n", "x = 2\ny = 2\n", "z = 2\n"},
		"new author":           {"Ann: did a\nAnn: did b\nBob: did c\n", "Ann: did d\nBob: did e\n", "Cy: did f\n"},
		"banner":               {"=====\nstart 1\n=====\n10:00 a\n10:01 b\n", "10:02 c\n=====\nstart 2\n=====\n", "10:03 T=4\n"},
		"entries with a colon": {"run 1 ok\nrun 2 failed: fan\nrun 3 ok\n", "run 4 ok\nrun 5 failed: lamp\n", "run 6 failed: filter\n"},
		"log level":            {"started\nINFO: a\nINFO: b\n", "Connected\nINFO: c\n", "ERROR: d\n"},
	} {
		t.Run(name, func(t *testing.T) { expectAppendsMerge(t, newLogRule(""), test[0], test[1], test[2]) })
	}
}

func TestAppendedRecordsThatStartWithAFieldMerge(t *testing.T) {
	for _, format := range []string{
		"id = @\n# measured at 25 C\ngain = 1.@\n\n", "Date: 2026-01-0@\nReplaced probe @\nSigned: Ann\n\n",
		"NAME:\n  gain: 1.@\n  offset: 0.@\n", "NAME = {\n  gain = 1.@\n  offset = 0.@\n}\n", "NAME:\nc0: 1.@\nc1: 0.@\n", "NAME: on\n  c0: 1.@\n  c1: 0.@\n",
	} {
		var records []string
		for index, name := range []string{"fan", "heater", "lamp", "pump", "valve"} {
			records = append(records, strings.NewReplacer("NAME", name, "@", fmt.Sprint(index)).Replace(format))
		}
		expectAppendsMerge(t, newLogRule("^(id|Date|fan|heater|lamp|pump|valve)"), strings.Join(records[:3], ""), records[3], records[4])
	}
}
