package bkv

import (
	"fmt"
	"testing"
)

// An entry that is in transit during the restore gives the name of a saved tag to another commit.
func TestSavedTagReplacesAnotherOnAStaleSecondServer(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	backup := servers.backUp(1)
	saved := mustReturn(lab.CreateTag(t.Context(), "v1", "main")).Commit
	mustReturn(lab.Push(t.Context(), PushOptions{Tags: true}))
	servers.replaceDisk(1, backup)
	tables, _ := servers.replayRecord(1)
	other := tables.Refs["heads/labb"]
	servers.appendUpdate(1, "tags/v1", other.Head, other.Slice)

	expectRepair(t, lab, RepairOptions{Quick: true}, nil)
	if tables, _ = servers.replayRecord(1); tables.Refs["tags/v1"].Head != saved {
		t.Errorf("the second server has v1 at %s, expected %s", tables.Refs["tags/v1"].Head, saved)
	}
	servers.expectHeads(1, map[string]Hash{fmt.Sprintf("recovered/v1-%.8s", other.Head): other.Head})
}
