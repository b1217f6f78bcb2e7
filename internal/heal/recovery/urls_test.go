package recovery_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestCloneOfOneServerUploadsNothingToAnotherRepository(t *testing.T) {
	pair, foreign := startWithSmallPacks(t, 2), newRemote(t, 1)
	SaveNewCommit(t, pair.CloneFrom(), "result")
	pair.Servers[0].IsDown.Store(true)
	pair.Options.Remote.AllowPartial, pair.Options.Remote.RetryTimeout = true, time.Second
	analyst := pair.CloneFrom()
	MustSucceed(analyst.SetRemoteURLs(t.Context(), bkv.DefaultRemote, foreign.URLs...))
	_, err := analyst.Sync(t.Context(), bkv.SyncOptions{})
	if files := foreign.GlobFiles(0, "packs/*"); err == nil || len(files) > 0 {
		t.Errorf("sync = %v, and the other repository has %v; expected an error and no file", err, files)
	}
}

func TestNewURLsAreAcceptedInEitherOrder(t *testing.T) {
	pair := startWithSmallPacks(t, 2)
	lab := pair.CloneFrom()
	SaveNewCommit(t, lab, "result")
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	MustSucceed(errors.Join(os.CopyFS(first, os.DirFS(pair.Roots[0])), os.CopyFS(second, os.DirFS(pair.Roots[1]))))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, second, first))
	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
		t.Errorf("sync with swapped URLs = %v", err)
	}
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, first, second))
	if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
		t.Errorf("sync with the corrected URLs = %v", err)
	}
}

func TestRehearsalOnASpareIsNotPublishedAfterItReplacesAServer(t *testing.T) {
	pair := startWithSmallPacks(t, 2)
	operator := pair.CloneFrom()
	saved, spares := SaveNewCommit(t, operator, "real"), []string{pair.BackUp(0), pair.BackUp(1)}
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, spares...))
	SaveNewCommit(t, operator, "rehearsal")
	PushTag(t, operator, "tagged", nil)
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.URLs...))
	MustReturn(operator.Fetch(t.Context(), bkv.FetchOptions{}))
	MustSucceed(errors.Join(os.RemoveAll(spares[1]), os.Mkdir(spares[1], 0o755)))
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.URLs[0], spares[1]))
	expectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	MustReturn(operator.Fetch(t.Context(), bkv.FetchOptions{}))
	listing := MustReturn(operator.ListRemote(t.Context(), ""))
	if len(listing.Branches) != 1 || listing.Branches[0].Commit != saved || len(listing.Tags) > 0 {
		t.Errorf("the remote has %+v, expected only main at %s", listing, saved)
	}
}

func TestNewTagNeedsTheFirstServerAlthoughItsURLIsTheSecond(t *testing.T) {
	pair := startOnHTTP(t, 2)
	lab := pair.CloneFrom(pair.Roots...)
	SaveNewCommit(t, lab, "result")
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.URLs[1], pair.URLs[0]))
	pair.Servers[0].Close()
	MustReturn(lab.CreateTag(t.Context(), "v1", "HEAD"))
	_, err := lab.Push(t.Context(), bkv.PushOptions{Tags: true})
	if heads := pair.ReadHeads(1); err == nil || !heads["tags/v1"].IsZero() {
		t.Errorf("push = %v, and the second server has %v; expected an error and no tag", err, heads["tags/v1"])
	}
}

func TestTwoNewURLsOfOneServerSaveNoPush(t *testing.T) {
	pair := startOnHTTP(t, 2)
	for _, root := range pair.Roots {
		lab, alias := pair.CloneFrom(), filepath.Join(t.TempDir(), "alias")
		MustSucceed(os.Symlink(root, alias))
		MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, root, alias))
		CommitKey(t, lab, "result", "1")
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("sync with two URLs of %s = %v, expected %v", root, err, bkv.ErrInvalid)
		}
	}
}

func TestForeignServerIsRefusedWhileItsPeerIsUnreachable(t *testing.T) {
	t.Parallel()
	remote, _ := startUsedPair(t)
	foreign, _ := startUsedPair(t)
	repository := remote.CloneFrom(remote.URLs[0])
	MustSucceed(repository.SetRemoteURLs(t.Context(), bkv.DefaultRemote, remote.URLs[0], foreign.URLs[1]))
	remote.Servers[0].IsDown.Store(true)
	if result, err := repository.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("fetch updated %v with error %v, expected ErrInvalid", result.Updated, err)
	}
}

