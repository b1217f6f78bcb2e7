package rules

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
)

func newTableRule(keyColumns ...string) *Rule { return &Rule{Strategy: CSV, KeyColumns: keyColumns} }

func formatRange(format string, count int) string {
	var text []byte
	for index := range count {
		text = fmt.Appendf(text, format, index)
	}
	return string(text)
}

func encodeUTF16(text string) string {
	encoded, _ := markUTF16LE.encodeText(text)
	return string(encoded)
}

// mergeCase expects the merged text, or an error that contains what follows "conflict: ".
type mergeCase struct{ name, base, left, right, expected string }

func runMergeCases(t *testing.T, rule *Rule, cases []mergeCase) {
	t.Helper()
	for _, test := range cases {
		for _, sides := range [][2]string{{test.left, test.right}, {test.right, test.left}} {
			merged, err := rule.Merge([]byte(test.base), []byte(sides[0]), []byte(sides[1]))
			if reason, isConflict := strings.CutPrefix(test.expected, "conflict: "); isConflict {
				if err == nil || !strings.Contains(err.Error(), reason) {
					t.Errorf("%s: merged to %q, %v; expected %s", test.name, merged, err, test.expected)
				}
			} else if err != nil || string(merged) != test.expected {
				t.Errorf("%s: merged to %q, %v; expected %q", test.name, merged, err, test.expected)
			}
		}
	}
}

