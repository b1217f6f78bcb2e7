package heal_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/protocol"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// expectLastCopyRetained lets a clone find a saved value corrupt on every server, calls change, and collects in that clone. A refused
// push has the last intact copy.
func expectLastCopyRetained(t *testing.T, serverCount int, change func(*Remote, *bkv.Repository)) {
	servers := StartOnHTTP(t, serverCount)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	winner, loser, operator, value := servers.CloneFrom(), servers.CloneFrom(), servers.CloneLazily(), GetRevision(1000, 1)
	CommitKey(t, winner, "result", value)
	ExpectPush(t, winner, bkv.PushSaved, nil)
	for index := range serverCount {
		servers.FindCopies(index, value)[0].EditBytes(func(record []byte) { record[len(record)/2] ^= 1 })
	}
	CommitKey(t, loser, "copy", value)
	ExpectPush(t, loser, bkv.PushRefused, bkv.ErrRefused)
	_, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
	expectError(t, "VerifyRemote", err, bkv.ErrCorrupt)
	change(servers, operator)
	MustReturn(operator.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{}))
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
}

func TestCollectionRetainsTheLastCopyAfterAChangeOfURLs(t *testing.T) {
	expectLastCopyRetained(t, 2, func(servers *Remote, operator *bkv.Repository) {
		MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.Roots...))
	})
}

func TestCollectionRetainsTheLastCopyAfterManyOtherFindings(t *testing.T) {
	for _, counts := range [][2]int{{1, 1}, {2, 1}, {2, 2}} {
		t.Run(fmt.Sprintf("on %d of %d servers", counts[1], counts[0]), func(t *testing.T) {
			expectLastCopyRetained(t, counts[0], func(servers *Remote, operator *bkv.Repository) {
				session := MustReturn(OpenBackend(operator, bkv.DefaultRemote))
				defer session.Close()
				var found []replica.Corruption
				for _, url := range servers.URLs[:counts[1]] {
					for index := range 600 {
						found = append(found, replica.Corruption{URL: url, Address: slice.Address{Pack: codec.ID{1}, Offset: int64(index)}})
					}
				}
				session.(*protocol.Session).Replica.UpdateCorruptions(found, nil)
			})
		})
	}
}

func TestQuickRepairReportsALossThatItsCloneHasFound(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		expectLastCopyRetained(t, serverCount, func(_ *Remote, operator *bkv.Repository) {
			ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt)
		})
	}
}

func TestQuickRepairReportsALossOfItsCloneAfterAChangeOfURLs(t *testing.T) {
	expectLastCopyRetained(t, 2, func(servers *Remote, operator *bkv.Repository) {
		MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.Roots...))
		ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt)
	})
}

func TestQuickRepairTakesNoConcurrentFindingForALoss(t *testing.T) {
	servers, value := StartOnHTTP(t, 2), GetRevision(1000, 1)
	author := servers.CloneFrom()
	CommitKey(t, author, "result", value)
	ExpectPush(t, author, bkv.PushSaved, nil)
	var addFinding atomic.Pointer[func()]
	operator := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if add := addFinding.Load(); add != nil && strings.Contains(request.Path, "packs/") {
			(*add)()
		}
		return send(request)
	}).CloneLazily()
	servers.FindCopies(0, value)[0].EditBytes(func(record []byte) { record[len(record)/2] ^= 1 })
	_, err := operator.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
	expectError(t, "VerifyRemote", err, bkv.ErrCorrupt)
	session := MustReturn(OpenBackend(operator, bkv.DefaultRemote))
	defer session.Close()
	findingCount := new(atomic.Int64)
	addFinding.Store(new(func() { // Each request for a pack adds another finding, as from a reader in its clone.
		finding := replica.Corruption{URL: servers.URLs[0], Address: slice.Address{Pack: codec.ID{1}, Offset: findingCount.Add(1)}}
		session.(*protocol.Session).Replica.UpdateCorruptions([]replica.Corruption{finding}, nil)
	}))
	ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	if addFinding.Store(nil); findingCount.Load() == 0 {
		t.Error("the repair has requested no pack from the corrupt server")
	}
}
