package download_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/backend/legacy"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestReadErrorLeavesAGapInTheObjectIndex(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 1)
	for index := range 3 { // each clone writes its own pack
		SaveNewCommit(t, servers.CloneFrom(), fmt.Sprint("push", index))
	}
	var isUnreadable atomic.Bool
	unreadablePack := servers.ListDistinctSlices(0)[1].Pack.String()
	maintainer := servers.WithReadHook(0, func(path string) error {
		if isUnreadable.Load() && strings.Contains(path, unreadablePack) {
			return transport.ErrUnreadable
		}
		return nil
	}).CloneFrom()

	for _, expected := range []struct {
		isUnreadable bool
		runCount     int
	}{{true, 2}, {false, 1}} {
		isUnreadable.Store(expected.isUnreadable)
		session := MustReturn(OpenSession(maintainer, ""))
		MustSucceed(legacy.LoadServers(ctx, session))
		MustSucceed(legacy.MaintainServers(ctx, session, legacy.Scope{IsComplete: true}))
		session.Close()
		for index := range 3 {
			if _, err := servers.CloneLazily().Get(ctx, "main", fmt.Sprintf("push%d/0", index)); err != nil {
				t.Errorf("lazy read of an intact value of push %d = %v", index, err)
			}
		}
		if files := servers.GlobFiles(0, "buckets/objects/*"); len(files) != expected.runCount+1 {
			t.Errorf("the index has the files %q, expected the manifest and %d runs", files, expected.runCount)
		}
	}
}
