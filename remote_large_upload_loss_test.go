package bkv

import (
	"os"
	"path/filepath"
	"testing"
)

func TestRepairRestoresAnObjectOfALargeUploadAfterItsLossWasAccepted(t *testing.T) {
	servers := startRepairRemote(t, 1)
	author := servers.cloneFrom()
	saveNewCommit(t, author, "first")
	operator := servers.cloneFrom()
	commitRandomValues(t, author, "import", 2000, 8)
	commitRandomValues(t, author, "second", 2, 3000)
	expectPush(t, author, PushSaved, nil)
	damageValue(t, servers.globFiles(0, "packs/*.data"), readAllValues(t, author, "main")["second/1"])
	saveNewCommit(t, author, "third")
	mustSucceed(os.Remove(filepath.Join(servers.roots[0], "format"))) // the next repair sets the stale flag
	expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
	expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)
	if len(servers.globFiles(0, "buckets/cursors/closure-*")) == 0 {
		t.Fatal("no upload was checked in segments")
	}

	expectRepair(t, author, RepairOptions{}, nil)
	servers.expectIntact(author)
}
