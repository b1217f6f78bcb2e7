package bkv

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// runMaintenanceStep runs the maintenance that a push would start in a new lazy clone.
func (r *testRemote) runMaintenanceStep() {
	r.t.Helper()
	if err := r.cloneLazily().MaintainStep(r.t.Context(), ""); err != nil {
		r.t.Fatalf("maintenance: %v", err)
	}
}

func (r *testRemote) getHealth(index int) ServerHealth {
	return mustReturn(GetRemoteStatus(r.t.Context(), r.urls, r.options.Remote))[index].Health
}

func (r *testRemote) editFiles(index int, pattern string, edit func([]byte) []byte) {
	for _, path := range r.globFiles(index, pattern) {
		editFile(path, edit)
	}
}

// restoreFiles replaces the files that match pattern by those of backup, as if they had been copied earlier
// than the others.
func (r *testRemote) restoreFiles(index int, backup, pattern string) {
	for _, path := range r.globFiles(index, pattern) {
		earlier, err := os.ReadFile(filepath.Join(backup, mustReturn(filepath.Rel(r.roots[index], path))))
		if err == nil {
			editFile(path, func([]byte) []byte { return earlier })
		} else {
			mustSucceed(os.Remove(path))
		}
	}
}

func zeroMiddle(data []byte) []byte {
	clear(data[len(data)/2:][:min(900, len(data)/2)])
	return data
}

func TestMaintenanceRestoresTwoCopies(t *testing.T) {
	losses := map[string]func(r *testRemote, index int, backup string){
		"old disk":          func(r *testRemote, index int, backup string) { r.replaceDisk(index, backup) },
		"old record":        func(r *testRemote, index int, backup string) { r.restoreFiles(index, backup, "lengths") },
		"old packs":         func(r *testRemote, index int, backup string) { r.restoreFiles(index, backup, "packs/*") },
		"old data files":    func(r *testRemote, index int, backup string) { r.restoreFiles(index, backup, "packs/*.data") },
		"old index files":   func(r *testRemote, index int, backup string) { r.restoreFiles(index, backup, "packs/*.index") },
		"corrupt objects":   func(r *testRemote, index int, _ string) { r.editFiles(index, "packs/*.data", zeroMiddle) },
		"corrupt indexes":   func(r *testRemote, index int, _ string) { r.editFiles(index, "packs/*.index", zeroMiddle) },
		"corrupt record":    func(r *testRemote, index int, _ string) { r.editFiles(index, "lengths", zeroMiddle) },
		"corrupt format":    func(r *testRemote, index int, _ string) { r.editFiles(index, "format", zeroMiddle) },
		"no pack directory": func(r *testRemote, index int, _ string) { mustSucceed(os.RemoveAll(r.globFiles(index, "packs")[0])) },
		"admitted empty disk": func(r *testRemote, index int, _ string) {
			r.replaceDisk(index, "")
			if result := expectRepair(r.t, r.cloneLazily(), RepairOptions{Start: true}, nil); result.DataBytes > 0 {
				r.t.Errorf("admitting the server copied %d bytes, expected none", result.DataBytes)
			}
		},
	}
	for name, lose := range losses {
		for index := range 2 {
			t.Run(fmt.Sprintf("%s on server %d", name, index), func(t *testing.T) {
				servers := startRepairRemote(t, 2)
				lab := servers.pushHistory("old")
				backup := servers.backUp(index)
				for pushIndex := range 4 {
					commitRandomValues(t, lab, fmt.Sprint("new", pushIndex), 20, 1000*pushIndex+10)
					expectPush(t, lab, PushSaved, nil)
				}
				mustReturn(lab.Maintain(t.Context(), ""))
				lose(servers, index, backup)
				servers.runMaintenanceStep()
				servers.expectIntact(lab)
				commitRandomValues(t, lab, "after", 2, 100)
				expectPush(t, lab, PushSaved, nil)
			})
		}
	}
}

func TestMaintenanceSurvivesRandomLosses(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := startRepairRemote(t, 2), rand.New(rand.NewPCG(seed, 3))
			lab := servers.pushHistory("lab")
			for round := range 3 {
				index := random.IntN(2)
				paths := slices.Concat(servers.globFiles(index, "packs/*.data"), servers.globFiles(index, "packs/*.index"),
					servers.globFiles(index, "lengths"), servers.globFiles(index, "buckets/*/*"))
				for range 1 + random.IntN(5) {
					editFile(paths[random.IntN(len(paths))], func(data []byte) []byte {
						start := random.IntN(len(data) + 1)
						if random.IntN(3) == 0 {
							return data[:start]
						}
						clear(data[start:min(len(data), start+1+random.IntN(500))])
						return data
					})
				}
				servers.runMaintenanceStep()
				servers.expectIntact(lab)
				commitRandomValues(t, lab, fmt.Sprint("round", round), 30, 2000)
				expectPush(t, lab, PushSaved, nil)
				mustReturn(lab.Maintain(t.Context(), ""))
			}
		})
	}
}