func TestCorrectedURLMarksNoServerAsStale(t *testing.T) {
	t.Parallel()
	remote, writer := startUsedPair(t)
	foreign, _ := startUsedPair(t)
	repository := MustReturn(bkv.Init(t.TempDir(), remote.Options))
	defer repository.Close()
	MustSucceed(repository.AddRemote(t.Context(), bkv.DefaultRemote, remote.URLs[0], foreign.URLs[1]))
	if _, err := repository.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrInvalid) {
		t.Fatalf("fetch from servers of two pairs: %v, expected ErrInvalid", err)
	}
	MustSucceed(repository.SetRemoteURLs(t.Context(), bkv.DefaultRemote, remote.URLs...))
	MustReturn(repository.Fetch(t.Context(), bkv.FetchOptions{}))
	if _, err := writer.Push(t.Context(), bkv.PushOptions{}); err != nil {
		t.Errorf("push of another clone after the correction: %v", err)
	}
}

func TestNewPairIsAcceptedAfterOnlyTheSecondURL(t *testing.T) {
	pair := startWithSmallPacks(t, 2)
	lab := pair.CloneFrom()
	SaveNewCommit(t, lab, "result")
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	MustSucceed(errors.Join(os.CopyFS(first, os.DirFS(pair.Roots[0])), os.CopyFS(second, os.DirFS(pair.Roots[1]))))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.URLs[1]))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, first, second))
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
}

func TestNegativeTimeoutsAreRefused(t *testing.T) {
	t.Parallel()
	for _, options := range []bkv.RemoteOptions{{LockTimeout: -1}, {RetryTimeout: -1}} {
		if err := bkv.InitRemote(t.Context(), []string{t.TempDir()}, options); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("%+v: error = %v, expected ErrInvalid", options, err)
		}
	}
}

func TestInitRemoteRefusesUnsuitableDirectories(t *testing.T) {
	t.Parallel()
	remote, occupied, empty := newRemote(t, 1), t.TempDir(), t.TempDir()
	MustSucceed(os.WriteFile(filepath.Join(occupied, "results.csv"), nil, 0o644))
	alias := filepath.Join(t.TempDir(), "alias")
	MustSucceed(os.Symlink(empty, alias))
	for _, urls := range [][]string{remote.URLs, {occupied}, {empty, occupied}, {empty, alias}} {
		if err := bkv.InitRemote(t.Context(), urls, bkv.RemoteOptions{}); !errors.Is(err, bkv.ErrInvalid) {
			t.Errorf("InitRemote(%v) = %v, expected ErrInvalid", urls, err)
		}
	}
	if _, err := bkv.ListRemote(t.Context(), []string{empty}, bkv.RemoteOptions{}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("listing an empty directory gave %v, expected ErrInvalid", err)
	}
	MustSucceed(bkv.InitRemote(t.Context(), []string{empty}, bkv.RemoteOptions{}))
}

func TestFailedInitIsRepeatable(t *testing.T) {
	t.Parallel()
	for failingIndex := range 2 {
		servers := newRemote(t, 2)
		for index := range servers.Roots {
			servers.ReplaceDisk(index, "")
		}
		failing := servers.WithAppendHook(failingIndex, func(string, []byte) error { return transport.ErrNoSpace })
		if err := bkv.InitRemote(t.Context(), servers.URLs, failing.Options.Remote); !errors.Is(err, transport.ErrNoSpace) {
			t.Fatalf("InitRemote = %v, expected ErrNoSpace", err)
		}
		MustSucceed(bkv.InitRemote(t.Context(), servers.URLs, servers.Options.Remote))
		SaveNewCommit(t, servers.CloneFrom(), "first")
	}
}

func TestCorrectPairIsAcceptedAfterAnySequenceOfURLs(t *testing.T) {
	pair, foreign := startOnHTTP(t, 2), StartOnHTTP(t, 2)
	SaveNewCommit(t, pair.CloneFrom(), "result")
	pair.Options.Remote.AllowPartial = true
	// urls has three URLs of each server of the pair, and then those of the other repository.
	urls := [][]string{nil, nil, foreign.URLs}
	for index, root := range pair.Roots {
		alias := filepath.Join(t.TempDir(), "alias")
		MustSucceed(os.Symlink(root, alias))
		urls[index] = []string{pair.URLs[index], root, alias}
	}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 5))
		selectURL := func(index int) string { return urls[index][random.IntN(len(urls[index]))] }
		lab, _, err := bkv.Clone(t.Context(), pair.URLs[random.IntN(2):], t.TempDir(), bkv.CloneOptions{Options: pair.Options})
		MustSucceed(err)
		for range 1 + random.IntN(4) {
			next := []string{selectURL(random.IntN(3)), selectURL(random.IntN(3))}[random.IntN(2):]
			if lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, next...) == nil && random.IntN(3) > 0 {
				_, _ = lab.Sync(t.Context(), bkv.SyncOptions{}) // most of these URLs are wrong
			}
		}
		firstIndex := random.IntN(2)
		MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, selectURL(firstIndex), selectURL(1-firstIndex)))
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
			t.Errorf("seed %d: sync with the correct pair = %v", seed, err)
		}
		MustSucceed(lab.Close())
	}
	if files := append(foreign.GlobFiles(0, "packs/*"), foreign.GlobFiles(1, "packs/*")...); len(files) > 0 {
		t.Errorf("the other repository has %v, expected no file", files)
	}
}

