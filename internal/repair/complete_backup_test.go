package repair_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueRepairOfACompleteBackupDoesNotRetireTheOriginal(t *testing.T) {
	for _, wasAdmitted := range []bool{false, true} {
		t.Run(fmt.Sprint("admitted before ", wasAdmitted), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			if wasAdmitted {
				servers.ReplaceDisk(1, "")
				ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			}
			SaveNewCommit(t, lab, "first")
			missed, backup := servers.CloneFrom(), servers.BackUp(1)
			MustSucceed(os.Mkdir(filepath.Join(backup, "packs", "restored"), 0o755))
			MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], backup))
			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			_, _ = missed.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it should report the retired server
			CommitKey(t, missed, "second", "value")
			var failure error
			if _, err := missed.Push(t.Context(), bkv.PushOptions{}); err == nil {
				failure = errors.New("a push is saved on the replaced server")
			}
			knownissue.ExpectFailure(t, "PR5", "saved on the replaced server", failure)
		})
	}
}
