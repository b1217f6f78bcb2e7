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

func TestFsyncCountOfAPushOverOpenSSH(t *testing.T) {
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
	for _, prefix := range []string{"first", "second"} {
		MustSucceed(os.Truncate(logPath, 0))
		CommitRandomValues(t, author, prefix, 50, 17_000)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	log := string(MustReturn(os.ReadFile(logPath)))
	// Both sync a receipt. The first server syncs it with the second one's position, and also the directory entry of the length record.
	for index, root := range roots {
		expected := []int{5, 4}[index]
		if fsyncCount := strings.Count(log, `fsync "`+root); fsyncCount != expected {
			t.Errorf("%s had %d fsyncs, expected %d; the log is:\n%s", root, fsyncCount, expected, log)
		}
	}
}
