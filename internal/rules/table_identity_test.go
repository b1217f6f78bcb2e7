package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestSuspectedRenameNeverMovesAnEdit(t *testing.T) {
	const header = "id,serial,status\n"
	const renumbered = "conflict: renamed or renumbered rows"
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"two rows renumbered", header + "0,A,ok\n1,B,ok\n2,C,ok\n3,D,ok\n4,E,ok\n",
			header + "0,A,ok\n1,B,ok\n2,D,ok\n3,E,ok\n", header + "0,A,ok\n1,B,ok\n2,C,ok\n3,D,BROKEN\n4,E,ok\n", renumbered},
		{"last row renumbered, and another edited", header + "1,10,ok\n2,20,ok\n3,30,ok\n",
			header + "1,11,ok\n2,20,ok\n3,25,ok\n4,30,ok\n", header + "1,10,ok\n2,20,ok\n3,30,BROKEN\n", renumbered},
		{"last row renumbered after a deletion", header + "1,10,ok\n2,20,ok\n3,30,ok\n",
			header + "1,11,ok\n2,30,ok\n", header + "1,10,ok\n2,20,BROKEN\n3,30,ok\n", renumbered},
		{"two rows swapped, and others edited", header + "1,10,ok\n2,20,ok\n3,30,ok\n4,40,ok\n",
			header + "1,11,ok\n2,30,ok\n3,20,ok\n4,41,ok\n", header + "1,10,ok\n2,20,BROKEN\n3,30,ok\n4,40,ok\n", renumbered},
		{"repeated rows renumbered", header + "0,A,ok\n1,A,ok\n2,B,ok\n3,B,ok\n4,C,ok\n5,C,ok\n",
			header + "0,B,ok\n1,B,ok\n2,C,ok\n3,C,ok\n", header + "0,A,ok\n1,A,ok\n2,B,BROKEN\n3,B,ok\n4,C,ok\n5,C,ok\n", renumbered},
		{"renumbered in another case", header + "0,A,ok\n1,B,ok\n2,C,ok\n",
			header + "0,b,ok\n1,c,ok\n", header + "0,A,ok\n1,B,BROKEN\n2,C,ok\n", renumbered},
		{"renumbered, with a column renamed and moved", header + "0,A,ok\n1,B,ok\n2,C,ok\n",
			"id,status,name\n0,ok,B\n1,ok,C\n", header + "0,A,ok\n1,B,BROKEN\n2,C,ok\n", renumbered},
		{"column replaced", "id,faulty\n1,no\n2,no\n", "id,approved\n1,no\n2,no\n", "id,faulty\n1,no\n2,yes\n",
			`conflict: column "faulty" was deleted on one side or renamed to "approved"`},
		{"numerically equal key", header + "1.1,A,ok\n1.2,B,ok\n", header + "1.2,B,ok\n1.10,Z,ok\n",
			header + "1.1,A,BROKEN\n1.2,B,ok\n", `conflict: "1.1" as "1.10"`},
		{"numerically equal key and another edit", header + "1.1,A,ok\n1.2,B,ok\n", header + "1.2,B,ok\n1.10,Z,ok\n",
			header + "1.1,A,ok\n1.2,B,BROKEN\n", header + "1.2,B,BROKEN\n1.10,Z,ok\n"},
		{"keys renamed and recalibrated", "id,serial,gain\n1,SN101,2\n2,SN102,3\n3,SN103,4\n",
			"id,serial,gain\nCH1,SN101,2.1\nCH2,SN102,3.1\nCH3,SN103,4.1\n", "id,serial,gain\n1,SN101,2\n3,SN103,4\n",
			`conflict: row "2" as "CH2"`},
		{"equal rows renumbered", "id,v\n1,0\n2,0\n", "id,v\n11,0\n12,0\n", "id,v\n1,0\n", renumbered},
		{"new row with default values", "id,v\n3,0\n4,0\n", "id,v\n3,0\n5,0\n", "id,v\n3,0\n", "id,v\n3,0\n5,0\n"},
		{"titles exchanged", "id,a,b\n1,0,0\n2,1,2\n3,3,4\n", "id,b,a\n1,0,0\n2,1,2\n3,3,4\n",
			"id,a,b\n1,9,0\n2,1,2\n3,3,4\n", "conflict: moved the values of column"},
	})
}

