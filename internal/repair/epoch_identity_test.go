package repair_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// replaceSecondServer admits a new directory in place of the second server, and returns a clone that still uses the old one.
func replaceSecondServer(servers *Remote, lab *bkv.Repository) (missed *bkv.Repository, replacement string) {
	SaveNewCommit(servers.T, lab, "first")
	missed, replacement = servers.CloneFrom(), servers.T.TempDir()
	MustSucceed(lab.SetRemoteURLs(servers.T.Context(), bkv.DefaultRemote, servers.URLs[0], replacement))
	ExpectRepair(servers.T, lab, bkv.RepairOptions{Quick: true}, nil)
	return missed, replacement
}

// expectRetired checks that maintenance in missed does not return its second server to service, and that lab still saves.
func expectRetired(t *testing.T, missed, lab *bkv.Repository) {
	t.Helper()
	_, _ = missed.Sync(t.Context(), bkv.SyncOptions{})
	_, _ = missed.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // It may report the retired server.
	MustSucceed(SwitchTo(t.Context(), missed, "missed"))
	PushPartially(t, missed, "missed")
	SaveNewCommit(t, lab, "last")
}

func TestRetiredServerStaysOutOfServiceAfterTheOtherServerLosesData(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		t.Run(fmt.Sprint("emptied ", isEmptied), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab, backup := servers.CloneFrom(), ""
			if !isEmptied {
				backup = servers.BackUp(0)
			}
			missed, _ := replaceSecondServer(servers, lab)
			servers.ReplaceDisk(0, backup)
			ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
			expectRetired(t, missed, lab)
		})
	}
}

func TestCopyThatMaintenanceHasHealedRetiresTheOriginal(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, backup := servers.CloneFrom(), servers.BackUp(1)
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], backup))
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	expectRetired(t, missed, lab)
}

func TestRetiredServerWithAHigherEpochStaysOutOfService(t *testing.T) {
	for repairCount := 1; repairCount <= 2; repairCount++ {
		t.Run(fmt.Sprint(repairCount, " lost epochs"), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			SaveNewCommit(t, servers.CloneFrom(), "first")
			missed, lab, restoreBackups := servers.CloneFrom(), servers.CloneFrom(), servers.TakeBackups()
			for range repairCount {
				ExpectRepair(t, missed, bkv.RepairOptions{}, nil)
			}
			restoreBackups(0)
			MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], t.TempDir()))
			ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
			expectRetired(t, missed, lab)
		})
	}
}

// Releases 0.2 and 0.3 heal the other server only if they can read that path as a file, or if it is absent.
func TestMaintenanceRestoresTheDirectoryThatStopsEarlierReleasesFromHealing(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, path := servers.CloneFrom(), filepath.Join(servers.Roots[0], "buckets", "cursors", "reserved-epoch")
	MustSucceed(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644)))
	replaceSecondServer(servers, lab)
	MustReturn(os.ReadDir(path))
	MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "buckets")))
	MustSucceed(RunMaintenanceStep(t.Context(), lab))
	MustReturn(os.ReadDir(path))
}

// Each of two labs has its own directory as the second server. Only `repair --admit` may move the pair to the other one.
func TestOnlyTheLastAdmittedDirectorySavesPushes(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := StartWithSmallPacks(t, 2), rand.New(rand.NewPCG(seed, 7))
			ctx, lab, backup := t.Context(), servers.CloneFrom(), servers.BackUp(1)
			missed, replacement := replaceSecondServer(servers, lab)
			MustSucceed(SwitchTo(ctx, missed, "missed"))
			labs, roots, admittedIndex := []*bkv.Repository{missed, lab}, []string{servers.Roots[1], replacement}, 1
			for round := range 6 {
				index := random.IntN(2)
				switch random.IntN(5) {
				case 0:
					ExpectRepair(t, labs[index], bkv.RepairOptions{Quick: true, Admit: true}, nil)
					admittedIndex = index
				case 1:
					for _, entry := range MustReturn(os.ReadDir(roots[index])) {
						MustSucceed(os.RemoveAll(filepath.Join(roots[index], entry.Name())))
					}
					MustSucceed(os.CopyFS(roots[index], os.DirFS(backup)))
				case 2:
					servers.ReplaceDisk(0, "")
					ExpectRepair(t, labs[admittedIndex], bkv.RepairOptions{Quick: true}, nil)
				case 3:
					MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "buckets")))
				}
				// Maintenance would wait for the locks of the uploads that were discarded after a loss.
				for _, root := range append(roots, servers.Roots[0]) {
					for _, lock := range MustReturn(filepath.Glob(filepath.Join(root, "locks", "*"))) {
						MustSucceed(os.RemoveAll(lock))
					}
				}
				for _, index := range random.Perm(2) {
					_, _ = labs[index].PerformMaintenance(ctx, bkv.MaintenanceOptions{}) // It may report the retired server.
				}
				PushPartially(t, labs[1-admittedIndex], fmt.Sprint("retired", round))
				SaveNewCommit(t, labs[admittedIndex], fmt.Sprint("admitted", round))
			}
		})
	}
}

