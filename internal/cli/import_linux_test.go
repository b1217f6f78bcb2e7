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

// newUnprivilegedShell returns a shell in which file permissions apply to each command that starts with $DROP_CAPABILITIES.
func newUnprivilegedShell(t *testing.T) *testShell {
	shell := newTestShell(t)
	if os.Geteuid() == 0 {
		const dropCapabilities = "setpriv --inh-caps=-all --bounding-set=-dac_override,-dac_read_search"
		if err := exec.Command("sh", "-c", dropCapabilities+" true").Run(); err != nil {
			t.Skip("root can read every file, and setpriv cannot drop that capability:", err)
		}
		shell.environment = []string{"DROP_CAPABILITIES=" + dropCapabilities}
	}
	return shell
}

func TestImportKeepsKeysOfUnreadableEntries(t *testing.T) {
	output := newUnprivilegedShell(t).runScript(`bkv init -q; mkdir -p results/lost+found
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

func TestUnwritableSubdirectoryEndsNoExport(t *testing.T) {
	t.Parallel()
	output := newUnprivilegedShell(t).runScript(`bkv init -q
put_all() { for key in a/x locked/x z/x; do bkv put $key $1; done; bkv commit -q -m values; }
bkv put locked/old 1; bkv put z/old 1; put_all 1; bkv export -q out
bkv rm locked/old; bkv rm z/old; bkv put locked/new/x 2; put_all 2; chmod 555 out/locked
$DROP_CAPABILITIES bkv export out --delete --json; cat out/*/x; echo; ls -A out out/z
chmod 755 out/locked; bkv export -q out --delete; cat out/*/x; ls out/locked`)
	for _, expected := range []string{
		`"key_count":2,"unchanged_count":0,"deleted_count":1,"skipped_count":3`,
		`{"key":"locked/old","reason":"the file system refuses its path: permission denied"}`,
		`"exit_code":1}` + "\n212\nout:\na\nlocked\nz\n\nout/z:\nx\n222new\nx\n",
	} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}

func TestEditAfterOneFailedMarkerNeedsNoDeclaration(t *testing.T) {
	t.Parallel()
	output := newUnprivilegedShell(t).runScript(`bkv init -q; mkdir results
import_gain() { echo $1 > results/gain; $DROP_CAPABILITIES bkv import -q results 2> errors; echo "$? $(bkv get gain)"; }
import_gain 1; chmod 555 results; import_gain 2; import_gain 3; chmod 755 results; import_gain 4`)
	if expected := "0 1\n0 2\n9 2\n0 4\n"; output != expected {
		t.Errorf("output:\n%s\nexpected:\n%s", output, expected)
	}
}

func TestEditInReadOnlyDirectoryNeedsOneDeclaration(t *testing.T) {
	t.Parallel()
	output := newUnprivilegedShell(t).runScript(`bkv init -q; mkdir results; echo 1 > results/gain; chmod 555 results
import_gain() { echo $1 > results/gain; shift; $DROP_CAPABILITIES bkv import -q results "$@" 2> errors; echo "$? $(grep -c -e --exclusive errors) $(bkv get gain)"; }
import_gain 1; import_gain 2; import_gain 2 --exclusive; import_gain 3
cp -a results copy; chmod 755 results; rm -r results; mv copy results; import_gain 1; chmod 755 results`)
	if expected := "0 1 1\n9 1 1\n0 0 2\n0 0 3\n9 0 3\n"; output != expected {
		t.Errorf("output:\n%s\nexpected:\n%s", output, expected)
	}
}
