package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestRepairOfAnUpgradedServerKeepsItsImmutableFormat(t *testing.T) {
	servers := StartWithFormat(t, 2, 1)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "saved")
	MustSucceed(lab.UpgradeRemote(t.Context(), bkv.DefaultRemote))
	protect := func(server transport.Transport) transport.Transport { return appendOnlyTransport{server} }
	operator := servers.WithTransport(0, protect).WithTransport(1, protect).CloneLazily()
	servers.HalveDataFiles(1)

	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) // it fences the server again
	_, before := servers.ReplayRecord(1)
	MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	if _, after := servers.ReplayRecord(1); after.Position.Epoch != before.Position.Epoch {
		t.Errorf("further maintenance has started epoch %d, expected none after %d", after.Position.Epoch, before.Position.Epoch)
	}
	SaveNewCommit(t, lab, "later")
	servers.ExpectIntact(lab)
}
