package push_test

import (
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/push"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// A push that relies on a short-pack marker reads the length record once more, and fails if that shows a fence. The
// marker that an earlier push of the session has merely listed must not cause that read.
func TestPushDoesNotInheritTheMarkerOfAnEarlierPush(t *testing.T) {
	servers := StartLocal(t, 1)
	var readCount atomic.Int64
	lab := servers.WithReadHook(0, func(path string) error {
		if path == remote.LengthsPath {
			readCount.Add(1)
		}
		return nil
	}).CloneFrom()
	SaveNewCommit(t, lab, "first")
	servers.HalveDataFiles(0)
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab, "second")
	request := push.Request{Heads: []remote.Head{{Name: "heads/main", Commit: CommitKey(t, lab, "third", "value")}}}

	session := MustReturn(OpenSession(lab, "origin"))
	defer session.Close()
	countReads := func() int64 {
		readCount.Store(0)
		MustReturn(push.Run(t.Context(), session, request))
		return readCount.Load()
	}
	countReads()
	if actual, expected := countReads(), countReads(); actual != expected {
		t.Errorf("the push after the listing read the record %d times, expected %d", actual, expected)
	}
}
