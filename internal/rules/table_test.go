package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func mustParseRule(t *testing.T, settings ...string) *Rule {
	t.Helper()
	set, err := Parse([]byte("[[rule]]\npattern='*'\n" + strings.Join(settings, "\n")))
	if err != nil {
		t.Fatal(err)
	}
	return &set[0]
}

func TestMergeTablesFromSpreadsheets(t *testing.T) {
	const gains = "id,gain,offset\n1,1.00,0.10\n2,1.00,0.10\n"
	const padded = "id,v\n007,2\n008,3\n009,4\n"
	const days = "id,v\n2026-03-01,1\n2026-03-02,2\n2026-01-03,3\n"
	const americanDays = "id,v\n3/1/2026,9\n3/2/2026,2\n1/3/2026,3\n"
	const dated = "id,day,v\n1,2026-03-01,1\n2,2026-03-02,2\n"
	const germanDated = "id,day,v\n1,01.03.2026,5\n2,02.03.2026,2\n"
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"decimal comma and new row", gains, "id;gain;offset\n1;1,02;0,1\n2;1;0,1\n", gains + "3,1.125,0.25\n",
			"conflict: different decimal separators"},
		{"decimal comma and edit", "id\tv\tw\n1\t0.5\t1\n", "id\tv\tw\n1\t0,5\t1\n", "id\tv\tw\n1\t0.5\t1.5\n",
			"conflict: different decimal separators"},
		{"first fractions", "id;v\n1;1\n2;2\n", "id;v\n1;1,5\n2;2\n", "id;v\n1;1\n2;2.5\n",
			"conflict: different decimal separators"},
		{"only whole numbers remain", "id,v\n1,1.00\n", "id;v\n1;1\n", "id,v\n1,1.00\n2,1.125\n",
			"conflict: different decimal separators"},
		{"list in a cell", "id,v,to\n1,0.5,1\n", "id,v,to\n1,0.5,\"1,2\"\n", "id,v,to\n1,0.7,1\n",
			"id,v,to\n1,0.7,\"1,2\"\n"},
		{"stripped zeros and deletion", padded, "id,v\n7,5\n8,3\n9,4\n", "id,v\n007,2\n009,4\n",
			`conflict: row "008" as "8"`},
		{"stripped zeros and edit", padded, "id,v\n9,4\n8,3\n7,5\n", "id,v\n007,2\n008,6\n009,4\n",
			"conflict: rewritten the row keys"},
		{"stripped zeros and new row", padded, "id,v\n7,2\n8,3\n9,4\n", padded + "010,1\n",
			"conflict: rewritten the row keys"},
		{"stripped zeros twice", padded, "id,v\n7,5\n8,3\n9,4\n", "id,v\n7,2\n8,6\n9,4\n", "conflict: renamed or renumbered rows"},
		{"one new row in two spellings", "id,v\n1,1\n", "id,v\n1.0,1\n2.0,2\n", "id,v\n1,1\n2,2\n",
			"conflict: rewritten the row keys"},
		{"rounded keys and deletion", "id,v\n123456789012,1\n123456789013,2\n",
			"id,v\n1.23457E+11,1\n1.23457E+11,2\n", "id,v\n123456789012,1\n", "conflict: renamed or renumbered rows"},
		{"name read as a date", "id,v\nSEPT2,1\nTP53,2\n", "id,v\n2-Sep,1\nTP53,2\n", "id,v\nTP53,2\n",
			"conflict: renamed or renumbered rows"},
		{"date keys and edit", days, americanDays, strings.Replace(days, ",3", ",7", 1),
			`conflict: renamed to "1/3/2026"`},
		{"date keys and deletion", days, americanDays, "id,v\n2026-03-02,2\n2026-01-03,3\n",
			"conflict: renamed or renumbered rows"},
		{"date keys and new row", days, americanDays, days + "2026-03-04,4\n", "conflict: rewritten the row keys"},
		{"time keys and edit", "id,v\n2026-03-01 13:00:00,1\n", "id,v\n3/1/26 1:00 PM,1\n",
			"id,v\n2026-03-01 13:00:00,2\n", "conflict: rewritten the row keys"},
		{"dates and edit", dated, germanDated, strings.Replace(dated, "02,2", "02,7", 1),
			"id,day,v\n1,01.03.2026,5\n2,02.03.2026,7\n"},
		{"dates and new row", dated, germanDated, dated + "3,2026-03-04,4\n", "conflict: rewrote the dates"},
		{"dates and deletion", dated, germanDated, "id,day,v\n1,2026-03-01,1\n", "conflict: rewrote the date"},
		{"day and month exchanged", "id,d\n1,13/01/2026\n2,14/01/2026\n", "id,d\n1,1/13/2026\n2,1/14/2026\n",
			"id,d\n1,13/01/2026\n2,14/01/2026\n3,02/03/2026\n", "conflict: exchanged day and month"},
		{"one date corrected", "id,d\n1,02/01/2026\n", "id,d\n1,01/02/2026\n", "id,d\n1,02/01/2026\n2,03/02/2026\n",
			"id,d\n1,01/02/2026\n2,03/02/2026\n"},
		{"day and month exchanged in keys", "id,v\n1/3/26,1\n2/3/26,2\n", "id,v\n3/1/26,1\n3/2/26,2\n",
			"id,v\n1/3/26,1\n2/3/26,2\n4/3/26,4\n", "conflict: exchanged day and month"},
		{"date keys that become each other", "id,v,w\n1/2/26,1,a\n2/1/26,2,a\n", "id,v,w\n2/1/26,1,a\n1/2/26,2,a\n",
			"id,v,w\n1/2/26,1,X\n2/1/26,2,a\n", "conflict: renamed or renumbered rows"},
		{"respelled number", gains, strings.ReplaceAll(gains, "1.00", "1.0"), strings.Replace(gains, "1.00", "2", 1),
			`conflict: compare = "numeric"`},
	})
}

