//go:build unix

package cli

import (
	"path/filepath"
	"testing"
)

// labsScript creates the remote that docs/merging.md starts from.
const labsScript = `set -e
bkv remote init "$SERVER"
bkv clone "$SERVER" labs
cd labs
table='channel,gain,offset\n1,1.00,0.10\n2,1.00,0.10\n3,1.00,0.10\n'
printf "$table" | bkv put calibration/gains.csv --file -
bkv commit -m "Add the calibration table"
bkv push
push_lab() {
	bkv switch -c "lab/$1" main
	printf "$table" | sed "$2" | bkv put calibration/gains.csv --file -
	bkv put "runs/$1/monday.csv" "time,count"
	bkv commit -m "Recalibrate in lab $1"
	bkv push
}
push_lab 01 's/^1,1.00/1,1.02/'
push_lab 02 's/^2,1.00/2,0.98/'
push_lab 03 's/^3,1.00,0.10/3,1.00,0.15/'
push_lab 04 's/^1,1.00,0.10/1,1.00,0.12/;s/^2,1.00/2,0.97/'
`

func TestMergingGuide(t *testing.T) {
	shell := newTestShell(t)
	shell.environment = []string{"SERVER=" + filepath.Join(shell.directory, "server")}
	shell.runScript(labsScript)
	shell.runPage("docs/merging.md", ".")
	// A full clone must compute the merge that the lazy clone pushed.
	shell.runScript(`set -e
bkv clone "$SERVER" full
cd full
bkv verify
merged=$(bkv rev-parse main~1)
bkv switch -c again origin/lab/04
echo '{"key": "calibration/gains.csv", "prefer": "origin/lab/02"}' > resolve.jsonl
bkv merge 'origin/lab/*' $(seq -f "$merged^%g" 5) --resolve resolve.jsonl
test "$(bkv rev-parse again)" = "$merged"`)
}
