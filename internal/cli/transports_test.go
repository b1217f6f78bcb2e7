//go:build unix

package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/sshtest"
)

// everyRemoteCommand uses the pair at $FIRST and $SECOND, whose directories are first and second.
const everyRemoteCommand = `set -eux
export BKV_AUTHOR=tester BKV_RETRY_TIMEOUT=20s
expect() { expected=$1; shift; actual=$("$@"); case $actual in $expected) ;; *) echo "got $actual"; exit 1 ;; esac; }
exits() { expected=$1; shift; code=0; "$@" || code=$?; test $code = $expected; }
commit() { bkv -C $1 put $2 $3; bkv -C $1 commit -m $2; }

bkv remote init "$FIRST" "$SECOND"
bkv clone "$FIRST" lab --mirror "$SECOND"
mkdir data; head -c 6000000 /dev/urandom > data/large; echo 1 > data/small
bkv -C lab import "$PWD/data"; bkv -C lab commit -m data; bkv -C lab tag v1
expect '*"status":"saved"*' bkv -C lab push --tags --json
expect '*"status":"up-to-date"*' bkv -C lab push --json
expect '*"saved":true*' bkv -C lab status --json
expect '*main*' bkv ls-remote "$FIRST" "$SECOND"
expect '*v1*' bkv -C lab ls-remote --tags

bkv clone "$FIRST" lazy --mirror "$SECOND" --lazy
bkv -C lazy get large | cmp - data/large
bkv clone "$SECOND" full --mirror "$FIRST"
bkv -C full verify
commit lazy offset 2; bkv -C lazy push
commit lab gain 3; exits 3 bkv -C lab push; bkv -C lab sync
bkv -C full pull; expect 3 bkv -C full get gain; expect 2 bkv -C full get offset
bkv -C lab switch -c lab/1; commit lab own 4; bkv -C lab sync
bkv -C lazy fetch origin 'lab/*'; expect 4 bkv -C lazy get own --at origin/lab/1
expect '*tester*tester*tester*' bkv -C full reflog main
expect 3 bkv -C full get gain --at 'main@{now}'
exits 7 bkv -C full get gain --at 'main@{2001-01-01}'

bkv -C lab maintain
bkv -C lab verify origin
expect '*"health":"ok"*"format":3*"health":"ok"*' bkv -C lab remote status --json
rm -r second/*
commit lab own 5; exits 5 bkv -C lab push
bkv -C full repair --admit
bkv -C lab push
bkv verify "$FIRST" "$SECOND"
bkv clone "$SECOND" restored --allow-partial
bkv -C restored get large | cmp - data/large
expect 5 bkv -C restored get own --at origin/lab/1
`

func TestEveryRemoteCommandOnEachTransport(t *testing.T) {
	t.Parallel()
	startServers := map[string]func(*testShell) (getURL func(directory string) string){
		"local": func(*testShell) func(string) string { return filepath.Clean },
		"HTTP": func(s *testShell) func(string) string {
			return func(directory string) string {
				remotetest.MustSucceed(os.Mkdir(directory, 0o777))
				server := remotetest.MustReturn(fileserver.Start(fileserver.Config{Root: directory, ListenAddress: "127.0.0.1:0"}))
				s.Cleanup(func() { _ = server.Close() })
				return server.URL
			}
		},
		"SFTP": func(s *testShell) func(string) string {
			server := sshtest.MustStart(s, sshtest.Config{})
			s.environment = server.GetEnvironment()
			return server.GetURL
		},
	}
	for name, start := range startServers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shell := newTestShell(t)
			getURL := start(shell)
			shell.environment = append(shell.environment, "FIRST="+getURL(shell.directory+"/first"), "SECOND="+getURL(shell.directory+"/second"))
			shell.runScript(everyRemoteCommand)
		})
	}
}
