package push_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/transport"
)

func TestWitnessOfAServerThatRefusesWritesRevealsARollbackOfTheOther(t *testing.T) {
	for refusingIndex := range 2 {
		for _, refusal := range []error{transport.ErrRejected, transport.ErrNoSpace, transport.ErrSyncFailed} {
			for _, directory := range []string{"/packs/", "/heads/", "/"} {
				for _, restarts := range []bool{false, true} {
					t.Run(fmt.Sprint(refusingIndex, " ", directory, " ", refusal, " ", restarts), func(t *testing.T) {
						runOnServers(t, 2, func(t *testing.T, f *fixture) {
							writer, other, restored := f.newLab(), f.newLab(), f.Servers[1-refusingIndex]
							writer.save("first")
							if restarts {
								f.updateSnapshot(func(*commitlog.Snapshot) {}) // outdates the snapshot of writer
							}
							backup := restored.Backup()
							other.expectPush(bkv.PushSaved, rename(other.commit("lost"), "heads/other"))
							restored.RollBack(backup)
							f.Servers[refusingIndex].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
								if request.Operation.IsWrite() && strings.Contains(request.Path, directory) {
									return transport.Reply{}, refusal
								}
								return apply(request)
							})
							_, _, err := writer.run(t.Context(), newRequest(writer.commit("second")))
							if err == nil || errors.Is(err, bkv.ErrPartial) || !strings.Contains(err.Error(), "lost data") {
								t.Errorf("the push has returned %v, expected the loss of the restored server", err)
							}
						})
					})
				}
			}
		}
	}
}

func TestRestartedPushIsPartialIfARefusingServerStopsAnswering(t *testing.T) {
	for refusingIndex := range 2 {
		t.Run(fmt.Sprint(refusingIndex), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				writer := f.newLab()
				writer.save("first")
				f.updateSnapshot(func(*commitlog.Snapshot) {})
				var hasRefused atomic.Bool
				f.Servers[refusingIndex].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if request.Operation.IsWrite() {
						hasRefused.Store(true)
						return transport.Reply{}, transport.ErrRejected
					} else if hasRefused.Load() {
						return transport.Reply{}, transport.ErrNoConnection
					}
					return apply(request)
				})
				if _, _, err := writer.run(t.Context(), newRequest(writer.commit("second"))); !errors.Is(err, bkv.ErrPartial) {
					t.Errorf("the push has returned %v, expected ErrPartial", err)
				}
			})
		})
	}
}
