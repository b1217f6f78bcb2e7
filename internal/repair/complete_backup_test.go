package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRepairOfABackupThatLacksNothingRetiresTheOriginal(t *testing.T) {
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
			expectRetired(t, missed, lab)
		})
	}
}
