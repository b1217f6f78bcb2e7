package push_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// outageFixture is a pair on which lab has saved the branches left and right, and has pushed one more commit of some of them to one server.
type outageFixture struct {
	*Remote
	lab          *bkv.Repository
	old          bkv.Hash
	isDown       [2]atomic.Bool
	laggingIndex int
}

// withOutages returns a machine that cannot reach the servers for which isDown is set.
func withOutages(servers *Remote, isDown *[2]atomic.Bool, links ...*Link) *Remote {
	machine := servers.WithLinks(links...)
	for index := range servers.URLs {
		machine = machine.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if isDown[index].Load() {
				return transport.ErrNoConnection
			}
			return send(request)
		})
	}
	return machine
}

func newOutageFixture(t *testing.T, servers *Remote, laggingIndex int, branches ...string) *outageFixture {
	f := &outageFixture{Remote: servers, laggingIndex: laggingIndex}
	f.lab = withOutages(servers, &f.isDown, NewFastLink()).OpenClone(false)
	f.old = SaveNewCommit(t, f.lab, "old")
	for _, name := range []string{"right", "left"} {
		MustReturn(f.lab.CreateBranch(t.Context(), name, "main"))
	}
	MustReturn(f.lab.Push(t.Context(), bkv.PushOptions{Branches: []string{"left", "right"}}))
	for _, name := range []string{"right", "left"} {
		MustReturn(f.lab.Switch(t.Context(), name))
		CommitKey(t, f.lab, name, "new")
	}
	f.isDown[laggingIndex].Store(true)
	if _, err := f.lab.Push(t.Context(), bkv.PushOptions{Branches: branches}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
	return f
}

// swapOutage makes only the lagging server reachable.
func (f *outageFixture) swapOutage() {
	f.isDown[f.laggingIndex].Store(false)
	f.isDown[1-f.laggingIndex].Store(true)
}

// openClone returns another clone on the branch left.
func (f *outageFixture) openClone(t *testing.T, machine *Remote) *bkv.Repository {
	other := machine.OpenClone(false)
	MustSucceed(SwitchTo(t.Context(), other, "left", "origin/left"))
	return other
}

func expectPartialPush(t *testing.T, repository *bkv.Repository, branches ...string) {
	t.Helper()
	if result, err := repository.Push(t.Context(), bkv.PushOptions{Branches: branches}); result.Status != bkv.PushPartial {
		t.Fatalf("push = %q, %v; expected a partial push", result.Status, err)
	}
}

func TestPushCopiesNoMissedMoveOfAnotherBranch(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newOutageFixture(t, servers, 1, "left", "right")
		f.isDown[1].Store(false)
		head := CommitKey(t, f.lab, "left", "newer")
		ExpectPush(t, f.lab, bkv.PushSaved, nil)
		expectEqual(t, "left on the second server", f.ReadHeads(1)["heads/left"], head)
		expectEqual(t, "right on the second server", f.ReadHeads(1)["heads/right"], f.old)
	})
}

func TestHungWritesDoNotDelayAPushBehindAMissedOne(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		const retryTimeout = 10 * time.Second
		f := newOutageFixture(t, servers, 1, "left", "right")
		f.isDown[1].Store(false)
		options := &GetOptions(f.lab).Remote
		options.RetryTimeout = retryTimeout
		WrapTransport(options, f.URLs[0], RequestHook(func(ctx context.Context, request transport.Request, send func(transport.Request) error) error {
			if !IsWrite(request) {
				return send(request)
			}
			<-ctx.Done()
			return ctx.Err()
		}).WrapTransport)
		head, startTime := CommitKey(t, f.lab, "left", "newer"), time.Now()
		ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
		expectAtMost(t, "the time of the push", time.Since(startTime), 5*retryTimeout/2)
		expectEqual(t, "the head of the second server", f.ReadHeads(1)["heads/left"], head)
	})
}

// The copy needs about 30 s, and another client holds no lease for it.
func TestPushContinuesAReplicationThatMakesProgress(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newOutageFixture(t, servers, 1, "left", "right")
		for index := range 14 {
			CommitRandomValues(t, f.lab, fmt.Sprint("large", index), 1, 100_000)
			ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
		}
		slowLink := NewFastLink()
		other := f.openClone(t, servers.WithLinks(NewFastLink(), slowLink))
		CommitKey(t, other, "other", "1")
		slowLink.BytesPerSecond = 50_000
		ExpectPush(t, other, bkv.PushSaved, nil)
		slowLink.BytesPerSecond = NewFastLink().BytesPerSecond
		servers.ExpectOnEachServer(other, "left")
	})
}

