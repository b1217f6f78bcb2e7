package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// A repair stores the positions that it has reached. Those of another record would later count as a loss.
func TestRepairStoresNoPositionOfAnotherRepository(t *testing.T) {
	servers, otherServers := StartWithSmallPacks(t, 2), StartOnHTTP(t, 2)
	lab, otherLab := servers.PushHistory("lab"), otherServers.PushHistory("other")
	ExpectRepair(t, otherLab, bkv.RepairOptions{}, nil) // this starts a later epoch
	MustReturn(otherLab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))

	volume := servers.BackUp(1)
	servers.ReplaceDisk(1, otherServers.Roots[1])
	if _, err := lab.Repair(t.Context(), bkv.RepairOptions{}); err == nil {
		t.Fatal("the repair has succeeded with a server of another repository")
	}
	servers.ReplaceDisk(1, volume)
	CommitRandomValues(t, lab, "later", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
}
