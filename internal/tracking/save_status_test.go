package tracking_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// monitoringThreshold is the age in the monitoring check of docs/unattended.md.
const monitoringThreshold = 15 * time.Minute

// runOnSimulatedClock runs test on a local remote whose reads need every server.
func runOnSimulatedClock(t *testing.T, name string, serverCount int, test func(*testing.T, *Remote)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			servers := NewLocal(t, serverCount)
			servers.Options.Remote.AllowPartial = false
			servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
			test(t, servers)
		})
	})
}

// expectMonitoring checks the field saved, and the monitoring check once the commits are older than its threshold.
func expectMonitoring(t *testing.T, lab *bkv.Repository, isSaved bool) {
	t.Helper()
	time.Sleep(monitoringThreshold)
	status := MustReturn(lab.GetStatus(t.Context(), ""))
	passesCheck := status.OldestUnsavedAt.IsZero() || time.Since(status.OldestUnsavedAt) < monitoringThreshold
	if status.IsSaved != isSaved || passesCheck != isSaved {
		t.Fatalf("the status is %+v, and the result of the check %v; expected %v for both", status.SaveStatus, passesCheck, isSaved)
	}
}

func syncBranch(t *testing.T, lab *bkv.Repository) {
	t.Helper()
	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
		t.Fatalf("sync: %v", err)
	}
}

func verifyRemote(t *testing.T, lab *bkv.Repository) error {
	_, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
	return err
}

// readingCommands write no ServerState. Their results do not matter.
var readingCommands = map[string]func(*testing.T, *bkv.Repository){
	"verify":        func(t *testing.T, lab *bkv.Repository) { _ = verifyRemote(t, lab) },
	"remote status": func(t *testing.T, lab *bkv.Repository) { _, _ = lab.GetRemoteStatus(t.Context(), "") },
	"ls-remote":     func(t *testing.T, lab *bkv.Repository) { _, _ = lab.ListRemote(t.Context(), "") },
	"reflog":        func(t *testing.T, lab *bkv.Repository) { _, _ = lab.ReadReflog(t.Context(), "") },
}

func TestEveryCommandStoresALoss(t *testing.T) {
	for name, runCommand := range readingCommands {
		for _, loss := range []string{"one restore", "repaired restores", "empty disk", "new remote"} {
			runOnSimulatedClock(t, name+"/"+loss, 2, func(t *testing.T, servers *Remote) {
				lab := servers.CloneFrom()
				SaveNewCommit(t, lab, "first")
				operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
				SaveNewCommit(t, lab, "second")
				runCommand(t, lab)
				expectMonitoring(t, lab, true)
				switch loss {
				case "one restore":
					restoreBackups(0)
				case "repaired restores":
					restoreBackups()
					ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
				case "empty disk":
					servers.ReplaceDisk(1, "")
				case "new remote":
					servers.ReplaceDisk(0, "")
					servers.ReplaceDisk(1, "")
					MustSucceed(bkv.InitRemote(t.Context(), servers.URLs, servers.Options.Remote))
				}
				runCommand(t, lab)
				expectMonitoring(t, lab, false)
				if loss != "new remote" {
					ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
					syncBranch(t, lab)
					expectMonitoring(t, lab, true)
				}
			})
		}
	}
}

func TestVerifyAndRemoteStatusReportALostHead(t *testing.T) {
	for name, serverCount := range map[string]int{"single": 1, "pair": 2} {
		runOnSimulatedClock(t, name, serverCount, func(t *testing.T, servers *Remote) {
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
			SaveNewCommit(t, lab, "second")
			reader := servers.CloneFrom()
			restoreBackups()
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			expectReports := func(expectedErr error, expectedHealth bkv.ServerHealth) {
				t.Helper()
				for _, clone := range []*bkv.Repository{lab, reader} {
					health := MustReturn(clone.GetRemoteStatus(t.Context(), ""))[0].Health
					if err := verifyRemote(t, clone); !errors.Is(err, expectedErr) || health != expectedHealth {
						t.Fatalf("verify = %v, and the health is %s; expected %v and %s", err, health, expectedErr, expectedHealth)
					}
				}
			}
			expectReports(bkv.ErrCorrupt, bkv.ServerLost)
			servers.SetWriteError(new(transport.ErrRejected))
			MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{})) // the head is pending now
			expectReports(bkv.ErrCorrupt, bkv.ServerLost)
			servers.SetWriteError(nil)
			syncBranch(t, lab)
			expectReports(nil, bkv.ServerHealthy)
		})
	}
}

