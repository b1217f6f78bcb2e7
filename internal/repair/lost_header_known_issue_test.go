package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueAcceptLossFailsForItsOwnHeadBehindAGap(t *testing.T) {
	servers := StartOnHTTP(t, 1)
	lab := servers.CloneFrom()
	seen := pushVersions(t, lab, "first", "seen")["seen"]
	operator := servers.CloneLazily()
	lost := []bkv.Hash{seen, commitVersions(t, lab, "second"), commitVersions(t, lab, "third")}
	head := pushVersions(t, lab, "last")["last"]
	tables, _ := servers.ReplayRecord(0)
	slice := tables.Refs["heads/main"].Slice
	for _, commit := range lost {
		corruptObject(servers, commit, 0)
	}
	corruptVersion(servers, "seen", 0)
	servers.EditFiles(0, remote.GetIndexPath(slice.Pack), func(data []byte) []byte {
		clear(data[slice.IndexOffset:slice.GetTableOffset()])
		return data
	})

	_, failure := operator.Repair(t.Context(), bkv.RepairOptions{AcceptLoss: true})
	ExpectRevision(t, servers.CloneFrom(), "main", head)
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	knownissue.ExpectFailure(t, "GP16", "this lazy clone lacks its objects", failure)
}
