package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// expectConflictCause merges the sides in both orders, and expects an error that contains cause.
func expectConflictCause(t *testing.T, rule *Rule, base, left, right, cause string) {
	t.Helper()
	for _, sides := range [][2]string{{left, right}, {right, left}} {
		merged, err := rule.Merge([]byte(base), []byte(sides[0]), []byte(sides[1]))
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Merge = %q, %v; expected a conflict with %q", merged, err, cause)
		}
	}
}

func TestRespelledTimestampsConflictWithNewOnesInTheOldFormat(t *testing.T) {
	formatTable := func(timeFormat string, rowCount int) string {
		table := "time,value\n"
		for index := range rowCount {
			table += fmt.Sprintf(timeFormat+",%d\n", 10+index, index)
		}
		return table
	}
	for original, respelled := range map[string]string{
		"2027-01-03 %d:00:07":       "1/3/2027 %d:00",
		"2027-01-03 %d:00:07.25":    "2027-01-03 %d:00",
		"2027-01-03T%d:00:07+01:00": "2027-01-03 %d:00:07+01:00",
		"%d:00:07":                  "%d:00:07 AM",
	} {
		for _, rowCount := range []int{2, 3} { // with 3, both sides add one sample
			base, appended := formatTable(original, 2), formatTable(original, 3)
			expectConflictCause(t, newTableRule("time"), base, formatTable(respelled, rowCount), appended, "in another format")
		}
		// A log that drops its oldest rows keeps its format.
		rotated := strings.Replace(formatTable(original, 3), fmt.Sprintf(original+",0\n", 10), "", 1)
		merged, err := newTableRule("time").Merge([]byte(formatTable(original, 2)), []byte(rotated), []byte(formatTable(original, 4)))
		if expected := rotated + fmt.Sprintf(original+",3\n", 13); string(merged) != expected {
			t.Errorf("Merge = %q, %v; expected %q", merged, err, expected)
		}
	}
}

func TestChangedHeaderConflictsIfItsLengthDiffersFromTheRows(t *testing.T) {
	const cause = "its titles do not identify the columns"
	// R's write.table gives the row names no title.
	rule, base := mustParseRule(t, "merge='csv'", "key=1"), "gain,offset\nch1,1.01,0.1\nch2,1.02,0.2\n"
	extended := "gain,offset,drift\nch1,1.01,0.1,7\nch2,1.02,0.2,8\n"
	expectConflictCause(t, rule, base, extended, base+"ch3,1.03,0.3\n", cause)
	expectConflictCause(t, rule, base, extended, strings.Replace(base, "0.2", "0.3", 1), cause)
	edited := strings.Replace(base, "0.1", "0.4", 1)
	if merged, err := rule.Merge([]byte(base), []byte(edited), []byte(base+"ch3,1.03,0.3\n")); string(merged) != edited+"ch3,1.03,0.3\n" {
		t.Errorf("with an unchanged header, Merge = %q, %v; expected both edits", merged, err)
	}

	rule, base = mustParseRule(t, "merge='csv'", "key='id'", "delimiter='whitespace'"), "id sensor gain offset\n1 1.0 0.1\n2 2.0 0.2\n"
	expectConflictCause(t, rule, base, "id sensor gain drift offset\n1 1.0 7 0.1\n2 2.0 8 0.2\n", base+"3 3.0 0.3\n", cause)
}

func TestShortRowsThatMoveTheInferredHeaderConflict(t *testing.T) {
	const base = "id,temp,humidity\n1,20.1\n2,99.9\n3,20.3\n4,20.4\n5,20.5,41\n6,20.6,42\n"
	for _, setting := range []string{"key=1", "rows='position'"} {
		expectConflictCause(t, mustParseRule(t, "merge='csv'", setting), base,
			base+"7,20.7,43\n8,20.8,44\n", strings.Replace(base, "2,99.9\n", "", 1), "the header is ambiguous")
	}
}