func TestPushOfAnotherBranchKeepsTheEvidenceOfALostHead(t *testing.T) {
	for name, serverCount := range map[string]int{"single": 1, "pair": 2} {
		runOnSimulatedClock(t, name, serverCount, func(t *testing.T, servers *Remote) {
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
			SaveNewCommit(t, lab, "second")
			restoreBackups()
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			MustSucceed(SwitchTo(t.Context(), lab, "side"))
			SaveNewCommit(t, lab, "side")
			if err := verifyRemote(t, lab); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("verify = %v, expected %v", err, bkv.ErrCorrupt)
			}
		})
	}
}

func TestRepairInALazyCloneReportsItsLostHead(t *testing.T) {
	runOnSimulatedClock(t, "pair", 2, func(t *testing.T, servers *Remote) {
		lab := servers.CloneFrom()
		SaveNewCommit(t, lab, "first")
		operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
		for _, prefix := range []string{"a", "b", "c"} {
			CommitRandomValues(t, lab, prefix, 2, UnsavedValueSize)
			ExpectPush(t, lab, bkv.PushSaved, nil)
		}
		analyst := servers.CloneLazily()
		restoreBackups()
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		ExpectRepair(t, analyst, bkv.RepairOptions{}, bkv.ErrCorrupt)
		for range 2 { // a fetch moves the head to kept/
			_, _ = analyst.Fetch(t.Context(), bkv.FetchOptions{})
			if err := verifyRemote(t, analyst); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("verify = %v after a fetch, expected %v", err, bkv.ErrCorrupt)
			}
		}
		syncBranch(t, lab)
		ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	})
}

func TestHealthyLabIsSaved(t *testing.T) {
	for name, serverCount := range map[string]int{"single": 1, "pair": 2} {
		runOnSimulatedClock(t, name, serverCount, func(t *testing.T, servers *Remote) {
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			for _, clone := range []*bkv.Repository{lab, servers.CloneLazily(), servers.CloneFrom()} {
				syncBranch(t, clone)
				expectMonitoring(t, clone, true)
				for _, repairer := range []*bkv.Repository{clone, servers.CloneFrom()} {
					ExpectRepair(t, repairer, bkv.RepairOptions{}, nil)
					readingCommands["ls-remote"](t, clone)
					syncBranch(t, clone)
					expectMonitoring(t, clone, true)
				}
			}
		})
	}
}

func TestCorruptionThatVerifyHasFoundIsALoss(t *testing.T) {
	const value = "the content of the corrupt value"
	for _, damage := range []string{"corrupt object", "short pack"} {
		runOnSimulatedClock(t, damage, 2, func(t *testing.T, servers *Remote) {
			lab := servers.CloneFrom()
			CommitKey(t, lab, "key", value+GetRevision(3000, 0))
			ExpectPush(t, lab, bkv.PushSaved, nil)
			if damage == "short pack" {
				servers.HalveDataFiles(1)
			} else {
				CorruptValue(t, servers.GlobFiles(1, "packs/*.data"), value)
			}
			if err := verifyRemote(t, lab); !errors.Is(err, bkv.ErrCorrupt) {
				t.Fatalf("verify = %v, expected %v", err, bkv.ErrCorrupt)
			}
			expectMonitoring(t, lab, false)
			readingCommands["ls-remote"](t, lab)
			_, _ = lab.Fetch(t.Context(), bkv.FetchOptions{})
			expectMonitoring(t, lab, false)
			ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
			syncBranch(t, lab)
			expectMonitoring(t, lab, true)
		})
	}
}

func TestUnacknowledgedEntryIsNotSaved(t *testing.T) {
	runOnSimulatedClock(t, "single", 1, func(t *testing.T, servers *Remote) {
		lab := servers.CloneFrom()
		SaveNewCommit(t, lab, "first")
		reader := servers.CloneFrom()
		second := SaveNewCommit(t, lab, "second")
		servers.HideAcknowledgement("heads/main")
		MustReturn(reader.Pull(t.Context(), bkv.PullOptions{}))
		expectMonitoring(t, reader, false)
		if status := MustReturn(reader.GetStatus(t.Context(), "")); status.Commit != second || status.UnsavedCommitCount != 1 {
			t.Errorf("the status is %+v, expected only commit %s to be unsaved", status, second)
		}
		syncBranch(t, reader)
		expectMonitoring(t, reader, true)
	})
}

