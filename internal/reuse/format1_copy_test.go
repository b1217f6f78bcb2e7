package reuse_test

import (
	"context"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// A repair finishes an interrupted upgrade only if both servers are in service. Until then it copies to format 1.
func TestRepairCopiesDeltasAndOmittedValuesToFormat1(t *testing.T) {
	t.Parallel()
	const size = 20_000
	servers := StartWithFormat(t, 2, 1)
	administrator := servers.CloneFrom()
	CommitKey(t, administrator, "table", GetRevision(size, 0))
	ExpectPush(t, administrator, bkv.PushSaved, nil)
	firstPackPath, backup := servers.GlobFiles(0, "packs/*.data")[0], servers.BackUp(1)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	upgrader := servers.WithAppendHook(1, func(path string, _ []byte) error {
		if _, summary := servers.ReplayRecord(0); path == "lengths" && summary.Position.Epoch > 1 {
			cancel()
		}
		return ctx.Err()
	}).CloneFrom()
	if err := upgrader.UpgradeRemote(ctx, ""); err == nil {
		t.Fatal("the upgrade has succeeded without a fence on the second server")
	}
	servers.RestoreFiles(1, backup, "format")
	lab := servers.CloneFrom(servers.URLs[0])
	for revision, key := range []string{"copy", "table"} {
		CommitKey(t, lab, key, GetRevision(size, revision))
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	}
	if len(servers.FindCopies(0, GetRevision(size, 0))) != 1 || servers.FindCopies(0, GetRevision(size, 1))[0].Base.IsZero() {
		t.Fatal("the upgraded server has no reuse path or no delta")
	}
	sliceSizeBefore := sumSliceSizes(servers, 1)

	MustSucceed(os.Truncate(firstPackPath, 0))
	ExpectRepair(t, administrator, bkv.RepairOptions{}, nil)
	if copiedSize := sumSliceSizes(servers, 1) - sliceSizeBefore; copiedSize < 2*size {
		t.Errorf("the repair has copied %d bytes, expected two whole values of %d", copiedSize, size)
	}
	servers.ExpectOnEachServer(lab, "main")
	MustReturn(administrator.Pull(t.Context(), bkv.PullOptions{}))
	servers.ExpectIntact(administrator)
}