func TestRepairFillsAnEmptyServerWhoseNewURLIsGivenInEitherOrder(t *testing.T) {
	pair := startOnHTTP(t, 2)
	lab := pair.CloneFrom()
	SaveNewCommit(t, lab, "result")
	pair.ReplaceDisk(1, "")
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.Roots[1], pair.Roots[0]))
	expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	SaveNewCommit(t, lab, "later")
	pair.ExpectIntact(lab)
}

func TestClonesContinueAfterABackupIsRestoredOnTheOtherMachine(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"fetch", "repair", "push"} {
		t.Run(command, func(t *testing.T) {
			ctx, servers := t.Context(), newRemote(t, 2)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			backup := servers.BackUp(1)
			SaveNewCommit(t, lab, "second")
			restoreDisk(servers, 0, backup)
			servers.ReplaceDisk(1, "")
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)

			switch lab = reopenClone(servers, lab); command {
			case "fetch":
				MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
			case "repair":
				expectRepair(t, lab, bkv.RepairOptions{}, nil)
			case "push":
				CommitKey(t, lab, "key", "value")
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			servers.ExpectIntact(lab)
			SaveNewCommit(t, lab, "later")
		})
	}
}

func TestExchangedServersWithOneNewURLAreAccepted(t *testing.T) {
	t.Parallel()
	ctx, servers := t.Context(), newRemote(t, 2)
	lab, operator := servers.CloneFrom(), createEmptyClone(servers)
	SaveNewCommit(t, lab, "first")
	restoreDisk(servers, 0, servers.BackUp(1))
	urls := []string{servers.URLs[0], t.TempDir()}
	MustSucceed(operator.SetRemoteURLs(ctx, bkv.DefaultRemote, urls...))
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, urls...))
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	SaveNewCommit(t, lab, "second")
}

func TestRepairTakesOverNoOtherDirectory(t *testing.T) {
	servers, foreign := startOnHTTP(t, 2), newRemote(t, 1)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	documents, formatless, notes := t.TempDir(), foreign.BackUp(0), t.TempDir()
	MustSucceed(os.WriteFile(filepath.Join(documents, "thesis.txt"), []byte("text"), 0o644))
	MustSucceed(os.WriteFile(filepath.Join(notes, "format"), []byte("text"), 0o644))
	MustSucceed(os.Remove(filepath.Join(formatless, "format")))
	listTree := func(directory string) []string { return MustReturn(filepath.Glob(filepath.Join(directory, "*"))) }
	for _, directory := range []string{documents, formatless, notes, foreign.Roots[0], servers.Roots[0]} {
		before := listTree(directory)
		MustSucceed(lab.SetRemoteURLs(ctx, "origin", servers.URLs[0], directory))
		if _, err := lab.Repair(ctx, bkv.RepairOptions{Admit: true}); err == nil || !slices.Equal(listTree(directory), before) {
			t.Errorf("repair into %v = %v, and left %v", before, err, listTree(directory))
		}
	}
	servers.URLs[1] = filepath.Join(t.TempDir(), "new")
	MustSucceed(lab.SetRemoteURLs(ctx, "origin", servers.URLs...))
	expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
	servers.ExpectIntact(lab)
}

// A repair stores the positions that it has reached. Those of another record would later count as a loss.
func TestRepairStoresNoPositionOfAnotherRepository(t *testing.T) {
	servers, otherServers := startWithSmallPacks(t, 2), newRemote(t, 2)
	lab, otherLab := servers.PushHistory("lab"), otherServers.PushHistory("other")
	expectRepair(t, otherLab, bkv.RepairOptions{Admit: true}, nil) // this starts a later epoch
	MustReturn(otherLab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))

	volume := servers.BackUp(1)
	servers.ReplaceDisk(1, otherServers.Roots[1])
	if _, err := lab.Repair(t.Context(), bkv.RepairOptions{}); err == nil {
		t.Fatal("the repair has succeeded with a server of another repository")
	}
	servers.ReplaceDisk(1, volume)
	CommitRandomValues(t, lab, "later", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
}

