package push_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// checkPartialPush returns an error unless a push of branches reaches one server.
func checkPartialPush(t *testing.T, repository *bkv.Repository, branches ...string) error {
	if result, err := repository.Push(t.Context(), bkv.PushOptions{Branches: branches}); result.Status != bkv.PushPartial {
		return fmt.Errorf("the reachable server has no commit: %q, %w", result.Status, err)
	}
	return nil
}

func TestSavedGroupBlocksNoPushAfterAlternatingOutages(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left")
		f.isDown[1].Store(false)
		ExpectPush(t, f.lab, bkv.PushSaved, nil)
		other := f.openOtherClone(t)
		CommitKey(t, f.lab, "left", "newer")
		MustReturn(f.lab.Push(t.Context(), bkv.PushOptions{Branches: []string{"left", "right"}}))

		f.isDown[1].Store(true)
		CommitKey(t, other, "other", "1")
		if result, err := other.Sync(t.Context(), bkv.SyncOptions{}); result.Status != bkv.PushPartial {
			t.Fatalf("sync = %q, %v; expected a partial push", result.Status, err)
		}
		f.swapOutage()
		if err := checkPartialPush(t, other, "left"); err != nil {
			t.Error(err)
		}
	})
}

func TestPushOfAWholeGroupIsAcceptedAfterAPushOfOneBranch(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newPartialPushFixture(t, servers, 1, "left", "right")
		CommitKey(t, f.lab, "left", "newer")
		ExpectPush(t, f.lab, bkv.PushPartial, bkv.ErrPartial)
		f.swapOutage()
		if err := checkPartialPush(t, f.lab, "left", "right"); err != nil {
			t.Error(err)
		}
	})
}
