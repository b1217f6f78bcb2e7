package recovery_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// replaceSecondServer admits a new directory in place of the second server, and returns a clone that still uses the old one.
func replaceSecondServer(servers *Remote, lab *bkv.Repository) (missed *bkv.Repository, replacement string) {
	SaveNewCommit(servers.T, lab, "first")
	missed, replacement = servers.CloneFrom(), servers.T.TempDir()
	MustSucceed(lab.SetRemoteURLs(servers.T.Context(), bkv.DefaultRemote, servers.URLs[0], replacement))
	expectRepair(servers.T, lab, bkv.RepairOptions{Quick: true}, nil)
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

// startPairWithALoss returns two clones of a pair whose second server has lost its length record, and a backup of that server.
func startPairWithALoss(t *testing.T) (servers *Remote, operator, missed *bkv.Repository, backup string) {
	servers = startWithSmallPacks(t, 2)
	operator, missed, backup = servers.CloneFrom(), servers.CloneFrom(), servers.BackUp(1)
	SaveNewCommit(t, missed, "first")
	MustReturn(operator.Sync(t.Context(), bkv.SyncOptions{}))
	editFiles(servers, 1, recordsPattern, func([]byte) []byte { return nil })
	return servers, operator, missed, backup
}

func TestRetiredServerStaysOutOfServiceAfterTheOtherServerLosesData(t *testing.T) {
	t.Parallel()
	for _, isEmptied := range []bool{false, true} {
		t.Run(fmt.Sprint("emptied ", isEmptied), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab, backup := servers.CloneFrom(), ""
			if !isEmptied {
				backup = servers.BackUp(0)
			}
			missed, _ := replaceSecondServer(servers, lab)
			servers.ReplaceDisk(0, backup)
			expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
			expectRetired(t, missed, lab)
		})
	}
}

func TestCopyThatMaintenanceHasHealedRetiresTheOriginal(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab, backup := servers.CloneFrom(), servers.BackUp(1)
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], backup))
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	expectRetired(t, missed, lab)
}

func TestMaintenanceDoesNotReturnARetiredServerToService(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], filepath.Join(t.TempDir(), "replacement")))
	expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)

	_ = RunMaintenanceStep(ctx, missed) // It may report the retired server.
	CommitRandomValues(t, missed, "second", 1, 10)
	ExpectPush(t, missed, bkv.PushPartial, bkv.ErrPartial)
	if status := MustReturn(lab.GetRemoteStatus(ctx, ""))[1]; status.Health == bkv.ServerLost {
		t.Errorf("the replacement is out of service: %s", status.Reason)
	}
}

func TestMaintenanceWithATestCopyDoesNotRetireTheRealServer(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab, tester := servers.CloneFrom(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	testCopy := servers.BackUp(0)
	MustSucceed(tester.SetRemoteURLs(t.Context(), bkv.DefaultRemote, testCopy, t.TempDir()))
	expectRepair(t, tester, bkv.RepairOptions{}, nil)
	MustSucceed(tester.SetRemoteURLs(t.Context(), bkv.DefaultRemote, testCopy, servers.URLs[1]))
	_, _ = tester.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // it takes the real server for a retired one

	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	SaveNewCommit(t, lab, "second")
}

func TestReplacedServerCanReplaceTheOtherOne(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	missed, replacement := replaceSecondServer(servers, lab)
	SaveNewCommit(t, lab, "second")
	servers.ReplaceDisk(1, "")
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[1], replacement))
	expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	SaveNewCommit(t, lab, "third")

	MustSucceed(missed.SetRemoteURLs(t.Context(), bkv.DefaultRemote, replacement))
	if _, err := missed.Fetch(t.Context(), bkv.FetchOptions{}); err != nil && !errors.Is(err, bkv.ErrPartial) {
		t.Fatal(err)
	}
	MustSucceed(missed.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[1], replacement))
	MustReturn(missed.Sync(t.Context(), bkv.SyncOptions{}))
}

