package heal_test

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// measureTemporarySpace returns the peak size of TMPDIR in a verification of serverCount servers with commitCount small commits.
func measureTemporarySpace(t *testing.T, serverCount, commitCount int) (peakSize int64) {
	servers, temporaryDirectory := NewLocal(t, serverCount), t.TempDir()
	lab := servers.CloneFrom()
	CommitKeys(t, lab, "run", 0, 1000)
	for index := range commitCount {
		CommitKey(t, lab, GetTestKey("run", 10*index), "changed")
	}
	ExpectPush(t, lab, bkv.PushSaved, nil)
	for _, name := range []string{"TMPDIR", "TMP"} { // Windows uses TMP.
		t.Setenv(name, temporaryDirectory)
	}
	var mutex sync.Mutex
	for index := range serverCount {
		servers = servers.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			var size int64
			_ = filepath.Walk(temporaryDirectory, func(_ string, info fs.FileInfo, err error) error {
				if err == nil && !info.IsDir() { // A flush may have deleted the file.
					size += info.Size()
				}
				return nil
			})
			mutex.Lock()
			peakSize = max(peakSize, size)
			mutex.Unlock()
			return send(request)
		})
	}
	MustReturn(bkv.VerifyRemote(t.Context(), servers.URLs, bkv.VerifyRemoteOptions{}, servers.Options.Remote))
	if entries := MustReturn(filepath.Glob(filepath.Join(temporaryDirectory, "*"))); len(entries) > 0 {
		t.Errorf("the verification has left %q", entries)
	}
	return peakSize
}

func TestVerifyOfAPairNeedsTheTemporarySpaceOfOneServer(t *testing.T) {
	var peakSizes [2]int64
	for index := range peakSizes {
		t.Run("", func(t *testing.T) { peakSizes[index] = measureTemporarySpace(t, index+1, 100) })
	}
	if peakSizes[0] < 100_000 || peakSizes[1] > peakSizes[0]*5/4 {
		t.Errorf("TMPDIR has had %d bytes for one server, and %d for a pair", peakSizes[0], peakSizes[1])
	}
}

func TestKnownIssueTemporarySpaceOfVerifyGrowsWithTheHistory(t *testing.T) {
	var peakSizes [2]int64
	for index, commitCount := range []int{25, 100} {
		t.Run("", func(t *testing.T) { peakSizes[index] = measureTemporarySpace(t, 1, commitCount) })
	}
	var failure error
	if peakSizes[1] > 2*peakSizes[0] {
		failure = fmt.Errorf("TMPDIR grows with the history: %d bytes for 25 commits, and %d for 100", peakSizes[0], peakSizes[1])
	}
	knownissue.ExpectFailure(t, "SL5", "grows with the history", failure)
}
