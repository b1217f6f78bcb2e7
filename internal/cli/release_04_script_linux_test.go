package cli

import "testing"

// The script is that of the manual of release 0.4, with other paths and no minimum age.
func TestUnattendedScriptCommitsAnIncompleteImport(t *testing.T) {
	t.Parallel()
	shell := newTestShell(t)
	const script = `set -e
cd lab
import_status=0
bkv import ../results --prefix lab/17/ --exclude '*.tmp' --min-age 0s || import_status=$?
case $import_status in
    0 | 9) ;;
    *) exit "$import_status" ;;
esac
staged_keys=$(bkv diff --name-only)
if [ -n "$staged_keys" ]; then
    bkv commit -m "Hourly results"
fi
exit "$import_status"
`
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
