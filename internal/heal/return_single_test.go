package heal_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestSingleServerThatHasLostARecordIsHashedWholeOnlyIfItLacksASlice(t *testing.T) {
	const pushCount, pushSize = 20, 100 << 10
	// Each function gets a value of the oldest push, and one of a recent push. Neither is in the upload of a head.
	for name, damage := range map[string]func(f *fixture, oldValue, newValue []byte){
		"intact packs": nil,
		"missing pack": func(f *fixture, oldValue, _ []byte) {
			path, _ := f.findValue(0, oldValue)
			MustSucceed(os.Remove(path))
		},
		"short pack": func(f *fixture, oldValue, _ []byte) {
			path, _ := f.findValue(0, oldValue)
			MustSucceed(os.Truncate(path, MustReturn(os.Stat(path)).Size()/2))
		},
		"bit rot in a new upload": func(f *fixture, _, newValue []byte) { f.corruptValue(0, newValue) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 1, func(t *testing.T, f *fixture) {
				AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) { environment.Sizes.ReturnHash = 128 << 10 })
				first := f.newLab("main")
				oldValue := first.getValue(first.save(1))
				first.save(1)
				main := f.newLab("main")
				for range pushCount {
					main.commit(1, pushSize)
					main.push(nil)
				}
				newValue := main.getValue(main.save(1))
				main.save(1)
				f.pushTwoBranches()
				f.removeRecords("older")
				MustReturn(newOperator(f.Remote).GetRemoteStatus(t.Context(), ""))
				if f.isInService(0) {
					t.Fatal("the server is in service after the loss of a record")
				} else if damage != nil {
					damage(f, oldValue, newValue)
				}
				_, byteCount := f.CountReads(func() { f.repair(bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt) })
				if isInService := f.isInService(0); isInService != (damage == nil) {
					t.Errorf("the server is in service: %t, expected %t", isInService, !isInService)
				} else if isInService {
					expectAtMost(t, "the bytes of the return", byteCount, pushCount*pushSize/2)
					f.expectLostPush()
				}
			})
		})
	}
}

func TestQuickRepairOfASingleServerInServiceFindsAMissingPack(t *testing.T) {
	for name, damage := range map[string]func(path string){
		"intact pack":  nil,
		"missing pack": func(path string) { MustSucceed(os.Remove(path)) },
		"short pack":   func(path string) { MustSucceed(os.Truncate(path, MustReturn(os.Stat(path)).Size()/2)) },
	} {
		for _, hasInventory := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", hasInventory=", hasInventory), func(t *testing.T) {
				runOnRemote(t, 1, func(t *testing.T, f *fixture) {
					first := f.newLab("main")
					path, _ := f.findValue(0, first.getValue(first.save(2)))
					main := f.newLab("main")
					main.save(2)
					if hasInventory {
						f.runSteps()
					}
					if damage == nil {
						expectAtMost(t, "the hashed bytes", f.repair(bkv.RepairOptions{Quick: true}, nil).Servers[0].CheckedBytes, 0)
						return
					}
					damage(path)
					f.repair(bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt)
					expectRepair(t, main.Repository, bkv.RepairOptions{Quick: true}, nil)
					f.expectHealed()
				})
			})
		}
	}
}