func TestRetiredServerWithAHigherEpochStaysOutOfService(t *testing.T) {
	t.Parallel()
	for repairCount := 1; repairCount <= 2; repairCount++ {
		t.Run(fmt.Sprint(repairCount, " lost epochs"), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			SaveNewCommit(t, servers.CloneFrom(), "first")
			missed, lab, restoreBackups := servers.CloneFrom(), servers.CloneFrom(), servers.TakeBackups()
			for range repairCount {
				expectRepair(t, missed, bkv.RepairOptions{Admit: true}, nil)
			}
			restoreBackups(0)
			renameStore(servers.Roots[0])
			MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], t.TempDir()))
			expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
			expectRetired(t, missed, lab)
		})
	}
}

func TestRetiredServerStaysOutOfServiceAfterARestoreAcrossEpochs(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
	expectRepair(t, missed, bkv.RepairOptions{Admit: true}, nil)
	MustReturn(missed.Sync(ctx, bkv.SyncOptions{}))
	restoreBackups(0, 1)
	renameStore(servers.Roots[0])
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], filepath.Join(t.TempDir(), "replacement")))
	expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)

	_, _ = missed.Sync(ctx, bkv.SyncOptions{})
	_, _ = missed.PerformMaintenance(ctx, bkv.MaintenanceOptions{}) // It may report the retired server.
	CommitKey(t, missed, "second", "value")
	ExpectPush(t, missed, bkv.PushPartial, bkv.ErrPartial)
}

func TestRetiredServerStaysOutOfServiceWithoutDerivedFiles(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], filepath.Join(t.TempDir(), "replacement")))
	expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	MustSucceed(os.RemoveAll(servers.GlobFiles(0, "store-*/buckets")[0]))

	_, _ = missed.PerformMaintenance(ctx, bkv.MaintenanceOptions{}) // It may report the retired server.
	CommitRandomValues(t, missed, "second", 1, 10)
	ExpectPush(t, missed, bkv.PushPartial, bkv.ErrPartial)
}

// Each of two labs has its own directory as the second server. Only `repair --admit` may move the pair to the other one.
func TestOnlyTheLastAdmittedDirectorySavesPushes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := startWithSmallPacks(t, 2), rand.New(rand.NewPCG(seed, 7))
			ctx, lab, backup := t.Context(), servers.CloneFrom(), servers.BackUp(1)
			missed, replacement := replaceSecondServer(servers, lab)
			MustSucceed(SwitchTo(ctx, missed, "missed"))
			labs, roots, admittedIndex := []*bkv.Repository{missed, lab}, []string{servers.Roots[1], replacement}, 1
			for round := range 6 {
				index := random.IntN(2)
				switch random.IntN(5) {
				case 0:
					expectRepair(t, labs[index], bkv.RepairOptions{Quick: true, Admit: true}, nil)
					admittedIndex = index
				case 1:
					for _, entry := range MustReturn(os.ReadDir(roots[index])) {
						MustSucceed(os.RemoveAll(filepath.Join(roots[index], entry.Name())))
					}
					MustSucceed(os.CopyFS(roots[index], os.DirFS(backup)))
					if renameStore(roots[index]); index == admittedIndex {
						expectRepair(t, labs[index], bkv.RepairOptions{Start: true}, nil)
					}
				case 2:
					servers.ReplaceDisk(0, "")
					expectRepair(t, labs[admittedIndex], bkv.RepairOptions{Quick: true}, nil)
				case 3:
					MustSucceed(os.RemoveAll(servers.GlobFiles(0, "store-*/buckets")[0]))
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

func TestOnlyAnExplicitAdmissionUndoesAReplacement(t *testing.T) {
	t.Parallel()
	for _, isWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped ", isWiped), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			ctx, lab := t.Context(), servers.CloneFrom()
			missed, _ := replaceSecondServer(servers, lab)
			if isWiped {
				servers.ReplaceDisk(1, "")
			}
			CommitKey(t, missed, "missed", "value")
			_, pushErr := missed.Push(ctx, bkv.PushOptions{})
			_, repairErr := missed.Repair(ctx, bkv.RepairOptions{})
			for _, err := range []error{pushErr, repairErr} {
				if !errors.Is(err, bkv.ErrPartial) || !strings.Contains(err.Error(), "set-url") || strings.Contains(err.Error(), "bkv repair") {
					t.Errorf("error = %v, expected ErrPartial that advises set-url and no repair", err)
				}
			}
			MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
			SaveNewCommit(t, lab, "second")

			expectRepair(t, missed, bkv.RepairOptions{Admit: true}, nil)
			expectRetired(t, lab, servers.CloneFrom())
		})
	}
}

