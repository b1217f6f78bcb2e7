package repair_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestLateScrubCursorDoesNotReportAnAcceptedLossAgain(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	pushVersions(t, servers.CloneFrom(), "first", "lost")
	corruptVersion(servers, "lost", 0)
	operator := createEmptyClone(servers)
	checkStatus := func() error {
		if count := MustReturn(operator.GetRemoteStatus(t.Context(), ""))[0].MissingCommitCount; count > 0 {
			return fmt.Errorf("the status has %d missing commits", count)
		}
		return nil
	}
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	backup := servers.BackUp(0)
	acceptLoss(servers)
	servers.RestoreFiles(0, backup, "buckets/cursors/scrub")

	MustSucceed(checkStatus())
	MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	MustSucceed(checkStatus())

	pushVersions(t, servers.CloneFrom(), "later")
	corruptVersion(servers, "later", 0)
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	MustSucceed(os.Remove(servers.GlobFiles(0, "packs/unrepaired-loss")[0]))
	if checkStatus() == nil {
		t.Error("the status omits a later loss whose marker is missing, as on a full disk")
	}
}
