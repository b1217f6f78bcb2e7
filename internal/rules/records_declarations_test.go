package rules

import (
	"fmt"
	"strings"
	"testing"
)

// Each input has two readings with different right results. The declaration selects one, and without it the text conflicts.
func TestDeclarationDecidesBetweenTwoReadings(t *testing.T) {
	const sample, record, field = "Loaded sample 1\nMeasured gain 4\n", "Loaded sample 2\nMeasured gain 5\n", "Measured offset 7\n"
	const sweep, nextSweep, point = "Sample 1\n=====\n1 kHz: 0.1\n10 kHz: 0.2\n", "\nSample 2\n=====\n1 kHz: 0.3\n10 kHz: 0.4\n", "20 kHz: 0.7\n"
	const run, nextRun, kept = "Run 100 started\n", "Run 171 started\ngain: 1\nmode: 1\n", "S2 ok\nS3 ok\n"
	for rule, test := range map[*Rule]mergeCase{
		newLogRule(""):        {"WM10, lines", sample, sample + record, sample + field, sample + record + field},
		newLogRule("^Loaded"): {"WM10, records", sample, sample + record, sample + field, sample + field + record},
		newLogRule("^Sample"): {"WM10, numbered field", sweep, sweep + nextSweep, sweep + point, sweep + point + nextSweep},
		newLogRule("^Run"):    {"WM10, equal field", run + "unit: 0\n", run + "unit: 1\n", run + nextRun + "unit: 0\n", "conflict: both sides changed or deleted"},
		newLogRule(""):        {"MR8, edit", "S1 ok\n" + kept, kept, kept + "S1 bad\n", "conflict: both sides changed or deleted"},
		{Strategy: RecordSet}: {"MR8, rotation", "S1 ok\n" + kept, kept, kept + "S1 bad\n", kept + "S1 bad\n"},
	} {
		runMergeCases(t, rule, []mergeCase{test})
		expectConflict(t, &Rule{Strategy: Union}, test.base, test.left, test.right)
	}
}

// WM3 and XN3.
func TestTwoLinesWithOneNameMergeInALogAndConflictAsSettings(t *testing.T) {
	for _, test := range [][3]string{
		{"title: first run\n", "owner: Ann Lee\n", "owner: Bo Chen\n"},
		{"[gains]\n1 kHz=0.9\n2 kHz=0.8\n", "10 kHz=0.6\n", "10 kHz=0.7\n"},
		{"Run 1 started\ngain: 1\n", "rate: 1\n", "rate: 2\n"},
		{"2026-01-02: ok\n", "2026-01-03: cleaned\n", "2026-01-03: filled\n"},
		{"## Notes\nmixed it\n", "pH = 6.9 at noon\n", "pH = 7.1 at night\n"},
	} {
		expectAppendsMerge(t, newLogRule(""), test[0], test[1], test[2])
		rule := newSettingsRule(test[1])
		rule.RecordStart += "|^Run|^mixed"
		runMergeCases(t, rule, []mergeCase{{test[0], test[0], test[0] + test[1], test[0] + test[2], "conflict: both sides changed or deleted the setting"}})
	}
}

// XT2.
func TestAppendedRecordsOfAnyShapeMerge(t *testing.T) {
	const record = "\nJan %[1]d 2026\nRun %[1]d\nserial = S%[1]d\nc0 = 0.%[1]d\nc1 = 1.%[1]d\n"
	expectAppendsMerge(t, newLogRule("^Jan"), fmt.Sprintf(record, 1)+fmt.Sprintf(record, 2), fmt.Sprintf(record, 3), fmt.Sprintf(record, 4))
	expectAppendsMerge(t, newLogRule(":$"), "Log\nfan:\nx = 1\nEND\n", "lamp:\nx = 2\nEND\npump:\nx = 3\nEND\n", "valve:\nx = 4\nEND\n")
	expectAppendsMerge(t, newLogRule(""), "Operator: Ann\n", "10:00:01 run 1 T=21.5\nResult: pass\n", "11:00:01 run 2 T=22.5\nResult: fail\n")
}

func TestLogLosesNoRepeatedEvent(t *testing.T) {
	runMergeCases(t, newLogRule(""), []mergeCase{
		{"two positions", "a\nb\n", "a\nopened\nb\n", "a\nb\nopened\n", `conflict: both sides added "opened"`},
		{"rotated out and appended again", "ok\na\nb\n", "a\nb\nok\n", "a\nb\n", "conflict: moved it or added it again"},
		{"blank lines", "a\n", "a\n\nb\n", "a\n\nc\n", "a\n\nb\n\nc\n"},
		{"trailing blank line", "a\n\n", "a\n\nb\n\n", "a\n\nc\n\n", "a\n\nb\n\nc\n\n"},
	})
}

