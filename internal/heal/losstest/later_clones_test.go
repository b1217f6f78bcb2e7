package losstest

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRepeatedRepairInALazyCloneRestoresItsCommitAfterTheParent(t *testing.T) {
	servers := startRemote(t, 2)
	operator := servers.PushHistory("base")
	restoreBackups := servers.TakeBackups()
	parentAuthor := servers.CloneFrom()
	SaveNewCommit(t, parentAuthor, "parent")
	childAuthor := servers.CloneLazily()
	child := SaveNewCommit(t, childAuthor, "child")

	restoreBackups(0, 1)
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	expectRepair(t, childAuthor, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, parentAuthor, bkv.RepairOptions{}, nil)
	expectRepair(t, childAuthor, bkv.RepairOptions{}, nil)
	for index := range servers.URLs {
		servers.ExpectHeads(index, map[string]bkv.Hash{"main": child})
	}
}