// The header that a named key column locates is the reference for the inferred one.
func TestInferredHeaderOfShortRowsGivesTheMergeOfTheNamedOneOrAConflict(t *testing.T) {
	inferred, named := mustParseRule(t, "merge='csv'", "key=1"), newTableRule("id")
	const seedCount = 5000
	mergedCount := 0
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawRow := func(id int) string {
			row := fmt.Sprintf("%d,%d.%d", id, random.IntN(900), 1+random.IntN(9))
			return row + []string{"", "", fmt.Sprint(",", random.IntN(900)), ",checked"}[random.IntN(4)]
		}
		ids := random.Perm(2 + random.IntN(7))
		slices.Sort(ids)
		base := mapSlice(ids, drawRow)
		drawSide := func(firstNewID int) (rows []string) {
			for id, row := range base {
				switch random.IntN(10) {
				case 0:
				case 1:
					rows = append(rows, drawRow(id))
				default:
					rows = append(rows, row)
				}
			}
			for index := range random.IntN(3) {
				rows = append(rows, drawRow(firstNewID+index))
			}
			return rows
		}
		header := []string{"", "Run 7\n"}[random.IntN(2)] + "id,temp,note"
		formatTable := func(rows []string) []byte {
			return []byte(strings.Join(slices.Concat([]string{header}, rows, []string{""}), "\n"))
		}
		texts := [][]byte{formatTable(base), formatTable(drawSide(100)), formatTable(drawSide(200))}
		merged, err := inferred.Merge(texts[0], texts[1], texts[2])
		if err != nil {
			continue
		}
		mergedCount++
		expected, err := named.Merge(texts[0], texts[1], texts[2])
		// No generated table is truncated, so that suspicion need not arise under both rules.
		if string(merged) != string(expected) && !strings.Contains(fmt.Sprint(err), "seems to be truncated") {
			t.Fatalf("seed %d: %q merge to %q, expected %q, %v", seed, texts, merged, expected, err)
		}
	}
	if mergedCount < seedCount/2 {
		t.Errorf("%d of %d tables merge, expected at least half", mergedCount, seedCount)
	}
}

func TestSecondHeaderWithOtherColumnsDoesNotUndoAnEdit(t *testing.T) {
	const base, second = "id,temp\n1,20.1\n2,99.9\n3,20.3\n", "id,temp,humidity\n4,20.4,41\n"
	rule := newTableRule("id")
	expectConflictCause(t, rule, base, base+second, strings.Replace(base, "2,99.9\n", "", 1), "the header is ambiguous")
	expectConflictCause(t, rule, base+second,
		strings.Replace(base, "2,", "9,20.9\n2,", 1)+second, base+"9,30.9\n"+second, `a line with the key "9"`)
}

func TestConvertedLineEndingsAreAdopted(t *testing.T) {
	const table, quoted = "id,note\n1,a\n2,b\n3,c\n", "id,note\n1,a\n2,\"b\nb\"\n3,c\n"
	const withoutRow = "id,note\n1,a\n3,c\n"
	expectAdopted := func(rule *Rule, base, terminator, edited string) {
		converted, expected := strings.ReplaceAll(base, "\n", terminator), strings.ReplaceAll(edited, "\n", terminator)
		for _, sides := range [][2]string{{converted, edited}, {edited, converted}} {
			if merged, err := rule.Merge([]byte(base), []byte(sides[0]), []byte(sides[1])); string(merged) != expected {
				t.Errorf("%q merge to %q, %v; expected %q", sides, merged, err, expected)
			}
		}
	}
	for _, terminator := range []string{"\r\n", "\r\r\n"} {
		for _, rule := range []*Rule{newTableRule("id"), mustParseRule(t, "merge='union'"), newLogRule("")} {
			for _, edited := range []string{table + "4,d\n", withoutRow, strings.Replace(table, "b", "x", 1)} {
				expectAdopted(rule, table, terminator, edited)
			}
		}
	}
	expectAdopted(newTableRule("id"), quoted, "\r\n", withoutRow)
	expectAdopted(newTableRule("id"), quoted, "\r\n", strings.Replace(quoted, "\"b\nb\"", "x", 1))
}

func TestOneTimestampInAnotherFormatIsAnEdit(t *testing.T) {
	const base = "id,time\n1,2027-01-03T10:00:00.5+01:00\n2,2027-01-03T11:00:00.5+01:00\n3,2027-01-03T12:00:00.5+01:00\n"
	right := strings.Replace(base, "T12", "T13", 1)
	for _, edited := range []string{"10:00:00.5-05:00", "10:00:00+01:00"} {
		left, expected := strings.Replace(base, "10:00:00.5+01:00", edited, 1), strings.Replace(right, "10:00:00.5+01:00", edited, 1)
		if merged, err := newTableRule("id").Merge([]byte(base), []byte(left), []byte(right)); string(merged) != expected {
			t.Errorf("Merge = %q, %v; expected %q", merged, err, expected)
		}
	}
}
