package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The admitting repository has never read a snapshot, so only the format files identify the remote.
func TestAdmissionNeedsNoSnapshot(t *testing.T) {
	for _, lostPattern := range []string{"store-*/state", "store-*"} {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			t.Run(fmt.Sprint(lostPattern, " of ", serverCount), func(t *testing.T) {
				servers := startRemote(t, serverCount)
				lab := servers.CloneFrom()
				SaveNewCommit(t, lab, "first")
				expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil) // The lab's snapshot has a higher version than the new one.
				head := SaveNewCommit(t, lab, "second")
				for index := range serverCount {
					for _, path := range MustReturn(filepath.Glob(filepath.Join(servers.Roots[index], lostPattern))) {
						MustSucceed(os.RemoveAll(path))
					}
				}
				operator := MustReturn(bkv.Init(t.TempDir(), servers.Options))
				defer operator.Close()
				MustSucceed(operator.AddRemote(t.Context(), "origin", servers.URLs...))

				if _, err := operator.Repair(t.Context(), bkv.RepairOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
					t.Fatalf("Repair without Admit = %v, expected ErrCorrupt", err)
				}
				expectRepair(t, operator, bkv.RepairOptions{Admit: true}, nil)
				if lostPattern != "store-*" {
					ExpectRevision(t, servers.CloneFrom(), "main", head)
				}
				SaveNewCommit(t, lab, "third")
				servers.ExpectIntact(lab)
			})
		}
	}
}
