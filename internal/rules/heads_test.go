package rules

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
)

func mergeTexts(rule *Rule, base string, heads []string, resolution Resolution) (Outcome, error) {
	readHead := func(index int) ([]byte, []byte, error) { return []byte(base), []byte(heads[index]), nil }
	return rule.MergeHeads(len(heads), readHead, resolution)
}

// formatOutcome returns the merged value, or each conflict's location with the values of its heads.
func formatOutcome(outcome Outcome) string {
	text := string(outcome.Value)
	for _, conflict := range outcome.Conflicts {
		text += fmt.Sprintf("%s: base=%s", conflict.Location, newContent(conflict.Base).text)
		for _, head := range conflict.Heads {
			text += fmt.Sprintf(" %d=%s", head.Head, newContent(head.Value).text)
		}
		text += ";"
	}
	return text
}

func TestResolveElements(t *testing.T) {
	table, document := newTableRule("id"), &Rule{Strategy: JSON}
	prefer := func(heads ...int) Resolution { return Resolution{Preferred: heads} }
	choose := func(location Location, head *int, value *string) Resolution {
		return Resolution{Choices: []Choice{{location, head, value}}}
	}
	row, cell, field := Location{Row: []string{"1"}}, Location{Row: []string{"1"}, Column: "a"}, locateField("/n")

	// The first text of each list is the base.
	cells := []string{"id,a,b\n1,0,0\n", "id,a,b\n1,x,0\n", "id,a,b\n1,y,0\n", "id,a,b\n1,0,q\n", "id,a,b\n1,z,0\n"}
	rows := []string{"id,a,b\n1,0,0\n", "id,a,b\n", "id,a,b\n1,x,0\n", "id,a,b\n1,0,y\n"}
	columns := []string{"id,a\n1,0\n2,0\n", "id,a\n1,x\n2,0\n", "id\n1\n2\n", "id,a\n1,0\n2,y\n"}
	titles := []string{"id,t\n1,2\n2,3\n", "id,temp\n1,5\n2,3\n", "id,T\n1,2\n2,6\n"}
	renamedTitle := []string{"id,t\n1,2\n2,3\n", "id,T\n1,2\n2,3\n", "id,t\n1,5\n2,3\n", "id,t\n1,2\n2,6\n"}
	replacedRow := []string{"id,v\n1,0\n", "id,v\n", "id,v\n1,0\n2,0\n", "id,v\n"}
	replacedColumn := []string{"id,a\n1,0\n", "id\n1\n", "id,a,b\n1,0,0\n", "id,a\n1,5\n"}
	keys := []string{"id,v\nnrth,1\n", "id,v\nnorth,1\n", "id,v\nNorth,1\n"}
	renamedKey := []string{"id,v\nnrth,1\n", "id,v\nnorth,1\n", "id,v\nnrth,2\n"}
	comments := []string{"#a\n#b\nid\n", "#x\n#b\nid\n", "#y\n#c\nid\n"}
	objects := []string{`{"n":{"a":0,"b":0}}`, `{}`, `{"n":{"a":1,"b":0}}`, `{"n":{"a":0,"b":2}}`}
	locales := []string{"id,v\n1,0.5\n", "id;v\n1;0,5\n", "id,v\n1,0.5\n2,1\n", "id,v\n1,0.5\n3,1.5\n", "name\n"}
	for index, test := range []struct {
		rule       *Rule
		texts      []string
		resolution Resolution
		expected   string
	}{
		{table, cells, prefer(), `row "1", column "a": base=0 0=x 1=y 3=z;`},
		{table, cells, prefer(2), `row "1", column "a": base=0 0=x 1=y 3=z;`},
		{table, cells, prefer(2, 3, 0), "id,a,b\n1,z,q\n"},
		{table, cells, choose(cell, new(BaseHead), nil), "id,a,b\n1,0,q\n"},
		{table, cells, choose(cell, new(1), nil), "id,a,b\n1,y,q\n"},
		{table, cells, choose(cell, nil, new(`2,"5`)), "id,a,b\n1,\"2,\"\"5\",q\n"},
		{table, cells, choose(cell, nil, nil), "id,a,b\n1,,q\n"},
		{table, rows, prefer(), `row "1": base=1,0,0 0= 1=1,x,0 2=1,0,y;`},
		{table, rows, prefer(0), "id,a,b\n"},
		{table, rows, prefer(2), "id,a,b\n1,x,y\n"},
		{table, rows, choose(row, new(BaseHead), nil), "id,a,b\n1,0,0\n"},
		{table, columns, prefer(), `column "a": base=a 0=a 1= 2=a;`},
		{table, columns, prefer(1), "id\n1\n2\n"},
		{table, columns, prefer(2), "id,a\n1,x\n2,y\n"},
		{table, titles, prefer(0), "the whole value: base= 0=;"},
		{table, renamedTitle, prefer(), `column "t": base=t 0= 1=t 2=t;`},
		{table, renamedTitle, prefer(0), "id,T\n1,2\n2,3\n"},
		{table, replacedRow, prefer(), "id,v\n2,0\n"},
		{table, replacedColumn, prefer(), `column "a": base=a 0= 2=a;`},
		{table, keys, prefer(1), "the whole value: base= 1=;"},
		{table, renamedKey, prefer(0), "id,v\nnorth,1\n"},
		{table, comments, prefer(), "line 1: base=#a 0=#x 1=#y;"},
		{table, comments, prefer(0), "#x\n#c\nid\n"},
		{table, locales, prefer(0), "the whole value: base= 0=;the whole value: base= 3=;"},
		{document, objects, prefer(0), `{}`},
		{document, objects, prefer(2), `{"n":{"a":1,"b":2}}`},
		{document, objects, choose(field, new(BaseHead), nil), objects[0]},
		{document, objects, choose(field, nil, new(`{"c": 3}`)), `{"n":{"c": 3}}`},
	} {
		outcome, err := mergeTexts(test.rule, test.texts[0], test.texts[1:], test.resolution)
		if actual := formatOutcome(outcome); err != nil || actual != test.expected {
			t.Errorf("case %d: outcome = %q, %v; expected %q", index, actual, err, test.expected)
		}
	}

	_, err := mergeTexts(document, objects[0], objects[1:], choose(field, nil, new("text")))
	if !errors.Is(err, failure.ErrInvalid) {
		t.Errorf("a choice of invalid JSON gives %v", err)
	}
	_, err = mergeTexts(table, columns[0], columns[1:], choose(Location{Column: "a"}, nil, new("b")))
	if !errors.Is(err, failure.ErrInvalid) {
		t.Errorf("a choice that renames a deleted column gives %v", err)
	}
	resolution := choose(Location{Row: []string{"1"}, Column: "b"}, nil, new("unused"))
	resolution.Preferred = []int{0}
	outcome, err := mergeTexts(table, cells[0], cells[1:], resolution)
	if err != nil || string(outcome.Value) != "id,a,b\n1,x,q\n" {
		t.Errorf("a choice without a conflict gives %+v, %v", outcome, err)
	}
}

