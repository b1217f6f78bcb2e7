package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// One upload holds a commit of the branch side and its merge into main, so it links to a commit that side does not need.
func TestLostCommitDoesNotBlockAnUnrelatedCommitInADependentUpload(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	author := servers.CloneFrom()
	base := SaveNewCommit(t, author, "base")
	operator := servers.CloneFrom()
	SaveNewCommit(t, author, "lost")
	MustSucceed(SwitchTo(ctx, author, "side", base.String()))
	unrelated := CommitKey(t, author, "side", "first")
	MustSucceed(SwitchTo(ctx, author, "main"))
	MustReturn(author.Merge(ctx, []string{"side"}, bkv.MergeOptions{}))
	ExpectPush(t, author, bkv.PushSaved, nil)
	for index := range servers.URLs {
		tables, _ := servers.ReplayRecord(index)
		servers.AppendUpdate(index, "heads/side", unrelated, tables.Refs["heads/main"].Slice)
	}

	CorruptValue(t, servers.GlobFiles(1, "packs/*.data"), ReadAllValues(t, author, "main")["lost/0"])
	servers.ReplaceDisk(0, "")
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	if tables, _ := servers.ReplayRecord(0); tables.Refs["heads/side"].Head != unrelated {
		t.Errorf("side is %.12s on the refilled server, expected %.12s", tables.Refs["heads/side"].Head, unrelated)
	}
}