func TestMergeTables(t *testing.T) {
	const base = "id,a,b\n1,1.50,x\n2,007,y\n"
	const changed = "id,a,b\n1,1.50,x\n2,007,Y\n"
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"different rows", base, "id,a,b\n1,2.0,x\n2,007,y\n", changed, "id,a,b\n1,2.0,x\n2,007,Y\n"},
		{"one row", base, "id,a,b\n1,1.50,x\n2,8,y\n", changed, "id,a,b\n1,1.50,x\n2,8,Y\n"},
		{"same cell", base, "id,a,b\n1,1.50,x\n2,007,Z\n", changed, `conflict: row "2", column "b" was changed to both`},
		{"appended rows", base, base + "4,,\n", base + "3,,\n", base + "3,,\n4,,\n"},
		{"same new row", base, base + "3,c,d\n", changed + "3,c,d\n", changed + "3,c,d\n"},
		{"different new row", base, base + "3,c,d\n", base + "3,c,\n", "conflict: changed to both"},
		{"deleted row", base, "id,a,b\n2,007,y\n", changed, "id,a,b\n2,007,Y\n"},
		{"deleted and changed row", base, "id,a,b\n1,1.50,x\n", changed, "conflict: deleted on one side"},
		{"sorted rows", base, "id,a,b\n2,007,y\n1,1.50,x\n", changed, "id,a,b\n2,007,Y\n1,1.50,x\n"},
		{"new column and new row", base, "id,a,n,b\n1,1.50,p,x\n2,007,q,y\n", base + "3,c,d\n", "id,a,n,b\n1,1.50,p,x\n2,007,q,y\n3,c,,d\n"},
		{"new column in deleted row", base, "id,a,b,n\n1,1.50,x,p\n2,007,y,\n", "id,a,b\n2,007,y\n", "conflict: deleted on one side"},
		{"deleted column", base, "id,b\n1,x\n2,y\n", changed, "id,b\n1,x\n2,Y\n"},
		{"deleted and changed column", base, "id,a\n1,1.50\n2,007\n", changed, "conflict: deleted on one side"},
		{"swapped column names", base, "id,b,a\n1,1.50,x\n2,007,y\n", changed, "conflict: changed to both"},
		{"moved column", base, "b,id,a\nx,1,1.50\ny,2,007\n", changed, "b,id,a\nx,1,1.50\nY,2,007\n"},
		{"added on both sides", "", "id,a\n1,x\n", "id,b\n2,y\n", "id,a,b\n1,x,\n2,,y\n"},
		{"one side resaved", base, "\ufeffid;a;b\r\n1;\"p;q\";x\r\n2;007;y", changed + "3,u;v,w\n", "\ufeffid;a;b\r\n1;\"p;q\";x\r\n2;007;Y\r\n3;\"u;v\";w"},
		{"one side quoted", base, "\"id\",\"a\",\"b\"\n\"1\",\"1.50\",\"x\"\n\"2\",\"007\",\"y\"\n", changed, "\"id\",\"a\",\"b\"\n\"1\",\"1.50\",\"x\"\n\"2\",\"007\",Y\n"},
		{"one side UTF-16", base, encodeUTF16("id\ta\tb\r\n1\té\tx\r\n2\t007\ty\r\n"), changed, encodeUTF16("id\ta\tb\r\n1\té\tx\r\n2\t007\tY\r\n")},
		{"decimal commas", "id;a\n1;0,5\n2;0,5\n", "id;a\n1;1,5\n2;0,5\n", "id;a\n1;0,5\n2;2,5\n", "id;a\n1;1,5\n2;2,5\n"},
		{"one side with decimal commas", base, "id;a;b\n1;1,50;x\n2;007;y\n", changed, "id;a;b\n1;1,50;x\n2;007;Y\n"},
		{"mixed encodings", "id,a\n1,é\n", "id,a\n1,\xe9\n", "id,a\n1,é\n2,è\n", "conflict: character encodings"},
		{"Windows-1252", "id,a\n1,\xe9\n", "id,a\n0,\xe8\n1,\xe9\n", "id,a\n1,\xe9\n2,b\n", "id,a\n0,\xe8\n1,\xe9\n2,b\n"},
		{"quoted line break", "id,a\n1,\"p\n\"\"q\"\"\"\n", "id,a\n1,\"p\n\"\"q\"\"\"\n2,b\n", "id,a\n0,c\n1,\"p\n\"\"q\"\"\"\n", "id,a\n0,c\n1,\"p\n\"\"q\"\"\"\n2,b\n"},
		{"title and blank rows", "Gains\n\nID,a\n1,x\n,\n2,y\n\n", "Gains\n\nID,a\n1,X\n,\n2,y\n\n", "Gains 2\n\nID,a\n1,x\n,\n2,Y\n\n", "Gains 2\n\nID,a\n1,X\n,\n2,Y\n\n"},
		{"two titles", "T\n" + base, "U\n" + base, "V\n" + base, "conflict: above the header"},
		{"short row", "id,a,b\n1\n2,y\n", "id,a,b\n1\n2,Y\n", "id,a,b\n1\n2,y,z\n", "id,a,b\n1\n2,Y,z\n"},
		{"long row", base, base + "3,1,5,z\n", changed, "conflict: line 4: the row has 4 cells"},
		{"duplicate key", base, base + "1,c,d\n", changed, `conflict: duplicate row key "1"`},
		{"missing key column", base, "name,a,b\n", changed, "conflict: no header has the key columns"},
		{"ambiguous delimiter", base, "id,a;id\n", changed, "conflict: set delimiter"},
		{"unterminated quote", base, base + "3,\"c,d\n", changed, "conflict: line 4: a quoted cell has no closing quote"},
		{"too many cells", base, "id" + strings.Repeat(",", 90_000) + "\n", "id\n" + formatRange("%d\n", 1000), "conflict: the limit of a rule"},
		{"too many rows", base, "id\n" + formatRange("%d\n", maxElementCount+1), changed, "conflict: more than 500000 rows"},
		{"binary", base, "PK\x03\x04\x00", changed, "conflict: not text"},
	})
	runMergeCases(t, newTableRule("site", "id"), []mergeCase{
		{"composite key", "site,id,v\nn,1,0\ns,1,0\n", "site,id,v\nn,1,a\ns,1,0\n", "site,id,v\nn,1,0\ns,1,b\n", "site,id,v\nn,1,a\ns,1,b\n"},
	})
	runMergeCases(t, &Rule{Strategy: TSV, Delimiter: '\t', KeyColumns: []string{"1"}, IsHeaderless: true}, []mergeCase{
		{"no header", "1\ta\n2\tb\n", "1\tA\n2\tb\n", "1\ta\n2\tB,C\n", "1\tA\n2\tB,C\n"},
	})
}

