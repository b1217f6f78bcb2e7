package push_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/sshtest"
)

func TestPushTakesThreeFsyncsOfEachOpenSSHServer(t *testing.T) {
	t.Parallel()
	const serverPath = "/usr/lib/openssh/sftp-server"
	if _, err := os.Stat(serverPath); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	logPath, scriptPath := filepath.Join(directory, "log"), filepath.Join(directory, "logging-sftp-server")
	MustSucceed(os.WriteFile(scriptPath, fmt.Appendf(nil, "#!/bin/sh\nexec %s -e -l VERBOSE 2>>%q\n", serverPath, logPath), 0o700))
	server := sshtest.MustStart(t, sshtest.Config{Subsystem: scriptPath})
	roots := []string{filepath.Join(directory, "first"), filepath.Join(directory, "second")}
	urls := []string{server.GetURL(roots[0]), server.GetURL(roots[1])}
	options := bkv.RemoteOptions{SSHKeyPath: server.KeyPath, KnownHostsPath: server.KnownHostsPath}
	MustSucceed(bkv.InitRemote(t.Context(), urls, options))
	author, _, err := bkv.Clone(t.Context(), urls, t.TempDir(), bkv.CloneOptions{Options: bkv.Options{Remote: options}})
	MustSucceed(err)
	defer func() { MustSucceed(author.Close()) }()
	SaveNewCommit(t, author, "first")
	for _, values := range [][2]int{{3, 2000}, {50, 17_000}} {
		MustSucceed(os.Truncate(logPath, 0))
		CommitRandomValues(t, author, fmt.Sprint(values), values[0], values[1])
		expectAtMost(t, "the number of bytes read", ExpectPush(t, author, bkv.PushSaved, nil).IndexBytes, 4000)
		log := string(MustReturn(os.ReadFile(logPath)))
		for _, root := range roots {
			if fsyncCount := strings.Count(log, `fsync "`+root); fsyncCount != 3 {
				t.Errorf("%s had %d fsyncs, expected 3; the log is:\n%s", root, fsyncCount, log)
			}
		}
	}
}