func TestMaintenanceCopiesPartialPushesInBothDirections(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	for index, url := range servers.urls {
		author := servers.cloneFrom(url)
		mustSucceed(switchTo(ctx, author, fmt.Sprint("only", index)))
		for pushIndex := range 3 {
			commitRandomValues(t, author, fmt.Sprint("only", index, pushIndex), 20, 2000)
			expectPush(t, author, PushPartial, ErrPartial)
		}
	}
	servers.runMaintenanceStep()
	for index, status := range mustReturn(lab.GetRemoteStatus(ctx, "")) {
		if status.Health != ServerHealthy || status.Epoch != 1 || status.ScrubbedPercent != 100 || status.ReplicatedPercent != 100 {
			t.Errorf("status = %+v, expected a healthy server in epoch 1 with maintenance complete", status)
		}
		revision := fmt.Sprint("origin/only", 1-index)
		if !maps.Equal(readAllValues(t, servers.cloneFrom(status.URL), revision), readAllValues(t, servers.cloneFrom(), revision)) {
			t.Errorf("server %d has other values at %s", index, revision)
		}
	}
}

func TestMaintenanceCopiesNothingThatALaterPushHasSent(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	servers.servers[1].Close()
	first := commitRandomValues(t, lab, "outage", 100, 2000)
	expectPush(t, lab, PushPartial, ErrPartial)
	analyst := servers.cloneFrom(servers.urls[0])
	mustSucceed(switchTo(ctx, analyst, "analysis", first.String()))
	commitRandomValues(t, analyst, "analysis", 1, 10)
	expectPush(t, analyst, PushPartial, ErrPartial)
	servers.restartServer(1)
	commitRandomValues(t, lab, "later", 1, 10)
	expectPush(t, lab, PushSaved, nil)

	before := mustReturn(lab.GetRemoteStatus(ctx, ""))[1].CommittedBytes
	servers.runMaintenanceStep()
	if status := mustReturn(lab.GetRemoteStatus(ctx, ""))[1]; status.Health != ServerHealthy || status.CommittedBytes-before > 20_000 {
		t.Errorf("health = %s after %d bytes, expected only the analyst's commit to be copied", status.Health, status.CommittedBytes-before)
	}
}

func TestMaintenanceLeavesAnEmptyDirectoryAlone(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	servers.replaceDisk(1, "")
	mustSucceed(lab.MaintainStep(t.Context(), ""))
	if _, err := lab.Maintain(t.Context(), ""); !errors.Is(err, ErrPartial) || len(servers.listFiles(1, ".")) > 0 {
		t.Errorf("maintain = %v and left %v, expected ErrPartial and no file", err, servers.listFiles(1, "."))
	}
}

func TestMaintenanceUnitesTwoStaleServers(t *testing.T) {
	servers := startRepairRemote(t, 2)
	var packs [2][]string
	var lab *Repository
	for index := range packs {
		before := servers.globFiles(index, "packs/*")
		lab = servers.pushHistory(fmt.Sprint("lab", index))
		isOld := func(path string) bool { return slices.Contains(before, path) }
		packs[index] = slices.DeleteFunc(servers.globFiles(index, "packs/*"), isOld)
	}
	operator := servers.cloneLazily()
	for _, path := range slices.Concat(packs[:]...) {
		mustSucceed(os.Remove(path))
	}
	if servers.getHealth(0) != ServerLost || servers.getHealth(1) != ServerLost {
		t.Fatal("a server with a missing pack is in service")
	}
	mustSucceed(operator.MaintainStep(t.Context(), ""))
	servers.expectIntact(lab)
}

func TestAuthorRestoresAPartialPushThatNoServerHas(t *testing.T) {
	servers := startRepairRemote(t, 2)
	servers.pushHistory("lab")
	author, backup := servers.cloneFrom(), servers.backUp(0)
	servers.servers[1].Close()
	commitRandomValues(t, author, "partial", 3, 100)
	expectPush(t, author, PushPartial, ErrPartial)
	servers.restartServer(1)
	servers.restoreFiles(0, backup, "packs/*")

	servers.runMaintenanceStep()
	if status := mustReturn(author.GetRemoteStatus(t.Context(), ""))[0]; status.Health != ServerLost || status.MissingCommitCount != 1 {
		t.Errorf("status = %+v, expected a server that is out of service for one commit", status)
	}
	mustSucceed(author.MaintainStep(t.Context(), ""))
	servers.expectIntact(author)
}

func TestAcceptedLossLeavesOnlyReadableHeads(t *testing.T) {
	servers := startRepairRemote(t, 1)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	operator, author, backup := servers.cloneLazily(), servers.cloneFrom(), servers.backUp(0)
	for _, branch := range []string{"main", "new"} {
		mustSucceed(switchTo(ctx, author, branch))
		commitRandomValues(t, author, branch, 3, 100)
		expectPush(t, author, PushSaved, nil)
	}
	servers.restoreFiles(0, backup, "packs/*")

	expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
	expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)
	servers.expectIntact(lab)
	if values := readAllValues(t, servers.cloneFrom(), "origin/new"); len(values) > 0 {
		t.Errorf("the branch without a readable head has %d keys, expected none", len(values))
	}
}