func TestMergeJSON(t *testing.T) {
	const base = "{\n  \"a\": 1.50,\n  \"n\": {\"x\": 1e3, \"y\": [1, 2]}\n}\n"
	edit := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(base) }
	runMergeCases(t, &Rule{Strategy: JSON}, []mergeCase{
		{"nested fields", base, edit("1e3", "5"), edit("[1, 2]", "[]"), edit("1e3", "5", "[1, 2]", "[]")},
		{"same field", base, edit("1e3", "5"), edit("1e3", "6"), `conflict: field "/n/x" was changed to both 5 and 6`},
		{"arrays are atomic", base, edit("[1,", "[0,"), edit("2]", "3]"), `conflict: "/n/y"`},
		{"added fields", base, edit("]}", "]},\n  \"p\": 1"), edit("]}", "]},\n  \"q\": 2"), edit("]}", "]},\n  \"p\": 1,\n  \"q\": 2")},
		{"deleted field", base, "{\n  \"a\": 1.50\n}\n", edit("1.50", "2"), "{\n  \"a\": 2\n}\n"},
		{"deleted and changed field", base, `{"a": 1.50}`, edit("1e3", "5"), "conflict: deleted on one side"},
		{"deleted and reformatted field", base, "{\n  \"a\": 1.50\n}\n", edit("[1, 2]", "[1,2]"), "{\n  \"a\": 1.50\n}\n"},
		{"one side compacted", base, `{"a":1.50,"n":{"x":1e3,"y":[1,2]}}`, edit("[1, 2]", "[3]"), `{"a":1.50,"n":{"x":1e3,"y":[3]}}`},
		{"large integers", `{"a":9007199254740992}`, `{"a":9007199254740993}`, `{"a":1}`, "conflict: changed to both"},
		{"null is a value", `{"a":1}`, `{"a":null}`, `{}`, "conflict: deleted on one side"},
		{"added on both sides", "", `{"a":1}`, `{"b":2}`, `{"a":1,"b":2}`},
		{"byte order mark", `{"a":1}`, "\ufeff" + `{"a":2}`, `{"a":1,"b":2}`, "\ufeff" + `{"a":2,"b":2}`},
		{"duplicate name", `{}`, `{"a":1,"a":2}`, `{"b":1}`, "conflict: duplicate"},
		{"two documents", `{}`, "{}\n{}", `{"b":1}`, "conflict: text follows"},
		{"empty side", `{}`, "", `{"b":1}`, "conflict: as JSON: unexpected EOF"},
		{"too many members", `{}`, "{" + formatRange(`"%d":0,`, maxElementCount) + `"a":0}`, `{"b":1}`, "conflict: more than 500000 members"},
		{"deep nesting", `{}`, strings.Repeat(`{"a":`, 1e5), `{"b":1}`, "conflict: nested more than"},
	})
}

func TestPreferredHeadSettlesOnlyDisputedFields(t *testing.T) {
	readHead := func(index int) ([]byte, []byte, error) {
		return []byte(`{"a":0,"b":0,"c":0}`), []byte([]string{`{"a":1,"b":0}`, `{"a":2,"b":2,"c":2}`}[index]), nil
	}
	outcome, err := (&Rule{Strategy: JSON}).MergeHeads(2, readHead, Resolution{Preferred: []int{0}})
	if expected := `{"a":1,"b":2}`; err != nil || string(outcome.Value) != expected {
		t.Errorf("merged to %s, %v; expected %s", outcome.Value, err, expected)
	}
}

func TestMergeLines(t *testing.T) {
	runMergeCases(t, newLogRule(""), []mergeCase{
		{"appended", "a\n", "a\nc\nd\n", "a\nb\n", "a\nb\nc\nd\n"},
		{"deleted", "a\nb\n", "b\n", "a\nb\nc\n", "b\nc\n"},
		{"same line added", "a\n", "a\nb\n", "a\nb\nc\n", "a\nb\nc\n"},
		{"too many lines", "", "a\n", strings.Repeat("\n", maxElementCount+1), "conflict: more than 500000 lines"},
		{"repeated lines", "a\na\n", "a\na\na\n", "b\na\na\n", "b\na\na\na\n"},
		{"no final newline", "a", "a\nb", "a\nc", "a\nb\nc"},
		{"one side CRLF", "a\n", "a\r\nb\r\n", "a\nc\n", "a\r\nc\r\nb\r\n"},
		{"added on both sides", "", "a\n", "b\n", "a\nb\n"},
	})
}

