package rules

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func newLogRule(recordStart string) *Rule { return &Rule{Strategy: Log, RecordStart: recordStart} }

// newSettingsRule declares headings such as "[a]", "## A" and "a:", and the separator that sample has.
func newSettingsRule(sample string) *Rule {
	rule := &Rule{Strategy: Settings, RecordStart: `^\[|^## [A-Z]|:$`, Separator: ":"}
	if strings.Contains(sample, "=") {
		rule.Separator = "="
	}
	return rule
}

func expectConflict(t *testing.T, rule *Rule, base, left, right string) {
	t.Helper()
	if merged, err := mergeSymmetrically(t, rule, base, left, right); err == nil {
		t.Errorf("%s: %q and %q merged to %q, expected a conflict", rule.Strategy, left, right, merged)
	}
}

// expectAppendsMerge requires that rule keeps left and then right after base, and that an undeclared text conflicts.
func expectAppendsMerge(t *testing.T, rule *Rule, base, left, right string) {
	t.Helper()
	runMergeCases(t, rule, []mergeCase{{"declared", base, base + left, base + right, base + left + right}})
	runMergeCases(t, &Rule{Strategy: Union}, []mergeCase{{"undeclared", base, base + left, base + right, "conflict: " + errUndeclared.Error()}})
}

func TestTwoValuesOfASettingThatResemblesALogEntryConflict(t *testing.T) {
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
		if merged, err := mergeSymmetrically(t, newSettingsRule(test[1]), test[0], test[0]+test[1], test[0]+test[2]); err == nil {
			t.Errorf("merged to %q, expected a conflict", merged)
		}
	}
}

func TestTwoValuesOfASettingWithAnyNameConflict(t *testing.T) {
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
		rule := newSettingsRule(test[1])
		if strings.HasPrefix(test[0], "[[") || strings.HasPrefix(test[0], "import") { // repeated headings, or a line that is no setting
			rule = newLogRule(`^\[\[|^## `)
			expectConflict(t, rule, test[0], addSetting("", 1), addSetting("", 2))
			continue
		}
		ambiguousEdit{test[0], addSetting("", 1), addSetting("", 2), addSetting("0", 2)}.expectConflict(t, rule)
	}
}

func TestAmbiguousEditsOfSettingsConflict(t *testing.T) {
	const flat, probe, nested = "gain = 1\nrate = 3\n", "[probe]\ngain = 1\n", "  ch1:\n    gain: 1\n  ch2:\n    gain: 2\n"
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
		section := "\n" + heading + "\nlimit=5\n"
		runMergeCases(t, newSettingsRule(probe), []mergeCase{{heading, probe, probe + "offset=7\n", probe + section, probe + "offset=7\n" + section}})
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) { test.expectConflict(t, newSettingsRule(test.left)) })
	}
}

func TestTwoValuesOfANewSettingConflict(t *testing.T) {
	const settings = "[channel1]\ngain = 1.00\n\n[channel2]\ngain = 1.05\n"
	const mapping = "channel1:\n  gain: 1.00\nchannel2:\n  gain: 1.05\n"
	for _, test := range []struct{ base, left, right string }{
		{settings, settings + "%s = 0.1\n", settings + "%s = 0.2\n"},
		{mapping, mapping + "  %s: 0.1\n", mapping + "  %s: 0.2\n"},
		{mapping, mapping + "%s:\n  gain: 0.97\n", "%s:\n  gain: 1.20\n" + mapping},
		{settings + "\n", settings + "\n[%s]\ngain = 0.97\n\n", settings + "\n[%s]\ngain = 1.20\n\n"},
		{settings, settings + "\n[%s]\ngain = 0.97\n", "[%s]\ngain = 1.20\n\n" + settings},
	} {
		for _, name := range []string{"offset", "limit"} {
			merged, err := mergeSymmetrically(t, newSettingsRule(test.base), test.base, fmt.Sprintf(test.left, "offset"), fmt.Sprintf(test.right, name))
			if (err != nil) != (name == "offset") {
				t.Errorf("%q with offset and %s merged to %q, %v; expected a conflict only for equal names", test, name, merged, err)
			}
		}
	}
}