func TestMaintenanceWritesNothingIntoAnotherRemoteWithoutFormat(t *testing.T) {
	servers, other := startWithSmallPacks(t, 2), newRemote(t, 1)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	servers.ReplaceDisk(1, "")
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	MustSucceed(os.Remove(filepath.Join(other.Roots[0], "format")))
	listPaths := func() string {
		return fmt.Sprint(other.GlobFiles(0, "*"), other.GlobFiles(0, "*/*"), other.GlobFiles(0, "*/*/*"))
	}
	expected := listPaths()
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], other.URLs[0]))

	if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); err == nil || listPaths() != expected {
		t.Errorf("maintenance = %v with the paths %s, expected a failure with %s", err, listPaths(), expected)
	}
}

// overlapMaintenance runs maintenance in lab, and change before its read of the first server with the number readNumber, or after it.
func overlapMaintenance(t *testing.T, servers *Remote, lab *bkv.Repository, readNumber int64, change func()) {
	var readCount atomic.Int64
	isPaused, hasChanged, hasEnded := make(chan struct{}), make(chan struct{}), make(chan struct{})
	GetOptions(lab).Remote = servers.WithReadHook(0, func(string) error {
		if readCount.Add(1) == readNumber {
			close(isPaused)
			<-hasChanged
		}
		return nil
	}).Options.Remote
	go func() {
		defer close(hasEnded)
		_ = RunMaintenanceStep(t.Context(), lab) // It may report the earlier servers.
	}()
	select {
	case <-isPaused:
	case <-hasEnded:
		readCount.Store(readNumber)
	}
	func() {
		defer close(hasChanged)
		change()
	}()
	<-hasEnded
}

var overlapReadNumbers = []int64{1, 4, 8, 12, 16, 24, 32, 48}

func TestMaintenanceThatOverlapsAReplacementLeavesItInService(t *testing.T) {
	t.Parallel()
	for _, readNumber := range overlapReadNumbers {
		t.Run(fmt.Sprint("read ", readNumber), func(t *testing.T) {
			servers, lab, missed, _ := startPairWithALoss(t)
			overlapMaintenance(t, servers, lab, readNumber, func() {
				MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], t.TempDir()))
				expectRepair(t, lab, bkv.RepairOptions{Quick: true, Admit: true}, nil)
			})
			SaveNewCommit(t, lab, "second")
			expectRetired(t, missed, lab)
		})
	}
}

func TestMaintenanceGivesTheEarlierURLsNoHeadOfTheNewOnes(t *testing.T) {
	t.Parallel()
	for _, readNumber := range overlapReadNumbers {
		t.Run(fmt.Sprint("read ", readNumber), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
			SaveNewCommit(t, lab, "first")
			testCopies := []string{servers.BackUp(0), servers.BackUp(1)}
			restoreBackups()
			var testCommit bkv.Hash
			overlapMaintenance(t, servers, lab, readNumber, func() {
				MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, testCopies...))
				testCommit = SaveNewCommit(t, lab, "test")
			})
			for index := range servers.Roots {
				if heads := servers.ReadHeads(index); heads["heads/main"] == testCommit {
					t.Errorf("server %d has a commit that was pushed only to its copy", index)
				}
			}
		})
	}
}

func TestRemovedRemoteKeepsTheHeadsThatNoLocalBranchIncludes(t *testing.T) {
	servers := startWithSmallPacks(t, 1)
	ctx, lab := t.Context(), servers.CloneFrom()
	merged := SaveNewCommit(t, lab, "first")
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	head := SaveNewCommit(t, lab, "second")
	reader := servers.CloneFrom()

	MustSucceed(reader.RemoveRemote(ctx, bkv.DefaultRemote))
	ExpectRevision(t, reader, fmt.Sprintf("kept/origin/heads/lab-%.12s", head), head)
	for _, revision := range []string{"origin/lab", fmt.Sprintf("kept/origin/heads/main-%.12s", merged)} {
		if _, err := reader.Resolve(ctx, revision); !errors.Is(err, bkv.ErrRevisionNotFound) {
			t.Errorf("resolve %s = %v, expected ErrRevisionNotFound", revision, err)
		}
	}
}
