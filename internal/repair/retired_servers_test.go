package repair_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRetiredServerStaysOutOfServiceWithoutDerivedFiles(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], filepath.Join(t.TempDir(), "replacement")))
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "buckets")))

	_, _ = missed.PerformMaintenance(ctx, bkv.MaintenanceOptions{}) // It may report the retired server.
	CommitRandomValues(t, missed, "second", 1, 10)
	ExpectPush(t, missed, bkv.PushPartial, bkv.ErrPartial)
}
