package heal_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestStatusIsNotSavedWhileAnUnreachableServerIsOutOfService(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				var isDown atomic.Bool
				lab := f.newLabOn(f.WithRequestErrors(index, func(transport.Request) error {
					if isDown.Load() {
						return transport.ErrNoConnection
					}
					return nil
				}), "main")
				lab.save(1)
				expectLostServers := func(when string, expected ...string) {
					t.Helper()
					if status := MustReturn(lab.GetStatus(t.Context(), "")); status.IsSaved != (len(expected) == 0) || !slices.Equal(status.LostServers, expected) {
						t.Errorf("IsSaved is %t with the lost servers %q %s, expected %q", status.IsSaved, status.LostServers, when, expected)
					}
				}
				syncWithoutServer := func() {
					isDown.Store(true)
					defer isDown.Store(false)
					_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
					expectError(t, "Sync", err, bkv.ErrPartial)
				}
				syncWithoutServer()
				expectLostServers("in an outage")
				f.ReplaceDisk(index, "")
				MustReturn(newOperator(f.Remote).Repair(t.Context(), bkv.RepairOptions{Admit: true, Start: true}))
				syncWithoutServer()
				expectLostServers("after the admission", f.URLs[index])
				f.repair(bkv.RepairOptions{}, nil)
				MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
				expectLostServers("after the repair")
			})
		})
	}
}

func TestStatusOfACloneWithOneURLIsNotSavedWhileTheOtherServerIsOutOfService(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				lab := f.newLab("main")
				lab.save(1)
				MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, f.URLs[1-index]))
				readLostServers := func() []string {
					_, _ = lab.Sync(t.Context(), bkv.SyncOptions{}) // A sync with one server of a pair is partial.
					return MustReturn(lab.GetStatus(t.Context(), "")).LostServers
				}
				f.ReplaceDisk(index, "")
				MustReturn(newOperator(f.Remote).Repair(t.Context(), bkv.RepairOptions{Admit: true, Start: true}))
				if lost := readLostServers(); !slices.Equal(lost, []string{"the other server"}) || lab.checkSavedStatus() == nil {
					t.Errorf("the lost servers are %q after the admission, expected the other server", lost)
				}
				f.repair(bkv.RepairOptions{}, nil)
				if lost := readLostServers(); len(lost) > 0 {
					t.Errorf("the lost servers are %q after the repair, expected none", lost)
				}
			})
		})
	}
}
