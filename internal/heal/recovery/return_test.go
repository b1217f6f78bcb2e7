package recovery_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

var (
	returnFirstSeed = flag.Uint64("return.seed", 0, "the first seed of TestReturnedMemberAloneHasEverySavedPush")
	returnSeedCount = flag.Uint64("return.count", 15, "the number of its seeds")
)

// returnLosses are the faults of the member at index, whose earlier content is in backup.
var returnLosses = []func(r *Remote, index int, backup string){
	func(r *Remote, index int, _ string) { r.ReplaceDisk(index, "") },
	restoreDisk,
	(*Remote).ReplaceDisk,
	func(r *Remote, index int, backup string) { // The packs are older than the records.
		r.RestoreFiles(index, backup, "packs/*.data")
		renameStore(r.Roots[index])
	},
	func(r *Remote, index int, backup string) { // The oldest moves lose their slices too.
		r.ReplaceDisk(index, backup)
		r.HalveDataFiles(index)
	},
}

// returnSchedule destroys the peer of the member at index once that member has returned to service, while labs sync.
type returnSchedule struct {
	*Remote
	index int
	// remainingCount is the number of requests between the return and the destruction.
	remainingCount                      atomic.Int64
	hasReturned, isDestroyed, isStopped atomic.Bool

	mutex  sync.Mutex
	random *rand.Rand
	// saved has the commit of each sync without an error.
	saved []backend.Head
}

func (s *returnSchedule) drawInt(limit int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.random.IntN(limit)
}

func (s *returnSchedule) newHook(index int) RequestHook {
	return func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		time.Sleep(time.Duration(1+s.drawInt(20_000)) * time.Microsecond)
		err := send(request)
		if index == s.index && IsWrite(request) && path.Base(request.Path) == "state" {
			snapshot := readSnapshot(s.Roots[index])
			s.hasReturned.CompareAndSwap(false, len(snapshot.Losses) > 0 && snapshot.Members[index].StaleReasons == 0)
		}
		if s.hasReturned.Load() && s.remainingCount.Add(-1) < 0 {
			s.Servers[1-s.index].IsDown.Store(true)
			s.isDestroyed.Store(true)
		}
		return err
	}
}

// syncCommit commits a value to branch, in a third of the calls after a merge of a fetched branch, and syncs.
func (s *returnSchedule) syncCommit(lab *bkv.Repository, branch, prefix string) {
	ctx := s.T.Context()
	if s.drawInt(3) == 0 {
		_, _ = lab.Fetch(ctx, bkv.FetchOptions{}) // A member may be out of service.
		if _, err := lab.Merge(ctx, []string{"origin/" + []string{"shared", "own", "long"}[s.drawInt(3)]}, bkv.MergeOptions{}); err != nil && !errors.Is(err, bkv.ErrNotFound) {
			s.T.Errorf("merge: %v", err)
		}
	}
	head := CommitRandomValues(s.T, lab, prefix, 1+s.drawInt(8)/7*20, 2000)
	if _, err := lab.Sync(ctx, bkv.SyncOptions{}); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.saved = append(s.saved, backend.Head{Name: branch, Commit: head})
	}
}

// runHealer runs steps of duration, or quick repairs if that is 0, until the member has returned.
func (s *returnSchedule) runHealer(operator *bkv.Repository, duration time.Duration) {
	for ctx := s.T.Context(); !s.hasReturned.Load() && !s.isStopped.Load(); time.Sleep(50 * time.Millisecond) {
		if duration == 0 {
			_, _ = operator.Repair(ctx, bkv.RepairOptions{Quick: true}) // The peer is destroyed during the last one.
			continue
		}
		session := MustReturn(OpenBackend(operator, "origin"))
		_, _ = session.RunStep(ctx, backend.Step{Kind: backend.StepBounded, Duration: duration})
		session.Close()
	}
}

