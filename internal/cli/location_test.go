//go:build unix

package cli

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/sshtest"
)

func TestSCPLocationsUseSFTP(t *testing.T) {
	server := sshtest.MustStart(t, sshtest.Config{})
	host, port, _ := net.SplitHostPort(server.Address)
	shell := newTestShell(t)
	shell.environment = append(server.GetEnvironment(), "HOME="+shell.directory, "ACCOUNT="+server.User)
	shell.runScript(fmt.Sprintf(`mkdir .ssh client && printf 'HostName %s\nPort %s\n' > .ssh/config`, host, port))

	actual := shell.runScript(`set -e
cd client
first="$ACCOUNT@store1:$HOME/first" second="store2:$HOME/second"
bkv remote init -q "$first" "$second"
bkv clone -q "$first" --mirror "$second"
bkv -C first put -q key value
bkv -C first commit -q -m message
bkv -C first push -q
bkv -C first remote add other "$second"
bkv -C first remote set-url other "$first"
bkv -C first remote
bkv verify -q "$first" "$second"
bkv ls-remote "$first" "$second" | grep -c main
bkv -C first push "$first" 2>&1 | grep -c 'there is no remote'
bkv -C first ls-remote store1:absent 2>&1 | grep -c 'sftp://store1/~/absent'
bkv remote init "$ACCOUNT@store1/results" || echo "exit $?"
ls`)
	expected := strings.NewReplacer("ACCOUNT", server.User, "/HOME", shell.directory).Replace(
		"origin\tsftp://ACCOUNT@store1/HOME/first sftp://store2/HOME/second\n" +
			"other\tsftp://ACCOUNT@store1/HOME/first\n1\n1\n1\nexit 2\nfirst\n")
	if actual != expected {
		t.Errorf("output:\n%s\nexpected:\n%s", actual, expected)
	}
}
