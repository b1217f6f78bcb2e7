package upgrade_test

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/backend/legacy"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func newPushRequest(lab *bkv.Repository, branch string) backend.PushRequest {
	return backend.PushRequest{Heads: []backend.Head{{Name: backend.BranchPrefix + branch, Commit: MustReturn(lab.Resolve(context.Background(), branch))}}}
}

func repairInOldFormat(ctx context.Context, operator *bkv.Repository) error {
	session := MustReturn(legacy.Protocol{}.Open(GetBackendConfig(operator, bkv.DefaultRemote)))
	defer session.Close()
	_, err := session.Repair(ctx, backend.RepairRequest{})
	return err
}

func flagAsStale(servers *Remote, index int) {
	entry := MustReturn((&lengthlog.Entry{Kind: lengthlog.KindStale, Nonce: lengthlog.ID{1}, Epoch: 1}).Encode())
	servers.EditFiles(index, "lengths", func(data []byte) []byte { return append(data, entry...) })
}

// expectRefusal checks that an upgrade fails with text, and leaves the old format in place.
func expectRefusal(t *testing.T, servers *Remote, text string) {
	t.Helper()
	if err := runUpgrade(t, servers); err == nil || !strings.Contains(err.Error(), text) || hasMarkedFormat(servers) {
		t.Fatalf("upgrade = %v, expected %q before the fence", err, text)
	}
}

func TestReleasedFixturesAreUpgraded(t *testing.T) {
	t.Parallel()
	for _, version := range []int{1, 2} {
		ctx, root := t.Context(), t.TempDir()
		archive := MustReturn(zip.OpenReader(fmt.Sprintf("../../testdata/format-%d.zip", version)))
		MustSucceed(errors.Join(os.CopyFS(root, archive), archive.Close()))
		urls := []string{filepath.Join(root, "server-0"), filepath.Join(root, "server-1")}
		servers, lab := &Remote{T: t, Roots: urls, URLs: urls}, MustReturn(bkv.Open(filepath.Join(root, "clone"), bkv.Options{}))
		defer lab.Close()
		MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, urls...))
		reflog := readReflog(t, servers)
		completeUpgrade(t, servers)
		expectReflog(t, servers, reflog)
		MustReturn(lab.Commit(ctx, "Commit the staged change"))
		ExpectPush(t, lab, bkv.PushSaved, nil)
		expectContent(t, servers, lab)
		fresh := servers.OpenClone(false)
		ExpectValue(t, fresh, "main", "staged", "not committed")
		ExpectRevision(t, fresh, "days", MustReturn(lab.Resolve(ctx, "days")))
	}
}

// Its moves take several entries, and the kill follows the first.
func TestLongHistoryIsContinuedAfterItsLastEntry(t *testing.T) {
	t.Parallel()
	servers := startRemote(t, 2, 2)
	lab := servers.OpenClone(false)
	PushCommits(t, lab, "day/", 200, 1)
	reflog := readReflog(t, servers)
	var appendCount atomic.Int64
	if err := runUpgrade(t, withHook(servers, func(next request) error {
		if next.operation == "append" && strings.Contains(next.path, "/heads/") && appendCount.Add(1) > 4 {
			return transport.ErrRejected
		}
		return next.send()
	})); err == nil {
		t.Fatal("the interrupted upgrade has succeeded")
	}
	if _, err := lab.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrUnreachable) || !strings.Contains(err.Error(), "being upgraded") {
		t.Errorf("fetch = %v, expected ErrUnreachable", err)
	}
	completeUpgrade(t, servers)
	expectReflog(t, servers, reflog)
	expectContent(t, servers, lab)
}

func TestRepeatedUpgradeWritesNoPackAgain(t *testing.T) {
	t.Parallel()
	servers, _ := startUsedRemote(t, 2, 2)
	_ = runUpgrade(t, withHook(servers, func(next request) error {
		if next.operation == "replace" && next.path == "format" {
			return transport.ErrRejected
		}
		return next.send()
	}))
	packCount := len(servers.GlobFiles(0, "store-*/packs/*/*.data"))
	completeUpgrade(t, servers)
	completeUpgrade(t, servers)
	if count := len(servers.GlobFiles(0, "store-*/packs/*/*.data")); count != packCount || count < 5 {
		t.Errorf("the store has %d packs, and had %d", count, packCount)
	}
}

func TestLostPackOfAnEarlierRunIsRefused(t *testing.T) {
	t.Parallel()
	servers, lab := startUsedRemote(t, 2, 2)
	_ = runUpgrade(t, withHook(servers, func(next request) error {
		if next.operation == "replace" && next.path == "format" {
			return transport.ErrRejected
		}
		return next.send()
	}))
	MustSucceed(os.Remove(servers.GlobFiles(1, "store-*/packs/*/*.data")[0]))
	expectRefusal(t, servers, "delete the directory store-")
	for index := range servers.Roots {
		MustSucceed(os.RemoveAll(servers.GlobFiles(index, "store-*")[0]))
	}
	completeUpgrade(t, servers)
	expectContent(t, servers, lab)
}