func TestCopyOfTheOtherServerIsRefused(t *testing.T) {
	t.Parallel()
	for _, hasOwnFormat := range []bool{false, true} {
		t.Run(fmt.Sprint("own format ", hasOwnFormat), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			ctx, lab, formatPath := t.Context(), servers.CloneFrom(), filepath.Join(servers.Roots[1], "format")
			PushCommits(t, lab, "saved", 5, 1)
			ownFormat, copied := MustReturn(os.ReadFile(formatPath)), servers.BackUp(0)
			MustSucceed(errors.Join(os.Remove(filepath.Join(copied, "format")), os.RemoveAll(filepath.Join(listStoreDirectories(copied)[0], "buckets"))))
			if servers.ReplaceDisk(1, copied); hasOwnFormat {
				MustSucceed(os.WriteFile(formatPath, ownFormat, 0o644))
			}

			PushPartially(t, lab, "first")
			_, _ = lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}) // It may report the copy.
			if _, err := lab.Repair(ctx, bkv.RepairOptions{Admit: true}); err == nil || !strings.Contains(err.Error(), "copy of the other server") {
				t.Errorf("repair = %v, expected it to refuse the copy", err)
			}
			PushPartially(t, lab, "second")
			servers.ReplaceDisk(1, "")
			expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
			servers.ExpectIntact(lab)
		})
	}
}

func TestRepairOfTheOriginalServerSupersedesAnInterruptedAdmission(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab, operator, replacement := servers.CloneFrom(), servers.CloneFrom(), t.TempDir()
	SaveNewCommit(t, lab, "first")
	WrapTransport(&GetOptions(operator).Remote, replacement, func(server transport.Transport) transport.Transport {
		return writeHook{server, func(_, path string, write func() error) error {
			if strings.HasSuffix(path, "/state") {
				return transport.ErrNoSpace
			}
			return write()
		}}
	})
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], replacement))
	if _, err := operator.Repair(t.Context(), bkv.RepairOptions{Start: true}); !errors.Is(err, transport.ErrNoSpace) {
		t.Fatalf("repair = %v, expected ErrNoSpace", err)
	}

	expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
	SaveNewCommit(t, lab, "second")
	SaveNewCommit(t, servers.CloneFrom(), "third")
}

func TestInterruptedAdmissionOfAnEmptyDiskDoesNotRetireTheOtherServer(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	servers.ReplaceDisk(1, "")
	MustSucceed(os.Mkdir(filepath.Join(servers.Roots[1], "store-58f07fab596afee6"), 0o755)) // the first write of a killed repair
	servers.Options.Remote.AllowPartial = true
	expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Start: true}, nil)
	if health := servers.GetHealth(0); health != bkv.ServerHealthy {
		t.Errorf("the health of the intact server is %s, expected %s", health, bkv.ServerHealthy)
	}
}

// A return of the old server pauses before each of its writes to the other server's snapshots in turn, and resumes after the replacement.
func TestLateAdmissionDoesNotReturnTheReplacedServer(t *testing.T) {
	t.Parallel()
	for _, isCommand := range []bool{false, true} {
		for _, isHealedCopy := range []bool{false, true} {
			for writeNumber := int64(1); writeNumber <= 4; writeNumber++ {
				t.Run(fmt.Sprint("command ", isCommand, ", copy ", isHealedCopy, ", write ", writeNumber), func(t *testing.T) {
					servers, operator, missed, replacement := startPairWithALoss(t)
					var writeCount atomic.Int64
					GetOptions(missed).Remote = withWriteHook(servers, 0, func(_, path string, write func() error) error {
						if strings.HasSuffix(path, "/state") && writeCount.Add(1) == writeNumber {
							if !isHealedCopy {
								replacement = t.TempDir()
							}
							MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], replacement))
							MustReturn(operator.Repair(t.Context(), bkv.RepairOptions{Admit: true}))
						}
						return write()
					}).Options.Remote
					if isCommand {
						_, _ = missed.Repair(t.Context(), bkv.RepairOptions{}) // It reports the retired server.
					} else {
						_ = RunMaintenanceStep(t.Context(), missed)
					}
					if writeCount.Load() < writeNumber {
						t.Fatalf("the return has made %d writes, expected at least %d", writeCount.Load(), writeNumber)
					}
					expectRetired(t, missed, operator)
				})
			}
		}
	}
}

