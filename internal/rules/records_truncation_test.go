package rules

import (
	"strings"
	"testing"
)

func TestTwoSpellingsOfAHeadingConflict(t *testing.T) {
	const base = "[a]\ng=1\n"
	for _, heading := range []string{"[C]", "[c] ; new detector", "[c]#new", "[ c ]", `["c"]`} {
		runMergeCases(t, newSettingsRule("="), []mergeCase{
			{"added as " + heading, base, base + "[c]\nx=1\n", base + heading + "\nx=2\n", "conflict: one side added the section"},
			{"deleted, and respelled as " + heading, base + "[c]\nx=1\n", base, base + heading + "\nx=1\n", "conflict: the other deleted"},
			{"only respelled as " + heading, base + "[c]\n", "[a]\ng=2\n[c]\n", base + heading + "\n", "[a]\ng=2\n" + heading + "\n"},
		})
	}
	for _, headings := range [][2]string{{"[ch #1]\n", "[ch #2]\n"}, {"[+5V]\n", "[-5V]\n"}, {"## Run #1\n", "## Run #2\n"}} {
		expectAppendsMerge(t, newSettingsRule("="), base, headings[0], headings[1])
	}
	expectConflict(t, newSettingsRule("="), "a=1\ngain=1\n", "a=1\n", "a=1\nGain=2\n")
}

func TestMergeKeepsEachContinuationLine(t *testing.T) {
	runMergeCases(t, newSettingsRule("="), []mergeCase{
		{"two continuations", "b=2\n", "b=2 \\\nd=4\n", "b=2 \\\ne=5\n", "conflict: backslash"},
		{"insertion after a new backslash", "b=2\nz=1\n", "b=2 \\\nz=1\n", "b=2\ne=5\nz=1\n", "conflict: backslash"},
		{"Windows path", "a=1\npath=C:\\\nz=1\n", "a=2\npath=C:\\\nz=1\n", "a=1\npath=C:\\\nz=2\n", "a=2\npath=C:\\\nz=2\n"},
	})
}

// Only a truncation between two lines is undetectable (KB7).
func TestTextThatIsTruncatedInsideALineConflicts(t *testing.T) {
	const head, tail = "[a]\ng=1\n", "z=100\n# offset\n[b]\nz=10\ny=55"
	for _, rule := range []*Rule{newSettingsRule("="), newLogRule(""), {Strategy: RecordSet}} {
		for _, end := range []string{"\n", ""} {
			for length := 1; length < len(tail); length++ {
				if !strings.Contains(tail[length-1:length+1], "\n") {
					expectConflict(t, rule, head+tail+end, head+tail[:length], "[a]\ng=2\n"+tail+end)
				}
			}
		}
	}
	runMergeCases(t, newSettingsRule("="), []mergeCase{
		{"truncated edit", "g=1\nz=100\n", "g=1\nz=2", "g=2\nz=100\n", "conflict: seems truncated"},
		{"truncated before a line break", "g=1\nz=1\ny=1\n", "g=1\nz=1", "g=2\nz=1\ny=1\n", "conflict: seems truncated"},
		{"never terminated", "g=1\nz=100", "g=1\nz=2", "g=2\nz=100", "g=2\nz=2"},
		{"terminated", "g=1\nz=100\n", "g=1\nz=1\n", "g=2\nz=100\n", "g=2\nz=1\n"},
	})
}

func TestPartialRecordIsNotKeptBesideItsCompleteForm(t *testing.T) {
	for _, strategy := range []Strategy{Log, RecordSet} {
		runMergeCases(t, &Rule{Strategy: strategy}, []mergeCase{
			{"partial line", "a\n", "a\ngain=0.9", "a\ngain=0.97\nok\n", "conflict: seems truncated"},
			{"equal to an earlier line", "gain=0.9\n", "gain=0.9\ngain=0.9", "gain=0.9\ngain=0.97\n", "conflict: seems truncated"},
			{"complete line", "a\n", "a\ngain=0.9\n", "a\ngain=0.97\n", "a\ngain=0.9\ngain=0.97\n"},
			{"line of the base is completed", "a\ngain=0.9", "z\na\ngain=0.9", "a\ngain=0.97\n", "z\na\ngain=0.97\n"},
		})
		runMergeCases(t, &Rule{Strategy: strategy, RecordStart: "^Run"}, []mergeCase{
			{"partial line", "Run 1\n", "Run 1\nRun 2\ngain=0.9", "Run 1\nRun 2\ngain=0.97\n", "conflict: seems truncated"},
			{"missing lines", "Run 1\n", "Run 1\nRun 2\n", "Run 1\nRun 2\ngain=0.97\n", "conflict: continues it"},
		})
	}
}

func TestMergeRemovesNoLineBreakOfAnAddedLine(t *testing.T) {
	for _, rule := range []*Rule{newSettingsRule("="), newLogRule(""), {Strategy: RecordSet}} {
		runMergeCases(t, rule, []mergeCase{
			{"terminated line is last", "a=1\n", "a=1\ngain=0.", "a=1\nok=1\n", "a=1\ngain=0.\nok=1\n"},
			{"unterminated line is last", "a=1\n", "a=1\nok=0.", "a=1\ngain=1\n", "a=1\ngain=1\nok=0."},
			{"one line", "a=1\n", "a=1\nb=1", "a=1\nb=1\n", "a=1\nb=1\n"},
		})
	}
	expectConflict(t, &Rule{Strategy: Union}, "a\n", "a\nb", "a\nb\nc\n")
}
