package repair_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSyncDoesNotPushBackAnEarlierDiscardedHead(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	analyst := servers.CloneFrom()
	intact := commitVersions(t, analyst, "intact")
	earlier := commitVersions(t, analyst, "earlier")
	ExpectPush(t, analyst, bkv.PushSaved, nil)
	lab := servers.CloneLazily()
	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	commitVersions(t, lab, "lab")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	commitVersions(t, analyst, "later")
	ExpectPush(t, analyst, bkv.PushSaved, nil)
	corruptVersion(servers, "earlier", 0, 1)
	corruptVersion(servers, "later", 0, 1)
	acceptLoss(servers)
	ExpectRevision(t, servers.CloneLazily(), "origin/main", intact)

	_, failure := lab.Sync(t.Context(), bkv.SyncOptions{})
	if head := MustReturn(servers.CloneLazily().Resolve(t.Context(), "origin/main")); head == earlier {
		failure = fmt.Errorf("main has returned to the incomplete commit %s", head)
	}
	if failure != nil {
		t.Error(failure)
	}
}