func TestDeletionsStayInTheirSections(t *testing.T) {
	runMergeCases(t, newSettingsRule("="), []mergeCase{
		{"line that both sides keep", "[a]\ng=1\non=0\nm=1\n[b]\ng=1\non=1\nm=1\n", "[a]\ng=1\non=0\nm=1\n", "[a]\ng=1\nm=1\n", "[a]\ng=1\nm=1\n"},
		{"new section", "[a]\ng=1\non=1\n[c]\nm=1\n", "[a]\ng=1\non=0\n[b]\ng=2\non=1\n[c]\nm=1\n", "[a]\ng=1\n[c]\nm=1\n", `conflict: the setting "on"`},
		{"moved section", "[a]\ng=1\non=0\nm=1\n[b]\ng=0\non=0\nm=1\n", "[a]\ng=1\nm=1\n[b]\ng=0\non=0\nm=1\n",
			"[b]\ng=0\non=0\nm=1\n[a]\ng=1\non=0\nm=1\n", "[b]\ng=0\non=0\nm=1\n[a]\ng=1\nm=1\n"},
	})
}

func TestDeletedLineThatIsChangedBesideADeletionConflicts(t *testing.T) {
	runMergeCases(t, newLogRule(""), []mergeCase{
		{"similar line above", "gain_of_sensor_1 = 1.00\ngain_of_sensor_2 = 1.00\ngain_of_sensor_3 = 1.00\n", "gain_of_sensor_2 = 1.25\ngain_of_sensor_3 = 1.00\n",
			"gain_of_sensor_1 = 1.00\ngain_of_sensor_3 = 1.00\n", "conflict: changed or deleted the record"},
	})
}

func TestLogEntriesThatResembleSettingsOrHeadingsMerge(t *testing.T) {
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
		expectAppendsMerge(t, newLogRule(""), test[0], test[1], test[2])
	}
}

func TestAppendsThatResembleFieldsOrHeadingsMerge(t *testing.T) {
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
		expectAppendsMerge(t, newLogRule(`^[Rr]un|^[0-9 ]+[0-9]|^ [A-Z]`), test[0], test[1], test[2])
	}
}

func TestFirstEntriesOfALogMerge(t *testing.T) {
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
		if merged, err := mergeSymmetrically(t, newLogRule(""), test.base, test.base+left, test.base+right); merged != test.base+left+right {
			t.Errorf("%q merged to %q, %v", test, merged, err)
		}
	}
}

func TestAppendedBlocksWithDistinctNamesMerge(t *testing.T) {
	const base, left, right = "a {\n  gain 1\n}\nb {\n  gain 2\n}\n", "c {\n  gain 3\n}\n", "d {\n  gain 4\n}\n"
	if merged, err := mergeSymmetrically(t, newLogRule(`\{$`), base, base+left, base+right); merged != base+left+right {
		t.Errorf("merged to %q, %v", merged, err)
	}
}

func TestRecordsKeepTheirCommonLines(t *testing.T) {
	runMergeCases(t, newLogRule("^---|^run "), []mergeCase{
		{"separator first", "---\nrun: 1\nok: 1\n", "---\nrun: 1\nok: 1\n---\nrun: 2\nok: 1\n", "---\nrun: 1\nok: 1\n---\nrun: 3\nok: 1\n",
			"---\nrun: 1\nok: 1\n---\nrun: 2\nok: 1\n---\nrun: 3\nok: 1\n"},
		{"first common result", "run 1\nFAIL\n", "run 1\nFAIL\nrun 2\nPASS\n", "run 1\nFAIL\nrun 3\nPASS\n", "run 1\nFAIL\nrun 2\nPASS\nrun 3\nPASS\n"},
	})
}

