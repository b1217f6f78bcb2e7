package rules

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
)

// goldenGenerator writes tables and JSON whose edits never conflict: a side changes only the elements whose index has
// its parity. Changing what it generates invalidates the digests below.
type goldenGenerator struct {
	*rand.Rand
	elementCount int
}

func (g goldenGenerator) isDrawn(side, odds int) bool { return side != baseIndex && g.IntN(odds) == 0 }

// generateRows returns the rows of a version, each with a key and three cells.
func (g goldenGenerator) generateRows(side int) [][]string {
	var rows [][]string
	for index := range g.elementCount {
		row := []string{fmt.Sprint(index), fmt.Sprintf("%d.50", index), fmt.Sprintf(`"p,%d"`, index), "0"}
		isOwner := index%2 == side%2
		if isOwner && g.isDrawn(side, 3) {
			row[1+g.IntN(3)] = fmt.Sprintf("%d.25", g.IntN(1000))
		}
		if index == 0 && side != baseIndex {
			row = []string{"0", "0.50", `"p,0"`, "0"}
			row[side] = fmt.Sprint(g.IntN(1000))
		}
		if index == 0 || !isOwner || !g.isDrawn(side, 6) {
			rows = append(rows, row)
		}
		if g.isDrawn(side, 6) {
			rows = append(rows, []string{fmt.Sprint(100*side + index), "7.125", `"new"`, "1"})
		}
	}
	if g.isDrawn(side, 5) {
		g.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	}
	return rows
}

func (g goldenGenerator) joinLines(side int, lines []string) string {
	terminator, mark := "\n", ""
	if g.isDrawn(side, 4) {
		terminator = "\r\n"
	}
	if g.isDrawn(side, 6) {
		mark = "\ufeff"
	}
	if !g.isDrawn(side, 6) {
		lines = append(lines, "")
	}
	return mark + strings.Join(lines, terminator)
}

func (g goldenGenerator) generateTable(side int) string {
	delimiter, swapsColumns, quotesKeys := ",", g.isDrawn(side, 5), g.isDrawn(side, 5)
	if g.isDrawn(side, 4) {
		delimiter = []string{";", "\t"}[g.IntN(2)]
	}
	lines := []string{"# gains", ""}
	if side == leftIndex && g.isDrawn(side, 3) {
		lines[0] = "# new gains"
	}
	for _, row := range slices.Insert(g.generateRows(side), 0, []string{"id", "a", "b", "c"}) {
		if quotesKeys {
			row[0] = `"` + row[0] + `"`
		}
		if swapsColumns {
			row[0], row[side] = row[side], row[0]
		}
		lines = append(lines, strings.Join(row, delimiter))
		if g.isDrawn(side, 20) {
			lines = append(lines, strings.Repeat(delimiter, 3))
		}
	}
	return g.joinLines(side, lines)
}

func (g goldenGenerator) generateHeaderless(side int) string {
	var lines []string
	for _, row := range g.generateRows(side) {
		lines = append(lines, strings.Join(row, " "))
	}
	return g.joinLines(side, lines)
}

func (g goldenGenerator) generateJSON(side int) string {
	format := "\n  \"%s\": {\"a\": %s, \"b\": [%s], \"c\": %s}"
	if g.isDrawn(side, 4) {
		format = `"%s":{"a":%s,"b":[%s],"c":%s}`
	}
	var members []string
	for _, row := range g.generateRows(side) {
		members = append(members, fmt.Sprintf(format, row[0], row[1], row[2], row[3]))
	}
	return g.joinLines(side, []string{"{" + strings.Join(members, ","), "}"})
}

func (g goldenGenerator) generateList(side int) string {
	var lines []string
	for index := range g.elementCount {
		lines = append(lines, fmt.Sprint("section ", index))
		if !g.isDrawn(side, 4) {
			lines = append(lines, fmt.Sprint("line ", index))
		}
		if g.isDrawn(side, 4) {
			lines = append(lines, fmt.Sprint("added ", index, g.IntN(3)))
		}
	}
	if side == leftIndex && g.isDrawn(side, 4) {
		slices.Sort(lines)
	}
	return g.joinLines(side, lines)
}

func (g goldenGenerator) generateSettings(side int) string {
	var lines []string
	for _, row := range g.generateRows(side) {
		lines = append(lines, "", "section "+row[0], "a="+row[1], "b="+row[2], "c="+row[3])
	}
	return g.joinLines(side, lines)
}

// mergeWithFinalLineBreaks terminates the last line of each text, as the conflict for a truncated table advises, and
// returns their merge without its final line break.
func mergeWithFinalLineBreaks(rule *Rule, texts versions[[]byte]) ([]byte, error) {
	texts = mapVersions(texts, func(text []byte) []byte {
		_, terminator, _ := cutLine(string(text))
		return append(bytes.TrimRight(text, "\r\n"), terminator...)
	})
	merged, err := rule.Merge(texts[baseIndex], texts[leftIndex], texts[rightIndex])
	return bytes.TrimRight(merged, "\r\n"), err
}

