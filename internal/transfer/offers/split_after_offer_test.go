package offers_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestSavedSyncLeavesALaterConflictOfTheServersToTheNextOne(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		runOnPair(t, func(t *testing.T, f *fixture) {
			lab := f.newLabOfACrowd(isLazy)
			others := []*bkv.Repository{f.newLab("first reader", ""), f.newLab("second reader", "")}
			CommitKey(t, others[0], "earlier", "1")
			ExpectPush(t, others[0], bkv.PushSaved, nil)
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
			if result, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil || result.Status != bkv.PushSaved || result.Merge.Status != bkv.MergeFastForward {
				t.Fatalf("Sync = %q, %q, %v, expected a saved commit and a fast-forward", result.Status, result.Merge.Status, err)
			}
			ExpectValue(t, lab, "main", "earlier", "1")
			ExpectValue(t, lab, "main", "offered", "1")
			if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); !errors.Is(err, bkv.ErrConflict) {
				t.Errorf("the next Sync = %v, expected ErrConflict", err)
			}
		})
	})
}