func TestRecordsThatAreAppendedAfterASeparatorMerge(t *testing.T) {
	for _, format := range []string{
		"[channel%d]\ngain = 1.%d\n", "[[run]]\nid = %d\ngain = %d\n", "## Day %d\n- sample %d\n", "id: %d\ngain: %d\n",
		"Run %d started\n  gain %d\n", "- id: %d\n  gain: %d\n",
	} {
		for _, separator := range []string{"", "\n", "\n\n", " \n", "---\n", "\n=====\n\n"} {
			start := "^" + regexp.QuoteMeta(format[:3])
			if line := strings.TrimSpace(separator); line != "" {
				start = "^" + line
			}
			for _, title := range []string{"", "# Results\n\n"} {
				formatLog := func(ids ...int) string {
					return title + strings.Join(mapSlice(ids, func(id int) string { return fmt.Sprintf(format, id, id*7) }), separator)
				}
				for _, ids := range [][]int{{1, 2}, {1, 2, 3}} {
					merged, err := mergeSymmetrically(t, newLogRule(start), formatLog(ids...), formatLog(append(ids, 4)...), formatLog(append(ids, 5)...))
					if expected := formatLog(append(ids, 4, 5)...); merged != expected {
						t.Errorf("merged to %q, %v; expected %q", merged, err, expected)
					}
				}
			}
		}
	}
}

// The base repeats one temperature, and has another once. Both new records have a third.
func TestRecordsWithAnEqualNewFieldMergeIntoAReorderedLog(t *testing.T) {
	const (
		first  = "---\nrun: 1\ntemp: 25\nresult: PASS\n"
		second = "---\nrun: 2\ntemp: 21\nresult: PASS\n"
		third  = "---\nrun: 3\ntemp: 21\nresult: FAIL\n"
		base   = first + second + third
		left   = base + "---\nrun: 4\ntemp: 22\nresult: PASS\n"
		right  = first + third + second + "---\nrun: 5\ntemp: 22\nresult: PASS\n"
	)
	const expected = right + "---\nrun: 4\ntemp: 22\nresult: PASS\n"
	if merged, err := mergeSymmetrically(t, newLogRule("^---"), base, left, right); err != nil || merged != expected {
		t.Errorf("merged to %q, %v", merged, err)
	}
}

func TestLineThatBothSidesAddedToAReorderedSetIsWrittenOnce(t *testing.T) {
	rule := &Rule{Strategy: RecordSet}
	mergeWords := func(base, left, right string) (string, error) {
		merged, err := rule.Merge(joinLines(strings.Fields(base)), joinLines(strings.Fields(left)), joinLines(strings.Fields(right)))
		return strings.Join(strings.Fields(string(merged)), " "), err
	}
	if merged, err := mergeWords("114 107", "114 107 128 142", "107 114 128 150"); err != nil || merged != "107 114 128 150 142" {
		t.Errorf("the list merged to %q, %v", merged, err)
	}
	if merged, err := mergeWords("b=1 a=1", "b=1 a=1 x:1 y:1", "a=1 b=1 x:1 z:1"); merged != "a=1 b=1 x:1 z:1 y:1" {
		t.Errorf("the list merged to %q, %v", merged, err)
	}
	for _, prefix := range []string{"S-", "S:", "usb://sensor/"} {
		addPrefix := strings.NewReplacer("#", prefix).Replace
		base := addPrefix("#767 #798 #595 #767")
		merged, err := mergeWords(base, base+addPrefix(" #156 #157"), addPrefix("#595 #767 #767 #798 #325 #156 #481"))
		if err == nil && strings.Count(merged, "156") != 1 {
			t.Errorf("the list with a repeated item merged to %q", merged)
		}
	}
}

func TestLineThatBothSidesAddedAtDifferentPositionsOfALogConflicts(t *testing.T) {
	for _, test := range [][3]string{{"pear\nplum\n", "kiwi\n", "lime\n"}, {"# IDs\nS-1\nS-2\n", "S-9\n", "S-8\n"}} {
		ambiguousEdit{test[0], test[1] + test[0], test[0] + test[1], test[0] + test[2]}.expectConflict(t, newLogRule(""))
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
		expectConflict(t, newLogRule(""), test.base, test.left, test.right)
		if _, err := mergeSymmetrically(t, &Rule{Strategy: RecordSet}, test.base, test.left, test.control); err != nil {
			t.Errorf("%q conflicts as a set: %v", test, err)
		}
	}
}

