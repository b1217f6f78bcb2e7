package repair_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestMaintenanceRestoresTwoCopies(t *testing.T) {
	losses := map[string]func(r *Remote, index int, backup string){
		"old disk":          func(r *Remote, index int, backup string) { r.ReplaceDisk(index, backup) },
		"old record":        func(r *Remote, index int, backup string) { r.RestoreFiles(index, backup, "lengths") },
		"old packs":         func(r *Remote, index int, backup string) { r.RestoreFiles(index, backup, "packs/*") },
		"old data files":    func(r *Remote, index int, backup string) { r.RestoreFiles(index, backup, "packs/*.data") },
		"old index files":   func(r *Remote, index int, backup string) { r.RestoreFiles(index, backup, "packs/*.index") },
		"corrupt objects":   func(r *Remote, index int, _ string) { r.EditFiles(index, "packs/*.data", ZeroMiddle) },
		"corrupt indexes":   func(r *Remote, index int, _ string) { r.EditFiles(index, "packs/*.index", ZeroMiddle) },
		"corrupt record":    func(r *Remote, index int, _ string) { r.EditFiles(index, "lengths", ZeroMiddle) },
		"corrupt format":    func(r *Remote, index int, _ string) { r.EditFiles(index, "format", ZeroMiddle) },
		"no pack directory": func(r *Remote, index int, _ string) { MustSucceed(os.RemoveAll(r.GlobFiles(index, "packs")[0])) },
		"admitted empty disk": func(r *Remote, index int, _ string) {
			r.ReplaceDisk(index, "")
			if result := ExpectRepair(r.T, r.CloneLazily(), bkv.RepairOptions{Start: true}, nil); result.DataBytes > 0 {
				r.T.Errorf("admitting the server copied %d bytes, expected none", result.DataBytes)
			}
		},
	}
	for name, lose := range losses {
		for index := range 2 {
			t.Run(fmt.Sprintf("%s on server %d", name, index), func(t *testing.T) {
				servers := StartWithSmallPacks(t, 2)
				lab := servers.PushHistory("old")
				backup := servers.BackUp(index)
				for pushIndex := range 4 {
					CommitRandomValues(t, lab, fmt.Sprint("new", pushIndex), 20, 1000*pushIndex+10)
					ExpectPush(t, lab, bkv.PushSaved, nil)
				}
				MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				lose(servers, index, backup)
				servers.RunMaintenanceStep()
				servers.ExpectIntact(lab)
				CommitRandomValues(t, lab, "after", 2, 100)
				ExpectPush(t, lab, bkv.PushSaved, nil)
			})
		}
	}
}

func TestMaintenanceSurvivesRandomLosses(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := StartWithSmallPacks(t, 2), rand.New(rand.NewPCG(seed, 3))
			lab := servers.PushHistory("lab")
			for round := range 3 {
				index := random.IntN(2)
				paths := slices.Concat(servers.GlobFiles(index, "packs/*.data"), servers.GlobFiles(index, "packs/*.index"),
					servers.GlobFiles(index, "lengths"), servers.GlobFiles(index, "buckets/*/*"))
				paths = slices.DeleteFunc(paths, func(path string) bool { return MustReturn(os.Stat(path)).IsDir() })
				for range 1 + random.IntN(5) {
					EditFile(paths[random.IntN(len(paths))], func(data []byte) []byte {
						start := random.IntN(len(data) + 1)
						if random.IntN(3) == 0 {
							return data[:start]
						}
						clear(data[start:min(len(data), start+1+random.IntN(500))])
						return data
					})
				}
				servers.RunMaintenanceStep()
				servers.ExpectIntact(lab)
				CommitRandomValues(t, lab, fmt.Sprint("round", round), 30, 2000)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			}
		})
	}
}