func TestMergeNumerically(t *testing.T) {
	const base = "id,v\n01,1.00\n02,0.50\n03,1000\n"
	const rewritten = "id,v\n1,1.0\n2,0.7\n3,1e+03\n"
	runMergeCases(t, mustParseRule(t, "merge='csv'", "key='id'", "compare='numeric'"), []mergeCase{
		{"edit", base, rewritten, "id,v\n01,1.15\n02,0.50\n03,1000\n", "id,v\n1,1.15\n2,0.7\n3,1e+03\n"},
		{"deletion", base, rewritten, "id,v\n02,0.50\n", "id,v\n2,0.7\n"},
		{"same edit", "id,v\n1,1\n", "id,v\n1,2.0\n", "id,v\n1,2.00\n", "id,v\n1,2.0\n"},
		{"different edits", base, rewritten, "id,v\n01,1.00\n02,0.6\n03,1000\n", "conflict: changed to both"},
		{"one new key", "id,v\n1,1\n", "id,v\n1,1\n3.0,7\n", "id,v\n1,1\n3,8\n", "conflict: two spellings"},
		{"beyond float64", "id,v\n1,9007199254740992\n", "id,v\n1,9007199254740993\n", "id,v\n1,5\n",
			"conflict: changed to both"},
		{"decimal comma", "id;v\n1;1,50\n", "id;v\n1;1,5\n", "id;v\n1;2,5\n", "id;v\n1;2,5\n"},
		{"thousands separator", "id;v\n1;1\n", "id;v\n1;1,000\n", "id;v\n1;2\n", "conflict: changed to both"},
	})
	runMergeCases(t, mustParseRule(t, "merge='json'", "compare='numeric'"), []mergeCase{
		{"array", `{"a":[1.00],"b":1}`, `{"a":[1.0],"b":2}`, `{"a":[3],"b":1}`, `{"a":[3],"b":2}`},
		{"string", `{"a":1}`, `{"a":"1"}`, `{"a":2}`, "conflict: changed to both"},
	})
}