// expectSaved checks that a new full clone of urls has each saved commit in the history of its branch, and passes verification.
func (s *returnSchedule) expectSaved(servers *Remote, urls ...string) {
	ctx, clone := s.T.Context(), servers.CloneFrom(urls...)
	MustReturn(clone.Verify(ctx))
	histories := map[string][]bkv.Commit{}
	for _, head := range s.saved {
		if histories[head.Name] == nil {
			histories[head.Name] = CollectItems(clone.Log(ctx, "origin/"+head.Name))
		}
		if !slices.ContainsFunc(histories[head.Name], func(commit bkv.Commit) bool { return commit.Hash == head.Commit }) {
			s.T.Fatalf("%s on %v lacks the saved commit %s", head.Name, urls, head.Commit)
		}
	}
	for name := range maps.Keys(histories) {
		ReadAllValues(s.T, clone, "origin/"+name)
	}
}

func TestReturnedMemberAloneHasEverySavedPush(t *testing.T) {
	t.Parallel()
	for seed := *returnFirstSeed; seed < *returnFirstSeed+*returnSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runReturnSchedule(t, seed, returnLosses[seed%5]) })
		})
	}
}

func runReturnSchedule(t *testing.T, seed uint64, applyLoss func(r *Remote, index int, backup string)) {
	ctx, servers := t.Context(), newRemote(t, 2).UseSmallPacks()
	servers.Options.Remote.AllowPartial, servers.Options.Remote.OnWarning = true, func(string) {}
	s := &returnSchedule{random: rand.New(rand.NewPCG(seed, 7)), index: int(seed % 2)}
	s.Remote = servers.WithRequestHook(0, s.newHook(0)).WithRequestHook(1, s.newHook(1))
	s.remainingCount.Store(int64(s.drawInt(2) * s.drawInt(1000)))
	SaveNewCommit(t, servers.CloneFrom(), "first")

	// The branch "long" gets no push after the loss. It begins with a move that only one server has, on each server. In every fifth
	// schedule more moves follow than a step compares.
	var idle *bkv.Repository
	for _, url := range servers.URLs {
		idle = servers.CloneFrom()
		MustSucceed(SwitchTo(ctx, idle, "long", "main"))
		MustSucceed(idle.SetRemoteURLs(ctx, bkv.DefaultRemote, url))
		PushPartially(t, idle, fmt.Sprint("diverged", slices.Index(servers.URLs, url)))
	}
	MustSucceed(idle.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs...))
	MustReturn(idle.Sync(ctx, bkv.SyncOptions{}))
	PushCommits(t, idle, "long", 2+70*int(seed%5/4), 1)
	var clients sync.WaitGroup
	for index, branch := range []string{"shared", "shared", "own"} {
		lab := s.CloneFrom()
		MustSucceed(SwitchTo(ctx, lab, branch))
		clients.Go(func() {
			for count := 0; !s.isStopped.Load(); count++ {
				s.syncCommit(lab, branch, fmt.Sprint("lab", index, "-", count))
				time.Sleep(time.Duration(s.drawInt(300)) * time.Millisecond)
			}
		})
	}
	operators := []*bkv.Repository{createEmptyClone(s.Remote), createEmptyClone(s.Remote)}
	time.Sleep(time.Duration(500+s.drawInt(1000)) * time.Millisecond)
	synctest.Wait() // No request is in progress during a backup or a restore.
	backup := servers.BackUp(s.index)
	s.syncCommit(idle, "long", "after the backup")
	time.Sleep(time.Duration(500+s.drawInt(1000)) * time.Millisecond)
	synctest.Wait()
	applyLoss(servers, s.index, backup)
	if needsAdmission(servers.Roots[s.index]) {
		expectRepair(t, operators[0], bkv.RepairOptions{Start: true}, nil)
	}
	for _, operator := range operators[:1+s.drawInt(2)] {
		clients.Go(func() { s.runHealer(operator, []time.Duration{time.Nanosecond, time.Second, 0}[seed%3]) })
	}
	for deadline := time.Now().Add(2 * time.Minute); !s.isDestroyed.Load() && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	s.isStopped.Store(true)
	if clients.Wait(); !s.isDestroyed.Load() {
		t.Fatal("the member has not returned to service")
	}

	t.Logf("%d syncs were saved", len(s.saved))
	servers.ReplaceDisk(1-s.index, "")
	servers.Servers[1-s.index].IsDown.Store(false)
	servers.Options.Remote.AllowPartial = false
	s.expectSaved(servers, servers.URLs[s.index])
	operator := createEmptyClone(servers)
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustReturn(operator.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}))
	s.expectSaved(servers, servers.URLs[1-s.index])
}
