package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/mirror"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestCloneReportsTheLossThatItsScrubHasFound(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		writer := servers.CloneFrom()
		pushVersions(t, writer, "lost")
		lab := servers.CloneLazily()
		expectLostCount := func(expected int) {
			t.Helper()
			MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
			if lost := mirror.ListLostServers(GetStore(lab), bkv.DefaultRemote, servers.URLs); len(lost) != expected {
				t.Errorf("the lost servers are %v, expected %d", lost, expected)
			}
		}
		corruptVersion(servers, "lost", []int{0, 1}[:len(servers.URLs)]...)

		MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		expectLostCount(len(servers.URLs))
		ExpectRepair(t, writer, bkv.RepairOptions{}, nil)
		expectLostCount(0)
	})
}