func TestMergeRenames(t *testing.T) {
	const sites = "id,v\nnrth,14\nsouth,99\n"
	const base = "id,t\n1,2\n2,3\n"
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"key renamed twice", sites, "id,v\nnorth,14\nsouth,99\n", "id,v\nNorth,14\nsouth,99\n",
			`conflict: row "nrth" as "North"`},
		{"key renamed twice and edited", sites, "id,v\nnorth,15\nsouth,99\n", "id,v\nN,14\nsouth,99\n",
			"conflict: renamed or renumbered rows"},
		{"key renamed twice and moved", sites, "id,v\nsouth,99\nnorth,14\n", "id,v\nN,14\nsouth,99\n",
			"conflict: renamed or renumbered rows"},
		{"key replaced twice and moved", sites, "id,v\nsouth,99\nzone 1,14\n", "id,v\nN,14\nsouth,99\n",
			"conflict: renamed or renumbered rows"},
		{"key renamed alike", sites, "id,v\nnorth,14\nsouth,99\n", "id,v\nnorth,14\nsouth,1\n",
			"id,v\nnorth,14\nsouth,1\n"},
		{"key renamed and row edited", sites, "id,v\nnorth,14\nsouth,99\n", "id,v\nnrth,15\nsouth,99\n",
			`conflict: renamed to "north"`},
		{"row replaced twice", base, "id,t\n1,2\n5,7\n", "id,t\n1,2\n6,8\n", "id,t\n1,2\n5,7\n6,8\n"},
		{"rolling window", "id,t\n1,0\n2,0\n", "id,t\n2,0\n3,0\n", "id,t\n2,0\n", "id,t\n2,0\n3,0\n"},
		{"column renamed twice", base, "id,temp\n1,5\n2,3\n", "id,T_C\n1,2\n2,6\n",
			`conflict: renamed column "t" to "T_C"`},
		{"column converted twice", base, "id,K\n1,275\n2,276\n", "id,F\n1,36\n2,37\n", `conflict: renamed column "t"`},
		{"column renamed alike", base, "id,temp\n1,5\n2,3\n", "id,temp\n1,2\n2,6\n", "conflict: changed to both"},
		{"column renamed and edited", base, "id,temp\n1,2\n2,3\n", "id,t\n1,2\n2,6\n3,7\n", `conflict: or renamed to "temp"`},
		{"column renamed and moved", base, "temp,id\n2,1\n3,2\n", "id,t\n1,2\n2,6\n", `conflict: column "t" was deleted`},
		{"column renamed and row deleted", base, "id,temp\n1,2\n2,3\n", "id,t\n1,2\n", `conflict: row "2" was deleted`},
		{"column renamed and deleted", base, "id,temp\n1,2\n2,3\n", "id\n1\n2\n", `conflict: renamed column "t" to "temp"`},
		{"column converted and edited", "id,mV\n1,0\n2,0\n3,5\n", "id,V\n1,0\n2,0\n3,0.005\n", "id,mV\n1,7\n2,0\n3,5\n",
			`conflict: column "mV" was deleted on one side or renamed to "V"`},
		{"key column in another case", base, "ID,t\n1,2\n2,3\n", base + "3,4\n", "ID,t\n1,2\n2,3\n3,4\n"},
	})
}

