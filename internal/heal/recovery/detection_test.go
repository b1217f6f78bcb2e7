package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestRestoredServerIsNoticedAndMarked(t *testing.T) {
	t.Parallel()
	remote := newRemote(t, 2)
	lab := remote.CloneFrom()
	CommitRandomValues(t, lab, "old", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	path := remote.GetRecordPath(0, "heads/main")
	backup := MustReturn(os.ReadFile(path))
	saved := CommitRandomValues(t, lab, "new", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	MustSucceed(os.WriteFile(path, backup, 0o644))

	// A new client learns of the loss from the other server's witness.
	if head := MustReturn(remote.CloneFrom().Resolve(t.Context(), "main")); head != saved {
		t.Errorf("head = %s, expected %s", head, saved)
	}
	if _, err := bkv.ListRemote(t.Context(), remote.URLs[:1], remote.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("listing the restored server alone gave %v, expected ErrCorrupt", err)
	}
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
}

func TestRestoredServerIsNoticedWhileTheOtherIsDown(t *testing.T) {
	t.Parallel()
	for restoredIndex := range 2 {
		t.Run(fmt.Sprint("server ", restoredIndex), func(t *testing.T) {
			servers := startPartialRemote(t, 2)
			servers.Options.Remote.RetryTimeout = time.Second // the wait for the server that is down
			ctx, author := t.Context(), servers.OpenClone(false)
			SaveNewCommit(t, author, "old")
			restoreBackups := servers.TakeBackups()
			saved := SaveNewCommit(t, author, "new")
			readers := []*bkv.Repository{servers.OpenClone(false), servers.OpenClone(true)}
			servers.Servers[1-restoredIndex].IsDown.Store(true)
			for _, reader := range readers {
				restoreBackups(restoredIndex)
				if _, err := reader.ListRemote(ctx, ""); !errors.Is(err, bkv.ErrCorrupt) {
					t.Errorf("listing gave %v, expected ErrCorrupt", err)
				}
				if _, err := reader.Fetch(ctx, bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
					t.Errorf("fetch gave %v, expected ErrCorrupt", err)
				}
				ExpectRevision(t, reader, "origin/main", saved)
			}
		})
	}
}

func TestPartialReadReturnsItsResultAndTheCause(t *testing.T) {
	servers := startPartialRemote(t, 2)
	saved := SaveNewCommit(t, servers.OpenClone(false), "saved")
	servers.Options.Remote.AllowPartial = false
	servers.Servers[0].IsDown.Store(true)
	clone, _, err := bkv.Clone(t.Context(), servers.Roots, "/partial", bkv.CloneOptions{Options: servers.Options})
	partial, isPartial := errors.AsType[*bkv.PartialError](err)
	if !isPartial || !errors.Is(err, bkv.ErrPartial) || errors.Is(err, bkv.ErrUnreachable) {
		t.Fatalf("clone gave %v, expected only ErrPartial", err)
	}
	defer clone.Close()
	if partial.CompletedURL != servers.Roots[1] || !errors.Is(partial.Causes[servers.Roots[0]], bkv.ErrUnreachable) {
		t.Errorf("completed on %s with causes %v, expected the first server unreachable",
			partial.CompletedURL, partial.Causes)
	}
	ExpectRevision(t, clone, "main", saved)
}

func TestServerThatHasLostDataIsStillCompared(t *testing.T) {
	servers := startPartialRemote(t, 2)
	servers.Options.Remote.AllowPartial = false
	ctx, author := t.Context(), servers.OpenClone(false)
	SaveNewCommit(t, author, "first")
	restoreOldBackups := servers.TakeBackups()
	SaveNewCommit(t, author, "second")
	restoreNewBackups := servers.TakeBackups()
	saved := SaveNewCommit(t, author, "third")

	restoreNewBackups(1)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial) // which sets the stale flag
	ExpectRevision(t, servers.OpenClone(false), "main", saved)

	restoreFlagged := servers.TakeBackups()
	servers.ReplaceDisk(1, "")
	if _, err := bkv.ListRemote(ctx, servers.Roots, servers.Options.Remote); !errors.Is(err, bkv.ErrPartial) {
		t.Errorf("listing with an empty server gave %v, expected ErrPartial", err)
	}

	// Only the stale server's record shows that the other server has lost data too.
	restoreFlagged(1)
	restoreOldBackups(0)
	if _, err := bkv.ListRemote(ctx, servers.Roots, servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("listing with two restored servers gave %v, expected ErrCorrupt", err)
	}
}

func TestRestoredRecordIsNoticedAfterItHasGrownAgain(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	author := servers.PushHistory("author")
	lab, backup := servers.CloneFrom(), servers.BackUp(0)
	CommitRandomValues(t, author, "saved", 1, 10)
	ExpectPush(t, author, bkv.PushSaved, nil)
	servers.Servers[1].IsDown.Store(true)
	servers.ReplaceDisk(0, backup)
	MustSucceed(SwitchTo(t.Context(), lab, "traffic"))
	for index := range 5 {
		CommitRandomValues(t, lab, fmt.Sprint("traffic", index), 1, 10)
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	}
	servers.Servers[1].IsDown.Store(false)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("health = %s, expected %s", health, bkv.ServerLost)
	}
}

