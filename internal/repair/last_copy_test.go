package repair_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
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

// expectValues checks the values of a revision in a new lazy clone.
func expectValues(r *Remote, revision string, expected map[string]string) {
	r.T.Helper()
	if actual := ReadAllValues(r.T, r.CloneLazily(), revision); !maps.Equal(actual, expected) {
		r.T.Errorf("%s has other values: %d keys, expected %d", revision, len(actual), len(expected))
	}
}

func TestRollbacksKeepThePushesWhoseEntriesAreLost(t *testing.T) {
	losses := map[string]func(r *Remote, backup string){
		"zeroed end": func(r *Remote, _ string) {
			r.EditFiles(0, "lengths", func(data []byte) []byte { clear(data[len(data)-512:]); return data })
		},
		"missing record": func(r *Remote, _ string) { MustSucceed(os.Remove(filepath.Join(r.Roots[0], "lengths"))) },
		"documented restore": func(r *Remote, backup string) {
			r.RestoreFiles(0, backup, "lengths")
			MustSucceed(os.RemoveAll(filepath.Join(r.Roots[0], "buckets")))
			MustSucceed(os.Mkdir(filepath.Join(r.Roots[0], "packs", "restored"), 0o755))
		},
	}
	for name, lose := range losses {
		for _, maintainsFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " maintainsFirst=", maintainsFirst), func(t *testing.T) {
				servers := StartWithSmallPacks(t, 1)
				operator, lab, backup := servers.CloneLazily(), servers.CloneFrom(), servers.BackUp(0)
				PushCommits(t, lab, "run", 6, 2)
				analyst := servers.CloneLazily()
				lose(servers, backup)
				expirePacks(servers, 0)

				if maintainsFirst {
					_, _ = operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}) // It fails if it notices the loss.
				}
				ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
				MustReturn(operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
				expectValues(servers, "main", ReadAllValues(t, lab, "main"))
			})
		}
	}
}

func TestEpochOfARehearsedRestoreDoesNotOutrankTheIntactServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	restoreBackups := servers.TakeBackups()
	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	rehearsed := servers.BackUp(0)
	restoreBackups()
	SaveNewCommit(t, lab, "second")
	servers.ReplaceDisk(0, rehearsed)

	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("the health of the restored server is %q, expected %q", health, bkv.ServerLost)
	}
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

// createEmptyClone returns a repository that has the remote, and has never contacted it.
func createEmptyClone(r *Remote) *bkv.Repository {
	repository := MustReturn(bkv.Init(r.T.TempDir(), r.Options))
	r.T.Cleanup(func() { MustSucceed(repository.Close()) })
	MustSucceed(repository.AddRemote(r.T.Context(), bkv.DefaultRemote, r.URLs...))
	return repository
}

func TestShortMarkerDoesNotHideTheLossOfACompletedPack(t *testing.T) {
	for _, acceptsLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("acceptsLoss=", acceptsLoss), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 1)
			operator, lab := servers.CloneLazily(), servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			path := servers.GlobFiles(0, "packs/*.data")[0]
			content := MustReturn(os.ReadFile(path))
			MustSucceed(os.Remove(path))
			ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
			if acceptsLoss {
				ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
			}
			MustSucceed(os.WriteFile(path, content, 0o644))
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)

			MustSucceed(os.Remove(path))
			if health := servers.GetHealth(0); health != bkv.ServerLost {
				t.Errorf("health = %q, expected %q", health, bkv.ServerLost)
			}
		})
	}
}

func TestRepairUndoesTheRollbackOfARetainedPack(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	operator, lab := servers.CloneLazily(), servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	backup := servers.BackUp(0)
	PushCommits(t, lab, "run", 3, 2)
	analyst := servers.CloneLazily()
	servers.RestoreFiles(0, backup, "lengths")
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)

	// This is the rollback of a release that does not know the marker.
	servers.RestoreFiles(0, backup, "packs/*.data")
	servers.RestoreFiles(0, backup, "packs/*.index")
	ExpectRepair(t, analyst, bkv.RepairOptions{}, nil)
	expectValues(servers, "main", ReadAllValues(t, lab, "main"))
}
