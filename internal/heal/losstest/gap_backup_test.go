package losstest

import (
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestBackupHasTheAcceptedLosses(t *testing.T) {
	servers := startRemote(t, 2)
	author, lostValue := servers.CloneFrom(), GetRevision(3000, 1)
	for _, value := range []string{lostValue, "current"} {
		CommitKey(t, author, "key", value)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	for index := range servers.Roots {
		CorruptValue(t, servers.GlobFiles(index, "packs/*.data"), lostValue)
	}
	operator := servers.CloneLazily()
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	for index := range servers.Roots {
		backup := servers.BackUp(index)
		removeFiles(t, MustReturn(filepath.Glob(filepath.Join(backup, "*", "buckets")))) // docs/repair.md omits it
		servers.ReplaceDisk(index, backup)
	}

	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	ExpectValue(t, servers.CloneFrom(), "main", "key", "current")
}
