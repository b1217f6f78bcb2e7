package heal_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// packDamages remove the end of value, or more, from the server at index.
var packDamages = map[string]func(f *fixture, index int, value []byte){
	"pack": (*fixture).removePack,
	"directory": func(f *fixture, index int, value []byte) {
		path, _ := f.findValue(index, value)
		MustSucceed(os.RemoveAll(filepath.Dir(path)))
	},
	"end": func(f *fixture, index int, value []byte) {
		path, offset := f.findValue(index, value)
		editFile(path, func(data []byte) []byte { return data[:offset+100] })
	},
}

func (f *fixture) expectStatus(index int, health bkv.ServerHealth, hasMissingCommit bool) {
	f.T.Helper()
	statuses, _ := bkv.GetRemoteStatus(f.T.Context(), f.URLs, f.Options.Remote)
	if status := statuses[index]; status.Health != health || (status.MissingCommitCount > 0) != hasMissingCommit {
		f.T.Fatalf("server %d has the status %+v, expected %q, and a missing commit: %t", index, status, health, hasMissingCommit)
	}
}

// The pack is newer than the last pass of the listings, and is that of a part, which no move names.
func TestListingFindsAPackThatEveryServerHasLostBeforeTheNextHashPass(t *testing.T) {
	for name, damage := range packDamages {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			t.Run(fmt.Sprint(name, serverCount), func(t *testing.T) {
				runOnRemote(t, serverCount, func(t *testing.T, f *fixture) {
					main := f.newLab("main")
					main.commit(100, 100<<10)
					main.push(nil)
					f.runSteps()
					lastScrubTime := f.readProgress(0).LastScrubTime
					value := main.getValue(main.commit(60, 100<<10))
					main.push(nil)
					f.newLab("later").save(1)
					for index := range f.Servers {
						damage(f, index, value)
					}
					time.Sleep(8 * time.Second)
					_, byteCount := f.CountReads(f.runSteps)
					expectAtMost(t, "the bytes of the step", byteCount, 6<<20)
					if progress := f.readProgress(0); progress.MissingCommitCount == 0 || !progress.LastScrubTime.Equal(lastScrubTime) {
						t.Fatalf("the progress is %+v, expected a missing commit without a hash pass", progress)
					}
					expectRepair(t, main.Repository, bkv.RepairOptions{}, nil)
					time.Sleep(time.Minute)
					f.runSteps()
					f.expectStatus(0, bkv.ServerHealthy, false)
					f.expectHealed()
				})
			})
		}
	}
}

func TestStatusOfALongHistoryShowsAServerThatHasLostAnOldPack(t *testing.T) {
	for name, damage := range packDamages {
		for _, counts := range [][2]int{{1, 1}, {2, 1}, {2, 2}} {
			t.Run(fmt.Sprintf("%s on %d of %d", name, counts[1], counts[0]), func(t *testing.T) {
				runOnRemote(t, counts[0], func(t *testing.T, f *fixture) {
					AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.StatusMoveCount = 2 })
					early := f.newLab("main")
					value := early.getValue(early.save(2))
					f.newLab("main").save(5)
					f.runSteps()
					f.expectStatus(0, bkv.ServerHealthy, false)
					for index := range counts[1] {
						damage(f, index, value)
					}
					f.expectStatus(0, bkv.ServerLost, false)
				})
			})
		}
	}
}

func TestInventoryContinuesAfterAStepWithoutBudget(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.StatusMoveCount = 2 })
		f.setScrubLimit(0)
		f.newLab("main").save(70)
		middle := f.newLab("main")
		value := middle.getValue(middle.save(1))
		f.newLab("main").save(5)
		f.setScrubLimit(1)
		f.runSteps()
		path, _ := f.findValue(0, value)
		MustSucceed(os.Rename(path, path+"-away"))
		f.expectStatus(0, bkv.ServerHealthy, false)
		f.runSteps()
		f.expectStatus(0, bkv.ServerLost, false)
	})
}

// After a restore of every server, the moves that reached a pack are gone with it.
func TestInventoryFromBeforeARestoreReportsNoLoss(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.StatusMoveCount = 2 })
		f.newLab("main").save(5)
		backup := f.BackUp(0)
		f.newLab("later").save(1)
		f.runSteps()
		inventory := MustReturn(os.ReadFile(f.listFiles(0, "/buckets/inventory")[0]))
		f.restore(0, backup)
		f.repair(bkv.RepairOptions{Admit: true}, nil)
		MustSucceed(os.WriteFile(filepath.Join(filepath.Dir(f.listFiles(0, "/buckets/scrub")[0]), "inventory"), inventory, 0o666))
		f.expectStatus(0, bkv.ServerHealthy, false)
		f.runSteps()
		f.expectStatus(0, bkv.ServerHealthy, false)
	})
}
