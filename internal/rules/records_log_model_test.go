package rules

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// recordFormat formats a log whose records start with a line that has their ID, possibly after an opening.
type recordFormat struct{ title, start, field, end string }

var recordFormats = []recordFormat{
	{"", "Run %d started\n", "  %s %d\n", ""},
	{"", "# Run %d\n", "- %s %d\n", "\n"},
	{"", "[[run]]\nid = %d\n", "%s = %d\n", "\n"},
	{"", "<run id=%d>\n", "<%s %d/>\n", "</run>\n"},
}

var titledRecordFormats = []recordFormat{
	{"runs:\n", "  - id: %d\n", "    %s : %d\n", ""},
	{"[meta]\nlab = 7\n\n", "[[run]]\nid = %d\n", "%s = %d\n", "\n"},
	{"## Results\n", "Run %d started\n", "  %s %d\n", ""},
}

func (f recordFormat) formatLog(log settingsFile) (text string) {
	text = f.title
	for _, id := range log.order {
		text += fmt.Sprintf(f.start, id)
		for _, name := range slices.Sorted(maps.Keys(log.sections[id])) {
			text += fmt.Sprintf(f.field, string(rune('a'+name)), log.sections[id][name])
		}
		text += f.end
	}
	return text
}

// convertToSettings returns text as an INI file, in which each line that f does not format stays as it is.
func (f recordFormat) convertToSettings(text string) (converted string) {
	for text = strings.TrimPrefix(text, f.title); text != ""; {
		var id, value int
		var name string
		if _, err := fmt.Sscanf(text, f.start, &id); err != nil || !strings.HasPrefix(text, fmt.Sprintf(f.start, id)) {
			return converted + text
		}
		converted, text = converted+fmt.Sprintf("[s%d]\n", id), strings.TrimPrefix(text, fmt.Sprintf(f.start, id))
		for {
			if _, err := fmt.Sscanf(text, f.field, &name, &value); err != nil || !strings.HasPrefix(text, fmt.Sprintf(f.field, name, value)) {
				break
			}
			converted, text = converted+fmt.Sprintf("%s = %d\n", name, value), strings.TrimPrefix(text, fmt.Sprintf(f.field, name, value))
		}
		var hasEnd bool
		if text, hasEnd = strings.CutPrefix(text, f.end); !hasEnd {
			return converted + "unclosed\n" + text
		}
	}
	return converted
}

func TestLogKeepsTheIdentityOfRecordsInAnyFormat(t *testing.T) {
	expectRecordIdentity(t, recordFormats)
}

func TestLogKeepsTheIdentityOfRecordsBelowATitle(t *testing.T) {
	expectRecordIdentity(t, titledRecordFormats)
}

func expectRecordIdentity(t *testing.T, formats []recordFormat) {
	t.Helper()
	const seedCount = 6000
	for seed := range uint64(seedCount) {
		random, valueCount := rand.New(rand.NewPCG(seed, 0)), []int{1, 2, 9}[seed%3]
		format, base := formats[int(seed/3)%len(formats)], settingsFile{sections: map[int]map[int]int{}}
		for id := range 3 + random.IntN(4) {
			base.order, base.sections[id] = append(base.order, id), generateSettings(random, valueCount)
		}
		heads := []settingsFile{base.editSettings(random, valueCount, 10), base.editSettings(random, valueCount, 20)}
		expected, isClean := mergeSettingsByIdentity(base, heads)
		texts := mapSlice(heads, format.formatLog)
		outcome, err := mergeTexts(&Rule{Strategy: Log, RecordStart: "^" + regexp.QuoteMeta(format.start[:4])}, format.formatLog(base), texts, Resolution{})
		if err != nil {
			t.Fatal(err)
		}
		if outcome.ConflictCount > 0 {
			if !mayRecordsConflict(mapVersions(versions[settingsFile]{base, heads[0], heads[1]}, func(log settingsFile) []string {
				return mapSlice(log.order, func(id int) string { return fmt.Sprint(id, log.sections[id]) })
			})) {
				t.Fatalf("seed %d: %q and %q conflict: %s", seed, format.formatLog(base), texts, outcome.DescribeConflicts())
			}
			continue
		}
		if !isClean || !slices.Equal(slices.Compact(listSettings(format.convertToSettings(string(outcome.Value)))), expected) {
			t.Fatalf("seed %d: %q and %q merged to %q", seed, format.formatLog(base), texts, outcome.Value)
		}
	}
}

