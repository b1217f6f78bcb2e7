package faulttest_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// The first append of a push travels beside its read of the snapshot, and a push can pause before a later one. So an fsync can fail
// after a repair that the clone has not seen.
func TestRepairThatTheCloneHasNotSeenDoesNotSupersedeALaterSyncFailure(t *testing.T) {
	for variant := range 12 {
		serverCount, admits, course := 1+variant%2, variant&2 != 0, []string{"before the push", "before the push, and the link fails", "during the push"}[variant/4]
		for appendNumber, hasFailed := int64(1), true; hasFailed; appendNumber++ {
			hasFailed = false
			t.Run(fmt.Sprintf("repair %s/%d servers/admission %t/append %d", course, serverCount, admits, appendNumber), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					hasFailed = failSyncAfterAnUnseenRepair(t, serverCount, admits, course, appendNumber)
				})
			})
		}
	}
}

// failSyncAfterAnUnseenRepair reports whether the push has had appendNumber appends.
func failSyncAfterAnUnseenRepair(t *testing.T, serverCount int, admits bool, course string, appendNumber int64) bool {
	servers := NewLocal(t, serverCount)
	servers.Options.Remote.AllowPartial = false
	var isDown atomic.Bool
	lab, fault := cloneWithSyncFault(t, servers.WithRequestHook(serverCount-1, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if isDown.Load() {
			return transport.ErrNoConnection
		}
		return send(request)
	}))
	operator := servers.CloneFrom()
	SaveNewCommit(t, operator, "other") // The lab then needs a barrier.
	MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
	runRepair := func() { ExpectRepair(t, operator, bkv.RepairOptions{Admit: admits}, nil) }
	if course != "during the push" {
		runRepair()
	}
	fault.onFailure = func() error {
		if isDown.Store(strings.HasSuffix(course, "link fails")); course == "during the push" {
			runRepair()
		}
		return transport.ErrSyncFailed
	}
	fault.remainingCount.Store(appendNumber)
	err := appendingCommands["push"](t, lab)
	if isDown.Store(false); fault.remainingCount.Swap(-1) > 0 {
		return false
	} else if err == nil {
		t.Error("the push has succeeded despite the failed fsync")
	}
	for index, clone := range []*bkv.Repository{lab, operator} {
		CommitKey(t, clone, fmt.Sprint("later", index), "value")
		if _, err := clone.Sync(t.Context(), bkv.SyncOptions{}); err == nil {
			t.Errorf("the sync of clone %d has succeeded without a repair", index)
		}
	}
	fault.evictPages()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	servers.ExpectIntact(lab)
	return true
}

// A later release adds a feature and an entry of that feature after the fetch has read the snapshot.
func TestEntryOfAFeatureThatIsAddedDuringAFetchIsNoCorruption(t *testing.T) {
	servers := StartLocal(t, 1)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	var isArmed atomic.Bool
	hasReadSnapshot := make(chan struct{})
	markRead := sync.OnceFunc(func() { close(hasReadSnapshot) })
	addFeature := sync.OnceFunc(func() {
		<-hasReadSnapshot
		_ = updateSnapshot(servers, author, func(next *commitlog.Snapshot) { next.RequiredFeatures = []string{"future"} }) // It then asks for an upgrade itself.
		EditFile(servers.GetRecordPath(0, "heads/main"), func(data []byte) []byte {
			data = append(data, commitlog.EncodeBarrier(codec.ID{1})...)
			base := commitlog.Position{Offset: int64(len(data)), Anchor: commitlog.GetAnchor(codec.ID{1})}
			return append(data, MustReturn(commitlog.EncodeEntry(codec.ID{2}, base, []byte("unknown")))...)
		})
	})
	reader := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if isArmed.Load() && strings.HasSuffix(request.Path, "/state") {
			defer markRead()
		} else if isArmed.Load() && strings.Contains(request.Path, "/heads/") {
			addFeature()
		}
		return send(request)
	}).CloneFrom()
	isArmed.Store(true)
	if _, err := reader.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"main"}}); errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(fmt.Sprint(err), "upgrade bkv") {
		t.Errorf("the fetch has returned %v, expected a request to upgrade", err)
	}
}