func TestNoClosingLineOfADeletedRecordRemains(t *testing.T) {
	formatSections := func(sections ...string) (text string) {
		for _, section := range sections {
			name, lines, _ := strings.Cut(section, " ")
			text += "## " + name + "\n```\n" + lines + "\n```\n"
		}
		return text
	}
	const first, kept, last = "s2 b = 2\nc = 1\nd = 2", "s4 a = 1\nb = 1\nc = 2\nd = 1", "s5 b = 2"
	base, left, right := formatSections(first, "s3 a = 2\nd = 2", kept, last), formatSections(first, "s3 a = 2", last), formatSections(first, kept, last)
	if merged, err := mergeSymmetrically(t, newLogRule("^## "), base, left, right); err == nil && merged != formatSections(first, last) {
		t.Errorf("merged to %q", merged)
	}
}

func TestConversionOfMixedLineEndingsIsAdopted(t *testing.T) {
	for _, test := range [][4]string{
		{"a\rb\rc\r", "a\nb\nc\n", "a2\rb\rc\rx\n", "a2\nb\nc\nx\n"},
		{"a\rb\rc\n", "a\nb\nc\n", "a\rb2\rc\n", "a\nb2\nc\n"},
	} {
		if merged, err := mergeSymmetrically(t, newLogRule(""), test[0], test[1], test[2]); merged != test[3] {
			t.Errorf("merged to %q, %v; expected %q", merged, err, test[3])
		}
	}
}

func TestProgressBarWithoutALineFeedConvertsNoLineEndings(t *testing.T) {
	ambiguousEdit{"run 0\n", "run 0\nrun 1\n", "1%\r2%\r", "run 0\n1%\r2%\r"}.expectConflict(t, newLogRule(""))
}

func TestProgressBarConvertsNoLineEndings(t *testing.T) {
	const bar = "10%\r50%\r100%\n"
	for _, texts := range [][4]string{
		{"start\n" + bar + "run 1\n", bar + "run 1\n", "start\n" + bar + "run 1\nrun 2\n", bar + "run 1\nrun 2\n"},
		{bar + "run 1\n", "run 1\n", bar + "run 1\n1%\r2%\n", "run 1\n1%\r2%\n"},
	} {
		if merged, err := mergeSymmetrically(t, newLogRule(""), texts[baseIndex], texts[leftIndex], texts[rightIndex]); merged != texts[3] {
			t.Errorf("merged to %q, %v; expected %q", merged, err, texts[3])
		}
	}
}

func TestEmptiedSideKeepsTheLineEndings(t *testing.T) {
	for _, test := range []struct{ base, appended, expected string }{
		{"a\n", "a\nb\n", "b\n"}, {"a\r\n", "a\r\nb\r\n", "b\r\n"}, {"a\n", "a\nb", "b"}, {"a", "a\nb", "b"}, {"a", "a\nb\n", "b\n"},
	} {
		if merged, err := mergeSymmetrically(t, newLogRule(""), test.base, "", test.appended); err != nil || merged != test.expected {
			t.Errorf("%q merged to %q, %v", test, merged, err)
		}
	}
}

// mayRecordsConflict reports whether the sides of a log of distinct records both lack or both added one, or one lacks a
// record while the other has reordered the base. Nothing else may conflict.
func mayRecordsConflict(logs versions[[]string]) bool {
	base := logs[baseIndex]
	for _, side := range sideIndexes {
		own, other := logs[side], logs[getOtherSide(side)]
		indexes := slices.DeleteFunc(mapSlice(other, func(record string) int { return slices.Index(base, record) }), func(index int) bool { return index < 0 })
		if slices.ContainsFunc(base, func(record string) bool {
			return !slices.Contains(own, record) && (!slices.Contains(other, record) || !slices.IsSorted(indexes))
		}) || slices.ContainsFunc(own, func(record string) bool { return !slices.Contains(base, record) && slices.Contains(other, record) }) {
			return true
		}
	}
	return false
}
