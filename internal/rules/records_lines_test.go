package rules

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestLogKeepsEveryEdit(t *testing.T) {
	runMergeCases(t, newLogRule(""), []mergeCase{
		{"list with a common item", "a\n", "a\nb\nm\nx\n", "a\nc\nm\ny\n", `conflict: both sides added "m"`},
		{"same repeated line", "ok\na\nb\n", "ok\na\nok\nb\n", "ok\na\nok\nb\nc\n", "ok\na\nok\nb\nc\n"},
		{"adjacent edits", "[a]\non=0\n[b]\n", "[a]\non=1\n[b]\n", "[a]\non=0\n[c]\n", "[a]\non=1\n[c]\n"},
		{"equal adjacent edits", "0\n0\n", "1\n0\n", "0\n1\n", `conflict: both sides added "1"`},
		{"edit in a reformatted block", "one\ntwo\nsix\n", "one \ntwo \nsix \nten\n", "one\n2\nsix\n",
			`conflict: the record "two"`},
		{"edit before an append", "step 1: a\n", "step 1: b\n", "step 1: a\nstep 2\n", "step 1: b\nstep 2\n"},
		{"line edited twice", "a\nv=0\nz\n", "a\nv=1\nz\n", "a\nv=2\nz\n", `conflict: the record "v=0"`},
		{"deleted copies", "x\na\nx\nb\nx\n", "a\nx\nb\nx\n", "x\na\nx\nb\n", "conflict: one of several records"},
		{"sorted and deleted", "d\nc\nb\na\n", "a\nb\nc\nd\n", "d\na\ne\n", "conflict: the other moved it"},
		{"sorted twice", "c\nb\na\n", "a\nb\nc\nd\n", "a\nb\nc\ne\n", "a\nb\nc\nd\ne\n"},
		{"sorted with the same addition", "b\na\nc\ne\nf\n", "a\nb\nc\nd\ne\nf\n", "b\na\nc\ne\nf\nd\n",
			`conflict: both sides added "d"`},
		{"appends to a log that merges have ordered differently", "a\nb\n", "b\na\nc\n", "a\nb\nd\n", "b\na\nc\nd\n"},
		{"two moves", "a\nb\nc\nd\ne\nf\n", "b\na\nc\nd\ne\nf\n", "a\nb\nc\nd\nf\ne\n", "a\nb\nc\nd\nf\ne\n"},
		{"overlapping deletions", "a\nb\nc\nd\n", "a\nd\n", "a\nb\n", "a\n"},
		{"same edit before two appends", "step 1: a\n", "step 1: b\nx\n", "step 1: b\ny\n", `conflict: both sides added "step 1: b"`},
		{"sorted and edited twice", "z=1\ngain=1\na=1\n", "a=1\ngain=2\nz=1\n", "z=1\ngain=3\na=1\n",
			`conflict: the record "gain=1"`},
		{"legacy bytes", "25\xb0C\n", "20\xb0C\n25\xb0C\n", "25\xb0C\n5\xb5m\n", "20\xb0C\n25\xb0C\n5\xb5m\n"},
	})
	runMergeCases(t, newLogRule(`^(p\d|--|[a-c]:|@|id=|sensor)`), []mergeCase{
		{"records at both ends", "p2\nok\np3\nbad\n", "p1\nok\np2\nok\np3\nbad\n", "p2\nok\np3\nbad\np4\nok\n",
			"p1\nok\np2\nok\np3\nbad\np4\nok\n"},
		{"records with one ending", "p1\nok\n", "p1\nok\np2\nok\n", "p1\nok\np3\nok\n", "p1\nok\np2\nok\np3\nok\n"},
		{"records with one start", "--\na\n", "--\na\n--\nb\n", "--\na\n--\nc\n", "--\na\n--\nb\n--\nc\n"},
		{"records with a new ending", "p0\nok\np1\nok\n", "p0\nok\np1\nok\np2\nbad\n", "p0\nok\np1\nok\np3\nbad\n",
			"p0\nok\np1\nok\np2\nbad\np3\nbad\n"},
		{"indented records", "a:\n", "a:\nb:\n  on: 1\n", "a:\nc:\n  on: 1\n", "a:\nb:\n  on: 1\nc:\n  on: 1\n"},
		{"first FASTQ records", "", "@r1\nGG\n+\nII\n", "@r2\nTT\n+\nFF\n", "@r1\nGG\n+\nII\n@r2\nTT\n+\nFF\n"},
		{"same record", "p1\nok\n", "p1\nok\np2\nok\n", "p1\nok\np2\nok\np3\nok\n", "p1\nok\np2\nok\np3\nok\n"},
		{"moved record with a common new field", "id=1\nid=2\n", "id=2\nid=1\nbad\n", "id=1\nid=2\nbad\n", "id=2\nbad\nid=1\nbad\n"},
		{"record moved and edited", "p1\ngood\np2\nbad\n", "p2\nbad\np1\ngood\n", "p1\ngood\np9\nbad\n", "conflict: the other moved it"},
		{"first records with a common field", "logbook\n", "logbook\nsensor: A\nresult: FAIL\n",
			"logbook\nsensor: B\nresult: FAIL\n", "logbook\nsensor: A\nresult: FAIL\nsensor: B\nresult: FAIL\n"},
	})
	runMergeCases(t, newSettingsRule("="), []mergeCase{
		{"repeated setting", "[a]\non=0\n[b]\non=0\n[c]\non=0\n",
			"[a]\non=1\n[b]\non=0\n[c]\non=0\n", "[a]\non=0\n[b]\non=0\n[c]\non=1\n",
			"[a]\non=1\n[b]\non=0\n[c]\non=1\n"},
		{"sections with a new setting", "[a]\n", "[a]\n[b]\non=1\ny=2\n", "[a]\n[c]\non=1\ny=3\n",
			"[a]\n[b]\non=1\ny=2\n[c]\non=1\ny=3\n"},
		{"one line at two positions", "[a]\n[b]\n", "[a]\non=1\n[b]\n", "[a]\n[b]\non=1\n", "[a]\non=1\n[b]\non=1\n"},
		{"edit in a deleted section", "[a]\nx=0\n[b]\nx=5\n[c]\nx=7\n", "[a]\nx=0\n[c]\nx=7\n",
			"[a]\nx=0\n[b]\nx=6\n[c]\nx=7\n", `conflict: the setting "x"`},
		{"insertion in a deleted section", "[a]\n[b]\nx=5\n", "[a]\n", "[a]\n[b]\nw=1\nx=5\n", "conflict: deleted the section"},
		{"insertion after a deleted section", "[a]\n[b]\nx=5\n", "[a]\n", "[a]\n[b]\nx=5\ny=1\n", "conflict: deleted the section"},
		{"insertion after a deleted heading", "[a]\n[b]\n", "[a]\n", "[a]\n[b]\ny=1\n", "conflict: deleted the section"},
		{"section after a deleted section", "[a]\n[b]\nx=5\n", "[a]\n", "[a]\n[b]\nx=5\n[c]\n", "[a]\n[c]\n"},
	})
}