func TestRestoreWithoutARepairIsALossInAnyEpoch(t *testing.T) {
	t.Parallel()
	for _, hasLaterEpoch := range []bool{false, true} {
		t.Run(fmt.Sprint("later epoch ", hasLaterEpoch), func(t *testing.T) {
			servers := startWithSmallPacks(t, 1)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
			restoreBackups := servers.TakeBackups()
			if hasLaterEpoch {
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
			}
			SaveNewCommit(t, lab, "second")
			restoreBackups()
			_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
			if !errors.Is(err, bkv.ErrCorrupt) || !isFlagged(servers, 0) {
				t.Errorf("sync = %v and left %+v, expected ErrCorrupt and the stale flag", err, readSnapshot(servers.Roots[0]))
			}
		})
	}
}

// The copy has the commit of the later push, but not on that branch.
func TestRehearsedRestoreThatLacksAFastForwardDoesNotOutrankTheIntactServer(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	SaveNewCommit(t, lab, "second")
	restoreBackups := servers.TakeBackups()
	expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Admit: true}, nil)
	rehearsed := servers.BackUp(0)
	restoreBackups()
	MustSucceed(SwitchTo(ctx, lab, "main"))
	MustReturn(lab.Merge(ctx, []string{"lab"}, bkv.MergeOptions{}))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.ReplaceDisk(0, rehearsed)

	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("the health of the restored server is %q, expected %q", health, bkv.ServerLost)
	}
}

func TestRestoreOfAnOldBackupLeavesTheOtherServerInService(t *testing.T) {
	t.Parallel()
	for _, laterPushCount := range []int{1, 20} {
		t.Run(fmt.Sprint(laterPushCount, " later pushes"), func(t *testing.T) {
			servers := startRemote(t, 2)
			lab := servers.CloneFrom()
			PushCommits(t, lab, "saved", 2, 1)
			servers.Servers[1].IsDown.Store(true)
			PushPartially(t, lab, "partial")
			servers.Servers[1].IsDown.Store(false)
			backup := servers.BackUp(0)
			PushCommits(t, lab, "later", laterPushCount, 1) // the second server gets the partial push only as an ancestor
			for index := range servers.Roots {
				servers.ReplaceDisk(index, "")
				expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
			}

			servers.ReplaceDisk(0, backup)
			if health := servers.GetHealth(1); health == bkv.ServerLost {
				t.Errorf("the health of the intact server is %q", health)
			}
			PushPartially(t, lab, "after")
			expectRepair(t, lab, bkv.RepairOptions{Start: true, Admit: true}, nil)
			servers.RunMaintenanceStep()
			servers.ExpectIntact(lab)
		})
	}
}