func TestMergeTableLayouts(t *testing.T) {
	const units = "id,I,Unit,U,Unit\n1,0.1,A,5,V\n"
	const titled = "# operator A\n# site N\n# revision 1\nid,v\n1,1\n"
	edit := func(text string, pairs ...string) string { return strings.NewReplacer(pairs...).Replace(text) }
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"title with the key", "id,A,\nid,gain,offset\n1,1,0\n", "id,A,\nid,offset,gain\n1,0,1\n",
			"id,A,\nid,gain,offset\n1,1,0\n2,9,5\n", "id,A,\nid,offset,gain\n1,0,1\n2,5,9\n"},
		{"wide title with the key", "id,A,B,C\nby,me\nid,g,o\n1,1,0\n", "id,A,B,C\nby,me\nid,o,g\n1,0,1\n",
			"id,A,B,C\nby,me\nid,g,o\n1,1,0\n2,9,5\n", "id,A,B,C\nby,me\nid,o,g\n1,0,1\n2,5,9\n"},
		{"cell with the key", "id,v\n1,id\n", "id,v\n0,a\n1,id\n", "v,id\nid,1\n", "v,id\na,0\nid,1\n"},
		{"repeated header", "id,v\n1,1\nid,v\n2,2\n", "id,v\n1,5\nid,v\n2,2\n", "id,v\n1,1\nid,v\n2,6\n",
			"id,v\n1,5\nid,v\n2,6\n"},
		{"repeated columns moved", units, "id,U,Unit,I,Unit\n1,5,V,0.1,A\n", units + "2,3,mA,4,kV\n",
			"conflict: rearranged the columns"},
		{"repeated column deleted", units, "id,U,Unit\n1,5,V\n", edit(units, ",V", ",kV"), "conflict: rearranged the columns"},
		{"repeated column inserted", units, "id,R,Unit,I,Unit,U,Unit\n1,50,Ohm,0.1,A,5,V\n", edit(units, ",A", ",mA"),
			"conflict: rearranged the columns"},
		{"title lines", titled, edit(titled, "A", "B"), edit(titled, "revision 1", "revision 2", "N", "S"),
			edit(titled, "A", "B", "revision 1", "revision 2", "N", "S")},
		{"padded title lines", "Run 1\nby A\nid,v\n1,1\n", "Run 1,\nby A,\nid,v\n1,5\n", "Run 2\nby A\nid,v\n1,1\n",
			"Run 2\nby A,\nid,v\n1,5\n"},
		{"one title line", titled, edit(titled, "N", "E"), edit(titled, "N", "S"), "conflict: line 2 above the header"},
		{"too many title lines", titled, formatRange("# %d\n", maxPreambleLineCount) + titled, titled + "2,2\n",
			"conflict: at most 10000 title lines"},
		{"short row", "id,a,b,Comment\n1,1,1\n", "id,a,b,Comment\n1,2,1\n", "id,a,b,Comment\n1,1,3\n",
			"id,a,b,Comment\n1,2,3\n"},
		{"trailing delimiters", "id,a,b\n1,1,1,,\n", "id,a,b\n1,2,1,,\n", "id,a,b\n1,1,3,,\n", "id,a,b\n1,2,3,,\n"},
		{"header completed", "id,a\n1,2,3\n", "id,a,b\n1,2,3\n", "id,a\n1,2,3\n4,5,6\n", "conflict: do not identify the columns"},
		{"padding", "id,a\n1,2\n", "id, a\n1, 2\n", "id,a\n1,3\n", "id, a\n1,3\n"},
		{"UTF-16 without a mark", "", encodeUTF16("id\n1\n")[2:], encodeUTF16("id\n2\n")[2:], "conflict: UTF-16"},
	})
	runMergeCases(t, mustParseRule(t, "merge='csv'", "key=1", "header=false"), []mergeCase{
		{"column appended", "1,a\n2,b\n", "1,a,x\n2,b,y\n", "1,a\n2,B\n", "1,a,x\n2,B,y\n"},
		{"column inserted", "1,a\n2,b\n", "1,x,a\n2,y,b\n", "1,a\n2,b\n3,c\n", "conflict: renumbers"},
		{"columns exchanged", "1,a,x\n2,b,y\n", "1,x,a\n2,y,b\n", "1,a,x\n2,b,y\n3,c,z\n", "conflict: renumbers"},
	})
	runMergeCases(t, mustParseRule(t, "merge='csv'", "key=1"), []mergeCase{
		{"key column renamed", ",v\n0,a\n", "Unnamed: 0,v\n0,a\n", ",v\n0,a\n1,b\n", "Unnamed: 0,v\n0,a\n1,b\n"},
		{"key column moved", "id,v\n1,5\n", "v,id\n5,1\n", "id,v\n1,6\n", "conflict: moved or deleted key column 1"},
	})
	runMergeCases(t, mustParseRule(t, "merge='csv'", "key='id'", "delimiter='whitespace'"), []mergeCase{
		{"right-aligned", "id   a   b\n 1   2   3\n", "id   a   b\n 1 200   3\n", "id   a   b\n 1   2  30\n",
			"id   a   b\n 1 200  30\n"},
		{"left-aligned", "id a   b\n1  2   3\n", "id a   b\n1  200 3\n", "id a   b\n1  2   30\n",
			"id a   b\n1  200 30\n"},
		{"emptied cell", "id a b c\n1  0 0 0\n", "id a b c\n1    0 0\n", "id a b c\n1  0 7 0\n",
			`conflict: emptied or filled a cell of row "1"`},
		{"filled last cell", "id a b\n1  0\n", "id a b\n1  0 5\n", "id a b\n1  7\n", "id a b\n1  7 5\n"},
		{"empty cell", "id b\n1 3\n", "id a b\n1 2 3\n", "id b\n1 3\n2 4\n", "conflict: would be empty"},
	})
}

