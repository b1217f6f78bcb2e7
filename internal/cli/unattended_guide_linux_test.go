package cli

import (
	"regexp"
	"strings"
	"testing"
)

func TestUnattendedScriptCommitsAnIncompleteImport(t *testing.T) {
	shell := newTestShell(t)
	block := regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(shell.readPage("docs/unattended.md"))[1]
	script := strings.NewReplacer("/var/lib/bkv/", "", "/data/", "../", "30s", "0s").Replace(block)
	shell.runScript("bkv init lab")
	for _, step := range []struct{ change, expected string }{
		{"mkdir results; echo 1 > results/a", "0\nlab/17/a\n"},
		{"true", "0\nlab/17/a\n"},
		{`echo 2 | tee results/b > "results/$(printf '\260')"`, "9\nlab/17/a\nlab/17/b\n"},
		{"rm -r results", "2\nlab/17/a\nlab/17/b\n"},
	} {
		actual := shell.runScript(step.change + "\n(" + script + ") >&2; echo $?; bkv -C lab ls --at HEAD")
		if actual != step.expected {
			t.Errorf("after %q, the exit code and the keys are %q, expected %q", step.change, actual, step.expected)
		}
	}
}