// grid holds the cells of a table by row key.
type grid map[string][3]string

// hasContendedMove reports whether side moved one or all values from the row source of g to the row target, and
// other changed one of those rows.
func (g grid) hasContendedMove(side, other grid, source, target string) bool {
	isChanged := func(key string) bool {
		baseRow, inBase := g[key]
		otherRow, inOther := other[key]
		return inBase && (!inOther || otherRow != baseRow)
	}
	isMoved := side[target] == g[source] && side[source] != g[source] && g[target] != g[source]
	for column, value := range g[source] {
		isMoved = isMoved ||
			value != "" && side[target][column] == value && side[source][column] != value && g[target][column] != value
	}
	return isMoved && (isChanged(source) || isChanged(target))
}

// hasEqualRow reports whether one of sides has the values of the row key under another key.
func (g grid) hasEqualRow(key string, sides ...grid) bool {
	for _, side := range sides {
		for otherKey, row := range side {
			if otherKey != key && row == g[key] {
				return true
			}
		}
	}
	return false
}

// TestRandomTablesMatchModel merges tables that encoding/csv wrote, and compares them cell by cell.
func TestRandomTablesMatchModel(t *testing.T) {
	suspectedRows := regexp.MustCompile(`renumbered rows \(row "(\d)" as "(\d)"\)`)
	tiedRow := regexp.MustCompile(`renumbered rows, and the other changed or deleted row "(\d)"`)
	texts := []string{"", "x", "a,b", "a;b", "q\"q", "l\nl", " s ", "é"}
	cleanCount := 0
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		edit := func(rows grid, count int) grid {
			rows = maps.Clone(rows)
			for range count {
				key := fmt.Sprint(random.IntN(8))
				row := rows[key]
				row[random.IntN(3)] = texts[random.IntN(len(texts))]
				if rows[key] = row; random.IntN(6) == 0 {
					delete(rows, key)
				}
			}
			return rows
		}
		encode := func(rows grid) []byte {
			var buffer bytes.Buffer
			writer, order, keys := csv.NewWriter(&buffer), random.Perm(4), slices.Sorted(maps.Keys(rows))
			writer.Comma = rune(",,;\t"[random.IntN(4)])
			random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
			records := [][]string{{"a", "b", "c", "id"}}
			for _, key := range keys {
				records = append(records, []string{rows[key][0], rows[key][1], rows[key][2], key})
			}
			for _, record := range records {
				_ = writer.Write([]string{record[order[0]], record[order[1]], record[order[2]], record[order[3]]})
			}
			writer.Flush()
			return buffer.Bytes()
		}
		base := edit(grid{}, 10)
		left, right, expected, isClean := edit(base, 3), edit(base, 3), grid{}, true
		for index := range 8 {
			key := fmt.Sprint(index)
			baseRow, inBase := base[key]
			leftRow, inLeft := left[key]
			rightRow, inRight := right[key]
			switch {
			case inBase && (!inLeft || !inRight):
				isClean = isClean && (!inLeft || leftRow == baseRow) && (!inRight || rightRow == baseRow)
			case !inBase && inLeft:
				expected[key], isClean = leftRow, isClean && (!inRight || leftRow == rightRow)
			case inRight:
				for column := range 3 {
					if inBase && leftRow[column] != baseRow[column] {
						isClean = isClean && (rightRow[column] == baseRow[column] || rightRow[column] == leftRow[column])
						rightRow[column] = leftRow[column]
					}
				}
				expected[key] = rightRow
			}
		}
		merged, err := newTableRule("id").Merge(encode(base), encode(left), encode(right))
		// After a deletion, a row that equals another may have been renumbered, unless the rule declares stable rows.
		hasDeletion := min(len(left), len(right)) < len(base)
		if row := tiedRow.FindStringSubmatch(fmt.Sprint(err)); row != nil && hasDeletion && base.hasEqualRow(row[1], left, right) {
			merged, err = (&Rule{Strategy: CSV, KeyColumns: []string{"id"}, HasStableRows: true}).Merge(encode(base), encode(left), encode(right))
		}
		// With so few distinct texts, a row often gets the value that another lost.
		if rows := suspectedRows.FindStringSubmatch(fmt.Sprint(err)); rows != nil && isClean {
			isClean = !base.hasContendedMove(left, right, rows[1], rows[2]) && !base.hasContendedMove(right, left, rows[1], rows[2])
		}
		if (err == nil) != isClean {
			t.Fatalf("seed %d: %q, %q and %q: error %v, expected a clean merge: %v",
				seed, base, left, right, err, isClean)
		} else if err != nil {
			continue
		}
		cleanCount++
		reader := csv.NewReader(bytes.NewReader(merged))
		reader.Comma = rune(merged[bytes.IndexAny(merged, ",;\t")])
		records, err := reader.ReadAll()
		if err != nil {
			t.Fatalf("seed %d: %q: %v", seed, merged, err)
		}
		actual := grid{}
		for _, record := range records[1:] {
			getCell := func(name string) string { return record[slices.Index(records[0], name)] }
			actual[getCell("id")] = [3]string{getCell("a"), getCell("b"), getCell("c")}
		}
		if !maps.Equal(actual, expected) || len(records) != 1+len(expected) {
			t.Fatalf("seed %d: merged to %q, expected %q", seed, actual, expected)
		}
	}
	if cleanCount < 1000 {
		t.Errorf("only %d merges were clean", cleanCount)
	}
}

