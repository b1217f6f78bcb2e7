package recovery_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestMaintenanceUnitesTwoStaleServers(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	var packs [2][]string
	var lab *bkv.Repository
	for index := range packs {
		before := servers.GlobFiles(index, "packs/*")
		lab = servers.PushHistory(fmt.Sprint("lab", index))
		isOld := func(path string) bool { return slices.Contains(before, path) }
		packs[index] = slices.DeleteFunc(servers.GlobFiles(index, "packs/*"), isOld)
	}
	operator := servers.CloneLazily()
	for _, path := range slices.Concat(packs[:]...) {
		MustSucceed(os.Remove(path))
	}
	renameStore(servers.Roots[0])
	renameStore(servers.Roots[1])
	expectRepair(t, operator, bkv.RepairOptions{Start: true}, nil)
	if servers.GetHealth(0) != bkv.ServerLost || servers.GetHealth(1) != bkv.ServerLost {
		t.Fatal("a server with a missing pack is in service")
	}
	MustSucceed(RunMaintenanceStep(t.Context(), operator))
	servers.ExpectIntact(lab)
}

// No ref or slice of the restored servers refers to the lost head, so their scrub passes find nothing missing.
func TestStatusCountsALostHeadThatKeepsBothServersStale(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, author := t.Context(), servers.PushHistory("lab")
	firstBackup, secondBackup := servers.BackUp(0), servers.BackUp(1)
	CommitRandomValues(t, author, "lost", 3, 10_000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	operator := servers.CloneLazily()
	MustSucceed(RunMaintenanceStep(ctx, operator))
	for _, pattern := range []string{recordsPattern, "packs/*"} {
		servers.RestoreFiles(0, firstBackup, pattern)
		servers.RestoreFiles(1, secondBackup, pattern)
	}

	MustSucceed(RunMaintenanceStep(ctx, operator))
	for _, status := range MustReturn(operator.GetRemoteStatus(ctx, "")) {
		if status.Health != bkv.ServerLost || status.MissingCommitCount != 1 {
			t.Errorf("status = %+v, expected a server that is out of service for one commit", status)
		}
	}

	MustSucceed(RunMaintenanceStep(ctx, author))
	for _, status := range MustReturn(operator.GetRemoteStatus(ctx, "")) {
		if status.Health == bkv.ServerLost || status.MissingCommitCount != 0 {
			t.Errorf("status = %+v, expected a server in service without missing commits", status)
		}
	}
	servers.ExpectIntact(author)
}

func TestEachCloneRestoresWhatItSavedAfterBothServersWereLost(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	early := servers.PushHistory("early")
	late := servers.PushHistory("late")
	servers.ReplaceDisk(0, "")
	servers.ReplaceDisk(1, "")
	expectRepair(t, early, bkv.RepairOptions{}, nil)
	expectRepair(t, late, bkv.RepairOptions{Quick: true}, nil)
	servers.ExpectIntact(late)
}

func TestSingleServerStaysOutOfServiceUntilItsHeadsAreRestoredOrDiscarded(t *testing.T) {
	servers := startWithSmallPacks(t, 1)
	ctx, lab := t.Context(), servers.PushHistory("old")
	backup := servers.BackUp(0)
	other := servers.CloneFrom()
	saved := CommitRandomValues(t, other, "saved", 2, 100)
	ExpectPush(t, other, bkv.PushSaved, nil)
	operator := servers.CloneLazily()
	servers.ReplaceDisk(0, backup)

	if result := expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt); len(result.Problems) != 1 || result.Problems[0].Object != saved {
		t.Errorf("problems = %v, expected the head %s", result.Problems, saved)
	}
	if _, err := lab.ListRemote(ctx, ""); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("listing gave %v, expected ErrCorrupt", err)
	}
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	MustReturn(operator.Fetch(ctx, bkv.FetchOptions{}))
	CommitRandomValues(t, lab, "diverging", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)

	// The clone that has the head keeps it as a branch, and can then merge it.
	expectRepair(t, other, bkv.RepairOptions{}, nil)
	if head := MustReturn(servers.CloneFrom().Resolve(ctx, fmt.Sprintf("origin/recovered/main-%.8s", saved))); head != saved {
		t.Errorf("the recovered branch is at %s, expected %s", head, saved)
	}
	MustReturn(other.Sync(ctx, bkv.SyncOptions{}))
	servers.ExpectIntact(other)
}