func joinLines(lines []string) []byte { return []byte(strings.Join(lines, "\n") + "\n") }

// TestLogMatchesGit compares the merges of distinct lines in which git finds no conflict.
func TestLogMatchesGit(t *testing.T) {
	visitGitMerges(t, func(*rand.Rand) func(int, bool) []string {
		lineCount := 0
		return func(count int, _ bool) (lines []string) {
			for ; count > 0; count, lineCount = count-1, lineCount+1 {
				lines = append(lines, fmt.Sprint(lineCount))
			}
			return lines
		}
	}, func(texts versions[[]string], merged, expected []string, err error) bool {
		return err != nil && mayRecordsConflict(texts) || slices.Equal(merged, expected)
	})
}

// Repeated lines have no identity, so a log may conflict, or order them otherwise. It must not lose or double one.
func TestLogKeepsTheRepeatedLinesOfGit(t *testing.T) {
	cleanCount := 0
	visitGitMerges(t, func(random *rand.Rand) func(int, bool) []string {
		distinctCount := 3 + random.IntN(12)
		return func(count int, isBase bool) []string {
			if isBase {
				return generateLines(random, count, distinctCount)
			}
			return generateLines(random, count, distinctCount+3)
		}
	}, func(_ versions[[]string], merged, expected []string, err error) bool {
		if err == nil {
			cleanCount++
		}
		return err != nil || slices.Equal(slices.Sorted(slices.Values(merged)), slices.Sorted(slices.Values(expected)))
	})
	if cleanCount < 91 {
		t.Errorf("only %d merges were clean", cleanCount)
	}
}