func TestMergeRowsWithoutUniqueKeys(t *testing.T) {
	const clock = "id,v,w\n01:30,1,a\n01:30,2,b\n02:00,3,c\n"
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"first deleted, second edited", clock, "id,v,w\n01:30,2,b\n02:00,3,c\n", strings.Replace(clock, "b", "B", 1),
			"id,v,w\n01:30,2,B\n02:00,3,c\n"},
		{"second edited twice", clock, strings.Replace(clock, "b", "X", 1), strings.Replace(clock, "b", "Y", 1),
			`conflict: row "01:30", occurrence 2, column "w"`},
		{"each deleted once", clock, "id,v,w\n01:30,2,b\n02:00,3,c\n", "id,v,w\n01:30,1,a\n02:00,3,c\n",
			"id,v,w\n02:00,3,c\n"},
		{"clock repeats", "id,v\n01:30,1\n", "id,v\n01:30,1\n01:30,2\n", "id,v\n01:30,5\n", "id,v\n01:30,5\n01:30,2\n"},
	})
	const samples = "a,b\n1,5\n2,6\n3,7\n"
	runMergeCases(t, mustParseRule(t, "merge='csv'", "rows='position'"), []mergeCase{
		{"one row", samples, "a,b\n1,5\n9,6\n3,7\n", "a,b\n1,5\n2,8.5\n3,7\n", "a,b\n1,5\n9,8.5\n3,7\n"},
		{"one cell", samples, "a,b\n1,5\n9,6\n3,7\n", "a,b\n1,5\n8,6\n3,7\n", `conflict: row "2", column "a"`},
		{"insertion", samples, "a,b\n0,0\n1,5\n2,6\n3,7\n", "a,b\n1,5\n2,6\n3,9\n", "a,b\n0,0\n1,5\n2,6\n3,9\n"},
		{"deletion", samples, "a,b\n2,6\n3,7\n", "a,b\n1,5\n2,6\n3,9\n", "a,b\n2,6\n3,9\n"},
		{"deletion beside an edit", samples, "a,b\n2,0\n3,7\n", "a,b\n1,5\n4,6\n3,7\n", "conflict: no unique key"},
		{"equal rows", "a\n0\n0\n0\n", "a\n1\n0\n0\n", "a\n0\n0\n1\n", "a\n1\n0\n1\n"},
		{"two appends", samples, samples + "4,8\n", samples + "4,9\n", `conflict: row "4", column "b"`},
		{"shifted and rescaled", samples, "a,b\n2,60\n3,70\n4,80\n", "a,b\n0,5\n2,6\n3,7\n", "conflict: no unique key"},
	})
}