func mutateText(random *rand.Rand, text string) string {
	fragments := []string{",", ";", " ", "\n", "\r\n", `"`, "#", "id", "a", "0", "1", ".5", "1,2,3\n", "\xb0", "{}", ""}
	for range random.IntN(3) {
		start := random.IntN(len(text) + 1)
		end := min(len(text), start+random.IntN(3)*random.IntN(4))
		text = text[:start] + fragments[random.IntN(len(fragments))] + text[end:]
	}
	return text
}

// TestMalformedInputMergesDeterministically also checks that each conflict names a head to exclude.
func TestMalformedInputMergesDeterministically(t *testing.T) {
	const table = "#t\nid,a,a,b\n01,1,2,3\n2,1.0,,x\n2,4,5\n3,1,2,3\n"
	for settings, sample := range map[string]string{
		"merge='csv'\nkey='id'":                               table,
		"merge='csv'\nkey=1\ncompare='numeric'":               table,
		"merge='csv'\nrows='position'":                        table,
		"merge='csv'\nkey=2\nheader=false":                    table,
		"merge='csv'\nkey='id'\ndelimiter=' '":                "# id a  b\n 1 2  3\n 2 4 15\n",
		"merge='json'":                                        `{"a":{"b":1,"c":10},"d":101}`,
		"merge='log'":                                         "a\n0\n0\n\nid\n",
		"merge='settings'\nseparator=','\nrecord_start='^id'": "a,0\n\nid\nb,1\n",
		"merge='union'":                                       "a\n0\n0\n\nid\n",
	} {
		rule := mustParseRule(t, settings)
		for seed := range uint64(1000) {
			random := rand.New(rand.NewPCG(seed, 0))
			base := mutateText(random, sample)
			heads := []string{mutateText(random, base), mutateText(random, base), mutateText(random, base)}
			if emptied := random.IntN(40); emptied < len(heads) {
				heads[emptied] = mutateText(random, "")
			} else if emptied == len(heads) {
				base = ""
			}
			resolution := Resolution{Preferred: random.Perm(len(heads))[:random.IntN(len(heads)+1)]}
			outcome, err := mergeTexts(rule, base, heads, resolution)
			repeated, _ := mergeTexts(rule, base, heads, resolution)
			hasNoHead := func(conflict Conflict) bool { return len(conflict.Heads) == 0 }
			if err != nil || formatOutcome(outcome) != formatOutcome(repeated) ||
				slices.ContainsFunc(outcome.Conflicts, hasNoHead) {
				t.Errorf("%q: %q and %q give %q, %v", settings, base, heads, outcome.DescribeConflicts(), err)
			}
		}
	}
}

