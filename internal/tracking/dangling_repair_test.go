package tracking_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRepairReportsADanglingHeadUntilItsLossIsAccepted(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		author := servers.OpenClone(false)
		lastIntact := SaveNewCommit(t, author, "first")
		for index := range servers.Roots {
			servers.AppendDanglingHead(index, "heads/main")
		}
		ExpectRepair(t, author, bkv.RepairOptions{}, bkv.ErrCorrupt)
		ExpectRepair(t, author, bkv.RepairOptions{AcceptLoss: true}, nil)
		ExpectRevision(t, servers.OpenClone(false), "origin/main", lastIntact)
	})
}