func TestLossOnBothServersIsAcceptedByOneCommand(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	operator, author := servers.CloneLazily(), servers.CloneFrom()
	backups := []string{servers.BackUp(0), servers.BackUp(1)}
	for index := range 2 {
		CommitRandomValues(t, author, fmt.Sprint("lost", index), 3, 100)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	for index, backup := range backups {
		servers.RestoreFiles(index, backup, "packs/*")
	}
	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	servers.RunMaintenanceStep()
	servers.ExpectIntact(lab)
}

func TestAcceptedLossLeavesOnlyReadableHeads(t *testing.T) {
	servers := startWithSmallPacks(t, 1)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	operator, author, backup := servers.CloneLazily(), servers.CloneFrom(), servers.BackUp(0)
	for _, branch := range []string{"main", "new"} {
		MustSucceed(SwitchTo(ctx, author, branch))
		CommitRandomValues(t, author, branch, 3, 100)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	servers.RestoreFiles(0, backup, "packs/*")

	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	servers.ExpectIntact(lab)
	if values := ReadAllValues(t, servers.CloneFrom(), "origin/new"); len(values) > 0 {
		t.Errorf("the branch without a readable head has %d keys, expected none", len(values))
	}
}

func TestCommitsAfterAnAcceptedLostValueGetTwoCopies(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	expected, operator := ReadAllValues(t, lab, "main"), servers.CloneLazily()
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), expected["labbase/7"])
	servers.ReplaceDisk(1, "")

	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	if again := expectRepair(t, operator, bkv.RepairOptions{}, nil); again.DataBytes > 0 {
		t.Errorf("a further repair sent %d bytes, expected none", again.DataBytes)
	}
	CommitRandomValues(t, operator, "later", 1, 10)
	ExpectPush(t, operator, bkv.PushSaved, nil)
	servers.Servers[0].IsDown.Store(true)
	for key, value := range expected {
		actual, err := operator.Get(ctx, "main", key)
		if isLost := key == "labbase/7"; errors.Is(err, bkv.ErrCorrupt) != isLost || (!isLost && string(actual) != value) {
			t.Errorf("get %s from the second server = %v, expected only the lost value to fail", key, err)
		}
	}
}

func TestRepairReportsAnObjectThatNoCopyHas(t *testing.T) {
	servers := startWithSmallPacks(t, 1)
	lab, operator := servers.PushHistory("lab"), servers.CloneLazily()
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, lab, "main")["labbase/7"])
	if result := expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt); len(result.Problems) != 1 || !result.Servers[0].IsInService {
		t.Errorf("result = %+v, expected one problem on a server in service", result)
	}
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

func TestEntriesAfterALostOneAreSalvagedWithoutAClone(t *testing.T) {
	servers := startWithSmallPacks(t, 1)
	operator, lab := servers.CloneFrom(), servers.PushHistory("lab")
	editFiles(servers, 0, recordsPattern, func(data []byte) []byte { clear(data[len(data)/4:][:len(data)/4]); return data })
	MustSucceed(os.RemoveAll(servers.GlobFiles(0, "store-*/buckets")[0]))
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

func TestRepairRestoresAnObjectOfALargeUploadAfterItsLossWasAccepted(t *testing.T) {
	servers := startWithSmallPacks(t, 1)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	operator := servers.CloneFrom()
	CommitRandomValues(t, author, "import", 2000, 8)
	CommitRandomValues(t, author, "second", 2, 3000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, author, "main")["second/1"])
	SaveNewCommit(t, author, "third")
	renameStore(servers.Roots[0]) // the next repair makes it stale
	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)

	expectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
}