// modelTable maps row keys to the cells of the columns a and b.
type modelTable map[string][2]string

func (m modelTable) encodeAs(strategy Strategy) string {
	var rows, members []string
	for _, key := range slices.Sorted(maps.Keys(m)) {
		rows = append(rows, fmt.Sprintf("%s,%s,%s\n", key, m[key][0], m[key][1]))
		members = append(members, fmt.Sprintf(`"%s":{"a":%s,"b":%s}`, key, m[key][0], m[key][1]))
	}
	if strategy == JSON {
		return "{" + strings.Join(members, ",") + "}"
	}
	return "id,a,b\n" + strings.Join(rows, "")
}

// mergeModels applies the edits of heads in order, so that the last one wins, and counts the conflicts.
func mergeModels(base modelTable, heads []modelTable) (merged modelTable, conflictCount int) {
	merged = modelTable{}
	for key, row := range base {
		isKept, hasDeletion := true, false
		edits := [2]map[string]bool{{}, {}}
		for _, head := range heads {
			edited, isPresent := head[key]
			if !isPresent {
				isKept, hasDeletion = false, true
				continue
			}
			for column, value := range edited {
				if value != base[key][column] {
					row[column], edits[column][value], isKept = value, true, true
				}
			}
		}
		for _, isConflict := range []bool{hasDeletion && row != base[key], len(edits[0]) > 1, len(edits[1]) > 1} {
			if isConflict {
				conflictCount++
			}
		}
		if isKept {
			merged[key] = row
		}
	}
	return merged, conflictCount
}

func TestEveryEditOfManyHeadsIsMergedOrInConflict(t *testing.T) {
	base := modelTable{}
	for index := range 8 {
		base[fmt.Sprint(index)] = [2]string{"0", "0"}
	}
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		rule := []*Rule{newTableRule("id"), {Strategy: JSON}}[seed%2]
		heads := make([]modelTable, 2+random.IntN(5))
		for index := range heads {
			heads[index] = maps.Clone(base)
			for _, rowIndex := range random.Perm(len(base))[:random.IntN(4)] {
				key := fmt.Sprint(rowIndex)
				row := base[key]
				row[random.IntN(2)] = fmt.Sprint(1 + random.IntN(3))
				heads[index][key] = row
				if random.IntN(5) == 0 {
					delete(heads[index], key)
				}
			}
		}
		texts := mapSlice(heads, func(head modelTable) string { return head.encodeAs(rule.Strategy) })
		priorities := random.Perm(len(heads))
		ordered := mapSlice(priorities, func(index int) modelTable { return heads[index] })
		expected, conflictCount := mergeModels(base, ordered)
		slices.Reverse(priorities)

		outcome, err := mergeTexts(rule, base.encodeAs(rule.Strategy), texts, Resolution{})
		// All rows of the base are equal, so a head without the last one may have deleted another, and renumbered the rest.
		lacksLastRow := func(head modelTable) bool { return head["7"] == [2]string{} }
		if slices.ContainsFunc(heads, lacksLastRow) && strings.Contains(outcome.DescribeConflicts(), stableRowsAdvice) {
			rule.HasStableRows = true
			outcome, err = mergeTexts(rule, base.encodeAs(rule.Strategy), texts, Resolution{})
		}
		if err != nil || outcome.ConflictCount != conflictCount {
			t.Fatalf("seed %d: %q gives %s, %v; expected %d conflicts",
				seed, texts, formatOutcome(outcome), err, conflictCount)
		}
		if conflictCount > 0 {
			outcome, err = mergeTexts(rule, base.encodeAs(rule.Strategy), texts, Resolution{Preferred: priorities})
		}
		differences, compareErr := rule.Compare([]byte(expected.encodeAs(rule.Strategy)), outcome.Value)
		if err != nil || compareErr != nil || len(differences) > 0 {
			t.Fatalf("seed %d: %q gives %s, %v; expected %v", seed, texts, formatOutcome(outcome), err, expected)
		}
	}
}
