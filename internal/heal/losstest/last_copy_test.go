package losstest

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// expirePacks makes the pack files of a server older than the lock timeout.
func expirePacks(r *Remote, index int) {
	for _, path := range r.GlobFiles(index, "packs/*") {
		MustSucceed(os.Chtimes(path, time.Time{}, time.Now().AddDate(0, 0, -1)))
	}
}

func TestRollbacksKeepThePushesWhoseEntriesAreLost(t *testing.T) {
	losses := map[string]func(r *Remote, backup string){
		"zeroed end": func(r *Remote, _ string) {
			EditFile(r.GetRecordPath(0, "heads/main"), func(data []byte) []byte { clear(data[len(data)-512:]); return data })
		},
		"missing record": func(r *Remote, _ string) { MustSucceed(os.Remove(r.GetRecordPath(0, "heads/main"))) },
		"documented restore": func(r *Remote, backup string) {
			for _, pattern := range []string{"heads/*/*", "feeds/*"} {
				restoreFiles(r, backup, pattern)
			}
			removeFiles(t, r.GlobFiles(0, "*/buckets"))
			r.ReplaceDisk(0, r.BackUp(0))
		},
	}
	for name, lose := range losses {
		expectedErr := bkv.ErrCorrupt     // The operator has not seen the lost pushes.
		if name == "documented restore" { // It restores the marks too.
			expectedErr = nil
		}
		for _, maintainsFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " maintainsFirst=", maintainsFirst), func(t *testing.T) {
				servers := startRemote(t, 1)
				operator, lab, backup := servers.CloneLazily(), servers.CloneFrom(), servers.BackUp(0)
				PushCommits(t, lab, "run", 6, 2)
				analyst := servers.CloneLazily()
				lose(servers, backup)
				expirePacks(servers, 0)

				if maintainsFirst {
					_, _ = operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // It fails if it notices the loss.
				}
				expectRepair(t, operator, bkv.RepairOptions{}, expectedErr)
				MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				expectRepair(t, analyst, bkv.RepairOptions{}, nil)
				expectValues(servers, "main", ReadAllValues(t, lab, "main"))
			})
		}
	}
}

func TestEpochOfARehearsedRestoreDoesNotOutrankTheIntactServer(t *testing.T) {
	t.Parallel()
	for _, isRenamed := range []bool{false, true} {
		t.Run(fmt.Sprint("renamed ", isRenamed), func(t *testing.T) {
			servers := startRemote(t, 2)
			servers.AnnouncesReplacements = false
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			restoreBackups := servers.TakeBackups()
			expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Admit: true}, nil) // It starts new epochs.
			rehearsed := servers.BackUp(0)
			restoreBackups()
			SaveNewCommit(t, lab, "second")
			servers.AnnouncesReplacements = isRenamed
			servers.ReplaceDisk(0, rehearsed)
			AnnounceReplacements(lab, "")

			if health := servers.GetHealth(0); health != bkv.ServerLost {
				t.Errorf("the health of the restored server is %q, expected %q", health, bkv.ServerLost)
			}
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: isRenamed}, nil)
			servers.ExpectIntact(lab)
		})
	}
}

func TestShortMarkerDoesNotHideTheLossOfACompletedPack(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("acceptsLoss=", acceptsLoss), func(t *testing.T) {
			servers := startRemote(t, 1)
			operator, lab := servers.CloneLazily(), servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			path := servers.GlobFiles(0, "packs/*.data")[0]
			content := MustReturn(os.ReadFile(path))
			MustSucceed(os.Remove(path))
			expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
			if acceptsLoss {
				expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
			}
			MustSucceed(os.WriteFile(path, content, 0o644))
			expectRepair(t, operator, bkv.RepairOptions{}, nil)

			MustSucceed(os.Remove(path))
			// After the acceptance, no head depends on that file.
			if health := servers.GetHealth(0); (health == bkv.ServerLost) == acceptsLoss {
				t.Errorf("health = %q, expected %q only if main needs the pack", health, bkv.ServerLost)
			}
		})
	}
}