func TestLateScrubCursorDoesNotReportAnAcceptedLossAgain(t *testing.T) {
	servers := startWithSmallPacks(t, 1)
	pushVersions(t, servers.CloneFrom(), "first", "lost")
	corruptVersion(servers, "lost", 0)
	operator := createEmptyClone(servers)
	checkStatus := func() error {
		if count := MustReturn(operator.GetRemoteStatus(t.Context(), ""))[0].MissingCommitCount; count > 0 {
			return fmt.Errorf("the status has %d missing commits", count)
		}
		return nil
	}
	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	backup := servers.BackUp(0)
	acceptLoss(servers)
	servers.RestoreFiles(0, backup, "buckets/scrub")

	MustSucceed(checkStatus())
	MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	MustSucceed(checkStatus())

	pushVersions(t, servers.CloneFrom(), "later")
	corruptVersion(servers, "later", 0)
	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	if checkStatus() == nil {
		t.Error("the status omits a later loss")
	}
}

// emptyTag saves the tag release from the returned clone, and accepts its loss in another. With isRestored the servers lose
// the whole push, and otherwise one value.
func emptyTag(t *testing.T, servers *Remote, isRestored bool) (lab *bkv.Repository, commit bkv.Hash) {
	lab = servers.CloneFrom()
	pushVersions(t, lab, "first")
	restoreBackups := servers.TakeBackups()
	commit = pushVersions(t, lab, "tagged")["tagged"]
	MustReturn(lab.CreateTag(t.Context(), "release", commit.String()))
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
	operator := servers.CloneLazily()
	if indexes := []int{0, 1}[:len(servers.URLs)]; isRestored {
		restoreBackups(indexes...)
	} else {
		corruptVersion(servers, "tagged", indexes...)
	}
	expectRepair(t, reopenClone(servers, operator), bkv.RepairOptions{AcceptLoss: true}, nil)
	expectValuesOnEachServer(servers, "release", nil)
	return reopenClone(servers, lab), commit
}

func TestRepairReturnsAnEmptiedTagToItsCommit(t *testing.T) {
	t.Parallel()
	for _, options := range []struct{ isRestored, fetchesFirst bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", options), func(t *testing.T) {
			forEachServerCount(t, func(t *testing.T, servers *Remote) {
				lab, commit := emptyTag(t, servers, options.isRestored)
				reader := servers.CloneFrom()
				emptied := MustReturn(reader.Resolve(t.Context(), "release"))
				if options.fetchesFirst {
					MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
				}
				expectRepair(t, lab, bkv.RepairOptions{}, nil)
				expectRepair(t, reader, bkv.RepairOptions{}, nil) // it has the emptied tag
				MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{}))
				ExpectRevision(t, reader, "release", commit)
				if slices.Contains(slices.Collect(maps.Values(servers.ReadHeads(0))), emptied) {
					t.Error("a recovered branch has the commit without keys")
				}
				expectIdleRepair(servers)
				expectValuesOnEachServer(servers, "release", ReadAllValues(t, lab, commit.String()))
			})
		})
	}
}

func TestPushOfAnEmptiedTagLeavesNoLostMark(t *testing.T) {
	ctx, servers, offsite := t.Context(), startWithSmallPacks(t, 2), newRemote(t, 1)
	lab := servers.CloneFrom()
	pushVersions(t, lab, "first")
	commit := pushVersions(t, lab, "tagged")["tagged"]
	MustReturn(lab.CreateTag(ctx, "release", commit.String()))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	MustReturn(bkv.CopyRemote(ctx, servers.URLs, offsite.URLs, bkv.CopyOptions{}, servers.Options.Remote))
	corruptVersion(servers, "tagged", 0, 1)
	acceptLoss(servers)
	MustReturn(servers.CloneFrom().Push(ctx, bkv.PushOptions{Tags: true}))

	MustReturn(bkv.CopyRemote(ctx, servers.URLs, offsite.URLs, bkv.CopyOptions{}, servers.Options.Remote))
	MustReturn(bkv.CopyRemote(ctx, offsite.URLs, servers.URLs, bkv.CopyOptions{Replace: true}, servers.Options.Remote))
	ExpectRevision(t, servers.CloneFrom(), "release", commit)
	expectIdleRepair(servers)
}

