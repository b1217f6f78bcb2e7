package push_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestLeaderSplitsNoPushByMergingAnOffer(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		f.swapOutage()
		rival := servers.WithLinks(NewFastLink()).OpenClone(false, "right") // it never sees left on the first server
		refuseConnection := func(transport.Request) error { return transport.ErrNoConnection }
		GetOptions(rival).Remote = (&Remote{URLs: f.URLs, Options: *GetOptions(rival)}).WithRequestErrors(0, refuseConnection).Options.Remote
		GetOptions(rival).Remote.RetryTimeout = time.Second                           // its sync must end before the paused read of the lab times out
		_, _ = rival.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"left"}}) // it is partial
		MustSucceed(SwitchTo(t.Context(), rival, "left", "origin/left"))
		syncRival := func(value string) {
			CommitKey(t, rival, "rival", value)
			_, _ = rival.Sync(t.Context(), bkv.SyncOptions{}) // it is partial
		}
		syncRival("1")

		var formatReadCount atomic.Int64
		raced := make(chan struct{})
		GetOptions(f.lab).Remote = (&Remote{URLs: f.URLs, Options: *GetOptions(f.lab)}).WithReadHook(1, func(path string) error {
			if path != "format" {
				return nil
			}
			if count := formatReadCount.Add(1); count == 2 { // the push begins
				syncRival("2")
				close(raced)
			} else if count > 2 {
				<-raced
			}
			return nil
		}).Options.Remote
		_, _ = f.lab.Sync(t.Context(), bkv.SyncOptions{}) // it may be partial or fail
		// The sync may outlast the age at which the rival ignores its offer, so the record is checked too.
		offered := MustReturn(f.lab.Resolve(t.Context(), "left"))
		f.EditFiles(1, "lengths", func(data []byte) []byte {
			for _, entry := range lengthlog.DecodeEntries(data) {
				if entry.Mergeable && len(entry.Updates) > 0 && entry.Updates[0].Head == offered {
					t.Error("the sync has offered a commit of the partial push")
				}
			}
			return data
		})
		syncRival("3")

		syncRival("4") // it pulls the leader's merge

		tables, _ := f.ReplayRecord(1)
		if ReadAllValues(t, rival, "origin/left")["left"] == "new" && tables.Refs["heads/right"].Head == f.old {
			t.Error("the server has one branch of a push without the other")
		}
	})
}
