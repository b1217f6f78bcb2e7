//go:build unix

package cli

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
)

// newBackupShell returns a shell with a pair behind OpenSSH, an operator's clone, and the clones of two labs that have each saved the key "early".
func newBackupShell(t *testing.T) *testShell {
	t.Parallel()
	shell, server := newTestShell(t), sshtest.MustStart(t, sshtest.Config{})
	shell.environment = append(server.GetEnvironment(), "DIRECTORY="+filepath.Join(shell.directory, "STORE1"))
	for _, name := range []string{"STORE1", "STORE2", "NEW1", "NEW2", "OFFSITE"} {
		shell.environment = append(shell.environment, name+"="+server.GetURL(filepath.Join(shell.directory, name)))
	}
	shell.runScript(`set -e
bkv remote init "$STORE1" "$STORE2"
for name in operator one two; do bkv clone "$STORE1" $name --mirror "$STORE2" && bkv -C $name switch -c $name; done`)
	shell.saveInLabs("early", "push")
	return shell
}

func (s *testShell) saveInLabs(key, command string) {
	s.Helper()
	s.runScript("set -e; for lab in one two; do bkv -C $lab put " + key + " $lab; bkv -C $lab commit -m results; bkv -C $lab " + command + "; done")
}

// runShellBlock runs the shell block at index in a section of docs/backups.md.
func (s *testShell) runShellBlock(heading string, index int) {
	s.Helper()
	_, section, _ := strings.Cut(s.readPage("docs/backups.md"), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	if index >= len(blocks) {
		s.Fatalf("the section %q has %d shell blocks, expected more than %d", heading, len(blocks), index)
	}
	s.runScript("set -e\n" + blocks[index][1])
}

// expectKeys checks that each of servers, which are names of variables, alone has exactly keys on both labs' branches.
func (s *testShell) expectKeys(keys string, servers ...string) {
	s.Helper()
	for _, server := range servers {
		actual := s.runScript(`set -e; rm -rf check; bkv clone -q --allow-partial "$` + server + `" check; bkv -C check verify -q
for lab in one two; do for key in $(bkv -C check ls --at origin/$lab); do test "$(bkv -C check get $key --at origin/$lab)" = $lab; printf '%s ' $key; done; done`)
		if expected := strings.Repeat(keys+" ", 2); actual != expected {
			s.Errorf("%s has the keys %q, expected %q", server, actual, expected)
		}
	}
}

func TestGuideRebuildsBothServersFromTheOffsiteCopy(t *testing.T) {
	for name, pointLabs := range map[string]string{
		"new URLs":  `for name in one two copier; do bkv -C $name remote set-url origin "$NEW1" "$NEW2"; done; bkv -C one push`,
		"same URLs": "ln -s NEW1 STORE1; ln -s NEW2 STORE2; bkv -C one fetch",
	} {
		t.Run(name, func(t *testing.T) {
			shell := newBackupShell(t)
			shell.runShellBlock("Keep an offsite copy", 0)
			shell.saveInLabs("lost", "push")
			shell.runScript("rm -r STORE1 STORE2")
			shell.runShellBlock("Rebuild both servers from the copy", 0)
			shell.expectKeys("early", "NEW1", "NEW2")
			shell.runScript("set -e; " + pointLabs + "; bkv -C two sync")
			shell.expectKeys("early lost", "NEW1", "NEW2")
			shell.saveInLabs("next", "push")
			shell.runScript(`bkv -C copier remote copy origin "$OFFSITE"`)
			shell.expectKeys("early lost next", "NEW1", "NEW2", "OFFSITE")
		})
	}
}

func TestGuideMovesToNewServers(t *testing.T) {
	shell := newBackupShell(t)
	shell.runShellBlock("Move to new servers", 0)
	shell.saveInLabs("late", "push")
	shell.runShellBlock("Move to new servers", 1)
	shell.runShellBlock("Move to new servers", 2)
	shell.runScript(`set -e; rm -r STORE1 STORE2; for lab in one two; do bkv -C $lab remote set-url origin "$NEW1" "$NEW2"; done; bkv -C operator fetch`)
	shell.expectKeys("early late", "NEW1", "NEW2")
	shell.saveInLabs("next", "push")
	shell.expectKeys("early late next", "NEW1", "NEW2")
}

func TestRemoteCopyReportsEachOutcome(t *testing.T) {
	shell := newBackupShell(t)
	actual := shell.runScript(`copy() { bkv -C one --json remote copy "$@" >result; echo $? $(grep -o '"\(status\|name\)":"[^"]*"' result); }
copy origin "$OFFSITE"
copy origin absent
copy origin origin
bkv remote init -q "$OFFSITE"
copy "$STORE1" "$OFFSITE"
copy origin "$OFFSITE"
bkv clone -q "$OFFSITE" other --branch one && bkv -C other put other 1 && bkv -C other commit -qm other && bkv -C other push -q
bkv -C one put own 1 && bkv -C one commit -qm own && bkv -C one push -q
copy origin "$OFFSITE"`)
	expected := `2 "status":"unknown"
2
2 "status":"unknown"
5 "status":"partial"
0 "status":"up-to-date"
3 "status":"refused" "name":"heads/one" "status":"refused"
`
	if actual != expected {
		t.Errorf("the outcomes are\n%s\nexpected\n%s", actual, expected)
	}
}