func TestFetchFromAnotherRepositoryLeavesAnEmptiedTag(t *testing.T) {
	ctx, servers, otherServers := t.Context(), startWithSmallPacks(t, 1), newRemote(t, 1)
	emptyTag(t, servers, false)
	reader, writer := servers.CloneFrom(), otherServers.CloneFrom()
	emptied := MustReturn(reader.Resolve(ctx, "release"))
	MustReturn(writer.CreateTag(ctx, "release", commitVersions(t, writer, "foreign").String()))
	MustReturn(writer.Push(ctx, bkv.PushOptions{Tags: true}))

	MustSucceed(reader.AddRemote(ctx, "other", otherServers.URLs...))
	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{Remote: "other"}))
	ExpectRevision(t, reader, "release", emptied)
}

func TestFetchReturnsAnEmptiedTagAfterARestore(t *testing.T) {
	ctx, servers := t.Context(), startWithSmallPacks(t, 1)
	lab := servers.CloneFrom()
	commit := pushVersions(t, lab, "first", "tagged")["tagged"]
	MustReturn(lab.CreateTag(ctx, "release", commit.String()))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	restoreBackups := servers.TakeBackups()
	corruptVersion(servers, "tagged", 0)
	acceptLoss(servers)
	reader := servers.CloneFrom()
	restoreBackups(0)
	reader = reopenClone(servers, reader)
	expectRepair(t, reader, bkv.RepairOptions{}, nil)
	ExpectRevision(t, servers.CloneLazily(), "release", commit)

	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{}))
	ExpectRevision(t, reader, "release", commit)
}

// backUpLengthRecords returns the function that restores the documented backup of each server, whose packs are copied only then.
func backUpLengthRecords(servers *Remote) (restoreBackups func()) {
	var backups []string
	for index := range servers.Roots {
		backups = append(backups, servers.BackUp(index))
	}
	return func() {
		for index, backup := range backups {
			packs := filepath.Join(listStoreDirectories(backup)[0], "packs")
			MustSucceed(errors.Join(os.RemoveAll(packs), os.Rename(servers.GlobFiles(index, "store-*/packs")[0], packs)))
			restoreDisk(servers, index, backup)
		}
	}
}

func TestRepairFindsARetainedPushWhoseSliceTheCloneHasForgotten(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		serverCount                     int
		hasLaterPush, hasAbortedAppends bool
	}{{1, false, false}, {2, true, false}, {2, false, false}, {1, true, true}, {1, false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			servers := startRemote(t, test.serverCount)
			SaveNewCommit(t, servers.CloneFrom(), "first")
			restoreBackups := backUpLengthRecords(servers)
			pushVersions(t, servers.CloneFrom(), "second", "third")
			lab, packs := servers.CloneLazily(), []string(nil)
			for index := range servers.Roots {
				packs = append(packs, servers.BackUp(index))
			}
			if test.hasLaterPush {
				SaveNewCommit(t, lab, "later")
			}
			expected := ReadAllValues(t, servers.CloneFrom(), "main")
			for index, backup := range packs {
				servers.ReplaceDisk(index, backup)
			}
			restoreBackups()
			if test.hasAbortedAppends {
				editFiles(servers, 0, "packs/*.data", func(data []byte) []byte { return append(data, data[:100]...) })
			}
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
			lab = reopenClone(servers, lab)
			if _, err := lab.Fetch(t.Context(), bkv.FetchOptions{}); err == nil && servers.ReadHeads(0)["heads/main"] != MustReturn(lab.Resolve(t.Context(), "main")) {
				t.Fatal("the fetch has succeeded, expected it to report or restore the lost head")
			}

			expectRepair(t, lab, bkv.RepairOptions{}, nil)
			expectValuesOnEachServer(servers, "main", expected)
			servers.ExpectIntact(lab)
		})
	}
}

