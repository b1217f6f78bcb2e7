package cli

import (
	"bufio"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

func TestTerminalOutputIsEscaped(t *testing.T) {
	const key = "a\x1b[2J\n\u009b\u202eé"
	printKey := func(a *app) string {
		var output strings.Builder
		a.stdout = bufio.NewWriter(&output)
		if err := printList(a, iterateSlice([]bkv.Change{{Key: key, Kind: bkv.Added}}, nil), a.printChange); err != nil || a.stdout.Flush() != nil {
			t.Fatal("printList failed:", err)
		}
		return output.String()
	}
	if actual, expected := printKey(&app{}), "added    "+key+"\n"; actual != expected {
		t.Errorf("a pipe gets %q, expected %q", actual, expected)
	}
	if actual, expected := printKey(&app{stdoutIsTerminal: true}), `added    "a\x1b[2J\n\u009b\u202eé"`+"\n"; actual != expected {
		t.Errorf("a terminal gets %q, expected %q", actual, expected)
	}
	var decoded bkv.Change
	line := strings.TrimSuffix(printKey(&app{stdoutIsTerminal: true, json: true}), "\n")
	if err := json.Unmarshal([]byte(line), &decoded); err != nil || decoded.Key != key || strings.ContainsFunc(line, isUnsafe) {
		t.Errorf("a terminal gets the JSON %q (%v), expected the key without control characters", line, err)
	}
}

func TestFormatProgress(t *testing.T) {
	for totalBytes, expected := range map[int64]string{
		0:        "Pushing 10.0 MiB, 5.0 MiB/s",
		40 << 20: "Pushing [####            ]  25% of 40.0 MiB, 5.0 MiB/s, 6s left",
		1 << 20:  "Pushing [################] 100% of 1.0 MiB, 5.0 MiB/s, 0s left",
	} {
		if actual := formatProgress("Pushing", 10<<20, totalBytes, 2*time.Second); actual != expected {
			t.Errorf("formatProgress = %q, expected %q", actual, expected)
		}
	}
}

func TestGraphDrawsMerges(t *testing.T) {
	var drawer graphDrawer
	var actual string
	for _, names := range []string{"mab", "acde", "bd", "cr", "dr", "er", "r"} { // a commit, then its parents
		commit := bkv.Commit{Hash: bkv.Hash{names[0]}}
		for _, parent := range []byte(names[1:]) {
			commit.Parents = append(commit.Parents, bkv.Hash{parent})
		}
		actual += drawer.drawCommit(commit, names[:1]+"\n")
	}
	expected := []string{
		`* m`,
		`|\`,
		`* | a`,
		`|-|\-\`,
		`| * | | b`,
		`* | | | c`,
		`| |/  |`,
		`| *   | d`,
		`| |   * e`,
		`|/---/`,
		`* r`,
		``,
	}
	if !slices.Equal(strings.Split(actual, "\n"), expected) {
		t.Errorf("the graph is\n%s\nexpected\n%s", actual, strings.Join(expected, "\n"))
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	for commands := newRootCommand(&app{}, nil).Commands(); len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if !strings.Contains(commands[0].Example, commands[0].CommandPath()) {
			t.Errorf("the help of %q has no example of it", commands[0].CommandPath())
		}
	}
}

func TestEveryCommandIsConstructedWhenNamed(t *testing.T) {
	for _, command := range newRootCommand(&app{}, nil).Commands() {
		for _, name := range append([]string{command.Name()}, command.Aliases...) {
			args := []string{"-C", "status", name, "log"}
			if found, _, err := newRootCommand(&app{}, args).Find(args); err != nil || found.Name() != command.Name() {
				t.Errorf("%q selects %q (%v), expected %q", args, found.Name(), err, command.Name())
			}
		}
	}
}

func TestStatusPrintsALowerBoundAsOne(t *testing.T) {
	for oldestTime, expected := range map[int64]string{0: "At least 21 commits not known", 1: "21 commits not saved"} {
		var output strings.Builder
		a := &app{stdout: bufio.NewWriter(&output)}
		a.printSaveStatus(bkv.SaveStatus{Remote: "origin", UnsavedCommitCount: 21, OldestUnsavedAt: time.Unix(oldestTime, 0)})
		if err := a.stdout.Flush(); err != nil || !strings.HasPrefix(output.String(), expected) {
			t.Errorf("the output is %q (%v), expected the prefix %q", &output, err, expected)
		}
	}
}
