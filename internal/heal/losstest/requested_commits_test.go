package losstest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// saveMergeOfLeader returns a clone that has merged its commit with one of winner as a leader, and has not fetched since.
func saveMergeOfLeader(t *testing.T, servers *Remote, winner *bkv.Repository, isLazy bool) *bkv.Repository {
	var isSyncing atomic.Bool
	var race sync.Once
	machine := servers
	for index := range servers.URLs {
		machine = machine.WithRequestErrors(index, func(request transport.Request) error {
			if isSyncing.Load() && request.Operation == transport.OperationAppend && strings.Contains(request.Path, "/packs/") {
				race.Do(func() { MustReturn(winner.Sync(t.Context(), bkv.SyncOptions{})) })
			}
			return nil
		})
	}
	leader := machine.OpenClone(isLazy)
	CommitKey(t, winner, "m/0500-winner", "winner")
	CommitKey(t, leader, "m/0500-leader", "leader")
	isSyncing.Store(true)
	MustReturn(leader.Sync(t.Context(), bkv.SyncOptions{}))
	return leader
}

// loseMergeOfLeader restores both servers to before a merge of leader, which the lazy clone lab has pulled and built on.
// expected has the saved values of main.
func loseMergeOfLeader(t *testing.T, servers *Remote, isLeaderLazy bool) (operator, lab, leader *bkv.Repository, expected map[string]string) {
	ctx := t.Context()
	operator = servers.CloneFrom()
	var lines strings.Builder
	for _, prefix := range "amz" {
		for index := range 1000 {
			fmt.Fprintf(&lines, "{\"key\":\"%c/%04d\",\"value\":\"%d\"}\n", prefix, index, index)
		}
	}
	MustReturn(operator.ImportJSONLines(ctx, strings.NewReader(lines.String()), bkv.ImportOptions{}))
	SaveNewCommit(t, operator, "root")
	lab, restoreBackups := servers.CloneLazily(), servers.TakeBackups()
	leader = saveMergeOfLeader(t, servers, lab, isLeaderLazy)
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	CommitKey(t, lab, "a/0000-later", "later")
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	expected = ReadAllValues(t, servers.CloneFrom(), "main")
	restoreBackups()
	return operator, reopenClone(servers, lab), reopenClone(servers, leader), expected
}

// The lab's first commit is a parent of the lost merge, and the lab has every object that it added.
func TestCommitBeforeTheMergeOfALostLeaderIsRestored(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	operator, lab, _, _ := loseMergeOfLeader(t, servers, false)
	expectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	reader := servers.CloneFrom()
	if !slices.ContainsFunc(CollectItems(reader.Log(ctx, "main")), func(commit bkv.Commit) bool {
		value, _ := reader.Get(ctx, commit.Hash.String(), "m/0500-winner") // Other commits lack that leaf.
		return string(value) == "winner"
	}) {
		t.Error("main does not include the lab's first commit")
	}

	expectRepair(t, lab, bkv.RepairOptions{AcceptLoss: true}, nil)
	ExpectValue(t, servers.CloneFrom(), "main", "a/0000-later", "later")
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
}

// Only the leader has the tree nodes of its merge, and only the other lab has a remote branch that reaches the merge.
func TestRepairsRestoreAMergeThatItsLeaderHasNotFetched(t *testing.T) {
	for _, isLeaderLazy := range []bool{false, true} {
		for _, isOperatorFirst := range []bool{false, true} { // whose repair returns the servers to service
			t.Run(fmt.Sprintf("isLeaderLazy=%t,isOperatorFirst=%t", isLeaderLazy, isOperatorFirst), func(t *testing.T) {
				ctx, servers := t.Context(), startRemote(t, 2)
				operator, lab, leader, expected := loseMergeOfLeader(t, servers, isLeaderLazy)

				otherErr := bkv.ErrCorrupt
				if isOperatorFirst {
					otherErr = nil
					expectRepair(t, operator, bkv.RepairOptions{}, nil)
					if _, err := lab.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
						t.Fatalf("sync = %v, expected ErrCorrupt", err)
					}
				}
				expectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)
				expectRepair(t, operator, bkv.RepairOptions{}, otherErr) // it must keep the request
				expectRepair(t, leader, bkv.RepairOptions{}, nil)
				expectRepair(t, lab, bkv.RepairOptions{}, nil)
				expectValues(servers, "main", expected)
				for _, clone := range []*bkv.Repository{lab, leader} {
					MustReturn(clone.Sync(ctx, bkv.SyncOptions{}))
					servers.ExpectIntact(clone)
				}
			})
		}
	}
}