func TestRepairRestoresATagThatOnlyTheSecondServerHasRetained(t *testing.T) {
	t.Parallel()
	ctx, servers := t.Context(), newRemote(t, 2)
	writer := servers.CloneFrom()
	SaveNewCommit(t, writer, "first")
	restoreBackups := backUpLengthRecords(servers)
	MustSucceed(SwitchTo(ctx, writer, "draft"))
	commit := commitVersions(t, writer, "tagged")
	MustSucceed(SwitchTo(ctx, writer, "main"))
	MustReturn(writer.CreateTag(ctx, "release", commit.String()))
	MustReturn(writer.Push(ctx, bkv.PushOptions{Tags: true}))
	lab := servers.CloneLazily()
	restoreBackups()
	servers.ReplaceDisk(0, "")
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)

	expectRepair(t, reopenClone(servers, lab), bkv.RepairOptions{}, nil)
	expectValuesOnEachServer(servers, "release", ReadAllValues(t, writer, "release"))
}

func TestLazyCloneSyncsItsLostTagOnceABranchHasTheCommitAgain(t *testing.T) {
	t.Parallel()
	forEachServerCount(t, func(t *testing.T, servers *Remote) {
		ctx, writer := t.Context(), servers.CloneFrom()
		SaveNewCommit(t, writer, "first")
		restoreBackups := servers.TakeBackups()
		commit := pushVersions(t, writer, "tagged")["tagged"]
		lab := servers.CloneLazily()
		MustReturn(lab.CreateTag(ctx, "release", commit.String()))
		MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
		restoreBackups()
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
		lab, writer = reopenClone(servers, lab), reopenClone(servers, writer)
		if _, err := lab.Sync(ctx, bkv.SyncOptions{}); err == nil {
			t.Fatal("the sync has succeeded, expected it to report the lost commit")
		}
		SaveNewCommit(t, writer, "later")

		MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
		ExpectRevision(t, servers.CloneLazily(), "release", commit)
	})
}

func TestSyncOfAnotherBranchPushesBackAKeptTag(t *testing.T) {
	t.Parallel()
	ctx, servers := t.Context(), newRemote(t, 1)
	writer := servers.CloneFrom()
	first := SaveNewCommit(t, writer, "first")
	restoreBackups := servers.TakeBackups()
	commit := pushVersions(t, writer, "tagged")["tagged"]
	lab := servers.CloneLazily()
	MustReturn(lab.CreateTag(ctx, "release", commit.String()))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	MustSucceed(SwitchTo(ctx, lab, "lab", first.String()))
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
	lab, writer = reopenClone(servers, lab), reopenClone(servers, writer)
	if _, err := lab.Sync(ctx, bkv.SyncOptions{}); err == nil {
		t.Fatal("the sync has succeeded, expected it to report the lost commit")
	}
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{})) // a further attempt at the tag must not fail the sync
	SaveNewCommit(t, writer, "later")

	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	if heads := servers.ReadHeads(0); heads["tags/release"] != commit {
		t.Errorf("the server lacks the tag of commit %s", commit)
	}
}

func TestConcurrentRepairsRestoreAPushFromARetainedPack(t *testing.T) {
	servers := startRemote(t, 1)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	restoreBackups := backUpLengthRecords(servers)
	CommitRandomValues(t, lab, "second", 3, 500_000)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	analysts := []*bkv.Repository{servers.CloneLazily(), servers.CloneLazily()}
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	var group sync.WaitGroup
	for _, analyst := range analysts {
		group.Go(func() { _, _ = analyst.Repair(t.Context(), bkv.RepairOptions{}) }) // One repair can make the other fail.
	}
	group.Wait()
	expectRepair(t, analysts[0], bkv.RepairOptions{}, nil)
	expectValues(servers, "main", ReadAllValues(t, lab, "main"))
}

