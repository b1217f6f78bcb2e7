package bkv

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/fileserver"
)

func expectPush(t *testing.T, repository *Repository, expectedStatus PushStatus, expectedErr error) PushResult {
	t.Helper()
	result, err := repository.Push(t.Context(), PushOptions{})
	if result.Status != expectedStatus || !errors.Is(err, expectedErr) {
		t.Fatalf("push = %q, %v; expected %q, %v", result.Status, err, expectedStatus, expectedErr)
	}
	return result
}

// expectOnEachServer checks that a fresh clone of each server alone has the values of source's branch.
func (r *testRemote) expectOnEachServer(source *Repository, branch string) {
	r.t.Helper()
	expected := readAllValues(r.t, source, branch)
	for _, url := range r.urls {
		if actual := readAllValues(r.t, r.cloneFrom(url), "origin/"+branch); !maps.Equal(actual, expected) {
			r.t.Errorf("%s has %d values on %s, which differ from the %d expected", url, len(actual), branch, len(expected))
		}
	}
}

func TestPushesOfEverySizeSurviveFaults(t *testing.T) {
	remote := startTestRemote(t, 2)
	remote.setFaults(fileserver.Faults{AbortRate: 0.1, LostReplyRate: 0.05, StallRate: 0.01, Stall: 300 * time.Millisecond})
	lab := remote.cloneFrom()
	for round := range 40 {
		commitRandomValues(t, lab, fmt.Sprint("small", round), 3, 2000)
		expectPush(t, lab, PushSaved, nil)
	}
	commitRandomValues(t, lab, "large", 300, 100_000)
	expectPush(t, lab, PushSaved, nil)
	if result := expectPush(t, lab, PushUpToDate, nil); result.DataBytes != 0 {
		t.Errorf("a push with nothing new sent %d bytes", result.DataBytes)
	}
	remote.expectOnEachServer(lab, "main")
}

func TestSuccessivePushesShareOnePackAndLeaveNoLock(t *testing.T) {
	remote := startTestRemote(t, 1)
	lab := remote.cloneFrom()
	for round := range 5 {
		commitRandomValues(t, lab, fmt.Sprint("day", round), 3, 2000)
		expectPush(t, lab, PushSaved, nil)
	}
	if packs, locks := remote.listFiles(0, "packs"), remote.listFiles(0, "locks"); len(packs) != 2 || len(locks) != 0 {
		t.Errorf("the server has pack files %v and locks %v, expected 2 and none", packs, locks)
	}
}

func TestRefusedPushIsNotUploadedAgain(t *testing.T) {
	remote := startTestRemote(t, 2)
	first := remote.cloneFrom()
	commitRandomValues(t, first, "base", 1, 10)
	expectPush(t, first, PushSaved, nil)
	second := remote.cloneFrom()
	commitRandomValues(t, first, "first", 1, 10)
	commitRandomValues(t, second, "second", 10, 50_000)
	expectPush(t, first, PushSaved, nil)
	expectPush(t, second, PushRefused, ErrRefused)
	remote.expectOnEachServer(first, "main")

	mustReturn(second.Pull(t.Context(), PullOptions{}))
	if result := expectPush(t, second, PushSaved, nil); result.DataBytes > 50_000 {
		t.Errorf("the push after the merge sent %d bytes", result.DataBytes)
	}
	remote.expectOnEachServer(second, "main")
	expectPush(t, first, PushUpToDate, nil)
}

func TestConcurrentSyncsOfOneBranchLoseNothing(t *testing.T) {
	const labCount = 24
	remote := startTestRemote(t, 2)
	var labs []*Repository
	for index := range labCount {
		labs = append(labs, remote.cloneFrom())
		commitRandomValues(t, labs[index], fmt.Sprint("lab", index), 2, 100)
	}
	remote.setFaults(fileserver.Faults{AbortRate: 0.05, LostReplyRate: 0.01, Latency: 4 * time.Millisecond})
	var group sync.WaitGroup
	for _, lab := range labs {
		group.Go(func() {
			if result, err := lab.Sync(t.Context(), SyncOptions{}); err != nil || result.Status != PushSaved {
				t.Errorf("sync = %q, %v", result.Status, err)
			}
		})
	}
	group.Wait()
	for _, url := range remote.urls {
		if count := len(readAllValues(t, remote.cloneFrom(url), "main")); count != 2*labCount {
			t.Errorf("%s has %d values, expected %d", url, count, 2*labCount)
		}
	}
}

