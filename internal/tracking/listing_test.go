package tracking_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The push of a merge links to the head of the side branch. So a walk down to the recovered head reads no older parent of that merge.
func TestListingOmitsARecoveredBranchBehindTheMergeOfAnOldCommit(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	author := servers.OpenClone(false)
	base := SaveNewCommit(t, author, "base")
	PushCommits(t, author, "main", 4, 1)
	recovered := SaveNewCommit(t, author, "recovered")
	MustReturn(author.Push(ctx, bkv.PushOptions{Branches: []string{fmt.Sprintf("main:recovered/main-%.8s", recovered)}}))
	SaveNewCommit(t, author, "later")
	MustSucceed(SwitchTo(ctx, author, "side", base.String()))
	old := PushCommits(t, author, "side", 8, 1)[0]
	MustReturn(author.Switch(ctx, "main"))
	MustReturn(author.Merge(ctx, []string{old.String()}, bkv.MergeOptions{}))
	PushCommits(t, author, "newest", 2, 1)
	if branches := MustReturn(bkv.ListRemote(ctx, servers.Roots, servers.Options.Remote)).Branches; len(branches) != 2 {
		t.Errorf("listed %v, expected main and side", branches)
	}
}
