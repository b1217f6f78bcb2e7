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
	lab, operator := servers.CloneLazily(), servers.CloneLazily()
	lost := CommitRandomValues(t, writer, "lost", 2, 5000)
	ExpectPush(t, writer, bkv.PushSaved, nil)
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	for index := range servers.Roots {
		CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), ReadAllValues(t, writer, "main")["lost/1"])
		for _, record := range servers.ListRecords(index) {
			if record.Hash == lost { // a head is discarded only if its own commit is lost
				record.EditBytes(func(data []byte) { data[len(data)/2] ^= 1 })
			}
		}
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