func TestSyncDoesNotMergeARefusedPush(t *testing.T) {
	remote := startTestRemote(t, 1)
	winner, pusher, syncer := remote.cloneFrom(), remote.cloneFrom(), remote.cloneFrom()
	commitRandomValues(t, winner, "winner", 1, 10)
	commitRandomValues(t, pusher, "pusher", 1, 10)
	commitRandomValues(t, syncer, "syncer", 1, 10)
	expectPush(t, winner, PushSaved, nil)
	expectPush(t, pusher, PushRefused, ErrRefused)
	mustReturn(syncer.Sync(t.Context(), SyncOptions{}))
	if values := readAllValues(t, remote.cloneFrom(), "main"); len(values) != 2 || values["pusher/0"] != "" {
		t.Errorf("the branch has %d values, expected those of the winner and the syncer", len(values))
	}
}

func TestSplitPairIsHealedBySync(t *testing.T) {
	remote := startTestRemote(t, 2)
	labs := []*Repository{remote.cloneFrom()}
	commitRandomValues(t, labs[0], "base", 1, 10)
	expectPush(t, labs[0], PushSaved, nil)
	labs = append(labs, remote.cloneFrom())
	for index, lab := range labs {
		remote.servers[index].Close()
		commitRandomValues(t, lab, fmt.Sprint("lab", index), 1, 10)
		expectPush(t, lab, PushPartial, ErrPartial)
		remote.restartServer(index)
	}
	if listing := mustReturn(ListRemote(t.Context(), remote.urls, remote.options.Remote)); listing.Branches[0].SplitCommit.IsZero() {
		t.Errorf("listing = %+v, expected a split", listing)
	}
	healed := mustReturn(labs[0].Pull(t.Context(), PullOptions{})).Commit
	if result := mustReturn(labs[1].Sync(t.Context(), SyncOptions{})); result.Merge.Commit != healed {
		t.Errorf("the two machines healed the split as %s and %s", healed, result.Merge.Commit)
	}
	remote.expectOnEachServer(labs[0], "main")
}

func TestRestoredServerIsNoticedAndMarked(t *testing.T) {
	remote := startTestRemote(t, 2)
	lab := remote.cloneFrom()
	commitRandomValues(t, lab, "old", 1, 10)
	expectPush(t, lab, PushSaved, nil)
	path := filepath.Join(remote.roots[0], "lengths")
	backup := mustReturn(os.ReadFile(path))
	saved := commitRandomValues(t, lab, "new", 1, 10)
	expectPush(t, lab, PushSaved, nil)
	mustSucceed(os.WriteFile(path, backup, 0o644))

	// A new client learns of the loss from the other server's record.
	if head := mustReturn(remote.cloneFrom().Resolve(t.Context(), "main")); head != saved {
		t.Errorf("head = %s, expected %s", head, saved)
	}
	if _, err := ListRemote(t.Context(), remote.urls[:1], remote.options.Remote); !errors.Is(err, ErrCorrupt) {
		t.Errorf("listing the restored server alone gave %v, expected ErrCorrupt", err)
	}
	expectPush(t, lab, PushPartial, ErrPartial)
}

func TestInitRemoteRefusesUnsuitableDirectories(t *testing.T) {
	remote, occupied, empty := startTestRemote(t, 1), t.TempDir(), t.TempDir()
	mustSucceed(os.WriteFile(filepath.Join(occupied, "results.csv"), nil, 0o644))
	alias := filepath.Join(t.TempDir(), "alias")
	mustSucceed(os.Symlink(empty, alias))
	for _, urls := range [][]string{remote.urls, {occupied}, {empty, occupied}, {empty, alias}} {
		if err := InitRemote(t.Context(), urls, RemoteOptions{}); !errors.Is(err, ErrInvalid) {
			t.Errorf("InitRemote(%v) = %v, expected ErrInvalid", urls, err)
		}
	}
	if _, err := ListRemote(t.Context(), []string{empty}, RemoteOptions{}); !errors.Is(err, ErrInvalid) {
		t.Errorf("listing an empty directory gave %v, expected ErrInvalid", err)
	}
	mustSucceed(InitRemote(t.Context(), []string{empty}, RemoteOptions{}))
}