func TestMaintenanceCopiesPartialPushesInBothDirections(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	for index, url := range servers.URLs {
		author := servers.CloneFrom(url)
		MustSucceed(SwitchTo(ctx, author, fmt.Sprint("only", index)))
		for pushIndex := range 3 {
			CommitRandomValues(t, author, fmt.Sprint("only", index, pushIndex), 20, 2000)
			ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
		}
	}
	servers.RunMaintenanceStep()
	for index, status := range MustReturn(lab.GetRemoteStatus(ctx, "")) {
		if status.Health != bkv.ServerHealthy || status.Epoch != 1 || status.ScrubbedPercent != 100 || status.ReplicatedPercent != 100 {
			t.Errorf("status = %+v, expected a healthy server in epoch 1 with maintenance complete", status)
		}
		revision := fmt.Sprint("origin/only", 1-index)
		if !maps.Equal(ReadAllValues(t, servers.CloneFrom(status.URL), revision), ReadAllValues(t, servers.CloneFrom(), revision)) {
			t.Errorf("server %d has other values at %s", index, revision)
		}
	}
}

func TestMaintenanceCopiesNothingThatALaterPushHasSent(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	servers.Servers[1].Close()
	first := CommitRandomValues(t, lab, "outage", 100, 2000)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	analyst := servers.CloneFrom(servers.URLs[0])
	MustSucceed(SwitchTo(ctx, analyst, "analysis", first.String()))
	CommitRandomValues(t, analyst, "analysis", 1, 10)
	ExpectPush(t, analyst, bkv.PushPartial, bkv.ErrPartial)
	servers.RestartServer(1)
	CommitRandomValues(t, lab, "later", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)

	before := MustReturn(lab.GetRemoteStatus(ctx, ""))[1].CommittedBytes
	servers.RunMaintenanceStep()
	if status := MustReturn(lab.GetRemoteStatus(ctx, ""))[1]; status.Health != bkv.ServerHealthy || status.CommittedBytes-before > 20_000 {
		t.Errorf("health = %s after %d bytes, expected only the analyst's commit to be copied", status.Health, status.CommittedBytes-before)
	}
}

func TestMaintenanceLeavesAnEmptyDirectoryAlone(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	servers.ReplaceDisk(1, "")
	MustSucceed(RunMaintenanceStep(t.Context(), lab))
	if _, err := lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrPartial) || len(servers.ListFiles(1, ".")) > 0 {
		t.Errorf("maintain = %v and left %v, expected ErrPartial and no file", err, servers.ListFiles(1, "."))
	}
}

func TestMaintenanceUnitesTwoStaleServers(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	var packs [2][]string
	var lab *bkv.Repository
	for index := range packs {
		before := servers.GlobFiles(index, "packs/*")
		lab = servers.PushHistory(fmt.Sprint("lab", index))
		isOld := func(path string) bool { return slices.Contains(before, path) }
		packs[index] = slices.DeleteFunc(servers.GlobFiles(index, "packs/*"), isOld)
	}
	operator := servers.CloneLazily()
	for _, path := range slices.Concat(packs[:]...) {
		MustSucceed(os.Remove(path))
	}
	if servers.GetHealth(0) != bkv.ServerLost || servers.GetHealth(1) != bkv.ServerLost {
		t.Fatal("a server with a missing pack is in service")
	}
	MustSucceed(RunMaintenanceStep(t.Context(), operator))
	servers.ExpectIntact(lab)
}

func TestAuthorRestoresAPartialPushThatNoServerHas(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	servers.PushHistory("lab")
	author, backup := servers.CloneFrom(), servers.BackUp(0)
	servers.Servers[1].Close()
	CommitRandomValues(t, author, "partial", 3, 100)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	servers.RestartServer(1)
	servers.RestoreFiles(0, backup, "packs/*")

	servers.RunMaintenanceStep()
	if status := MustReturn(author.GetRemoteStatus(t.Context(), ""))[0]; status.Health != bkv.ServerLost || status.MissingCommitCount != 1 {
		t.Errorf("status = %+v, expected a server that is out of service for one commit", status)
	}
	MustSucceed(RunMaintenanceStep(t.Context(), author))
	servers.ExpectIntact(author)
}