func TestAdmissionBesideAStaleSurvivorAcceptsNoLoss(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	backup := servers.BackUp(0)
	SaveNewCommit(t, lab, "second")
	operator := servers.CloneLazily()
	if servers.ReplaceDisk(0, backup); MustReturn(operator.GetRemoteStatus(t.Context(), ""))[0].Health != bkv.ServerLost {
		t.Fatal("the restored server is in service")
	}
	servers.ReplaceDisk(1, "")
	if _, err := operator.Repair(t.Context(), bkv.RepairOptions{Start: true}); !errors.Is(err, bkv.ErrCorrupt) || len(servers.ListFiles(1, ".")) > 0 {
		t.Fatalf("repair --start = %v, expected ErrCorrupt and no file", err)
	}
	expectRepair(t, operator, bkv.RepairOptions{Admit: true}, bkv.ErrCorrupt)
	// A clone that has never seen the lost head leaves the servers out of service too.
	if _ = RunMaintenanceStep(t.Context(), createEmptyClone(servers)); !isFlagged(servers, 0) {
		t.Fatal("the server is in service without a saved head")
	}
	MustSucceed(RunMaintenanceStep(t.Context(), lab))
	servers.ExpectIntact(lab)
}

// savedPush is a push of key to main that has exited 0, with the range of its entries on each server.
type savedPush struct {
	lab          *bkv.Repository
	key          string
	commit       bkv.Hash
	starts, ends []int64
	hasWonRace   bool
}

// raceHistory is a sequence of real pushes to main, of which some have raced.
type raceHistory struct {
	*Remote
	t           *testing.T
	saved       []savedPush
	refusedKeys []string
}

func (h *raceHistory) savePush(hasWonRace bool) {
	next := savedPush{lab: h.CloneFrom(), key: fmt.Sprint("saved", len(h.saved)), hasWonRace: hasWonRace}
	next.commit, next.starts = CommitKey(h.t, next.lab, next.key, "value"), h.readOffsets()
	ExpectPush(h.t, next.lab, bkv.PushSaved, nil)
	next.ends = h.readOffsets()
	h.saved = append(h.saved, next)
}

// checkMain requires that main has the key of each of expected, and no refused key, on each server.
func (h *raceHistory) checkMain(stage string, expected []savedPush) {
	for index, url := range h.URLs {
		values := ReadAllValues(h.t, h.CloneFrom(url), "main")
		if slices.ContainsFunc(h.refusedKeys, func(key string) bool { return values[key] != "" }) {
			h.t.Errorf("%s: main has a refused commit on server %d", stage, index)
		}
		if slices.ContainsFunc(expected, func(push savedPush) bool { return values[push.key] == "" }) {
			h.t.Errorf("%s: main lacks a saved commit on server %d", stage, index)
		}
	}
}

func (h *raceHistory) readOffsets() (offsets []int64) {
	for index := range h.URLs {
		offsets = append(offsets, sumFileSizes(h.GlobFiles(index, mainRecordPattern)))
	}
	return offsets
}

var mainRecordPattern = "store-*/heads/*/" + commitlog.GetRefID("heads/main").Digest.String()

// runRace saves winnerCount pushes just before the entry of another one, which is a plain push unless extraKind is set.
func (h *raceHistory) runRace(winnerCount int, extraKind string) {
	ctx, key := h.t.Context(), fmt.Sprint("refused", len(h.refusedKeys))
	var race sync.Once
	loser := h.WithAppendHook(0, func(path string, data []byte) error {
		if IsEntryAppend(path, data) {
			race.Do(func() {
				for index := range winnerCount {
					h.savePush(index == 0)
				}
			})
		}
		return nil
	}).CloneFrom()
	CommitKey(h.t, loser, key, "value")
	options := bkv.PushOptions{Branches: []string{"main", key}}
	switch extraKind {
	case "tag":
		MustReturn(loser.CreateTag(ctx, key, "HEAD"))
	case "branch":
		MustReturn(loser.CreateBranch(ctx, key, "HEAD"))
	case "conflict":
		CommitKey(h.t, loser, fmt.Sprint("saved", len(h.saved)), "other value")
		if _, err := loser.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrConflict) {
			h.t.Fatalf("sync = %v, expected ErrConflict", err)
		}
		h.refusedKeys = append(h.refusedKeys, key)
		return
	default:
		options.Branches = nil
	}
	if result, err := loser.Push(ctx, options); result.Status != bkv.PushRefused {
		h.t.Fatalf("push = %s, %v, expected %s", result.Status, err, bkv.PushRefused)
	}
	h.refusedKeys = append(h.refusedKeys, key)
}