// visitGitMerges requires isAccepted for the merge under Log of each generated text in which git finds no conflict.
func visitGitMerges(
	t *testing.T, newGenerator func(*rand.Rand) func(count int, isBase bool) []string,
	isAccepted func(texts versions[[]string], merged, expected []string, err error) bool,
) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	directory, cleanCount := t.TempDir(), 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		generateNewLines := newGenerator(random)
		lines := versions[[]string]{generateNewLines(10+random.IntN(40), true)}
		for _, side := range sideIndexes {
			lines[side] = slices.Clone(lines[baseIndex])
			for range 1 + random.IntN(3) {
				start := random.IntN(len(lines[side]) + 1)
				end := min(len(lines[side]), start+random.IntN(3))
				lines[side] = slices.Replace(lines[side], start, end, generateNewLines(random.IntN(3), false)...)
			}
		}
		texts := mapVersions(lines, joinLines)
		for index, name := range []string{"base", "left", "right"} {
			if err := os.WriteFile(filepath.Join(directory, name), texts[index], 0o600); err != nil {
				t.Fatal(err)
			}
		}
		expected, err := exec.Command("git", "-C", directory, "merge-file", "-p", "left", "base", "right").Output()
		if err != nil {
			continue
		}
		cleanCount++
		merged, err := newLogRule("").Merge(texts[baseIndex], texts[leftIndex], texts[rightIndex])
		if !isAccepted(lines, strings.Split(string(merged), "\n"), strings.Split(string(expected), "\n"), err) {
			t.Errorf("seed %d: %q merged to %q, %v; expected %q", seed, texts, merged, err, expected)
		}
	}
	if cleanCount < 200 {
		t.Errorf("git merged only %d cases", cleanCount)
	}
}

// TestLogKeepsEditsOfRandomSections edits sections whose lines repeat, so that edits are often adjacent.
func TestLogKeepsEditsOfRandomSections(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var lines versions[[]string]
		var expected []string
		hasEqualEdit, hasOwnEdit := false, false
		for section := range 2 + random.IntN(6) {
			original := generateLines(random, random.IntN(3), 3)
			edited := slices.Clone(original)
			index := random.IntN(len(edited) + 1)
			end := min(len(edited), index+random.IntN(2))
			edited = slices.Replace(edited, index, end, []string{"on", "off"}[random.IntN(3):]...)
			editors := 1 + random.IntN(3) // a bit for each side
			hasEqualEdit = hasEqualEdit || editors == 3 && !slices.Equal(edited, original)
			hasOwnEdit = hasOwnEdit || editors != 3 && !slices.Equal(edited, original)
			for index := range lines {
				body := original
				if editors&index != 0 {
					body = edited
				}
				lines[index] = slices.Concat(lines[index], []string{fmt.Sprint("section ", section)}, body)
			}
			expected = slices.Concat(expected, []string{fmt.Sprint("section ", section)}, edited)
		}
		texts := mapVersions(lines, joinLines)
		merged, err := (&Rule{Strategy: Log, RecordStart: "^section"}).Merge(texts[baseIndex], texts[leftIndex], texts[rightIndex])
		if err != nil && hasEqualEdit && hasOwnEdit {
			continue // among other edits, a log cannot tell an equal edit from two different ones
		}
		if err != nil || !slices.Equal(merged, joinLines(expected)) {
			t.Fatalf("seed %d: %q merged to %q, %v; expected %q", seed, texts, merged, err, joinLines(expected))
		}
	}
}

func TestLogKeepsAppendedRecordsWhole(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		generateRecords := func(lab, count int) (text string) {
			for index := range count {
				text += fmt.Sprintf("sensor: %d-%d\ngain: %d\nresult: %d\n", lab, index, random.IntN(3), random.IntN(2))
			}
			return text
		}
		base := generateRecords(0, random.IntN(3))
		left, right := generateRecords(1, 1+random.IntN(3)), generateRecords(2, 1+random.IntN(3))
		merged, err := mergeSymmetrically(t, &Rule{Strategy: Log, RecordStart: "^sensor"}, base, base+left, base+right)
		if err != nil || merged != base+left+right {
			t.Fatalf("seed %d: merged to %q, %v; expected %q", seed, merged, err, base+left+right)
		}
	}
}
