package rules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

// The order of two insertions depends on their bytes, so each case tries several fields.
func TestUnionKeepsAnAppendedFieldInItsRecord(t *testing.T) {
	for name, test := range map[string]struct{ header, record, field string }{
		"underlined titles":  {"", "Sample @\n=====\nmass: 2.@\nc0: 0.@\nc1: 1.@\n", "%s: invalid\n"},
		"overlined titles":   {"", "=====\nSample @\n=====\nmass: 2.@\nc0: 0.@\nc1: 1.@\n", "%s: invalid\n"},
		"underlined prose":   {"", "Sample @\n-----\nweighed it @ times\nweighed the dish @\n", "%s is invalid\n"},
		"closing lines":      {"", "Run @ started\noperator: A\ngain: 1.@\nRun @ finished\n", "%s: invalid\n"},
		"subheadings":        {"", "## Run @\n### Setup\nT: 2@\n### Result\ngain: 1.@\n", "%s: invalid\n"},
		"subheaded prose":    {"", "## Run @\n### Setup\nused probe @\n### Result\nused up @ g\n", "%s is invalid\n"},
		"equal titles":       {"Operator: Ann\n", "BEGIN\nrange (V): 0 to @\nEND\n", "%s (V): 1 to 2\n"},
		"distinct names":     {"", "BEGIN\ngain@ = 1\n", "%s = 1\n"},
		"items":              {"", "Sample @\n- weighed @\n- weighed again @\nEND\n", "- %s\n"},
		"no titles":          {"Operator: Ann\n", "type: x\nid: @\ngain: 1\n", "%s: invalid\n"},
		"numbered names":     {"Lab log\n", "Run @: ok\ngain: @\nEND\n", "%s: invalid\n"},
		"dated titles":       {"", "1@ March: 2 samples\nmass: 1.@\n", "%s: invalid\n"},
		"indented fields":    {"", "sensor: PT100\n  gain: 1.@\n  offset: 0.@\n", "%s: invalid\n"},
		"equal nested names": {"", "sensor: PT100\nch1:\n  gain: 1.@\nch2:\n  gain: 2.@\n", "%s: invalid\n"},
		"block and record":   {"", "type: x\ngain: 1.@\noffset: 0.@\n", "%s:\n  - bad\ntype: x\ngain: 9\noffset: 9\n"},
		"only a comment":     {"", "\nCalibration\n=====\ngain 0.@\n", "# %s\n"},
		"commented field":    {"", "\npart@:\nmass: @\nvol: 1@\n", "# checked later\n%s: invalid\n"},
		"padded headings":    {"", "[[ sensor ]]\nid = @\n[sensor.cal]\ngain = @\n", "[sensor.%s]\nlow = 1\n"},
		"quoted headings":    {"", "[[\"sensor\"]]\nid = @\n", "[sensor.%s]\nlow = 1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			formatRecord := func(id int) string { return strings.ReplaceAll(test.record, "@", fmt.Sprint(id)) }
			base, record := test.header, formatRecord(7)
			for id := range 3 {
				base += formatRecord(id)
				for _, fieldName := range []string{"Age", "status", "zone"} {
					field := fmt.Sprintf(test.field, fieldName)
					if merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, base, base+record, base+field); err == nil && merged != base+field+record {
						t.Errorf("merged to %q, expected a conflict or %q before the new record", merged, field)
					}
				}
			}
			if err := findConflictOfAppends(t, base, record, formatRecord(8)); err != nil {
				t.Errorf("two new records conflict: %v", err)
			}
		})
	}
}

func TestUnionMergesAnAppendedFieldWhereNoRecordStarts(t *testing.T) {
	for name, test := range map[string][3]string{
		"commented setting":    {"# input\ngain = 1\n", "# output\nlimit = 1\n", "rate = 5\n"},
		"filled section":       {"[a]\nx = 1\ny = 1\n[b]\nq = 1\n", "x = 2\ny = 2\n", "z = 2\n"},
		"new author":           {"Ann: did a\nAnn: did b\nBob: did c\n", "Ann: did d\nBob: did e\n", "Cy: did f\n"},
		"banner":               {"=====\nstart 1\n=====\n10:00 a\n10:01 b\n", "10:02 c\n=====\nstart 2\n=====\n", "10:03 T=4\n"},
		"entries with a colon": {"run 1 ok\nrun 2 failed: fan\nrun 3 ok\n", "run 4 ok\nrun 5 failed: lamp\n", "run 6 failed: filter\n"},
		"log level":            {"started\nINFO: a\nINFO: b\n", "Connected\nINFO: c\n", "ERROR: d\n"},
	} {
		if err := findConflictOfAppends(t, test[0], test[1], test[2]); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestUnionMergesAppendedRecordsThatStartWithAField(t *testing.T) {
	for _, format := range []string{
		"id = @\n# measured at 25 C\ngain = 1.@\n\n", "Date: 2026-01-0@\nReplaced probe @\nSigned: Ann\n\n",
		"NAME:\n  gain: 1.@\n  offset: 0.@\n", "NAME = {\n  gain = 1.@\n  offset = 0.@\n}\n", "NAME:\nc0: 1.@\nc1: 0.@\n", "NAME: on\n  c0: 1.@\n  c1: 0.@\n",
	} {
		var records []string
		for index, name := range []string{"fan", "heater", "lamp", "pump", "valve"} {
			records = append(records, strings.NewReplacer("NAME", name, "@", fmt.Sprint(index)).Replace(format))
		}
		if err := findConflictOfAppends(t, strings.Join(records[:3], ""), records[3], records[4]); err != nil {
			t.Errorf("%q: %v", format, err)
		}
	}
}

// "20 kHz: 0.7" also reads as an entry of a log, like "15 March: 2 samples".
func TestKnownIssueFieldThatStartsWithANumberMoves(t *testing.T) {
	const base, record, field = "Sample 1\n=====\n1 kHz: 0.1\n10 kHz: 0.2\n", "\nSample 2\n=====\n1 kHz: 0.3\n10 kHz: 0.4\n", "20 kHz: 0.7\n"
	failure := expectCleanMerge(t, &Rule{Strategy: Union}, base, base+record, base+field, base+record+field)
	knownissue.ExpectFailure(t, "WM10", "without a conflict", failure)
}
