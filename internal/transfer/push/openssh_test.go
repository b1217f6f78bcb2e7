package push_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/sshtest"
)

func TestPushTakesThreeFsyncsAndFewRequestsOfEachOpenSSHServer(t *testing.T) {
	t.Parallel()
	const serverPath = "/usr/lib/openssh/sftp-server"
	if _, err := os.Stat(serverPath); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	logPath, scriptPath := filepath.Join(directory, "log"), filepath.Join(directory, "logging-sftp-server")
	MustSucceed(os.WriteFile(scriptPath, fmt.Appendf(nil, "#!/bin/sh\nexec %s -e -l DEBUG3 2>>%q\n", serverPath, logPath), 0o700))
	server := sshtest.MustStart(t, sshtest.Config{Subsystem: scriptPath})
	roots := []string{filepath.Join(directory, "first"), filepath.Join(directory, "second")}
	urls := []string{server.GetURL(roots[0]), server.GetURL(roots[1])}
	options := bkv.RemoteOptions{SSHKeyPath: server.KeyPath, KnownHostsPath: server.KnownHostsPath}
	MustSucceed(bkv.InitRemote(t.Context(), urls, options))
	openClone := func(branch string) *bkv.Repository {
		clone, _, err := bkv.Clone(t.Context(), urls, t.TempDir(), bkv.CloneOptions{Options: bkv.Options{Remote: options}})
		MustSucceed(err)
		t.Cleanup(func() { MustSucceed(clone.Close()) })
		MustReturn(clone.SwitchToNewBranch(t.Context(), branch, "HEAD"))
		return clone
	}
	other := openClone("other")
	SaveNewCommit(t, other, "first")
	author := openClone("author")
	hasProbed := func(log, root string) bool {
		return regexp.MustCompile(regexp.QuoteMeta(root) + `/store-[^/"]+/\.bkv-probe-`).MatchString(log)
	}
	// A first push also syncs its barrier, and two directories each for its record and its pack.
	for index, push := range []struct{ valueCount, valueSize, fsyncCount, maxRequestCount int }{
		{3, 2000, 8, 76}, {3, 2000, 3, 43}, {50, 17_000, 3, 150},
	} {
		SaveNewCommit(t, other, fmt.Sprint("other", index))
		MustSucceed(os.Truncate(logPath, 0))
		CommitRandomValues(t, author, fmt.Sprint(index), push.valueCount, push.valueSize)
		expectAtMost(t, "the number of bytes read", ExpectPush(t, author, bkv.PushSaved, nil).IndexBytes, 4000)
		log := string(MustReturn(os.ReadFile(logPath)))
		requestCount := len(replyPattern.FindAllString(log, -1)) / len(roots)
		for _, root := range roots {
			if index > 0 && hasProbed(log, root) {
				t.Errorf("push %d has probed %s, expected that at most of a clone's first", index, root)
			}
			if fsyncCount := strings.Count(log, `fsync "`+root); fsyncCount != push.fsyncCount || requestCount > push.maxRequestCount {
				t.Errorf("push %d took %d fsyncs of %s and %d requests a server, expected %+v; the log is:\n%s", index, fsyncCount, root, requestCount, push, log)
			}
		}
	}
	// The first server has no record of a probe, and the second has that of other storage.
	getRecordPath := func(root string) string {
		return filepath.Join(MustReturn(filepath.Glob(filepath.Join(root, "store-*")))[0], "buckets", "probed-storage")
	}
	MustSucceed(os.Remove(getRecordPath(roots[0])))
	MustSucceed(os.WriteFile(getRecordPath(roots[1]), []byte("other storage"), 0o666))
	newcomer := openClone("newcomer")
	MustSucceed(os.Truncate(logPath, 0))
	SaveNewCommit(t, newcomer, "first")
	for _, root := range roots {
		if !hasProbed(string(MustReturn(os.ReadFile(logPath))), root) {
			t.Errorf("a clone's first push has not probed the unproven storage of %s", root)
		}
	}
}

var replyPattern = regexp.MustCompile(`request \d+: sent (status|handle|data|attrib|names)`)