func TestPushAfterTheRepairOfARestoreAcrossEpochsIsSaved(t *testing.T) {
	for lostEpochCount := 1; lostEpochCount <= 2; lostEpochCount++ {
		t.Run(fmt.Sprint(lostEpochCount, " lost epochs"), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			restoreBackups := servers.TakeBackups()
			for range lostEpochCount {
				ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
			}
			SaveNewCommit(t, lab, "second")
			SaveNewCommit(t, lab, "third")
			restoreBackups()
			ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)

			_, before := servers.ReplayRecord(0)
			_, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
			if _, after := servers.ReplayRecord(0); after != before || !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("verify = %v and left %+v, expected ErrCorrupt and %+v", err, after, before)
			}
			SaveNewCommit(t, lab, "fourth")
			servers.ExpectIntact(lab)
		})
	}
}

func TestRestoreWithoutARepairIsALossInAnyEpoch(t *testing.T) {
	for _, hasLaterEpoch := range []bool{false, true} {
		t.Run(fmt.Sprint("later epoch ", hasLaterEpoch), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 1)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
			restoreBackups := servers.TakeBackups()
			if hasLaterEpoch {
				ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
			}
			SaveNewCommit(t, lab, "second")
			restoreBackups()
			_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
			if _, summary := servers.ReplayRecord(0); !errors.Is(err, bkv.ErrCorrupt) || !summary.IsStale() {
				t.Errorf("sync = %v and left %+v, expected ErrCorrupt and the stale flag", err, summary)
			}
		})
	}
}

// isEarlierHealingBlocked reports whether releases 0.2 and 0.3 fail to heal a server from the one in root.
func isEarlierHealingBlocked(root string) bool {
	info, err := os.Stat(filepath.Join(root, "buckets", "cursors", "reserved-epoch"))
	return err == nil && info.IsDir()
}

func TestEarlierReleaseCannotHealTheOtherServerFromAReplacement(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, replacement := servers.CloneFrom(), t.TempDir()
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], replacement))
	ExpectRepair(t, lab, bkv.RepairOptions{Start: true}, nil)
	if !isEarlierHealingBlocked(replacement) {
		t.Error("the admission has not created the healing block on the replacement")
	}
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	MustSucceed(os.RemoveAll(filepath.Join(replacement, "buckets")))
	MustSucceed(RunMaintenanceStep(t.Context(), lab))
	if !isEarlierHealingBlocked(replacement) {
		t.Error("the maintenance step has not restored the healing block on the replacement")
	}
}

func TestMaintenanceCopiesTheAdmissionToAServerThatAnEarlierReleaseHasHealed(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab, backup := servers.CloneFrom(), servers.BackUp(0)
	missed, _ := replaceSecondServer(servers, lab)
	servers.ReplaceDisk(0, backup)
	repairAsEarlierRelease(servers, lab)
	MustSucceed(RunMaintenanceStep(t.Context(), lab))
	expectRetired(t, missed, lab)
}

func TestPushFlagsARetiredServerThatAnEarlierReleaseHasHealed(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	missed, _ := replaceSecondServer(servers, lab)
	repairAsEarlierRelease(servers, createEmptyClone(servers))
	MustSucceed(SwitchTo(t.Context(), missed, "missed"))
	PushPartially(t, missed, "second")
	if _, summary := servers.ReplayRecord(1); !summary.IsStale() {
		t.Error("the retired server has no stale flag, so earlier releases still save their pushes on it")
	}
	MustSucceed(RunMaintenanceStep(t.Context(), lab))
	SaveNewCommit(t, lab, "last")
}
