package bkv_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Only the second server has recorded that lab/17 pushed the commit before lab/18 did, and it loses its disk.
func TestExclusionKnowsTheOwnerAfterAnOutageAndAReplacement(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	lab17 := servers.CloneFrom()
	SaveNewCommit(t, lab17, "base")
	lab18, analyst := servers.CloneFrom(), servers.CloneFrom()
	MustSucceed(SwitchTo(ctx, lab17, "lab/17"))
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab17, "bad")
	servers.Servers[0].IsDown.Store(false)
	MustSucceed(SwitchTo(ctx, lab18, "lab/18"))
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	ExpectPush(t, lab18, bkv.PushSaved, nil)
	SaveNewCommit(t, lab17, "later")
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)

	options := bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/17"}}}
	if _, err := analyst.Pull(ctx, options); !errors.Is(err, bkv.ErrInvalid) {
		MustSucceed(err)
		t.Error("the excluded commit was merged")
	}
}