func TestSettingsKeepTheirStructure(t *testing.T) {
	const nested = "lab:\n  ch1:\n    gain: 1\n"
	runMergeCases(t, newSettingsRule(":"), []mergeCase{
		{"nested headings", nested, nested + "lab2:\n  ch5:\n", nested + "  ch2:\n", "conflict: nested heading"},
		{"two indentations", "a:\n", "a:\n  x: 1\n", "a:\ny: 1\n", "conflict: another indentation"},
		{"deleted section", "a:\nx: 1\nb:\ny: 1\n", "a:\nx: 1\n", "a:\nx: 1\nb:\ny: 1\nz: 1\n", "conflict: deleted the section"},
		{"section after a deleted one", "a:\nx: 1\n\nb:\ny: 1\n", "a:\nx: 1\n", "a:\nx: 1\n\nb:\ny: 1\n\nc:\n", "a:\nx: 1\n\nc:\n"},
		{"two spellings", "x: 1\n", "x: 1\ngain: 1\n", "x: 1\nGain: 2\n", "conflict: one side added the setting"},
		{"comments", "x: 1\n", "# gain\nx: 1\n", "x: 2\n; end\n", "# gain\nx: 2\n; end\n"},
	})
}

// Either side, or every version, is saved in another way. The merge has the same lines, saved in that way.
func TestTextsMergeAsUsersSaveThem(t *testing.T) {
	const base = "[a]\nx=é\n\n[b]\ny=1\n"
	const left, right, expected = base + "\n[c]\nz=1\n", base + "\n[d]\nz=1\n", base + "\n[c]\nz=1\n\n[d]\nz=1\n"
	for name, save := range map[string]func(string) string{
		"CRLF": strings.NewReplacer("\n", "\r\n").Replace, "CR": strings.NewReplacer("\n", "\r").Replace, "UTF-16": encodeUTF16,
		"CR CRLF": strings.NewReplacer("\n", "\r\r\n").Replace, "byte order mark": func(text string) string { return "\ufeff" + text },
		"no final newline": strings.TrimSpace, "final blank lines": func(text string) string { return text + "\n\n" },
	} {
		for _, rule := range []*Rule{newLogRule(`^\[`), {Strategy: RecordSet, RecordStart: `^\[`}, newSettingsRule("=")} {
			for _, texts := range []versions[string]{{base, save(left), right}, {base, left, save(right)}, {save(base), save(left), save(right)}} {
				merged, err := mergeSymmetrically(t, rule, texts[baseIndex], texts[leftIndex], texts[rightIndex])
				saveResult := save
				if name == "no final newline" && texts[baseIndex] == base { // the other side has appended z=1 with a line break
					saveResult = strings.Clone
				}
				if swapped := strings.NewReplacer("[c]", "[d]", "[d]", "[c]").Replace(expected); merged != saveResult(expected) && merged != saveResult(swapped) {
					t.Errorf("%s, %s: %q merged to %q, %v", name, rule.Strategy, texts, merged, err)
				}
			}
		}
	}
}

func TestInvalidRuleAffectsOnlyItsKeys(t *testing.T) {
	const first, last = "[[rule]]\npattern='*.json'\nmerge='json'\n[[rule]]\n", "\n[[rule]]\npattern='*'\nmerge='set'\n"
	for settings, problem := range map[string]string{
		"pattern='*.ini'\nmerge='ini'": `merge is "ini"`, "pattern='*.ini'\nmerge='log'\norder='time'": `unknown setting "order"`,
		"pattern='*.ini'\nmerge='settings'\nseparator=1": "expected a string", "patern='*.ini'\nmerge='log'": `unknown setting "patern"`,
	} {
		set, err := ParseStored([]byte(first + settings + last))
		if err != nil || set.Find("a.json").Strategy != JSON || set.Find("a.ini") != nil || !strings.Contains(set.FindFirst("a.ini").Problem, problem) {
			t.Fatalf("%q: ParseStored = %+v, %v", settings, set, err)
		}
		if hasPattern := strings.HasPrefix(settings, "pattern"); (set.Find("a.txt") != nil) != hasPattern {
			t.Errorf("%q: the rule of a.txt is %+v", settings, set.Find("a.txt"))
		}
	}
}

// A release that lacks a strategy or setting must compute the digest of one that has it.
func TestDigestOfADeclarationDependsOnlyOnItsText(t *testing.T) {
	for _, strategy := range []string{"log", "ini"} {
		set, err := ParseStored([]byte("[[rule]]\nrecord_start = '^<' # title\nmerge='" + strategy + "'\npattern='*'"))
		expected := Set{{Pattern: "*", declaration: `{"merge":"` + strategy + `","pattern":"*","record_start":"^\u003c"}`}}
		if err != nil || set.ComputeDigest() != expected.ComputeDigest() {
			t.Errorf("%s: ParseStored = %+v, %v", strategy, set, err)
		}
	}
}