func TestCompare(t *testing.T) {
	for _, test := range []struct{ key, oldText, newText, expected string }{
		{"t.csv", "id,v\n1,a\n2,b\n", "id;v\r\n2;b\r\n1;\"c\"\r\n", `[{"row":["1"],"column":"v","old":"a","new":"c"}]`},
		{"t.tsv", "id\n1\n", "id\n", `[{"row":["1"],"column":"id","old":"1","new":null}]`},
		{"d.JSON", `{"a/b":{"c":1.0},"e":[1, 2]}`, `{"e":[1,2],"a/b":{"c":1}}`, `[{"field":"/a~1b/c","old":"1.0","new":"1"}]`},
		{"n.log", "a\nb\n", "b\nc\n", `[{"old":"a","new":null},{"old":null,"new":"c"}]`},
	} {
		differences, err := Set{{Pattern: "*.log", Strategy: Union}}.FindForComparison(test.key).Compare([]byte(test.oldText), []byte(test.newText))
		if actual, _ := json.Marshal(differences); err != nil || string(actual) != test.expected {
			t.Errorf("%s: differences = %s, %v; expected %s", test.key, actual, err, test.expected)
		}
	}
}

func TestParse(t *testing.T) {
	text := "[[rule]]\r\npattern = 'raw/*'\r\nmerge = 'conflict'\r\n[[rule]]\r\npattern = '*.tsv'\r\nmerge = 'tsv'\r\nheader = false\r\nkey = [2, 1]\r\n"
	for _, encoded := range []string{text, "\ufeff" + text, encodeUTF16(text)} {
		set, err := Parse([]byte(encoded))
		if err != nil || set.Find("raw/a.tsv") != nil || set.Find("a.csv") != nil {
			t.Fatalf("Parse = %v, %v", set, err)
		}
		if rule := set.Find("lab/1/a.tsv"); rule.Delimiter != '\t' || !rule.IsHeaderless || !slices.Equal(rule.KeyColumns, []string{"2", "1"}) {
			t.Errorf("rule = %+v", rule)
		}
	}
	const start = "[[rule]]\npattern = '*'\n"
	for text, expected := range map[string]string{
		"[[rule]\n":                                                    "line 1",
		"[[rules]]\npattern = '*'":                                     `unknown setting "rules"`,
		start + "merg = 'csv'":                                         `rule 1: unknown setting "merg"`,
		"[[rule]]\nmerge = 'json'":                                     "pattern is missing",
		start + "merge = 'settings'":                                   "needs a separator",
		start + "merge = 'log'\nseparator = '='":                       "needs a separator",
		start + "merge = 'log'\nrecord_start = '['":                    "missing closing ]",
		start + "merge = 'union'\nrecord_start = 'a'":                  "only to log, set and settings",
		start + "merge = 'csv'\nrows = 'position'\nstable_rows = true": "with a key",
		start + "merge = 'csv'\nkey = 1\nheader = 'no'":                "expected true or false",
		start + "merge = 1":                                            "expected a string",
		start + "merge = 'json'\nMerge = 'log'":                        "merge is set twice",
		start + "merge = 'ours'":                                       "expected conflict, json",
		start + "merge = 'csv'":                                        "key must name",
		start + "merge = 'csv'\nkey = []":                              "key must name",
		start + "merge = 'csv'\nkey = 0":                               "numbered from 1",
		start + "merge = 'csv'\nkey = [1, 'a']":                        "mixes column names",
		start + "merge = 'csv'\nkey = 1\nrows = 'position'":            "does not apply",
		start + "merge = 'csv'\nrows = 'index'":                        "expected key or position",
		start + "merge = 'json'\ncompare = 'float'":                    "expected text or numeric",
		start + "merge = 'union'\ncompare = 'numeric'":                 "only to csv, tsv and json",
		start + "merge = 'json'\nkey = 'id'":                           "only to csv and tsv",
		start + "merge = 'csv'\nkey = 'id'\ndelimiter = '\\t'":         "one ASCII character",
		"a = " + strings.Repeat("[", 500_000):                          "invalid rules",
		strings.Repeat("#", MaxFileSize+1):                             "larger than",
	} {
		if _, err := Parse([]byte(text)); !errors.Is(err, failure.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%.60q) = %v, expected %q", text, err, expected)
		}
	}
}