func TestLogMergesAnAppendWithARotationInAnyFormat(t *testing.T) {
	for _, format := range []string{"Run %[1]d started\n  result %[2]s\n", "result: %[2]s\nrun: %[1]d\n", "---\nrun: %[1]d\nresult: %[2]s\n\n"} {
		formatLog := func(ids ...int) (log []byte) {
			for _, id := range ids {
				log = fmt.Appendf(log, format, id, []string{"PASS", "FAIL", "SKIP"}[id%3])
			}
			return log
		}
		merged, err := (&Rule{Strategy: Log, RecordStart: "^" + format[:3]}).Merge(formatLog(1, 2, 3, 4), formatLog(2, 3, 4, 5), formatLog(1, 2, 3, 4, 6))
		if string(merged) != string(formatLog(2, 3, 4, 5, 6)) && string(merged) != string(formatLog(2, 3, 4, 6, 5)) {
			t.Errorf("%q: Merge = %q, %v; expected the records 2 to 6", format, merged, err)
		}
	}
}

func TestLogMergesAppendsToALogOfOneLineEntries(t *testing.T) {
	for seed := range uint64(3000) {
		random, lineCount := rand.New(rand.NewPCG(seed, 0)), 0
		format := []string{"%s:root:sample %d\n", "[%s] sample %d\n", "- %s sample %d\n"}[seed%3]
		drawLines := func(count int) (lines []string) {
			for range count {
				lineCount++
				lines = append(lines, fmt.Sprintf(format, []string{"ERROR", "WARN", "WARN", "INFO"}[min(random.IntN(16), 3)], lineCount))
			}
			return lines
		}
		base, left, right := drawLines(4+random.IntN(60)), drawLines(1+random.IntN(4)), drawLines(1+random.IntN(4))
		// If the first level is never adjacent to itself, a line of that level starts a section.
		base = slices.Insert(base, 0, mapSlice([]int{-4, -3, -2, -1}, func(id int) string { return fmt.Sprintf(format, "INFO", id) })...)
		kept := base
		if len(base) > 30 {
			kept = base[random.IntN(3):] // the left side also drops the oldest lines
		}
		joinLines := func(parts ...[]string) []byte { return []byte(strings.Join(slices.Concat(parts...), "")) }
		merged, err := (&Rule{Strategy: Log}).Merge(joinLines(base), joinLines(kept, left), joinLines(base, right))
		if string(merged) != string(joinLines(kept, left, right)) && string(merged) != string(joinLines(kept, right, left)) {
			t.Fatalf("seed %d: the appends %q and %q to %q merge to %q, %v", seed, left, right, base, merged, err)
		}
	}
}

func TestLogMovesNoIndentedField(t *testing.T) {
	const log = "## Results\nRun 0 started\n  c 1\nRun 1 started\n  b 1\n%s  d 1\nRun 2 started\n  a 1\n%s"
	const run = "Run 10 started\n  a 1\n  b 1\n  c 1\n"
	const list = "runs:\n  - id: 0\n    b : %d\n%s    d : 8\n  - id: 1\n    b : 5\n    c : 8\n  - id: 2\n    a : 1\n%s"
	for _, texts := range [][4]string{
		{fmt.Sprintf(log, "", ""), fmt.Sprintf(log, "  c 1\n", run), fmt.Sprintf(log, "", "  b 1\n"), fmt.Sprintf(log, "  c 1\n", "  b 1\n"+run)},
		{
			fmt.Sprintf(list, 6, "", ""), fmt.Sprintf(list, 2, "", "    b : 6\n"),
			fmt.Sprintf(list, 6, "    c : 9\n", ""), fmt.Sprintf(list, 2, "    c : 9\n", "    b : 6\n"),
		},
	} {
		merged, err := (&Rule{Strategy: Log, RecordStart: "^Run|^  -"}).Merge([]byte(texts[baseIndex]), []byte(texts[leftIndex]), []byte(texts[rightIndex]))
		if expected := texts[3]; err == nil && string(merged) != expected {
			t.Errorf("Merge = %q; expected %q or a conflict", merged, expected)
		}
	}
}