func TestMaintenanceDoesNotHealTheOtherServerFromARetiredOne(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	missed, _ := replaceSecondServer(servers, lab)
	SaveNewCommit(t, lab, "second")
	editFiles(servers, 0, recordsPattern, func([]byte) []byte { return nil })
	_ = RunMaintenanceStep(t.Context(), missed) // It may report the retired server.
	if heads := servers.ReadHeads(0); !heads["heads/main"].IsZero() && !isFlagged(servers, 0) {
		t.Fatal("the first server is in service without the push that was saved after the replacement")
	}
	MustSucceed(RunMaintenanceStep(t.Context(), lab))
	expectRetired(t, missed, lab)
}

func TestRepairOfABackupThatLacksNothingRetiresTheOriginal(t *testing.T) {
	t.Parallel()
	for _, wasAdmitted := range []bool{false, true} {
		t.Run(fmt.Sprint("admitted before ", wasAdmitted), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			if wasAdmitted {
				servers.ReplaceDisk(1, "")
				expectRepair(t, lab, bkv.RepairOptions{}, nil)
			}
			SaveNewCommit(t, lab, "first")
			missed, backup := servers.CloneFrom(), restoreAtNewURL(servers, 1)
			MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], backup))
			expectRepair(t, lab, bkv.RepairOptions{}, nil)
			expectRetired(t, missed, lab)
		})
	}
}

func TestRehearsedRestoreOfBothServersRetiresNeither(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	spare, operator := restoreAtNewURL(servers, 0), servers.CloneFrom()
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, spare, restoreAtNewURL(servers, 1)))
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab, "second")
	restoreDisk(servers, 0, spare)
	_, _ = lab.Sync(t.Context(), bkv.SyncOptions{}) // it reports the loss
	expectRepair(t, lab, bkv.RepairOptions{Start: true}, nil)
	if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); err != nil {
		t.Fatal(err)
	}
	SaveNewCommit(t, lab, "last")
}

func TestRehearsalThatHealsASpareLeavesTheIntactServerInService(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	older := restoreAtNewURL(servers, 0)
	SaveNewCommit(t, lab, "second")
	SaveNewCommit(t, lab, "third")
	newer, operator := restoreAtNewURL(servers, 1), servers.CloneFrom()
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, older, newer))
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	SaveNewCommit(t, lab, "fourth")
	restoreDisk(servers, 1, newer)
	_, _ = lab.Sync(t.Context(), bkv.SyncOptions{}) // it reports the loss
	expectRepair(t, lab, bkv.RepairOptions{Start: true}, nil)
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	servers.ExpectIntact(lab)
}

func TestRestoreOfBothServersRetiresTheMovedOne(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	servers.ReplaceDisk(0, restoreAtNewURL(servers, 0))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], restoreAtNewURL(servers, 1)))
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	expectRetired(t, missed, lab)
}

func TestAdmissionOfAnUnmarkedCopyRetiresTheOriginal(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	missed := servers.CloneFrom()
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], servers.BackUp(1)))
	expectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
	expectRetired(t, missed, lab)
}

