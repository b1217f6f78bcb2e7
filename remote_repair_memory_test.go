package bkv

import "testing"

// A repair stores the positions that it has reached. Those of another record would later count as a loss.
func TestRepairStoresNoPositionOfAnotherRepository(t *testing.T) {
	servers, otherServers := startRepairRemote(t, 2), startTestRemote(t, 2)
	lab, otherLab := servers.pushHistory("lab"), otherServers.pushHistory("other")
	expectRepair(t, otherLab, RepairOptions{}, nil) // this starts a later epoch
	mustReturn(otherLab.Maintain(t.Context(), ""))

	volume := servers.backUp(1)
	servers.replaceDisk(1, otherServers.roots[1])
	if _, err := lab.Repair(t.Context(), RepairOptions{}); err == nil {
		t.Fatal("the repair has succeeded with a server of another repository")
	}
	servers.replaceDisk(1, volume)
	commitRandomValues(t, lab, "later", 1, 10)
	expectPush(t, lab, PushSaved, nil)
}