// The second server needs 240 s for the value that it has missed.
func TestReplicationDoesNotDelayTheCommitOnTheHealthyServer(t *testing.T) {
	for _, branch := range []string{"left", "right"} {
		t.Run("missed value on "+branch, func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				f := newOutageFixture(t, servers, 1, "left", "right")
				MustReturn(f.lab.Switch(t.Context(), branch))
				CommitRandomValues(t, f.lab, "large", 1, 12_000_000)
				expectPartialPush(t, f.lab, "left", "right")
				slowLink := NewFastLink()
				other := f.openClone(t, servers.WithLinks(NewFastLink(), slowLink))
				head := CommitKey(t, other, "other", "1")
				slowLink.BytesPerSecond = 50_000
				var monitor sync.WaitGroup
				monitor.Go(func() {
					time.Sleep(10 * time.Second)
					expectEqual(t, "the head of the healthy server after 10 s", servers.ReadHeads(0)["heads/left"], head)
				})
				startTime := time.Now()
				if branch == "right" {
					ExpectPush(t, other, bkv.PushSaved, nil)
					expectAtMost(t, "the time of a push that does not need the value", time.Since(startTime), 10*time.Second)
				} else {
					ExpectPush(t, other, bkv.PushPartial, bkv.ErrPartial)
					expectAtMost(t, "the time of a push behind the value", time.Since(startTime), 90*time.Second)
					MustReturn(other.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
					servers.ExpectOnEachServer(other, "left")
				}
				monitor.Wait()
			})
		})
	}
}

func TestWaitForReplicationKeepsUsingAFullServerThatIsAhead(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newOutageFixture(t, servers, 1, "left", "right")
		GetOptions(f.lab).Remote = servers.WithLinks(NewFastLink()).WithRequestHook(0, rejectWrites(transport.ErrNoSpace)).Options.Remote
		ExpectPush(t, f.lab, bkv.PushSaved, nil) // the full server has acknowledged the head before
		head := CommitKey(t, f.lab, "left", "newer")
		ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
		expectEqual(t, "the head of the second server", f.ReadHeads(1)["heads/left"], head)
	})
}

// rejectWrites fails each write with err.
func rejectWrites(err error) RequestHook {
	return func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if IsWrite(request) {
			return err
		}
		return send(request)
	}
}

func TestPushWaitsForAServerThatReturnsDuringTheOutageOfTheOther(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newOutageFixture(t, servers, 1, "left", "right")
		f.isDown[0].Store(true)
		time.AfterFunc(2*time.Second, func() { f.isDown[0].Store(false) })
		CommitKey(t, f.lab, "left", "newer")
		ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
	})
}

func TestPushDuringAlternatingOutagesContinues(t *testing.T) {
	for _, branches := range [][]string{{"left"}, {"right"}, {"left", "right"}} {
		t.Run(fmt.Sprint(branches), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				f := newOutageFixture(t, servers, 1, "left", "right")
				for index := range 2 {
					for _, branch := range branches {
						MustReturn(f.lab.Switch(t.Context(), branch))
						CommitKey(t, f.lab, branch, fmt.Sprint(index))
					}
					expectPartialPush(t, f.lab, branches...)
					f.swapOutage()
				}
				expectPartialPush(t, f.lab, "left", "right")
			})
		})
	}
}

func TestPushOfAnotherCloneContinuesAfterAlternatingOutages(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newOutageFixture(t, servers, 1, "left")
		f.isDown[1].Store(false)
		ExpectPush(t, f.lab, bkv.PushSaved, nil)
		other := f.openClone(t, withOutages(servers, &f.isDown, NewFastLink()))
		CommitKey(t, f.lab, "left", "newer")
		MustReturn(f.lab.Push(t.Context(), bkv.PushOptions{Branches: []string{"left", "right"}}))

		f.isDown[1].Store(true)
		CommitKey(t, other, "other", "1")
		if result, err := other.Sync(t.Context(), bkv.SyncOptions{}); result.Status != bkv.PushPartial {
			t.Fatalf("sync = %q, %v; expected a partial push", result.Status, err)
		}
		f.swapOutage()
		expectPartialPush(t, other, "left")
	})
}