func TestRestoreToBeforeAReplacementLeavesTheRetiredServerOutOfService(t *testing.T) {
	t.Parallel()
	for _, isRenamed := range []bool{false, true} {
		t.Run(fmt.Sprint("renamed ", isRenamed), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab, backup := servers.CloneFrom(), servers.BackUp(0)
			missed, _ := replaceSecondServer(servers, lab)
			if servers.ReplaceDisk(0, backup); isRenamed {
				renameStore(servers.Roots[0])
			}
			for _, clone := range []*bkv.Repository{createEmptyClone(servers), missed} {
				if _, err := clone.Repair(t.Context(), bkv.RepairOptions{Quick: true, Admit: true}); err == nil || !strings.Contains(err.Error(), "set-url") {
					t.Errorf("repair with the retired server = %v, expected an error that advises set-url", err)
				}
				CommitKey(t, clone, "second", "value")
				if _, err := clone.Push(t.Context(), bkv.PushOptions{Branches: []string{"main"}}); err == nil {
					t.Error("a push is saved on the retired server")
				}
			}
			expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
			SaveNewCommit(t, lab, "last")
		})
	}
}

func TestAdmissionLeavesAFormerURLOfTheSameServerInService(t *testing.T) {
	servers := startRemote(t, 2)
	lab, operator, alias := servers.CloneFrom(), servers.CloneFrom(), filepath.Join(t.TempDir(), "alias")
	MustSucceed(os.Symlink(servers.Roots[1], alias))
	MustSucceed(operator.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], alias))
	expectRepair(t, operator, bkv.RepairOptions{Admit: true}, nil)
	SaveNewCommit(t, lab, "later")
}

func TestMaintenanceHealsAReplacementThatWasAdmittedUnderAnAlias(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, lab, operator := t.Context(), servers.CloneFrom(), servers.CloneLazily()
	SaveNewCommit(t, lab, "first")
	backup := servers.BackUp(1)
	servers.ReplaceDisk(1, "")
	alias := filepath.Join(t.TempDir(), "alias")
	MustSucceed(os.Symlink(servers.Roots[1], alias))
	MustSucceed(operator.SetRemoteURLs(ctx, bkv.DefaultRemote, servers.URLs[0], alias))
	expectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	SaveNewCommit(t, lab, "second")

	servers.ReplaceDisk(1, backup)
	CommitRandomValues(t, lab, "third", 1, 10)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	expectRepair(t, lab, bkv.RepairOptions{Start: true, Admit: true}, nil)
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	SaveNewCommit(t, lab, "fourth")
}

func TestMaintenanceAdmitsNoDirectoryThatIsEmptiedDuringAStep(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	restoreBackups := servers.TakeBackups()
	var remainingCount atomic.Int64
	hooked := servers.WithReadHook(1, func(path string) error {
		if (strings.HasSuffix(path, "/state") || strings.Contains(path, "/heads/")) && remainingCount.Add(-1) == 0 {
			servers.ReplaceDisk(1, "")
		}
		return nil
	})
	for readCount := int64(1); ; readCount++ {
		remainingCount.Store(0)
		restoreBackups()
		lab := hooked.CloneFrom()
		remainingCount.Store(readCount)
		_, _ = lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})
		if remainingCount.Swap(0) > 0 {
			return
		}
		_ = RunMaintenanceStep(t.Context(), lab)
		if admitted := servers.GlobFiles(1, "*"); len(admitted) > 0 {
			t.Fatalf("after read %d of a record, the empty directory has %q", readCount, admitted)
		}
	}
}

func TestMaintenanceLeavesAnEmptyDirectoryAlone(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	servers.ReplaceDisk(1, "")
	MustSucceed(RunMaintenanceStep(t.Context(), lab))
	if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrPartial) || len(servers.ListFiles(1, ".")) > 0 {
		t.Errorf("maintain = %v and left %v, expected ErrPartial and no file", err, servers.ListFiles(1, "."))
	}
}

func TestLostServerIsNotRestoredWithoutTheOther(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	alone := servers.CloneFrom(servers.URLs[0])
	servers.ReplaceDisk(0, "")
	servers.Servers[1].IsDown.Store(true)
	for _, operator := range []*bkv.Repository{lab, alone} {
		if _, err := operator.Repair(t.Context(), bkv.RepairOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("repair = %v, expected ErrCorrupt", err)
		}
		if _, err := operator.Repair(t.Context(), bkv.RepairOptions{Admit: true}); err == nil || len(servers.ListFiles(0, ".")) > 0 {
			t.Error("the repair wrote to the empty server")
		}
	}
}
