package tracking_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestFetchInALazyCloneEndsTheReportOfADiscardedCorruptHead(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, writer := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, writer, "first")
	lab := servers.CloneLazily()
	CommitRandomValues(t, writer, "lost", 2, 5000)
	ExpectPush(t, writer, bkv.PushSaved, nil)
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	operator := servers.CloneLazily()
	for index := range servers.Roots {
		CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), ReadAllValues(t, writer, "main")["lost/1"])
	}
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)

	discarded := MustReturn(lab.Resolve(ctx, "origin/main"))
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	ExpectRevision(t, lab, fmt.Sprintf("kept/origin/heads/main-%.12s", discarded), discarded)
	for _, status := range MustReturn(lab.GetRemoteStatus(ctx, "")) {
		if status.Health == bkv.ServerLost {
			t.Errorf("%s is reported as lost: %s", status.URL, status.Reason)
		}
	}
}
