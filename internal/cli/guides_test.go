//go:build unix

package cli

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/sshtest"
)

// testShell runs scripts in a temporary directory. TestMain has put bkv on the PATH.
type testShell struct {
	*testing.T
	directory   string
	environment []string
}

func newTestShell(t *testing.T) *testShell { return &testShell{T: t, directory: t.TempDir()} }

// runScript returns the stdout of script, which must succeed.
func (s *testShell) runScript(script string) string {
	s.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(s.Context(), "sh", "-c", script)
	command.Dir, command.Stderr, command.Env = s.directory, &stderr, append(os.Environ(), s.environment...)
	command.Env = append(command.Env, "BKV_NO_DETACH=1")
	stdout, err := command.Output()
	if err != nil {
		s.Fatalf("%v\n%s%s", err, stdout, &stderr)
	}
	return string(stdout)
}

func (s *testShell) readPage(path string) string {
	s.Helper()
	page, err := os.ReadFile(filepath.Join("../..", path))
	if err != nil {
		s.Fatal(err)
	}
	return string(page)
}

// runPage runs the console blocks of a page in subdirectory, and compares their output apart from hashes.
func (s *testShell) runPage(path, subdirectory string) {
	s.Helper()
	script, expected := parseConsoleBlocks(s.readPage(path))
	hashPattern := regexp.MustCompile(`\b[0-9a-f]{12}\b`)
	actual := s.runScript("cd " + subdirectory + "\n" + script)
	if script == "" || hashPattern.ReplaceAllString(actual, "HASH") != hashPattern.ReplaceAllString(expected, "HASH") {
		s.Fatalf("%s: output:\n%s\nexpected:\n%s", path, actual, expected)
	}
}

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

func TestReadmeExample(t *testing.T) { newTestShell(t).runPage("README.md", ".") }

func TestFilesGuide(t *testing.T) { newTestShell(t).runPage("docs/files.md", ".") }

func TestReadmeLinksEveryPage(t *testing.T) {
	readme := newTestShell(t).readPage("README.md")
	pages, err := filepath.Glob("../../docs/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatalf("pages = %q, %v", pages, err)
	}
	for _, page := range pages {
		if name := filepath.Base(page); !strings.Contains(readme, "| ["+name+"](docs/"+name+") |") {
			t.Errorf("the table in README.md lacks docs/%s", name)
		}
	}
}

// TestOpenSSHGuides follows the guides from the setup of two servers to the replacement of one.
func TestOpenSSHGuides(t *testing.T) {
	shell := newTestShell(t)
	first := sshtest.MustStart(t, sshtest.Config{})
	config := sshtest.Config{Directives: []string{fmt.Sprintf("AuthorizedKeysFile %q", filepath.Join(filepath.Dir(first.KeyPath), "authorized_keys"))}}
	useSecondServer := func(name string) {
		second := sshtest.MustStart(t, config)
		shell.environment = append(shell.environment, "STORE2="+second.GetURL(filepath.Join(shell.directory, name)))
		shell.runScript(fmt.Sprintf("cat %q %q >> known_hosts", first.KnownHostsPath, second.KnownHostsPath))
	}
	shell.environment = []string{
		"STORE1=" + first.GetURL(filepath.Join(shell.directory, "store1")),
		"BKV_SSH_KEY=" + first.KeyPath, "BKV_KNOWN_HOSTS=" + filepath.Join(shell.directory, "known_hosts"),
	}
	useSecondServer("store2")
	shell.runPage("docs/setup.md", ".")
	shell.runScript("mkdir results && echo time,count > results/run-1.csv")
	shell.runPage("docs/enrolling.md", ".")
	continuedLog := shell.runScript(`echo 1,5 >> new-results/run-1.csv &&
bkv -C new-lab import -q "$PWD/new-results" --prefix lab/17/ && bkv -C new-lab get lab/17/run-1.csv`)
	if expected := "time,count\n1,5\n"; continuedLog != expected {
		t.Errorf("the log of the replaced machine is %q, expected %q", continuedLog, expected)
	}

	// The record has whole seconds, so the next push waits for a later one.
	old := time.Now().Truncate(time.Second)
	time.Sleep(time.Until(old.Add(time.Second)))
	shell.runScript(`set -e
cd admin
printf 'channel,gain\n1,1.00\n2,9.80\n' | bkv put calibration/gains.csv
bkv commit -m "Recalibrate"
bkv push`)

	useSecondServer("replacement")
	shell.environment = append(shell.environment, "DIRECTORY="+filepath.Join(shell.directory, "replacement"))
	shell.runPage("docs/backups.md", ".")
	shell.environment = append(shell.environment, "OLD=main@{"+old.Format(time.RFC3339)+"}")
	shell.runScript(`bkv -C admin remote set-url origin "$STORE1" "$STORE2"`)
	shell.runPage("docs/going-back.md", "admin")
	actual := shell.runScript(`bkv clone -q --allow-partial "$STORE2" check && bkv -C check get calibration/gains.csv && bkv -C check get lab/17/run-1.csv`)
	if expected := "channel,gain\n1,1.00\n2,1.00\ntime,count\n"; actual != expected {
		t.Errorf("the replacement holds %q, expected %q", actual, expected)
	}
}
