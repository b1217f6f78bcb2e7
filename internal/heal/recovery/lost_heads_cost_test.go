package recovery_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// loseFetchedHeads restores both servers, which removes the head of each of labCount branches. It returns a lazy clone that has only
// fetched those heads, above a deferred history that is most of the store.
func loseFetchedHeads(t *testing.T, labCount int) (servers *Remote, operator *bkv.Repository) {
	ctx, servers := t.Context(), newRemote(t, 2).UseSmallPacks()
	writer := servers.CloneFrom()
	for index := range 100 {
		MustSucceed(writer.PutBytes(ctx, "counter", fmt.Append(nil, index)))
		MustReturn(writer.Commit(ctx, fmt.Sprintf("%x", GetRevision(4000, index))))
	}
	ExpectPush(t, writer, bkv.PushSaved, nil)
	saveEachBranch := func(prefix string) {
		for index := range labCount {
			MustSucceed(SwitchTo(ctx, writer, fmt.Sprint("lab/", index), "main"))
			SaveNewCommit(t, writer, fmt.Sprint(prefix, index))
		}
	}
	saveEachBranch("kept")
	backups := []string{servers.BackUp(0), servers.BackUp(1)}
	saveEachBranch("lost")
	operator = servers.CloneLazily()
	if GetStore(operator).Graph.Contains(MustReturn(writer.Resolve(ctx, "HEAD"))) {
		t.Fatal("the operator has deferred no history")
	}
	for index, backup := range backups {
		restoreDisk(servers, index, backup)
	}
	return servers, operator
}

func TestStepDownloadsNoDeferredHistoryForEachLostHead(t *testing.T) {
	t.Parallel()
	const labCount, maxReadsPerHead = 8, 200
	servers, operator := loseFetchedHeads(t, labCount)
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Start: true}, nil)
	for index := range 2 {
		requestCount, _ := servers.CountReads(func() { MustSucceed(RunMaintenanceStep(t.Context(), operator)) })
		if requestCount > labCount*maxReadsPerHead {
			t.Errorf("step %d has sent %d reads, expected at most %d", index, requestCount, labCount*maxReadsPerHead)
		}
	}
	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("the server is %s, expected the lost heads to keep it out of service", health)
	}
}

func TestFullRepairReadsTheHistoryOnceForAllBranches(t *testing.T) {
	t.Parallel()
	measureRepair := func(labCount int) int64 {
		servers, operator := loseFetchedHeads(t, labCount)
		_, byteCount := servers.CountReads(func() { expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt) })
		return byteCount
	}
	if few, many := measureRepair(1), measureRepair(8); many > 2*few {
		t.Errorf("the repair has read %d bytes for 1 lost head and %d for 8, expected less than twice as many", few, many)
	}
}
