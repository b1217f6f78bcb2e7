package push_test

import (
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// The second push uploads to the healed server before it has read that server's head.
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