func TestAcceptedLossLeavesOnlyReadableHeads(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	operator, author, backup := servers.CloneLazily(), servers.CloneFrom(), servers.BackUp(0)
	for _, branch := range []string{"main", "new"} {
		MustSucceed(SwitchTo(ctx, author, branch))
		CommitRandomValues(t, author, branch, 3, 100)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	servers.RestoreFiles(0, backup, "packs/*")

	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	servers.ExpectIntact(lab)
	if values := ReadAllValues(t, servers.CloneFrom(), "origin/new"); len(values) > 0 {
		t.Errorf("the branch without a readable head has %d keys, expected none", len(values))
	}
}

func TestSavedHeadReplacesADivergedOneOnAStaleServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	backup := servers.BackUp(0)
	saved := CommitRandomValues(t, lab, "saved", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.ReplaceDisk(0, backup)
	other := servers.CloneFrom(servers.URLs[0])
	diverging := CommitRandomValues(t, other, "diverging", 1, 10)
	ExpectPush(t, other, bkv.PushPartial, bkv.ErrPartial)

	servers.RunMaintenanceStep()
	servers.ExpectHeads(0, map[string]bkv.Hash{"main": saved, fmt.Sprintf("recovered/main-%.8s", diverging): diverging})
}

func TestRestoredRecordIsNoticedAfterItHasGrownAgain(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	author := servers.PushHistory("author")
	lab, backup := servers.CloneFrom(), servers.BackUp(0)
	CommitRandomValues(t, author, "saved", 1, 10)
	ExpectPush(t, author, bkv.PushSaved, nil)
	servers.Servers[1].Close()
	servers.ReplaceDisk(0, backup)
	MustSucceed(SwitchTo(t.Context(), lab, "traffic"))
	for index := range 5 {
		CommitRandomValues(t, lab, fmt.Sprint("traffic", index), 1, 10)
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	}
	servers.RestartServer(1)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("health = %s, expected %s", health, bkv.ServerLost)
	}
}

func TestQuickRepairHashesAPackThatAnUploadHasExtended(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "first", 1, 100)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	backup := servers.BackUp(0)
	CommitRandomValues(t, lab, "second", 1, 100)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.RestoreFiles(0, backup, "packs/*.data")
	CommitRandomValues(t, lab, "third", 1, 9000)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Quick: true}, nil)
	servers.ExpectIntact(lab)
}

func TestServerStaysInServiceAfterTheRepairOfAnUnnoticedRestore(t *testing.T) {
	for _, options := range []bkv.RepairOptions{{}, {Quick: true}} {
		t.Run(fmt.Sprint("quick ", options.Quick), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.PushHistory("lab")
			backup := servers.BackUp(1)
			CommitRandomValues(t, lab, "lost", 1, 10)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			servers.ReplaceDisk(1, backup)
			ExpectRepair(t, servers.CloneLazily(), options, nil)
			CommitRandomValues(t, lab, "later", 1, 10)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			servers.ExpectIntact(lab)
		})
	}
}

func TestCorruptionBeforeBothCheckpointsStopsNoPush(t *testing.T) {
	for _, isRepair := range []bool{false, true} {
		t.Run(fmt.Sprint("repair ", isRepair), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.PushHistory("lab")
			MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			for index := range 2 {
				servers.EditFiles(index, "lengths", ZeroMiddle)
			}
			CommitRandomValues(t, lab, "later", 1, 10)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			if isRepair {
				ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
			} else {
				servers.RunMaintenanceStep()
				servers.RunMaintenanceStep()
			}
			servers.ExpectIntact(lab)
		})
	}
}

func TestCommitsAfterAnAcceptedLostValueGetTwoCopies(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	expected, operator := ReadAllValues(t, lab, "main"), servers.CloneLazily()
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), expected["labbase/7"])
	servers.ReplaceDisk(1, "")

	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	if again := ExpectRepair(t, operator, bkv.RepairOptions{}, nil); again.DataBytes > 0 {
		t.Errorf("a further repair sent %d bytes, expected none", again.DataBytes)
	}
	CommitRandomValues(t, operator, "later", 1, 10)
	ExpectPush(t, operator, bkv.PushSaved, nil)
	servers.Servers[0].Close()
	for key, value := range expected {
		actual, err := operator.Get(ctx, "main", key)
		if isLost := key == "labbase/7"; errors.Is(err, bkv.ErrCorrupt) != isLost || (!isLost && string(actual) != value) {
			t.Errorf("get %s from the second server = %v, expected only the lost value to fail", key, err)
		}
	}
}
