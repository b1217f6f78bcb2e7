package repair_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRetiredServerStaysOutOfServiceAfterARestoreAcrossEpochs(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
	ExpectRepair(t, missed, bkv.RepairOptions{}, nil) // it starts epoch 2, whose number the replacement gets again
	MustReturn(missed.Sync(ctx, bkv.SyncOptions{}))
	restoreBackups(0, 1)
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], filepath.Join(t.TempDir(), "replacement")))
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)

	_, _ = missed.Sync(ctx, bkv.SyncOptions{})
	_, _ = missed.PerformMaintenance(ctx, bkv.MaintenanceOptions{}) // It may report the retired server.
	CommitKey(t, missed, "second", "value")
	var failure error
	if _, err := missed.Push(ctx, bkv.PushOptions{}); err == nil {
		failure = errors.New("a push is saved on the retired server")
	}
	if failure != nil {
		t.Error(failure)
	}
}