func TestMonitoringCheckSeesEveryUnsavedCommit(t *testing.T) {
	runOnSimulatedClock(t, "merge", 2, func(t *testing.T, servers *Remote) {
		lab := servers.CloneFrom()
		SaveNewCommit(t, lab, "base")
		MustSucceed(SwitchTo(t.Context(), lab, "side"))
		SaveNewCommit(t, lab, "side")
		MustSucceed(SwitchTo(t.Context(), lab, "main"))
		SaveNewCommit(t, lab, "main")
		MustReturn(lab.Merge(t.Context(), []string{"side"}, bkv.MergeOptions{}))
		expectMonitoring(t, lab, false)
	})
	runOnSimulatedClock(t, "partial push of another branch", 2, func(t *testing.T, servers *Remote) {
		lab := servers.CloneFrom()
		SaveNewCommit(t, lab, "base")
		CommitKey(t, lab, "key", "value")
		MustReturn(lab.CreateBranch(t.Context(), "side", "HEAD"))
		servers.Servers[1].IsDown.Store(true)
		if _, err := lab.Push(t.Context(), bkv.PushOptions{Branches: []string{"side"}}); !errors.Is(err, bkv.ErrPartial) {
			t.Fatalf("push = %v, expected %v", err, bkv.ErrPartial)
		}
		expectMonitoring(t, lab, false)
	})
}

func TestHealedPartialPushIsUnsavedUntilItIsReadBack(t *testing.T) {
	runOnSimulatedClock(t, "pair", 2, func(t *testing.T, servers *Remote) {
		lab := servers.CloneFrom()
		SaveNewCommit(t, lab, "base")
		servers.Servers[1].IsDown.Store(true)
		CommitKey(t, lab, "key", "value")
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		servers.Servers[1].IsDown.Store(false)
		MustReturn(servers.CloneFrom().PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		expectMonitoring(t, lab, false)
		syncBranch(t, lab)
		expectMonitoring(t, lab, true)
	})
}

func TestLazyCloneCountsTheUnsavedCommitsOfAFullOne(t *testing.T) {
	runOnSimulatedClock(t, "deferred history", 2, func(t *testing.T, servers *Remote) {
		writer := servers.CloneFrom()
		PushLongHistory(t, writer)
		clones := []*bkv.Repository{servers.CloneFrom(), servers.CloneLazily()}
		SaveNewCommit(t, writer, "rival")
		time.Sleep(time.Hour)
		expectedTime := time.Now()
		for _, key := range []string{"first", "second", "third"} {
			for _, clone := range clones {
				CommitKey(t, clone, key, "value")
				MustReturn(clone.Fetch(t.Context(), bkv.FetchOptions{}))
			}
			time.Sleep(time.Hour)
		}
		for index, clone := range clones {
			status := MustReturn(clone.GetStatus(t.Context(), ""))
			if status.UnsavedCommitCount != 3 || expectedTime.Sub(status.OldestUnsavedAt).Abs() > time.Second {
				t.Errorf("clone %d has the status %+v, expected 3 commits since %v", index, status.SaveStatus, expectedTime)
			}
		}
	})
}

func TestLazyCloneIsSavedBehindDeferredHistory(t *testing.T) {
	runOnSimulatedClock(t, "two fetches", 2, func(t *testing.T, servers *Remote) {
		writer := servers.CloneFrom()
		PushLongHistory(t, writer)
		reader := servers.CloneLazily()
		for range 2 {
			PushLongHistory(t, writer)
			MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{}))
			expectMonitoring(t, reader, true)
		}
		CommitKey(t, reader, "key", "value")
		if status := MustReturn(reader.GetStatus(t.Context(), "")); status.UnsavedCommitCount != 1 {
			t.Errorf("the status is %+v, expected 1 unsaved commit", status.SaveStatus)
		}
	})
}

