package repair_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// startStrictRemote returns a local remote whose clones report a read of one server.
func startStrictRemote(t *testing.T, serverCount int) *Remote {
	servers := StartLocal(t, serverCount)
	servers.Options.Remote.AllowPartial = false
	return servers
}

// isEntryOfKind reports whether an append of data to path writes an entry of kind.
func isEntryOfKind(path string, data []byte, kind lengthlog.Kind) bool {
	var replay lengthlog.Replay
	replay.Feed(data)
	return path == "lengths" && len(replay.Records) > 0 && replay.Records[0].Kind == kind
}

// lateTruncateTransport holds back each truncate, and stores its size by path.
type lateTruncateTransport struct {
	transport.Transport
	held *sync.Map
}

func (l lateTruncateTransport) Truncate(_ context.Context, path string, size int64) error {
	l.held.Store(path, size)
	return nil
}

// A push pauses before its entry, another client rolls it back, and a restore removes the seal before the truncate arrives.
func TestKnownIssueTruncateFromBeforeARestoreCutsAPausedPush(t *testing.T) {
	servers := startStrictRemote(t, 1)
	var heldTruncates sync.Map
	operator := servers.WithTransport(0, func(server transport.Transport) transport.Transport {
		return lateTruncateTransport{server, &heldTruncates}
	}).CloneLazily()
	var isArmed atomic.Bool
	var pause sync.Once
	lab := servers.WithAppendHook(0, func(path string, data []byte) error {
		if isArmed.Load() && isEntryOfKind(path, data, lengthlog.KindCommit) {
			pause.Do(func() {
				backup := servers.BackUp(0)
				servers.Servers[0].ClockOffset.Store(int64(24 * time.Hour))
				MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				servers.Servers[0].ClockOffset.Store(0)
				servers.ReplaceDisk(0, backup)
			})
		}
		return nil
	}).CloneFrom()
	SaveNewCommit(t, lab, "first")
	isArmed.Store(true)
	SaveNewCommit(t, lab, "paused")
	for path, size := range heldTruncates.Range {
		MustSucceed(os.Truncate(filepath.Join(servers.Roots[0], path.(string)), size.(int64)))
	}

	_, err := bkv.VerifyRemote(t.Context(), servers.URLs, bkv.VerifyRemoteOptions{}, servers.Options.Remote)
	knownissue.ExpectFailure(t, "KB15", "the remote has problems", err)
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

// The last entry of a repair quotes a durable position that the backup lacks, so it marks the record as corrupt.
func TestLateEndOfARepairDoesNotReturnItsBackupToService(t *testing.T) {
	servers := startStrictRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	servers.HalveDataFiles(1)
	var backups []string
	var lastEntry []byte
	var mutex sync.Mutex
	operator := servers.WithAppendHook(1, func(path string, data []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isEntryOfKind(path, data, lengthlog.KindRestored) && lastEntry == nil {
			lastEntry = data
		} else if isEntryOfKind(path, data, lengthlog.KindCommit) && lastEntry == nil {
			backups = append(backups, servers.BackUp(1))
		}
		return nil
	}).CloneLazily()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	if len(backups) == 0 || lastEntry == nil {
		t.Fatalf("the repair has appended %d copies and the last entry %x, expected both", len(backups), lastEntry)
	}
	for index, backup := range backups {
		servers.ReplaceDisk(1, backup)
		servers.EditFiles(1, "lengths", func(data []byte) []byte { return append(data, lastEntry...) })
		if _, summary := servers.ReplayRecord(1); summary.IsStale() || summary.DamageOffset == 0 {
			t.Errorf("backup %d has the summary %+v, expected a cleared flag and a DamageOffset", index, summary)
		}
		if _, err := bkv.ListRemote(t.Context(), servers.URLs[1:], servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("ListRemote of backup %d alone = %v, expected ErrCorrupt", index, err)
		}
	}
}

// restoreFirstServerDuringOutage calls save, and returns a new clone that can reach only the first server, as it was before.
func restoreFirstServerDuringOutage(t *testing.T, servers *Remote, save func(lab *bkv.Repository)) *bkv.Repository {
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	unaware, backup := servers.CloneFrom(), servers.BackUp(0)
	save(lab)
	servers.ReplaceDisk(0, backup)
	servers.Servers[1].IsDown.Store(true)
	return unaware
}

func TestKnownIssueHealingReplacesTheUnsavedHeadOfARestoredServer(t *testing.T) {
	expectReplacedHead(t, "gain")
}

// The two heads do not conflict, so a merge commit could keep both on the branch.
func TestKnownIssueHealingReplacesAMergeableUnsavedHead(t *testing.T) {
	expectReplacedHead(t, "offset")
}

// expectReplacedHead saves the key "gain", and pushes unsavedKey to a server that was restored to before that.
func expectReplacedHead(t *testing.T, unsavedKey string) {
	servers := startStrictRemote(t, 2)
	var saved bkv.Hash
	unaware := restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) {
		saved = CommitKey(t, lab, "gain", "saved")
		ExpectPush(t, lab, bkv.PushSaved, nil)
	})
	unsaved := CommitKey(t, unaware, unsavedKey, "unsaved")
	ExpectPush(t, unaware, bkv.PushPartial, bkv.ErrPartial)
	servers.Servers[1].IsDown.Store(false)
	servers.RunMaintenanceStep()

	var failure error
	if tables, _ := servers.ReplayRecord(0); tables.Refs["heads/main"].Head == saved {
		failure = errors.New("main has moved to a commit that does not descend from its head")
	}
	knownissue.ExpectFailure(t, "LIM12", "does not descend", failure)
	ExpectRevision(t, servers.CloneFrom(), fmt.Sprintf("origin/recovered/main-%.8s", unsaved), unsaved)
}