func TestOldBackupWithALostPushLeavesTheOtherServerInService(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "saved")
	other := servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), other, "other"))
	servers.Servers[1].IsDown.Store(true)
	PushPartially(t, other, "partial")
	servers.Servers[1].IsDown.Store(false)
	backup := servers.BackUp(0)
	for index := range servers.Roots {
		servers.ReplaceDisk(index, "")
		expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	}

	servers.ReplaceDisk(0, backup)
	if health := servers.GetHealth(1); health == bkv.ServerLost {
		t.Errorf("the health of the intact server is %s", health)
	}
	expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
	SaveNewCommit(t, lab, "after")
	servers.ExpectIntact(lab)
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

func TestRestoredServerDoesNotAcceptTheNameOfALostTag(t *testing.T) {
	servers := startRemote(t, 2)
	var saved bkv.Hash
	unaware := restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) { saved = PushTag(t, lab, "saved", nil) })
	PushTag(t, unaware, "unsaved", bkv.ErrUnreachable)
	MustSucceed(unaware.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0]))
	if _, err := unaware.Push(t.Context(), bkv.PushOptions{Tags: true}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("the push with one URL returned %v, expected ErrInvalid", err)
	}
	if heads := servers.ReadHeads(0); !heads["tags/v1"].IsZero() {
		t.Errorf("the restored server has v1 at %s, expected no tag", heads["tags/v1"])
	}
	ExpectPush(t, unaware, bkv.PushPartial, bkv.ErrPartial)

	servers.Servers[1].IsDown.Store(false)
	servers.RunMaintenanceStep()
	ExpectRevision(t, servers.CloneFrom(), "v1", saved)
}

func TestRestoredServerAcceptsNoTagBesideAnUnreadableServer(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"store-*/state", "store-*"} {
		t.Run(path, func(t *testing.T) {
			servers := startRemote(t, 2)
			unaware := restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) { PushTag(t, lab, "saved", nil) })
			servers.Servers[1].IsDown.Store(false)
			MustSucceed(os.RemoveAll(servers.GlobFiles(1, path)[0]))
			PushTag(t, unaware, "unsaved", bkv.ErrCorrupt)
			if heads := servers.ReadHeads(0); !heads["tags/v1"].IsZero() {
				t.Errorf("the restored server has v1 at %s, expected no tag", heads["tags/v1"])
			}
		})
	}
}

// The second server has the only copy of the saved tag, and is out of service for the loss of other files.
func TestRestoredServerAcceptsNoTagThatAStaleServerMayHave(t *testing.T) {
	t.Parallel()
	for _, readErr := range []error{nil, transport.ErrRejected} {
		t.Run(fmt.Sprint(readErr), func(t *testing.T) {
			servers := startRemote(t, 2)
			unaware := restoreFirstServerDuringOutage(t, servers, func(lab *bkv.Repository) { PushTag(t, lab, "saved", nil) })
			servers.Servers[1].IsDown.Store(false)
			for _, path := range append(servers.GlobFiles(1, "store-*/feeds/*"), servers.GetRecordPath(1, "heads/main")) {
				MustSucceed(os.Remove(path))
			}
			MustReturn(unaware.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"main"}}))
			GetOptions(unaware).Remote = servers.WithRequestErrors(1, func(request transport.Request) error {
				if strings.Contains(request.Path, "/tags/") {
					return readErr
				}
				return nil
			}).Options.Remote
			CommitKey(t, unaware, "unsaved", "1")
			MustReturn(unaware.CreateTag(t.Context(), "v1", "HEAD"))
			_, err := unaware.Push(t.Context(), bkv.PushOptions{Branches: []string{"v1"}})
			if heads := servers.ReadHeads(0); err == nil || !heads["tags/v1"].IsZero() {
				t.Errorf("push = %v, and the restored server has v1 at %s; expected an error and no tag", err, heads["tags/v1"])
			}
		})
	}
}