func TestCommitIsSavedAfterAPushThatHealingHasMadeUnnecessary(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var isFailing atomic.Bool
		lab := r.WithLinks(NewFastLink()).WithAppendHook(1, func(string, []byte) error {
			if isFailing.Load() {
				return transport.ErrRejected
			}
			return nil
		}).OpenClone(false)
		operator := r.CloneThrough(NewFastLink())
		SaveNewCommit(t, lab, "first")
		isFailing.Store(true)
		CommitKey(t, lab, "second", "value")
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		isFailing.Store(false)
		MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		ExpectPush(t, lab, bkv.PushUpToDate, nil)
		if status := MustReturn(lab.GetStatus(t.Context(), "")); !status.IsSaved {
			t.Errorf("the status is %+v, expected a saved commit", status.SaveStatus)
		}
	})
}

func TestPushWaitsForItsOnlyUsableServer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		r.Options.Remote.RetryTimeout = 30 * time.Second
		var resumeTime atomic.Int64
		lab := r.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
			return unresponsiveTransport{server, &resumeTime}
		}).OpenClone(false)
		backup := r.BackUp(1)
		SaveNewCommit(t, lab, "first")
		r.ReplaceDisk(1, backup)

		CommitKey(t, lab, "gain", "1")
		resumeTime.Store(time.Now().Add(2 * time.Second).UnixNano())
		result, err := lab.Push(t.Context(), bkv.PushOptions{})
		if result.Status != bkv.PushPartial {
			t.Errorf("push = %q, %v; expected a partial push", result.Status, err)
		}
	})
}

// unresponsiveTransport delays the requests of a push's first round trip until resumeTime, in Unix nanoseconds.
type unresponsiveTransport struct {
	transport.Transport
	resumeTime *atomic.Int64
}

func (u unresponsiveTransport) waitForResume(ctx context.Context) error {
	return reliable.Sleep(ctx, time.Until(time.Unix(0, u.resumeTime.Load())))
}

func (u unresponsiveTransport) Stat(ctx context.Context, path string) (transport.FileInfo, error) {
	if err := u.waitForResume(ctx); err != nil {
		return transport.FileInfo{}, err
	}
	return u.Transport.Stat(ctx, path)
}

func (u unresponsiveTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if err := u.waitForResume(ctx); err != nil {
		return nil, err
	}
	return u.Transport.Read(ctx, path, offset, length)
}

func (u unresponsiveTransport) Append(ctx context.Context, path string, data []byte) error {
	if err := u.waitForResume(ctx); err != nil {
		return err
	}
	return u.Transport.Append(ctx, path, data)
}

func TestLossOfAPushThatReachedTheFirstServerLastIsNoticed(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		r.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
		var isDown atomic.Bool
		lab := r.WithLinks(NewFastLink()).WithRequestErrors(0, func(transport.Request) error {
			if isDown.Load() {
				return transport.ErrNoConnection
			}
			return nil
		}).OpenClone(false)
		SaveNewCommit(t, lab, "first")
		backup := r.BackUp(0)
		CommitKey(t, lab, "gain", "new")
		isDown.Store(true)
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		isDown.Store(false)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		r.ReplaceDisk(0, backup)

		if health := r.GetHealth(0); health != bkv.ServerLost {
			t.Errorf("the health of the restored server is %q, expected %q", health, bkv.ServerLost)
		}
	})
}

func TestLossOfAPushThatWasSavedByItsRepetitionIsNoticedOnASingleServer(t *testing.T) {
	servers := StartLocal(t, 1)
	servers.Options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	var isArmed atomic.Bool
	var previousLength int64
	lab := servers.WithRequestHook(0, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
		if IsEntryAppend(request.Path, request.Data) && isArmed.Swap(false) {
			previousLength = MustReturn(os.Stat(servers.GetRecordPath(0, mainRef))).Size()
			defer kill()
		}
		return send(request)
	}).OpenClone(false)
	SaveNewCommit(t, lab, "first")
	CommitKey(t, lab, "gain", "new")
	isArmed.Store(true)
	if result, _ := lab.Push(ctx, bkv.PushOptions{}); result.Status != bkv.PushUnknown {
		t.Fatalf("the killed push is %q, expected %q", result.Status, bkv.PushUnknown)
	}
	ExpectPush(t, lab, bkv.PushUpToDate, nil)
	MustSucceed(os.Truncate(servers.GetRecordPath(0, mainRef), previousLength))
	if _, err := bkv.ListRemote(t.Context(), servers.Roots, servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("the listing = %v, expected ErrCorrupt", err)
	}
}