// mergeSymmetrically fails the test unless both orders of the sides give the same result.
func mergeSymmetrically(t *testing.T, rule *Rule, base, left, right string) (string, error) {
	t.Helper()
	merged, err := rule.Merge([]byte(base), []byte(left), []byte(right))
	swapped, swappedErr := rule.Merge([]byte(base), []byte(right), []byte(left))
	if string(merged) != string(swapped) || fmt.Sprint(err) != fmt.Sprint(swappedErr) {
		t.Fatalf("%q, %q and %q merged to %q, %v; swapped, to %q, %v", base, left, right, merged, err, swapped, swappedErr)
	}
	return string(merged), err
}

// sensor is a row whose identity is its serial number and axis, whatever its key.
type sensor struct {
	key, serial, axis, gain int
	status                  string
}

func generateSensors(random *rand.Rand, axisCount int) (sensors []sensor) {
	for index := range 6 + random.IntN(35) {
		sensors = append(sensors, sensor{index, 100 + index/axisCount, index % axisCount, random.IntN(1e6), "ok"})
	}
	return sensors
}

func formatSensors(sensors []sensor, serialPrefix string) string {
	text := "id,serial,axis,gain,status\n"
	for _, row := range sensors {
		text += fmt.Sprintf("%d,%s%d,%d,1.%06d,%s\n", row.key, serialPrefix, row.serial, row.axis, row.gain, row.status)
	}
	return text
}

func TestRenumberingNeverMovesAnEdit(t *testing.T) {
	cleanCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		base, prefix := generateSensors(random, 1+int(seed%3/2)), []string{"SN", ""}[seed%2]
		left, index := slices.Clone(base), random.IntN(len(base))
		switch random.IntN(3) {
		case 0:
			left = slices.Delete(left, index, index+1)
		case 1:
			left = slices.Insert(left, index, sensor{serial: 900, gain: 1, status: "ok"})
		default:
			slices.SortFunc(left, func(a, b sensor) int { return a.gain - b.gain })
		}
		firstKey, gainOffset := []int{0, 0, 1, 100}[random.IntN(4)], random.IntN(2)
		for index := range left {
			left[index].key = firstKey + index
			left[index].gain += gainOffset
		}
		right, index := slices.Clone(base), random.IntN(len(base))
		right[index].status = "BROKEN"
		if random.IntN(3) == 0 {
			right = slices.Delete(right, index, index+1)
		}
		texts := mapVersions(versions[[]sensor]{base, left, right}, func(rows []sensor) string { return formatSensors(rows, prefix) })
		merged, err := mergeSymmetrically(t, newTableRule("id"), texts[baseIndex], texts[leftIndex], texts[rightIndex])
		if err != nil {
			continue
		}
		cleanCount++
		identity := fmt.Sprintf(",%s%d,%d,", prefix, base[index].serial, base[index].axis)
		for line := range strings.Lines(merged) {
			if strings.Contains(line, identity) != strings.Contains(line, "BROKEN") {
				t.Errorf("seed %d: %q merged to the row %q", seed, texts, line)
			}
		}
	}
	if cleanCount < 200 {
		t.Errorf("only %d merges were clean", cleanCount)
	}
}

