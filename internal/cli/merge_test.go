//go:build unix

package cli

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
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

// parseConsoleBlocks returns the commands of a page's console blocks, and the output that it shows.
func parseConsoleBlocks(page string) (script, output string) {
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(page, -1) {
		isHereDocument := false
		for line := range strings.Lines(block[1]) {
			command, isCommand := strings.CutPrefix(line, "$ ")
			if !isCommand && !isHereDocument {
				output += line
				continue
			}
			script += command
			if isHereDocument = strings.HasSuffix(line, "<<'END'\n") || isHereDocument && line != "END\n"; !isHereDocument {
				script += "case $? in 0|4) ;; *) exit 1 ;; esac\n"
			}
		}
	}
	return script, output
}

func TestMergingGuide(t *testing.T) {
	page, err := os.ReadFile("../../docs/merging.md")
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	runScript := func(script string) string {
		var stderr bytes.Buffer
		command := exec.CommandContext(t.Context(), "sh", "-c", script) // TestMain has put bkv on the PATH
		command.Dir, command.Stderr = directory, &stderr
		command.Env = append(os.Environ(), "SERVER="+filepath.Join(directory, "server"))
		stdout, err := command.Output()
		if err != nil {
			t.Fatalf("%v\n%s%s", err, stdout, &stderr)
		}
		return string(stdout)
	}
	runScript(labsScript)
	script, expected := parseConsoleBlocks(string(page))
	hashPattern := regexp.MustCompile(`\b[0-9a-f]{12}\b`)
	if actual := runScript(script); expected == "" || hashPattern.ReplaceAllString(actual, "HASH") != hashPattern.ReplaceAllString(expected, "HASH") {
		t.Errorf("output:\n%s\nexpected:\n%s", actual, expected)
	}
	// A full clone must compute the merge that the lazy clone pushed.
	runScript(`set -e
bkv clone "$SERVER" full
cd full
bkv verify
merged=$(bkv rev-parse main~1)
bkv switch -c again origin/lab/04
echo '{"key": "calibration/gains.csv", "prefer": "theirs"}' > resolve.jsonl
bkv merge "$merged^1" "$merged^2" --resolve resolve.jsonl
test "$(bkv rev-parse again)" = "$merged"`)
}
