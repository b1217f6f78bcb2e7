package tracking_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRepairInALazyCloneEndsTheReportOfADiscardedCorruptHead(t *testing.T) {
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

	if _, err := lab.Fetch(ctx, bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("the first fetch returned %v, expected %v", err, bkv.ErrCorrupt)
	}
	ExpectRepair(t, lab, bkv.RepairOptions{AcceptLoss: true}, nil)
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	for _, status := range MustReturn(lab.GetRemoteStatus(ctx, "")) {
		if status.Health == bkv.ServerLost {
			t.Errorf("%s is reported as lost: %s", status.URL, status.Reason)
		}
	}
}
