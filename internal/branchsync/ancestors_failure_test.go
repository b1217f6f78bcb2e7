package branchsync_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSyncNamesTheFailureOfItsPushOfCompleteAncestors(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	operator := servers.CloneFrom()
	SaveNewCommit(t, operator, "base")
	restoreBackups, lab, analyst := servers.TakeBackups(), servers.CloneLazily(), servers.CloneLazily()
	MustSucceed(SwitchTo(ctx, lab, "lab", "main"))
	SaveNewCommit(t, lab, "result")
	complete := CommitRandomValues(t, analyst, "calibration", 1, 100_000)
	MustReturn(analyst.Pull(ctx, bkv.PullOptions{Branch: "lab"}))
	SaveNewCommit(t, analyst, "final")
	restoreBackups()
	ExpectRepair(t, operator, bkv.RepairOptions{Admit: AnnounceReplacements(operator, bkv.DefaultRemote)}, nil)
	if _, err := analyst.Fetch(ctx, bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("Fetch = %v, expected it to report the lost commits", err)
	}

	for _, round := range []struct{ maxPushSize, expectedText, expectedCause string }{
		{"50000", "the push of the commits up to %.12s, which this clone has, has failed too", "max-push-size"},
		{"0", "the commits up to %.12s have been pushed to ", "recovered/main-"},
	} {
		MustReturn(operator.ConfigureRemote(ctx, "", "max-push-size", round.maxPushSize))
		_, err := analyst.Sync(ctx, bkv.SyncOptions{})
		expectedText := fmt.Sprintf(round.expectedText, complete)
		_, cause, hasText := strings.Cut(fmt.Sprint(err), expectedText)
		// The class of the second failure must not change the exit code.
		if !errors.Is(err, bkv.ErrCorrupt) || errors.Is(err, bkv.ErrInvalid) || !hasText || !strings.Contains(cause, round.expectedCause) {
			t.Errorf("with max-push-size %s, Sync = %v; expected ErrCorrupt with %q and then %q", round.maxPushSize, err, expectedText, round.expectedCause)
		}
	}
}
