package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// No ref or slice of the restored servers refers to the lost head, so their scrub passes find nothing missing.
func TestStatusCountsALostHeadThatKeepsBothServersStale(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, author := t.Context(), servers.PushHistory("lab")
	firstBackup, secondBackup := servers.BackUp(0), servers.BackUp(1)
	CommitRandomValues(t, author, "lost", 3, 10_000)
	ExpectPush(t, author, bkv.PushSaved, nil)
	operator := servers.CloneLazily()
	MustSucceed(RunMaintenanceStep(ctx, operator)) // records the durable position of both servers
	for _, pattern := range []string{"lengths", "packs/*"} {
		servers.RestoreFiles(0, firstBackup, pattern)
		servers.RestoreFiles(1, secondBackup, pattern)
	}

	MustSucceed(RunMaintenanceStep(ctx, operator))
	for _, status := range MustReturn(operator.GetRemoteStatus(ctx, "")) {
		if status.Health != bkv.ServerLost || status.MissingCommitCount != 1 {
			t.Errorf("status = %+v, expected a server that is out of service for one commit", status)
		}
	}

	MustSucceed(RunMaintenanceStep(ctx, author))
	for _, status := range MustReturn(operator.GetRemoteStatus(ctx, "")) {
		if status.Health == bkv.ServerLost || status.MissingCommitCount != 0 {
			t.Errorf("status = %+v, expected a server in service without missing commits", status)
		}
	}
	servers.ExpectIntact(author)
}