func TestMergeRowsWhoseKeysChangeMeaning(t *testing.T) {
	const indexed = ",name,v\n0,a,1\n1,b,1\n2,c,1\n"
	const reindexed = ",name,v\n0,b,1\n1,c,1\n"
	runMergeCases(t, mustParseRule(t, "merge='csv'", "key=''"), []mergeCase{
		{"index reset and edit", indexed, reindexed, ",name,v\n0,a,1\n1,b,9\n2,c,1\n", `conflict: row "1" as "0"`},
		{"index reset and new row", indexed, reindexed, indexed + "3,d,1\n", reindexed + "3,d,1\n"},
	})
	const numbered = "id,name,v\n1,a,0\n2,b,0\n3,c,0\n"
	const sections = "id,v\n1,1\n\nid,v\n1,3\n"
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"renumbered after an insertion", numbered, "id,name,v\n1,new,0\n2,a,0\n3,b,0\n4,c,0\n",
			"id,name,v\n1,a,0\n2,b,9\n3,c,0\n", "conflict: renamed or renumbered rows"},
		{"two values exchanged", numbered, "id,name,v\n1,b,0\n2,a,0\n3,c,0\n", "id,name,v\n1,a,9\n2,b,0\n3,c,0\n",
			"conflict: renamed or renumbered rows"},
		{"three values rotated", numbered, "id,name,v\n1,b,0\n2,c,0\n3,a,0\n", "id,name,v\n1,a,9\n2,b,0\n3,c,0\n",
			"conflict: renamed or renumbered rows"},
		{"one key in two sections", sections, "id,v\n1,1\n2,0\n\nid,v\n1,3\n", sections + "2,0\n",
			"conflict: different repetitions of the header"},
		{"one key in one section", sections, sections + "2,0\n3,0\n", sections + "2,0\n",
			"conflict: different repetitions of the header"},
		{"two keys in one section", sections, sections + "3,0\n", sections + "2,0\n", sections + "2,0\n3,0\n"},
	})
}

// Among many new samples, some have the values of expired ones by chance.
func TestMergeDistinguishesReplacedRowsFromRenamedRows(t *testing.T) {
	for _, rowCount := range []int{200, 3 * sampleLineCount} {
		for _, keyFormat := range []string{"%d", "run-%d"} {
			formatRows := func(firstKey int, seed uint64) (rows []string) {
				random := rand.New(rand.NewPCG(seed, 0))
				for index := range rowCount {
					rows = append(rows, fmt.Sprintf(keyFormat+",%d\n", firstKey+index, random.IntN(2*rowCount)))
				}
				return rows
			}
			formatTable := func(rows ...[]string) string { return "id,v\n" + strings.Join(slices.Concat(rows...), "") }
			base, left, right := formatRows(10_000, 1), formatRows(20_000, 2), formatRows(30_000, 3)
			runMergeCases(t, newTableRule("id"), []mergeCase{
				{"replaced", formatTable(base), formatTable(left), formatTable(right), formatTable(left, right)},
				{"renamed", formatTable(base), formatTable(formatRows(20_000, 1)), formatTable(base[:99], base[100:]),
					"conflict: renamed or renumbered rows"},
			})
		}
	}
}

func TestTableThatIsCutAfterAnEditedCellConflicts(t *testing.T) {
	runMergeCases(t, newTableRule("id"), []mergeCase{
		{"complete format", "id,v\n0,0.25\n1,0.25\n2,0.35\n3,0.45\n", "id,v\n0,0.25\n1,0.55", "id,v\n0,0.15\n1,0.25\n2,0.35\n3,0.45\n",
			"conflict: truncated"},
	})
}
