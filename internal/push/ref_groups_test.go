package push_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// openOtherClone returns a clone on the branch left, which shares the outages of f.lab.
func (f *partialPushFixture) openOtherClone(t *testing.T) *bkv.Repository {
	machine := f.WithLinks(NewFastLink())
	for index := range f.URLs {
		machine = machine.WithRequestErrors(index, func(transport.Request) error {
			if f.isDown[index].Load() {
				return transport.ErrNoConnection
			}
			return nil
		})
	}
	wasDown := f.isDown[f.laggingIndex].Swap(false)
	other := machine.OpenClone(false, "left")
	f.isDown[f.laggingIndex].Store(wasDown)
	MustSucceed(SwitchTo(t.Context(), other, "left", "origin/left"))
	return other
}

// swapOutage makes only the lagging server reachable.
func (f *partialPushFixture) swapOutage() {
	f.isDown[f.laggingIndex].Store(false)
	f.isDown[1-f.laggingIndex].Store(true)
}

func TestCloneThatHasFetchedOneBranchOfAPartialPushDoesNotSplitIt(t *testing.T) {
	for laggingIndex := range 2 {
		for laterPushCount := range 3 {
			t.Run(fmt.Sprintf("server %d, %d later pushes", laggingIndex, laterPushCount), func(t *testing.T) {
				RunOnLinks(t, func(t *testing.T, servers *Remote) {
					f := newPartialPushFixture(t, servers, laggingIndex, "left", "right")
					for index := range laterPushCount {
						CommitKey(t, f.lab, "left", fmt.Sprint(index))
						ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
					}
					other := f.openOtherClone(t)
					CommitKey(t, other, "other", "1")
					f.swapOutage()
					if _, err := other.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrUnreachable) {
						t.Errorf("sync = %v, expected ErrUnreachable", err)
					}
					f.isDown[1-laggingIndex].Store(false)
					MustReturn(other.Sync(t.Context(), bkv.SyncOptions{}))
					if err := f.checkAtomicity(); err != nil {
						t.Error(err)
					}
				})
			})
		}
	}
}

func TestPushDuringAlternatingOutagesContinuesIfItSplitsNoPush(t *testing.T) {
	for _, branches := range [][]string{{"left"}, {"left", "right"}} {
		t.Run(fmt.Sprint(branches), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				f := newPartialPushFixture(t, servers, 1, branches...)
				for index := range 2 {
					for _, branch := range branches {
						MustReturn(f.lab.Switch(t.Context(), branch))
						CommitKey(t, f.lab, branch, fmt.Sprint(index))
					}
					if result, err := f.lab.Push(t.Context(), bkv.PushOptions{Branches: branches}); result.Status != bkv.PushPartial {
						t.Fatalf("push %d = %q, %v; expected a partial push", index, result.Status, err)
					}
					f.swapOutage()
				}
			})
		})
	}
}

func TestPushDoesNotSplitAPushOnAStalledServer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		var isStalled atomic.Bool
		other := servers.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
			return stalledReadTransport{server, &isStalled}
		}).OpenClone(false, "left")
		MustSucceed(SwitchTo(t.Context(), other, "left", "origin/left"))
		CommitKey(t, other, "other", "1")
		isStalled.Store(true)
		if result, err := other.Push(t.Context(), bkv.PushOptions{}); result.Status != bkv.PushUnknown {
			t.Errorf("push = %q, %v; expected no commit", result.Status, err)
		}
		if err := f.checkAtomicity(); err != nil {
			t.Error(err)
		}
	})
}

// stalledReadTransport answers no read while isStalled is set.
type stalledReadTransport struct {
	transport.Transport
	isStalled *atomic.Bool
}

func (s stalledReadTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if s.isStalled.Load() {
		<-ctx.Done()
	}
	return s.Transport.Read(ctx, path, offset, length)
}
