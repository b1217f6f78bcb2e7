package losstest

import (
	"os"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRepairOfAShortPackSendsNoRequestForEachObject(t *testing.T) {
	const keyCount = 2000
	servers := StartMetered(t)
	writer := servers.CloneFrom()
	CommitKeys(t, writer, "base", 0, keyCount)
	MustReturn(writer.Push(t.Context(), bkv.PushOptions{}))
	address := readLastMove(servers, 0, "heads/main").Slice
	SaveNewCommit(t, servers.CloneFrom(), "later")
	expectRepair(t, writer, bkv.RepairOptions{}, nil)
	for index := range servers.Roots {
		MustReturn(os.Stat(getPackPath(servers, index, address, packstore.IndexSuffix)))
		MustSucceed(os.Truncate(getPackPath(servers, index, address, packstore.DataSuffix), address.Length/int64(8>>index)))
	}
	operator := createEmptyClone(servers)
	if requestCount, _ := servers.CountReads(func() { expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt) }); requestCount > keyCount {
		t.Errorf("the repair has sent %d reads, expected at most %d", requestCount, keyCount)
	}
	expectRepair(t, writer, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(servers.CloneFrom())
}