func TestEverySettingChangesTheDigest(t *testing.T) {
	settingsByDigest := map[[32]byte]string{}
	for _, settings := range []string{
		"key='1'", "key=1", "key=''", "rows='position'", "key=1\ncompare='numeric'", "key=1\ndelimiter='whitespace'", "key=1\nstable_rows=true",
	} {
		digest := Set{*mustParseRule(t, "merge='csv'", settings)}.ComputeDigest()
		if other, isTaken := settingsByDigest[digest]; isTaken {
			t.Errorf("%q and %q have the same digest", other, settings)
		}
		settingsByDigest[digest] = settings
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("[[rule]]\npattern = '*'\nmerge = 'csv'\nkey = ['a']"))
	f.Add([]byte("rule = [{pattern = '*', merge = 'settings', separator = '=', record_start = '^a'}, {x = nan}]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Parse(data); err != nil && !errors.Is(err, failure.ErrInvalid) {
			t.Errorf("unclassified error: %v", err)
		}
		set, _ := ParseStored(data)
		for index := range set {
			if rule := set[index:].Find(set[index].Pattern); rule != nil { // a valid rule must not panic
				_, _ = rule.Merge([]byte("a=1\n"), data, []byte("a=1\nb=2\n"))
			}
		}
	})
}

// FuzzMerge checks that a merge with an unchanged side keeps the content of the other.
func FuzzMerge(f *testing.F) {
	f.Add([]byte("id,a\n1,x\n"), []byte("T\nid;a\r\n1;\"y\"\r\n\r\n2"), []byte("a,id\nz,3\n"))
	f.Add([]byte("[a]\nx=1\n\n"), []byte("# c\r\n[a]\r\nx=2\r\n\r\n[b]"), []byte("[a]\ny=1\nx=1\n"))
	f.Add([]byte(`{"a":{"b":1}}`), []byte(`{"a":{"b":2} , "c":[]}`), []byte(` {"d":null}`))
	f.Fuzz(func(t *testing.T, base, left, right []byte) {
		for _, rule := range []*Rule{newTableRule("id"), {Strategy: JSON}, {Strategy: Union}, newLogRule(""), newLogRule("^[a-z]*$"), {Strategy: RecordSet}, newSettingsRule("=")} {
			if merged, err := rule.Merge(base, left, right); err == nil && rule.Strategy == JSON {
				if text, _, _ := decodeText(merged); !json.Valid([]byte(maskNonFinite(text))) {
					t.Errorf("merged to invalid JSON %q", merged)
				}
			}
			if merged, err := rule.Merge(base, base, left); err == nil {
				// Only a declared text may be reordered.
				differences, err := rule.Compare(left, merged)
				if !rule.HasSameContent(left, merged) || rule.Strategy == Union && (err != nil || len(differences) > 0) {
					t.Errorf("%s: merged to %q", rule.Strategy, merged)
				}
			}
		}
	})
}
