package cli

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestImportStagesOtherFilesBesideInvalidName(t *testing.T) {
	output := newTestShell(t).runScript(`bkv init -q; mkdir results; echo 1 > results/a.csv
echo 2 > "results/$(printf '25\260C.csv')"
bkv import results 2>&1; echo "exit $?"; bkv ls`)
	const expected = `bkv: warning: skipped "results/25\xb0C.csv": ` +
		`key "25\xb0C.csv" is not valid UTF-8; convert it to UTF-8
Imported 1 key: 1 added, 0 modified, 0 deleted; skipped 1 file
bkv: error: 1 of 2 files could not be imported; the others are staged
exit 9
a.csv
`
	if output != expected {
		t.Errorf("output:\n%s\nexpected:\n%s", output, expected)
	}
}

func TestImportKeepsKeysOfUnreadableEntries(t *testing.T) {
	shell := newTestShell(t)
	if os.Geteuid() == 0 {
		const dropCapabilities = "setpriv --inh-caps=-all --bounding-set=-dac_override,-dac_read_search"
		if err := exec.Command("sh", "-c", dropCapabilities+" true").Run(); err != nil {
			t.Skip("root can read every file, and setpriv cannot drop that capability:", err)
		}
		shell.environment = []string{"DROP_CAPABILITIES=" + dropCapabilities}
	}
	output := shell.runScript(`bkv init -q; mkdir -p results/lost+found
touch results/lost+found/x results/private results/old; bkv import -q results
rm results/old; touch results/new; chmod 0 results/lost+found results/private
$DROP_CAPABILITIES bkv import results --delete --json; bkv ls; chmod 700 results/lost+found`)
	for _, expected := range []string{
		`"added_count":1,"modified_count":0,"deleted_count":1,"skipped_count":2`,
		`{"path":"lost+found","cause":"unreadable","reason":"it cannot be read: permission denied"}`,
		`{"path":"private","cause":"unreadable"`,
		`"exit_code":9}` + "\nlost+found/x\nnew\nprivate\n",
	} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}
