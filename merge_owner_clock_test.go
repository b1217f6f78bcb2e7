package bkv_test

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Both servers have recorded that lab/17 pushed the commit before lab/18, whose clock is an hour behind, pulled it.
func TestExclusionKnowsTheOwnerAlthoughAClockIsBehind(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	lab17 := servers.CloneFrom()
	SaveNewCommit(t, lab17, "base")
	lab18, analyst := servers.CloneFrom(), servers.CloneFrom()
	AdjustEnvironment(&GetOptions(lab18).Remote, func(environment *backend.Environment) {
		environment.Now = func() time.Time { return time.Now().Add(-time.Hour) }
	})
	MustSucceed(SwitchTo(ctx, lab17, "lab/17"))
	SaveNewCommit(t, lab17, "calibration")
	MustSucceed(SwitchTo(ctx, lab18, "lab/18"))
	CommitKey(t, lab18, "run", "1")
	MustReturn(lab18.Pull(ctx, bkv.PullOptions{Branch: "lab/17"}))
	ExpectPush(t, lab18, bkv.PushSaved, nil)

	_, err := analyst.Pull(ctx, bkv.PullOptions{Branch: "lab/*", Merge: bkv.MergeOptions{Exclude: []string{"lab/18"}}})
	MustSucceed(err)
}