// TestReleasedMergesKeepTheirBytes pins what commit hashes depend on. The first release computed the digests of tables
// and JSON, except that each table in which it dropped or doubled a blank row counts as empty. So does a text that conflicts.
func TestReleasedMergesKeepTheirBytes(t *testing.T) {
	const maxTruncationCount, expectedBlankRowCount = 142, 28
	truncationCount, blankRowCount := 0, 0
	for _, test := range []struct {
		settings string
		generate func(goldenGenerator, int) string
		expected string
	}{
		{"merge='csv'\nkey='id'", goldenGenerator.generateTable, "139f1ee93cbe3f3a"},
		{"merge='csv'\nkey=1\nheader=false\ndelimiter=' '", goldenGenerator.generateHeaderless, "ae2ad05e962d7b84"},
		{"merge='json'", goldenGenerator.generateJSON, "365b5cad3e1e46b7"},
		{"merge='log'", goldenGenerator.generateList, "79c0c9ee40be6136"},
		{"merge='set'", goldenGenerator.generateList, "7119f087e4a6a605"},
		{"merge='settings'\nseparator='='\nrecord_start='^section'", goldenGenerator.generateSettings, "3fbe8b4486fe40d3"},
	} {
		set, err := Parse([]byte("[[rule]]\npattern='*'\n" + test.settings))
		if err != nil {
			t.Fatal(err)
		}
		digest := sha256.New()
		fmt.Fprintf(digest, "%x", set.ComputeDigest())
		for seed := range uint64(1000) {
			generator := goldenGenerator{rand.New(rand.NewPCG(seed, 0)), 2 + int(seed%9)}
			var texts versions[[]byte]
			for index := range texts {
				texts[index] = []byte(test.generate(generator, index))
			}
			merged, err := set[0].Merge(texts[baseIndex], texts[leftIndex], texts[rightIndex])
			if err != nil && strings.Contains(err.Error(), "truncated") && !set[0].IsText() {
				truncationCount++
				merged, err = mergeWithFinalLineBreaks(&set[0], texts)
			}
			if err != nil && strings.Contains(err.Error(), "blank row") {
				blankRowCount++
			} else if err != nil && !set[0].IsText() {
				t.Fatalf("%q, seed %d: %q: %v", test.settings, seed, texts, err)
			}
			fmt.Fprintf(digest, "%q", merged)
		}
		if actual := fmt.Sprintf("%.8x", digest.Sum(nil)); actual != test.expected {
			t.Errorf("%q: digest = %s, expected %s", test.settings, actual, test.expected)
		}
	}
	if blankRowCount != expectedBlankRowCount {
		t.Errorf("%d tables conflict on a blank row, expected %d", blankRowCount, expectedBlankRowCount)
	}
	if truncationCount > maxTruncationCount {
		t.Errorf("%d tables needed a final line break, expected at most %d", truncationCount, maxTruncationCount)
	}
}

// generateUndeclaredText returns the versions of a list in which each side often only appends, or only changes the format.
func generateUndeclaredText(seed uint64) (texts versions[[]byte]) {
	generator := goldenGenerator{rand.New(rand.NewPCG(seed, 1)), 2 + int(seed%9)}
	pool := []string{"a", "b", "", "[s]", "x = 1", "x = 2", "  y: 1", "---", "10%\r50%", "run 1"}
	lines, baseCount := make([]string, 9), generator.IntN(5)
	for index := range lines {
		lines[index] = pool[generator.IntN(len(pool))]
	}
	for side := range texts {
		version := slices.Clone(lines[:baseCount+min(side, 1)*generator.IntN(5)])
		if generator.isDrawn(side, 4) && len(version) > 0 {
			version[generator.IntN(len(version))] = pool[generator.IntN(len(pool))]
		}
		if texts[side] = []byte(generator.joinLines(side, version)); seed%10 == 0 {
			texts[side] = []byte(generator.generateList(side))
		}
	}
	return texts
}

// Release 0.4 wrote testdata/union-0.4.txt. For each seed, it has the CRC-32 of the merge, or "-" for a conflict.
func TestUndeclaredTextKeepsTheBytesOfRelease04OrConflicts(t *testing.T) {
	data, err := os.ReadFile("testdata/union-0.4.txt")
	if err != nil {
		t.Fatal(err)
	}
	cleanCount := 0
	for seed, expected := range strings.Fields(string(data)) {
		texts := generateUndeclaredText(uint64(seed))
		if merged, err := (&Rule{Strategy: Union}).Merge(texts[baseIndex], texts[leftIndex], texts[rightIndex]); err == nil {
			if cleanCount++; expected != "-" && fmt.Sprintf("%08x", crc32.ChecksumIEEE(merged)) != expected {
				t.Errorf("seed %d: %q merged to %q, and in release 0.4 to %s", seed, texts, merged, expected)
			}
		}
	}
	if cleanCount < 1000 {
		t.Errorf("only %d merges were clean", cleanCount)
	}
}