var lostRaceSeedCount = flag.Uint64("lost-race-seeds", 20, "the number of seeds of TestRepairOfGeneratedRacesKeepsSavedHeads")

// Every server loses the entries of up to three saved pushes, of which one has won a race.
func TestRepairOfGeneratedRacesKeepsSavedHeads(t *testing.T) {
	t.Parallel()
	for seed := range *lostRaceSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			// On the real clock, the loser would repeat the append that runRace holds, and its status would be unknown.
			synctest.Test(t, func(t *testing.T) { runGeneratedRaces(t, seed) })
		})
	}
}

func runGeneratedRaces(t *testing.T, seed uint64) {
	ctx, random := t.Context(), rand.New(rand.NewPCG(seed, 0))
	h := &raceHistory{Remote: newRemote(t, 1+random.IntN(2)), t: t}
	h.savePush(false)
	for step, stepCount := 0, 1+random.IntN(5); step < stepCount || len(h.refusedKeys) == 0; step++ {
		switch random.IntN(7) {
		case 0, 1, 2:
			h.runRace(1+random.IntN(2), []string{"", "conflict", "tag", "branch"}[random.IntN(4)])
		case 3, 4:
			h.savePush(false)
		case 5:
			MustReturn(h.saved[0].lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
		case 6:
			h.EditFiles(0, "format", func([]byte) []byte { return nil })
			expectRepair(t, h.saved[0].lab, bkv.RepairOptions{}, nil)
		}
	}
	order := random.Perm(len(h.saved))
	winnerIndex := order[slices.IndexFunc(order, func(index int) bool { return h.saved[index].hasWonRace })]
	lostIndexes := []int{winnerIndex}
	for range random.IntN(3) {
		lostIndexes = append(lostIndexes, 1+random.IntN(len(h.saved)-1))
	}
	ends := h.readOffsets()
	other := h.CloneFrom()
	MustSucceed(SwitchTo(ctx, other, "other", h.saved[0].commit.String()))
	SaveNewCommit(t, other, "first")
	SaveNewCommit(t, other, "second")
	deletesBuckets, corruptsWinner, zeroesRandomRange := random.IntN(2) == 0, random.IntN(4) == 0, random.IntN(2) == 0
	winner := h.saved[winnerIndex]
	for serverIndex, root := range h.Roots {
		if corruptsWinner {
			corruptObject(h.Remote, MustReturn(object.ReadCommit(ctx, GetStore(winner.lab), winner.commit)).Tree, serverIndex)
		}
		editFiles(h.Remote, serverIndex, mainRecordPattern, func(data []byte) []byte {
			for _, index := range lostIndexes {
				clear(data[h.saved[index].starts[serverIndex]:h.saved[index].ends[serverIndex]])
			}
			if zeroesRandomRange { // it can cut an entry from its receipt
				start := h.saved[0].ends[serverIndex] + random.Int64N(ends[serverIndex]-h.saved[0].ends[serverIndex])
				clear(data[start:min(start+random.Int64N(512), ends[serverIndex])])
			}
			return data
		})
		if deletesBuckets {
			MustSucceed(os.RemoveAll(filepath.Join(listStoreDirectories(root)[0], "buckets")))
		}
	}

	if _, err := createEmptyClone(h.Remote).Repair(ctx, bkv.RepairOptions{RolledBack: true}); err != nil {
		expectRepair(t, h.saved[len(h.saved)-1].lab, bkv.RepairOptions{}, nil)
	}
	recordedCount := len(h.saved)
	for slices.Contains(lostIndexes, recordedCount-1) {
		recordedCount--
	}
	if zeroesRandomRange {
		recordedCount = 1
	}
	h.checkMain("after the repair", h.saved[:recordedCount])
	for _, push := range h.saved {
		MustReturn(push.lab.Fetch(ctx, bkv.FetchOptions{}))
	}
	h.checkMain("after the fetches", h.saved)
}
