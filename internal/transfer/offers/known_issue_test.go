package offers_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestKnownIssueSavedSyncReportsAConflictOfTheServersWithoutItsClass(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		lab := f.newLabOfACrowd(false)
		others := []*bkv.Repository{f.newLab("first reader", ""), f.newLab("second reader", "")}
		CommitKey(t, lab, "offered", "1")
		f.interceptItem(commitlog.ItemReceipt, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			for _, other := range others {
				MustReturn(other.Pull(t.Context(), bkv.PullOptions{}))
			}
			for index, other := range others {
				f.Servers[index].IsDown.Store(true)
				CommitKey(t, other, "contested", fmt.Sprint(index))
				ExpectPush(t, other, bkv.PushPartial, bkv.ErrPartial)
				f.Servers[index].IsDown.Store(false)
			}
			return apply(request)
		})
		_, failure := lab.Sync(t.Context(), bkv.SyncOptions{})
		if errors.Is(failure, bkv.ErrConflict) {
			failure = nil
		}
		knownissue.ExpectFailure(t, "N52", "the commits are saved, but the pull that followed has failed", failure)
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrConflict) {
			t.Errorf("the next Sync = %v, expected ErrConflict", err)
		}
	})
}