func TestIdleSyncRewritesTheObjectThatVerifyHasFoundCorrupt(t *testing.T) {
	runOnSimulatedClock(t, "pair", 2, func(t *testing.T, servers *Remote) {
		lab, value := servers.CloneFrom(), GetRevision(3000, 0)
		CommitKey(t, lab, "key", value)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		CorruptValue(t, servers.GlobFiles(1, "packs/*.data"), value[1000:1032])
		readingCommands["verify"](t, lab)
		expectMonitoring(t, lab, false)
		syncBranch(t, lab)
		expectMonitoring(t, lab, true)
		servers.ExpectOnEachServer(lab, "main")
	})
}

// omitSecondPosition returns servers with clones whose last appends of a saved push are lost: the confirmation and the witness.
func omitSecondPosition(servers *Remote) *Remote {
	var omittedCount atomic.Int64
	servers.T.Cleanup(func() {
		if omittedCount.Load() == 0 {
			servers.T.Error("no append was omitted")
		}
	})
	for index := range servers.URLs {
		servers = servers.WithAppendHook(index, func(path string, data []byte) error {
			isConfirmation := len(data) > commitlog.AnchorSize && IsEntryAppend(path, make([]byte, 1000)) && !IsEntryAppend(path, data)
			if isConfirmation || strings.Contains(path, "/feeds/witness-") {
				omittedCount.Add(1)
				return transport.ErrRejected
			}
			return nil
		})
	}
	return servers
}

func TestPushWithoutTheSecondPositionRaisesNoAlarm(t *testing.T) {
	runOnSimulatedClock(t, "pair", 2, func(t *testing.T, servers *Remote) {
		PushCommits(t, omitSecondPosition(servers).CloneFrom(), "history", 3, 1)
		lab := servers.CloneFrom()
		CommitKey(t, lab, "key", "value")
		if status := MustReturn(lab.GetStatus(t.Context(), "")); status.UnsavedCommitCount != 1 {
			t.Errorf("the status is %+v, expected 1 unsaved commit", status.SaveStatus)
		}
	})
}

func TestCloneHasASavedTagThatTheSecondServerHasLost(t *testing.T) {
	runOnSimulatedClock(t, "pair", 2, func(t *testing.T, servers *Remote) {
		restoreBackups := servers.TakeBackups()
		tagged := PushTag(t, omitSecondPosition(servers).CloneFrom(), "tagged", nil)
		restoreBackups(1)
		ExpectRevision(t, servers.CloneFrom(), "v1", tagged)
	})
}

// The servers have the same bytes as in the previous test, so a fetch must store this tag too.
func TestTagOfAPartialPushNeverMoves(t *testing.T) {
	runOnSimulatedClock(t, "pair", 2, func(t *testing.T, servers *Remote) {
		author, rival := servers.CloneFrom(), servers.CloneFrom()
		first := servers.PushUnsavedTag(t, author, "first")
		reader := servers.CloneFrom()
		servers.ReplaceDisk(0, "")
		ExpectRepair(t, rival, bkv.RepairOptions{}, nil)
		PushTag(t, rival, "second", nil)
		expectReusedTagError(t, reader, first)
	})
}

func TestAcceptedLossExcusesOnlyEarlierCorruption(t *testing.T) {
	runOnSimulatedClock(t, "pair", 2, func(t *testing.T, servers *Remote) {
		operator, lab := servers.CloneFrom(), servers.CloneLazily()
		for index, key := range []string{"accepted", "later"} {
			value := GetRevision(200_000, 0)[index*100_000:][:100_000]
			MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
			CommitKey(t, lab, key, value)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			if key == "accepted" { // the head stays
				CommitKey(t, lab, key, "replaced")
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			analyst := servers.CloneLazily()
			for serverIndex := range servers.Roots {
				CorruptValue(t, servers.GlobFiles(serverIndex, "packs/*.data"), value[5000:5032])
			}
			readingCommands["verify"](t, analyst)
			MustReturn(analyst.Fetch(t.Context(), bkv.FetchOptions{}))
			expectMonitoring(t, analyst, false)
			ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
			if key == "accepted" {
				syncBranch(t, analyst)
				expectMonitoring(t, analyst, true)
			}
		}
	})
}

func TestCorruptionOfARefusedUploadIsNoLoss(t *testing.T) {
	runOnSimulatedClock(t, "pair", 2, func(t *testing.T, servers *Remote) {
		lab, value := servers.CloneFrom(), GetRevision(3000, 0)
		SaveNewCommit(t, lab, "base")
		loser := servers.CloneFrom()
		SaveNewCommit(t, lab, "winner")
		CommitKey(t, loser, "key", value)
		ExpectPush(t, loser, bkv.PushRefused, bkv.ErrRefused)
		for index := range servers.Roots {
			CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), value[1000:1032])
		}
		if err := verifyRemote(t, lab); !errors.Is(err, bkv.ErrCorrupt) {
			t.Fatalf("verify = %v, expected %v", err, bkv.ErrCorrupt)
		}
		MustReturn(servers.CloneLazily().Repair(t.Context(), bkv.RepairOptions{}))
		syncBranch(t, lab)
		expectMonitoring(t, lab, true)
		syncBranch(t, loser)
		ExpectValue(t, servers.CloneLazily(), "main", "key", value)
		MustSucceed(verifyRemote(t, lab))
	})
}