func TestSavedHeadReplacesADivergedOneOnAStaleServer(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	backup := servers.backUp(0)
	saved := commitRandomValues(t, lab, "saved", 1, 10)
	expectPush(t, lab, PushSaved, nil)
	servers.replaceDisk(0, backup)
	other := servers.cloneFrom(servers.urls[0])
	diverging := commitRandomValues(t, other, "diverging", 1, 10)
	expectPush(t, other, PushPartial, ErrPartial)

	servers.runMaintenanceStep()
	servers.expectHeads(0, map[string]Hash{"main": saved, fmt.Sprintf("recovered/main-%.8s", diverging): diverging})
}

func TestRestoredRecordIsNoticedAfterItHasGrownAgain(t *testing.T) {
	servers := startRepairRemote(t, 2)
	author := servers.pushHistory("author")
	lab, backup := servers.cloneFrom(), servers.backUp(0)
	commitRandomValues(t, author, "saved", 1, 10)
	expectPush(t, author, PushSaved, nil)
	servers.servers[1].Close()
	servers.replaceDisk(0, backup)
	mustSucceed(switchTo(t.Context(), lab, "traffic"))
	for index := range 5 {
		commitRandomValues(t, lab, fmt.Sprint("traffic", index), 1, 10)
		expectPush(t, lab, PushPartial, ErrPartial)
	}
	servers.restartServer(1)
	expectPush(t, lab, PushPartial, ErrPartial)
	if health := servers.getHealth(0); health != ServerLost {
		t.Errorf("health = %s, expected %s", health, ServerLost)
	}
}

func TestQuickRepairHashesAPackThatAnUploadHasExtended(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.cloneFrom()
	commitRandomValues(t, lab, "first", 1, 100)
	expectPush(t, lab, PushSaved, nil)
	backup := servers.backUp(0)
	commitRandomValues(t, lab, "second", 1, 100)
	expectPush(t, lab, PushSaved, nil)
	servers.restoreFiles(0, backup, "packs/*.data")
	commitRandomValues(t, lab, "third", 1, 9000)
	expectPush(t, lab, PushPartial, ErrPartial)
	expectRepair(t, servers.cloneLazily(), RepairOptions{Quick: true}, nil)
	servers.expectIntact(lab)
}

func TestServerStaysInServiceAfterTheRepairOfAnUnnoticedRestore(t *testing.T) {
	for _, options := range []RepairOptions{{}, {Quick: true}} {
		t.Run(fmt.Sprint("quick ", options.Quick), func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			lab := servers.pushHistory("lab")
			backup := servers.backUp(1)
			commitRandomValues(t, lab, "lost", 1, 10)
			expectPush(t, lab, PushSaved, nil)
			servers.replaceDisk(1, backup)
			expectRepair(t, servers.cloneLazily(), options, nil)
			commitRandomValues(t, lab, "later", 1, 10)
			expectPush(t, lab, PushSaved, nil)
			servers.expectIntact(lab)
		})
	}
}

func TestCorruptionBeforeBothCheckpointsStopsNoPush(t *testing.T) {
	for _, isRepair := range []bool{false, true} {
		t.Run(fmt.Sprint("repair ", isRepair), func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			lab := servers.pushHistory("lab")
			mustReturn(lab.Maintain(t.Context(), ""))
			for index := range 2 {
				servers.editFiles(index, "lengths", zeroMiddle)
			}
			commitRandomValues(t, lab, "later", 1, 10)
			expectPush(t, lab, PushSaved, nil)
			if isRepair {
				expectRepair(t, servers.cloneLazily(), RepairOptions{}, nil)
			} else {
				servers.runMaintenanceStep()
				servers.runMaintenanceStep()
			}
			servers.expectIntact(lab)
		})
	}
}

func TestCommitsAfterAnAcceptedLostValueGetTwoCopies(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	expected, operator := readAllValues(t, lab, "main"), servers.cloneLazily()
	damageValue(t, servers.globFiles(0, "packs/*.data"), expected["labbase/7"])
	servers.replaceDisk(1, "")

	expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
	expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)
	if again := expectRepair(t, operator, RepairOptions{}, nil); again.DataBytes > 0 {
		t.Errorf("a further repair sent %d bytes, expected none", again.DataBytes)
	}
	commitRandomValues(t, operator, "later", 1, 10)
	expectPush(t, operator, PushSaved, nil)
	servers.servers[0].Close()
	for key, value := range expected {
		actual, err := operator.Get(ctx, "main", key)
		if isLost := key == "labbase/7"; errors.Is(err, ErrUnreachable) != isLost || (!isLost && string(actual) != value) {
			t.Errorf("get %s from the second server = %v, expected only the lost value to fail", key, err)
		}
	}
}