// pushDuringOutage commits a key on the current branch, and pushes it while the server at index is down.
func pushDuringOutage(t *testing.T, servers *Remote, lab *bkv.Repository, index int, key string) bkv.Hash {
	servers.Servers[index].IsDown.Store(true)
	defer servers.Servers[index].IsDown.Store(false)
	commit := CommitKey(t, lab, key, "1")
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	return commit
}

func TestEachServerKeepsItsPartialPushes(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	servers, lab := startUsedRemote(t, 2, 2)
	other := servers.OpenClone(false)
	MustSucceed(SwitchTo(ctx, other, "lab/2"))
	onlySecond := pushDuringOutage(t, servers, other, 0, "second")
	MustSucceed(SwitchTo(ctx, other, "main"))
	first, second := pushDuringOutage(t, servers, lab, 1, "x"), pushDuringOutage(t, servers, other, 0, "y")
	reflog := readReflog(t, servers)
	completeUpgrade(t, servers)
	expectReflog(t, servers, reflog)
	servers.ExpectHeads(0, map[string]bkv.Hash{"main": first})
	servers.ExpectHeads(1, map[string]bkv.Hash{"main": second, "lab/2": onlySecond})
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	expectContent(t, servers, lab)
	ExpectValue(t, lab, "main", "y", "1")
}

func TestRestoredAndRepairedPairIsUpgraded(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		servers, lab := startUsedRemote(t, 2, 2)
		other, backup := servers.OpenClone(false), servers.BackUp(index)
		first := pushDuringOutage(t, servers, lab, 1, "x")
		second := pushDuringOutage(t, servers, other, 0, "y")
		_, _ = lab.Repair(t.Context(), bkv.RepairOptions{}) // it reports the diverged heads
		MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
		SaveNewCommit(t, lab, "later/")
		servers.ReplaceDisk(index, backup)
		expectRefusal(t, servers, servers.URLs[index])
		ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
		reflog := readReflog(t, servers)
		completeUpgrade(t, servers)
		expectReflog(t, servers, reflog)
		expectContent(t, servers, lab)
		if text := strings.Join(reflog, "\n"); !strings.Contains(text, fmt.Sprintf("recovered/main-%.8s", first)) && !strings.Contains(text, fmt.Sprintf("recovered/main-%.8s", second)) {
			t.Errorf("the reflog has no recovered branch:\n%s", text)
		}
	}
}

func TestCorruptSlicesAreTakenFromThePeer(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"packs/*.data", "packs/*.index"} {
		for index := range 2 {
			servers, lab := startUsedRemote(t, 2, 2)
			servers.EditFiles(index, pattern, ZeroMiddle)
			completeUpgrade(t, servers)
			expectContent(t, servers, lab)
		}
	}
}

func TestCorruptValueNeedsARepairFirst(t *testing.T) {
	t.Parallel()
	ForEachServerCount(t, func(t *testing.T, counted *Remote) {
		servers, lab := startUsedRemote(t, len(counted.URLs), 2)
		CommitKey(t, lab, "key", "a value that rots")
		SaveNewCommit(t, lab, "d/")
		SaveNewCommit(t, lab, "e/")
		for index := range servers.URLs {
			CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), "a value that rots")
		}
		expectRefusal(t, servers, "run `bkv repair`")
		ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
		completeUpgrade(t, servers)
		expectContent(t, servers, lab)
	})
}

// Clients start at the checkpoint. A replay without the entry refuses every later move of its ref.
func TestCorruptEntryBeforeTheCheckpointIsRefused(t *testing.T) {
	t.Parallel()
	servers := startRemote(t, 1, 2)
	lab := servers.OpenClone(false)
	PushCommits(t, lab, "day/", 20, 1)
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	servers.EditFiles(0, "lengths", func(data []byte) []byte {
		copy(data[len(data)/3:], strings.Repeat("x", 1000))
		return data
	})
	expectRefusal(t, servers, "run `bkv repair`")
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	completeUpgrade(t, servers)
	expectContent(t, servers, lab)
}

func TestIncompleteOrMismatchedURLsAreRefused(t *testing.T) {
	t.Parallel()
	servers, _ := startUsedRemote(t, 2, 2)
	half := *servers
	half.URLs = servers.URLs[:1]
	expectRefusal(t, &half, "--survivor")
	expectRefusal(t, servers.WithReadHook(1, func(string) error { return transport.ErrRejected }), servers.URLs[1])
	servers.ReplaceDisk(1, servers.BackUp(0))
	expectRefusal(t, servers, "not the two servers of one pair")
	servers.ReplaceDisk(1, "")
	expectRefusal(t, servers, "no valid format file")
	if err := openOperator(t, &half).ConvertRemote(t.Context(), "", servers.URLs[1]); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("upgrade with a foreign survivor = %v, expected ErrInvalid", err)
	}
}