// slowTransport delays the requests of a load.
type slowTransport struct{ transport.Transport }

func (s slowTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	time.Sleep(50 * time.Millisecond)
	return s.Transport.Read(ctx, path, offset, length)
}

func (s slowTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	time.Sleep(50 * time.Millisecond)
	return s.Transport.Stat(ctx, path)
}

func TestPullStoresTheCorruptionOfEitherServer(t *testing.T) {
	for name, test := range map[string]struct {
		index            int
		hasCorruptHeader bool
	}{"first": {0, false}, "second": {1, false}, "first with its header": {0, true}} {
		runOnSimulatedClock(t, name, 2, func(t *testing.T, servers *Remote) {
			// A fetch prefers the server with the lower latency.
			lab := servers.WithTransport(1-test.index, func(server transport.Transport) transport.Transport {
				return slowTransport{server}
			}).CloneFrom()
			writer, value := servers.CloneFrom(), GetRevision(20_000, 0)
			CommitKey(t, writer, "key", value)
			ExpectPush(t, writer, bkv.PushSaved, nil)
			CorruptValue(t, servers.GlobFiles(test.index, "packs/*.data"), value[1000:1032])
			if test.hasCorruptHeader {
				servers.EditFiles(test.index, "packs/*.data", func(data []byte) []byte {
					data[slice.MarkerSize] ^= 0xFF
					return data
				})
			}
			MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
			expectMonitoring(t, lab, false)
			SaveNewCommit(t, lab, "other")
			if test.hasCorruptHeader { // FindCopies cannot list the records of that slice
				servers.ExpectOnEachServer(lab, "main")
			} else if copies := servers.FindCopies(test.index, value); len(copies) != 2 {
				t.Errorf("the server has %d copies of the value, expected the corrupt one and a new one", len(copies))
			}
		})
	}
}

func TestSyncPushesBackEveryLostHead(t *testing.T) {
	for name, serverCount := range map[string]int{"single": 1, "pair": 2} {
		runOnSimulatedClock(t, name, serverCount, func(t *testing.T, servers *Remote) {
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
			MustSucceed(SwitchTo(t.Context(), lab, "side"))
			side := SaveNewCommit(t, lab, "side")
			tagged := PushTag(t, lab, "tagged", nil)
			MustSucceed(SwitchTo(t.Context(), lab, "main"))
			restoreBackups()
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			SaveNewCommit(t, lab, "second") // the clone's positions are now those of the new epoch
			syncBranch(t, lab)
			listing := MustReturn(operator.ListRemote(t.Context(), ""))
			if !slices.Contains(listing.Branches, bkv.RemoteRef{Name: "side", Commit: side}) ||
				!slices.Contains(listing.Tags, bkv.RemoteRef{Name: "v1", Commit: tagged}) {
				t.Errorf("the remote has %+v, expected side at %s and v1 at %s", listing, side, tagged)
			}
		})
	}
}

func TestStatusOfACopyLeavesThePairInService(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	copyPath := servers.BackUp(0)
	SaveNewCommit(t, lab, "second")
	statuses := MustReturn(bkv.GetRemoteStatus(t.Context(), []string{copyPath, servers.URLs[1]}, servers.Options.Remote))
	if health := servers.GetHealth(0); statuses[0].Health != bkv.ServerLost || health != bkv.ServerHealthy {
		t.Errorf("the copy is %s and the original %s, expected %s and %s", statuses[0].Health, health, bkv.ServerLost, bkv.ServerHealthy)
	}
}