func TestIndependentEditsNeverConflict(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		base := generateSensors(random, 1+int(seed%2))
		// The last table receives the edits of all heads.
		headCount := 2 + random.IntN(3)
		tables := make([][]sensor, headCount+1)
		editTables := func(head int, edit func([]sensor) []sensor) {
			tables[head], tables[headCount] = edit(tables[head]), edit(tables[headCount])
		}
		for index, row := range base {
			tables = mapSlice(tables, func(rows []sensor) []sensor { return append(rows, row) })
			gain := random.IntN(1e6)
			switch random.IntN(8) {
			case 0:
				editTables(random.IntN(headCount), func(rows []sensor) []sensor { return rows[:len(rows)-1] })
			case 1:
				added := sensor{500 + index, 500 + index, 0, gain, "ok"}
				editTables(random.IntN(headCount), func(rows []sensor) []sensor { return append(rows, added) })
			case 2, 3, 4:
				editTables(random.IntN(headCount), func(rows []sensor) []sensor {
					rows[len(rows)-1].gain = gain
					return rows
				})
				editTables(random.IntN(headCount), func(rows []sensor) []sensor {
					rows[len(rows)-1].status = "BROKEN"
					return rows
				})
			}
		}
		texts := mapSlice(tables, func(rows []sensor) string { return formatSensors(rows, "SN") })
		outcome, err := mergeTexts(newTableRule("id"), formatSensors(base, "SN"), texts[:headCount], Resolution{})
		expected := slices.Sorted(strings.Lines(texts[headCount]))
		if err != nil || !slices.Equal(slices.Sorted(strings.Lines(string(outcome.Value))), expected) {
			t.Fatalf("seed %d: %q merged to %q, %s, %v", seed, texts, outcome.Value, outcome.DescribeConflicts(), err)
		}
	}
}

func TestTableTruncatedInARowConflicts(t *testing.T) {
	const base = "id,gain,offset\n10,123.5,0.25\n11,124.5,0.35\n12,125.5,0.45\n"
	recalibrated := strings.NewReplacer("0.25", "7.75", "0.35", "7.85").Replace(base)
	other := strings.Replace(base, "\n", "\n9,122.5,0.15\n", 1)
	for _, rule := range []*Rule{newTableRule("id"), newTableRule()} {
		for _, text := range []string{base, recalibrated} {
			for length := range len(text) {
				_, err := mergeSymmetrically(t, rule, base, text[:length], other)
				endsAfterRow := length > 0 && strings.Contains(text[length-1:length+1], "\n")
				if err == nil && !endsAfterRow {
					t.Errorf("key columns %q: %q merged without a conflict", rule.KeyColumns, text[:length])
				}
			}
		}
	}
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"new short row", base, base + "13,12", other, `conflict: truncated in its last row, "13,12"`},
		{"line break after the truncation", base, "id,gain,offset\n10,1\n", other, "conflict: truncated"},
		{"new row without a line break", base, base + "13,1,2", other, "conflict: truncated"},
		{"new row in its column's format", base, base + "13,1,0.55", other, other + "13,1,0.55"},
		{"new row with fewer decimals", base, base + "13,1,0.5", other, "conflict: truncated"},
		{"new row with an integer", "id,v\n1,5\n", "id,v\n1,5\n2,6", "id,v\n1,7\n", "conflict: truncated"},
		{"edited last row", base, strings.Replace(base, "125.5,0.45\n", "126,0.4", 1), other, "conflict: truncated"},
		{"short rows", "id,a,b,note\n1,2,345\n", "id,a,b,note\n1,7,34", "id,a,b,note\n1,2,345,x\n", "conflict: truncated"},
		{"sorted and edited", base, "id,gain,offset\n12,126,0.45\n11,125,0.3", other, "conflict: truncated"},
		{"other delimiter", base, strings.ReplaceAll(base[:len(base)-2], ",", ";"), other, "conflict: truncated"},
		{"base without a line break", base[:len(base)-1], base[:len(base)-2], other, "conflict: truncated"},
		{"new row in a base without a line break", base[:len(base)-1], base + "13,1,2", other, other + "13,1,2\n"},
		{"footer", base, base + "End\n", other, other + "End\n"},
	})
}
