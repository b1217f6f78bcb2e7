package reuse_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

var lostValue = GetRevision(20_000, 0)

// pushLostValue saves lostValue, which an ancestor of lab's head has, under the key "copy".
func pushLostValue(t *testing.T, lab *bkv.Repository) {
	t.Helper()
	CommitKey(t, lab, "copy", lostValue)
	ExpectPush(t, lab, bkv.PushSaved, nil)
}

// The administrator's clone has the lost commit and its tree, so the closure check finds no gap in the commit's child.
func TestPushSendsAValueOfAPackWhoseLossWasAccepted(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprint("servers=", serverCount), func(t *testing.T) {
			servers := startRemote(t, serverCount)
			author := servers.CloneFrom()
			CommitKey(t, author, "table", lostValue)
			ExpectPush(t, author, bkv.PushSaved, nil)
			var lostPaths []string
			for serverIndex := range servers.URLs {
				lostPaths = append(lostPaths, servers.GlobFiles(serverIndex, "packs/*")...)
			}
			lab, administrator := servers.CloneFrom(), servers.CloneLazily()
			CommitKey(t, administrator, "local", "reads the tree")
			SaveNewCommit(t, lab, "later")
			for _, path := range lostPaths {
				MustSucceed(os.Remove(path))
			}
			ExpectRepair(t, administrator, bkv.RepairOptions{AcceptLoss: true}, nil)

			pushLostValue(t, lab)
			MustReturn(administrator.Fetch(t.Context(), bkv.FetchOptions{}))
			ExpectValue(t, administrator, "origin/main", "copy", lostValue)
		})
	}
}

func TestRefilledServerHasTheMarkerOfAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"disk": "*", "packs": "packs/*"} {
		t.Run(name, func(t *testing.T) {
			servers := startRemote(t, 2)
			lab, administrator := servers.CloneFrom(), servers.CloneFrom()
			CommitKey(t, lab, "table", lostValue)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			SaveNewCommit(t, lab, "later")
			for serverIndex := range servers.URLs {
				servers.FindCopies(serverIndex, lostValue)[0].EditBytes(func(record []byte) { record[len(record)/2] ^= 1 })
			}
			ExpectRepair(t, administrator, bkv.RepairOptions{AcceptLoss: true}, nil)
			for _, path := range servers.GlobFiles(1, pattern) {
				MustSucceed(os.RemoveAll(path))
			}
			ExpectRepair(t, administrator, bkv.RepairOptions{Admit: name == "disk"}, nil)

			sizeBefore := sumSliceSizes(servers, 1)
			pushLostValue(t, lab)
			size, expected := sumSliceSizes(servers, 1)-sizeBefore, servers.FindCopies(0, lostValue)[0].Length
			if size < int64(expected) {
				t.Errorf("the push has stored %d bytes on the refilled server, expected at least the %d of the lost value", size, expected)
			}
		})
	}
}