func TestOldCloneSendsOnlyItsNewCommits(t *testing.T) {
	t.Parallel()
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx := t.Context()
		servers, lab := startUsedRemote(t, 2, 2)
		clone := servers.OpenClone(isLazy)
		SaveNewCommit(t, lab, "later/")
		completeUpgrade(t, servers)
		// The first push gives the clone a seen head that is no ancestor of main.
		MustSucceed(SwitchTo(ctx, clone, "lab/2", "v1"))
		SaveNewCommit(t, clone, "d/")
		MustSucceed(SwitchTo(ctx, clone, "lab/3", "main"))
		CommitKey(t, clone, "e", "1")
		if count := ExpectPush(t, clone, bkv.PushSaved, nil).ObjectCount; count > 8 {
			t.Errorf("the push has sent %d objects, expected at most 8", count)
		}
		MustSucceed(SwitchTo(ctx, clone, "main"))
		if status := MustReturn(clone.GetStatus(ctx, "")); !status.IsSaved {
			t.Errorf("the save status of main is %+v, expected no unsaved commit", status)
		}
	})
}

func TestOldLazyCloneReadsItsDeferredHistory(t *testing.T) {
	t.Parallel()
	servers := startRemote(t, 2, 2)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.EagerHistory = 1 })
	lab := servers.OpenClone(false)
	commits := PushCommits(t, lab, "day/", 30, 1)
	lazy := servers.OpenClone(true)
	if MustReturn(GetStore(lazy).Has(commits[0])) {
		t.Fatal("the lazy clone has its whole history")
	}
	completeUpgrade(t, servers)
	ExpectRevision(t, lazy, "main~29", commits[0])
	if !maps.Equal(ReadAllValues(t, lazy, "main~10"), ReadAllValues(t, lab, "main~10")) {
		t.Error("the lazy clone has other values than the source")
	}
}

// The remote is upgraded from a backup, so only the old clone knows of its last push.
func TestOldClonePushesBackASavedHeadThatTheUpgradeLacks(t *testing.T) {
	t.Parallel()
	servers, lab := startUsedRemote(t, 2, 2)
	restoreBackups := servers.TakeBackups()
	SaveNewCommit(t, lab, "later/")
	MustReturn(lab.CreateTag(t.Context(), "v2", "main"))
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
	restoreBackups(0, 1)
	completeUpgrade(t, servers)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	expectContent(t, servers, lab)
	ExpectRevision(t, servers.OpenClone(false), "v2", MustReturn(lab.Resolve(t.Context(), "main")))
}

func TestRestoredOldBackupIsUpgradedAgain(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{1, 2} {
		servers, lab := startUsedRemote(t, serverCount, 2)
		var backups []string
		for index := range serverCount {
			backups = append(backups, servers.BackUp(index))
		}
		completeUpgrade(t, servers)
		MustReturn(lab.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{})) // it raises the version of the snapshot
		SaveNewCommit(t, lab, "later/")
		for index, backup := range backups {
			servers.ReplaceDisk(index, backup)
		}
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err == nil || !strings.Contains(err.Error(), "bkv remote upgrade") {
			t.Errorf("sync = %v, expected the advice to upgrade", err)
		}
		completeUpgrade(t, servers)
		MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
		expectContent(t, servers, lab)
	}
}

// Each seed pushes from clients with right and wrong clocks, some without the annotations of later releases, and through outages.
func TestDateGivesTheRightHeadOrARefusal(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			ctx, random, isFaulty := t.Context(), rand.New(rand.NewPCG(seed, 0)), seed >= 4
			servers := startRemote(t, 1+int(seed%2), 2)
			var clockOffset atomic.Int64
			AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) {
				environment.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
			})
			lab, heads := servers.OpenClone(false), map[time.Time]bkv.Hash{}
			for index := range 12 {
				var head bkv.Hash
				if isFaulty {
					clockOffset.Store(int64(time.Hour) * int64(random.IntN(7)-3) * int64(random.IntN(2)))
					servers.StripsAnnotations.Store(random.IntN(4) == 0)
				}
				if isFaulty && len(servers.URLs) == 2 && random.IntN(4) == 0 {
					head = pushDuringOutage(t, servers, lab, random.IntN(2), fmt.Sprint(index))
				} else {
					head = SaveNewCommit(t, lab, fmt.Sprint(index, "/"))
				}
				for range 3 {
					time.Sleep(20 * time.Minute)
					heads[time.Now().Add(-10*time.Minute)] = head
				}
			}
			clockOffset.Store(0)
			if seed%4 == 3 && isFaulty { // the survivor's record has gaps that no other record fills
				SaveNewCommit(t, lab, "last/")
				servers.ReplaceDisk(0, "")
				MustSucceed(openOperator(t, servers).ConvertRemote(ctx, "", servers.URLs[1]))
				ExpectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
			}
			completeUpgrade(t, servers)
			reader := servers.OpenClone(true)
			for date, expected := range heads {
				head, err := reader.Resolve(ctx, "main@{"+date.UTC().Format(time.RFC3339)+"}")
				if head != expected && (err == nil || !isFaulty) {
					t.Errorf("seed %d: main at %s is %.8s (%v), expected %.8s", seed, date, head, err, expected)
				}
			}
		})
	}
}
