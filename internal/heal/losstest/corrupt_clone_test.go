package losstest

import (
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestAcceptLossTakesACorruptLocalRecordForNoCopy(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		servers := startWithClonesOnDisk(t, 2)
		pushVersions(t, servers.CloneFrom(), "first")
		lab := servers.NewClone(t, isLazy)
		MustSucceed(lab.PutBytes(t.Context(), "note", []byte("intact on the servers")))
		pushVersions(t, lab, "lost", "later")
		corruptVersion(servers, "lost", 0, 1)
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, bkv.ErrCorrupt)
		paths := MustReturn(filepath.Glob(filepath.Join(GetStoreDirectory(lab), "packs", "*")))
		CorruptValue(t, paths, getVersion("lost"))
		CorruptValue(t, paths, "intact on the servers")

		// With Quick, the repair does not replace the corrupt records of the clone first.
		expectRepair(t, reopenClone(servers, lab), bkv.RepairOptions{Quick: true, AcceptLoss: true}, nil)
		expectIdleRepair(servers)
		servers.ReplaceDisk(0, "")
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
		for _, reader := range cloneEachServer(servers) {
			ExpectValue(t, reader, "main", "note", "intact on the servers")
		}
	})
}
