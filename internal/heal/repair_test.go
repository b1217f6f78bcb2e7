package heal_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// damageFile deletes, shortens, zeroes or corrupts the file at path, and says which.
func damageFile(random *rand.Rand, path string) string {
	size := int(MustReturn(os.Stat(path)).Size())
	kind, offset := random.IntN(4), random.IntN(size+1)
	if kind == 0 || offset == size {
		MustSucceed(os.Remove(path))
		return "deleted"
	}
	editFile(path, func(data []byte) []byte {
		switch kind {
		case 1:
			return data[:offset]
		case 2:
			clear(data[offset:min(size, offset+512)])
		default:
			data[offset] ^= 1 << random.IntN(8)
		}
		return data
	})
	return fmt.Sprintf("%s at offset %d of %d", []string{1: "shortened", "zeroed", "corrupted"}[kind], offset, size)
}

// BKV_HEAL_SEEDS selects more seeds.
func TestRepairRestoresEveryValueAfterRandomDamageOfOneServer(t *testing.T) {
	seedCount, _ := strconv.Atoi(os.Getenv("BKV_HEAL_SEEDS"))
	for seed := range max(seedCount, 12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				main, first, _ := f.pushFleet()
				for range 3 {
					index := random.IntN(2)
					first.pushWithout(index)
					if random.IntN(2) == 0 {
						f.runSteps()
					}
					for range 1 + random.IntN(8) {
						// The names are random, so a seed fixes only the kinds of file and of damage.
						if paths := f.listFiles(index, []string{"", "", ".data", "/packs/", "/heads/", "/state"}[random.IntN(6)]); len(paths) > 0 {
							path := paths[random.IntN(len(paths))]
							t.Log(strings.TrimPrefix(path, f.Roots[index]), "of server", index, damageFile(random, path))
						}
					}
					f.repair(bkv.RepairOptions{}, nil)
					f.expectHealed()
					main.save(1)
				}
			})
		})
	}
}

// losses make the server at index 1 lose the pushes that follow backup. Each returns whether it needs an admission.
var losses = map[string]func(f *fixture, backup string) (needsAdmission bool){
	"empty":       func(f *fixture, _ string) bool { f.ReplaceDisk(1, ""); return true },
	"restored":    func(f *fixture, backup string) bool { f.restore(1, backup); return true },
	"rolled back": func(f *fixture, backup string) bool { f.ReplaceDisk(1, backup); return false },
	"restored with short packs": func(f *fixture, backup string) bool {
		f.restore(1, backup)
		for _, path := range f.listFiles(1, ".data") {
			editFile(path, func(data []byte) []byte { return data[:len(data)/2] })
		}
		return true
	},
	"seeded by a faulty copy": func(f *fixture, _ string) bool {
		f.restore(1, f.BackUp(0))
		for _, path := range f.listFiles(1, ".data") {
			editFile(path, ZeroMiddle)
		}
		return true
	},
}

func forEachLoss(t *testing.T, test func(t *testing.T, f *fixture, options bkv.RepairOptions, main *lab)) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main, first, _ := f.pushFleet()
				backup := f.BackUp(1)
				first.save(2)
				f.newLab("lab3").save(1)
				test(t, f, bkv.RepairOptions{Quick: true, Admit: lose(f, backup)}, main)
			})
		})
	}
}

func TestServerHasEverySavedValueAtTheMomentOfItsReturn(t *testing.T) {
	forEachLoss(t, func(t *testing.T, f *fixture, options bkv.RepairOptions, _ *lab) {
		var hasReturned atomic.Bool
		r := f.WithTransport(1, func(server transport.Transport) transport.Transport {
			return stateObserver{server, func() {
				if !hasReturned.Load() && f.isInService(1) {
					hasReturned.Store(true)
					f.Servers[0].IsDown.Store(true)
					f.ReplaceDisk(0, "")
					f.expectAlone(1)
				}
			}}
		})
		_, _ = newOperator(r).Repair(t.Context(), options)
		if !hasReturned.Load() {
			t.Fatal("the server has not returned to service")
		}
		f.Servers[0].IsDown.Store(false)
		f.repair(bkv.RepairOptions{Quick: true, Admit: true}, nil)
		f.expectHealed()
	})
}

// stateObserver calls observe after each entry that is appended to "state".
type stateObserver struct {
	transport.Transport
	observe func()
}

func (s stateObserver) Append(ctx context.Context, path string, data []byte) error {
	err := s.Transport.Append(ctx, path, data)
	if isEntry(path, data, "/state") {
		s.observe()
	}
	return err
}

func TestRepairThatIsKilledAgainAndAgainFinishesWithoutCopyingTwice(t *testing.T) {
	forEachLoss(t, func(t *testing.T, f *fixture, options bkv.RepairOptions, main *lab) {
		for writeLimit := int64(1); ; writeLimit += 4 {
			ctx, cancel := context.WithCancel(t.Context())
			var writeCount atomic.Int64
			_, err := newOperator(f.withWriteHook(func(int, string, []byte) error {
				if writeCount.Add(1) > writeLimit {
					cancel()
				}
				return ctx.Err()
			})).Repair(ctx, options)
			if cancel(); err == nil {
				break
			}
			expectError(t, "Repair", err, context.Canceled)
		}
		f.expectHealed()
		expectAtMost(t, "the size of the packs", f.sumSizes(1, "/packs/"), 2*f.sumSizes(0, "/packs/")+20_000)
		main.save(1)
	})
}

func TestMaintenanceReturnsAMemberToService(t *testing.T) {
	forEachLoss(t, func(t *testing.T, f *fixture, options bkv.RepairOptions, main *lab) {
		if f.runSteps(); options.Admit {
			if f.isInService(1) {
				t.Fatal("maintenance has admitted a server")
			}
			f.repair(bkv.RepairOptions{Start: true}, nil)
			f.runSteps()
		}
		f.expectHealed()
		main.save(1)
	})
}

func TestRestoreDuringARepairVoidsTheReturn(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.pushFleet()
		f.ReplaceDisk(1, "")
		f.repair(bkv.RepairOptions{Start: true}, nil)
		var snapshot string
		var hasCopied, hasRolledBack atomic.Bool
		var once sync.Once
		expectRepair(t, newOperator(f.withWriteHook(func(index int, path string, data []byte) error {
			if index == 1 && strings.Contains(path, "/packs/") {
				once.Do(func() { snapshot = f.BackUp(1) })
				hasCopied.Store(true)
			} else if index == 1 && strings.HasSuffix(path, "/state") && hasCopied.Load() && !hasRolledBack.Swap(true) {
				f.ReplaceDisk(1, snapshot) // before the barrier of the last step
			}
			return nil
		})), bkv.RepairOptions{Quick: true}, nil)
		f.expectHealed()
	})
}

func TestServerStaysOutOfServiceWhileTheOtherCannotSupplyAValue(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		t.Run(fmt.Sprint("empty ", isEmpty), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main := f.newLab("main")
				value := main.getValue(main.save(1))
				main.save(1)
				if isEmpty {
					f.ReplaceDisk(1, "")
				} else {
					f.restore(1, f.BackUp(1))
					path, _ := f.findValue(1, value)
					MustSucceed(os.Remove(path))
				}
				f.corruptValue(0, value)
				if f.repair(bkv.RepairOptions{Quick: true, Admit: true}, bkv.ErrCorrupt); f.isInService(1) {
					t.Fatal("the server is in service without a saved value")
				}
				expectRepair(t, main.Repository, bkv.RepairOptions{}, nil)
				f.expectHealed()
			})
		})
	}
}

func TestLastUploadOfARolledBackServerIsWrittenAgainAndItsRecordsAreFenced(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main, other := f.newLab("main"), f.newLab("main")
		path, offset := f.findValue(1, main.getValue(main.save(1)))
		backup := f.BackUp(1)
		MustReturn(other.Pull(t.Context(), bkv.PullOptions{}))
		MustSucceed(SwitchTo(t.Context(), other.Repository, "other"))
		other.branch = "other"
		other.save(1)
		f.ReplaceDisk(1, backup)
		record := f.listFiles(1, "/heads/")[0]
		size := MustReturn(os.Stat(record)).Size()
		f.repair(bkv.RepairOptions{Quick: true}, nil)
		if added := MustReturn(os.ReadFile(record))[size:]; !strings.Contains(string(added), strings.Repeat(" ", 192)) {
			t.Errorf("the record has no fence")
		}
		MustSucceed(os.Truncate(path, int64(offset))) // the truncate of a rollback that paused before the restore
		f.expectHealed()
	})
}

func TestHeadThatOnlyAStaleMemberHas(t *testing.T) {
	for _, name := range []string{"ahead", "diverged", "diverged further", "incomplete"} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				main := f.newLab("main")
				main.save(1)
				author := f.newLab("main")
				if name == "diverged further" {
					author.pushWithout(0)
				}
				value, unsaved := author.getValue(author.pushWithout(0)), f.expected["main"]
				f.restore(1, f.BackUp(1))
				switch name {
				case "incomplete":
					path, _ := f.findValue(1, value)
					MustSucceed(os.Remove(path))
					f.expected["main"] = ReadAllValues(t, main.Repository, "HEAD")
				case "diverged", "diverged further":
					main.pushWithout(1)
					maps.Copy(f.expected["main"], unsaved) // The heads do not conflict, so the repair merges them.
					f.expected[fmt.Sprintf("recovered/main-%.8s", MustReturn(author.Resolve(t.Context(), "HEAD")))] = unsaved
				}
				f.repair(bkv.RepairOptions{Quick: true, Admit: true}, nil)
				f.expectHealed()
				if count := len(f.listFiles(0, "/heads/")); count != len(f.expected) {
					t.Errorf("the remote has %d branches, expected %d", count, len(f.expected))
				}
				// The author's next push must not link to a move whose slice is lost.
				author.commit(1, valueSize)
				MustReturn(author.Sync(t.Context(), bkv.SyncOptions{}))
				f.expected["main"] = ReadAllValues(t, author.Repository, "HEAD")
				f.expectHealed()
			})
		})
	}
}

func TestCloneRestoresWhatEveryServerHasLost(t *testing.T) {
	for name, damage := range map[string]func(f *fixture, index int, backup string, value []byte){
		"value":   func(f *fixture, index int, _ string, value []byte) { f.corruptValue(index, value) },
		"restore": func(f *fixture, index int, backup string, _ []byte) { f.restore(index, backup) },
		"disk":    func(f *fixture, index int, _ string, _ []byte) { f.ReplaceDisk(index, "") },
		"data file": func(f *fixture, index int, _ string, value []byte) {
			path, _ := f.findValue(index, value)
			MustSucceed(os.Remove(path))
		},
		"data and index file": func(f *fixture, index int, _ string, value []byte) {
			path, _ := f.findValue(index, value)
			MustSucceed(os.Remove(path))
			MustSucceed(os.Remove(strings.TrimSuffix(path, ".data") + ".index"))
		},
	} {
		for _, serverCount := range []int{1, 2} {
			t.Run(fmt.Sprint(name, " of ", serverCount), func(t *testing.T) {
				runOnRemote(t, serverCount, func(t *testing.T, f *fixture) {
					main, first, _ := f.pushFleet()
					var backups []string
					for index := range f.Servers {
						backups = append(backups, f.BackUp(index))
					}
					value := first.getValue(first.save(2))
					MustReturn(main.Fetch(t.Context(), bkv.FetchOptions{}))
					for index, backup := range backups {
						damage(f, index, backup, value)
					}
					if f.verify(false, map[bool]error{true: bkv.ErrInvalid, false: bkv.ErrCorrupt}[name == "disk"]); strings.Contains(name, "a") {
						f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
					}
					expectRepair(t, main.Repository, bkv.RepairOptions{Admit: true}, nil)
					f.expectHealed()
					first.save(1)
					f.expectHealed()
				})
			})
		}
	}
}

func TestSliceIsReassembledFromTwoCorruptCopies(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		key := main.save(1)
		f.corruptValue(0, main.getValue(key))
		f.corruptValue(1, main.getValue(strings.TrimSuffix(key, "0")+"1"))
		if problems := f.verify(false, bkv.ErrCorrupt).Problems; len(problems) != 2 || problems[0].Object == problems[1].Object {
			t.Errorf("the problems are %v, expected one object on each server", problems)
		}
		f.repair(bkv.RepairOptions{}, nil)
		f.expectHealed()
	})
}

func TestAcceptedLossOfAValueMovesNoRefAndIsReversible(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		key := main.save(1)
		intactKey := main.save(1)
		f.corruptValue(0, main.getValue(key))
		f.ReplaceDisk(1, "")
		f.repair(bkv.RepairOptions{Admit: true}, bkv.ErrCorrupt)
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		for index := range f.Servers {
			clone := f.CloneFrom(f.URLs[index])
			ExpectValue(t, clone, "origin/main", intactKey, string(main.getValue(intactKey)))
			_, err := clone.Get(t.Context(), "origin/main", key)
			expectError(t, "Get of the lost value", err, bkv.ErrCorrupt)
		}
		if problems := f.verify(false, bkv.ErrCorrupt).Problems; len(problems) != 2 || !strings.Contains(problems[0].Message, "accepted loss") {
			t.Errorf("the problems are %v, expected an accepted loss on each server", problems)
		}
		expectRepair(t, main.Repository, bkv.RepairOptions{}, nil)
		f.expectHealed()
	})
}

// deletePack deletes the data file and the index file with value on every server.
func (f *fixture) deletePack(value []byte) {
	for index := range f.Servers {
		path, _ := f.findValue(index, value)
		MustSucceed(os.Remove(path))
		MustSucceed(os.Remove(strings.TrimSuffix(path, ".data") + ".index"))
	}
}

func forEachServerCount(t *testing.T, test func(*testing.T, *fixture)) {
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) { runOnRemote(t, serverCount, test) })
	}
}

func TestAcceptedLossOfAHeadMovesItsBranchBack(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		kept := f.expected["main"]
		author := f.newLab("main")
		f.deletePack(author.getValue(author.save(1)))
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		expectAtMost(t, "MissingCommitCount", int64(f.readProgress(0).MissingCommitCount), 0)
		lost := f.expected["main"]
		f.expected["main"] = kept
		f.expectHealed()
		MustReturn(author.Sync(t.Context(), bkv.SyncOptions{}))
		f.expected["main"] = lost
		f.expectHealed()
	})
}

func TestAcceptedLossOfAnOldUploadKeepsTheLaterCommits(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		author := f.newLab("main")
		lostKey := author.save(2)
		later := f.newLab("main")
		laterKey := later.save(2)
		f.deletePack(author.getValue(lostKey))
		f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		f.ReplaceDisk(len(f.Servers)-1, map[bool]string{true: f.BackUp(0)}[len(f.Servers) == 1])
		f.repair(bkv.RepairOptions{Admit: true}, nil)
		for _, url := range f.URLs {
			clone := f.CloneFrom(url)
			ExpectValue(t, clone, "origin/main", laterKey, string(later.getValue(laterKey)))
			ExpectValue(t, clone, "origin/main", "c1/0", string(later.getValue("c1/0")))
			_, err := clone.Get(t.Context(), "origin/main", lostKey)
			expectError(t, "Get of the lost value", err, bkv.ErrCorrupt)
		}
		if _, err := later.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); err == nil || !strings.Contains(err.Error(), "the only problems are accepted") {
			t.Errorf("Verify returned %v, expected only accepted losses", err)
		}
		later.save(1)
		expectRepair(t, author.Repository, bkv.RepairOptions{}, nil)
		f.expectHealed()
	})
}

func TestEachCloneRestoresWhatItHas(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, f *fixture) {
		f.newLab("main").save(1)
		labs := []*lab{f.newLab("lab1"), f.newLab("lab2")}
		for _, l := range labs {
			f.deletePack(l.getValue(l.save(2)))
		}
		expectRepair(t, labs[0].Repository, bkv.RepairOptions{}, bkv.ErrCorrupt)
		expectRepair(t, labs[1].Repository, bkv.RepairOptions{}, nil)
		labs[0].save(1)
		f.expectHealed()
	})
}

func TestDisplacedAppendDoesNotHideALostSlice(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		value := main.getValue(main.save(1))
		other := f.newLab("main")
		other.save(1)
		// The owner's next append has landed where the lost slice was.
		path, offset := f.findValue(1, value)
		editFile(path, func(data []byte) []byte { return append(data[:offset], data...) })
		f.restore(1, f.BackUp(1))
		f.repair(bkv.RepairOptions{Quick: true, Admit: true}, nil)
		f.expectHealed()
	})
}

func TestUnsavedRefsWithoutTheirSliceAreRemovedAndCanBePushedAgain(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("server ", index), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				author := f.newLab("new")
				value := author.getValue(author.commit(1, valueSize))
				MustReturn(author.CreateTag(t.Context(), "v1", "HEAD"))
				// Deleting them from the other server leaves the files of a partial push.
				_, err := author.Push(t.Context(), bkv.PushOptions{Tags: true})
				expectError(t, "Push", err, nil)
				for _, path := range slices.Concat(f.listFiles(1-index, "/tags/"), f.listFiles(1-index, commitlog.GetRefID("heads/new").Digest.String()), f.listFiles(index, "/witness-")) {
					MustSucceed(os.Remove(path))
				}
				f.deletePack(value)
				f.restore(index, f.BackUp(index))
				MustSucceed(os.Remove(f.listFiles(1-index, "/witness-")[0]))
				f.repair(bkv.RepairOptions{Start: true}, nil)
				f.runSteps()
				if listing := MustReturn(bkv.ListRemote(t.Context(), f.URLs, f.Options.Remote)); len(listing.Branches) != 1 || len(listing.Tags) != 0 {
					t.Errorf("the remote has %v, expected only main", listing)
				}
				other := f.newLab("new")
				other.commit(1, valueSize)
				MustReturn(other.CreateTag(t.Context(), "v1", "HEAD"))
				MustReturn(other.Push(t.Context(), bkv.PushOptions{Tags: true}))
				other.save(1)
				f.expectHealed()
			})
		})
	}
}

func TestFullRepairHashesTheCopiesOfMovesThatARecordHasLost(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		value := main.getValue(main.pushWithout(1))
		f.runSteps()
		f.corruptValue(1, value)
		MustSucceed(os.Remove(f.listFiles(1, "/heads/")[0]))
		f.repair(bkv.RepairOptions{}, nil)
		f.expectHealed()
	})
}

func TestAdmissionAfterARestoreInPlaceLetsClonesPushBack(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(1)
		restoreBackups := f.TakeBackups()
		main.save(1)
		restoreBackups()
		f.repair(bkv.RepairOptions{Admit: true}, nil)
		MustReturn(main.Fetch(t.Context(), bkv.FetchOptions{}))
		f.expectHealed()
	})
}

// interruptRepair runs a full repair, and cancels it at the write of the scrub's progress with the number writeNumber.
func (f *fixture) interruptRepair(t *testing.T, writeNumber int64) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var batchCount atomic.Int64
	_, err := newOperator(f.withWriteHook(func(_ int, path string, _ []byte) error {
		if strings.HasSuffix(path, "/scrub") && batchCount.Add(1) == writeNumber {
			cancel()
		}
		return ctx.Err()
	})).Repair(ctx, bkv.RepairOptions{})
	expectError(t, "Repair", err, context.Canceled)
}

func TestFullRepairFindsBitRotInWhatAnInterruptedOneHadHashed(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.commit(80, 100<<10)
		main.push(nil)
		value := main.getValue(main.save(1))
		f.interruptRepair(t, 4)
		f.corruptValue(0, value)
		MustReturn(main.Repair(t.Context(), bkv.RepairOptions{}))
		f.expectHealed()
	})
}

func TestInterruptedHashContinuesWhereItStopped(t *testing.T) {
	runOnRemote(t, 1, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.commit(80, 100<<10)
		main.push(nil)
		f.interruptRepair(t, 4)
		size := f.sumSizes(0, ".data")
		// The second repair hashes the rest of the interrupted pass, and then runs a pass of its own.
		if restSize := f.repair(bkv.RepairOptions{}, nil).Servers[0].CheckedBytes - size; restSize <= 0 || restSize > size/2 {
			t.Errorf("the second repair has hashed %d bytes besides its own pass, expected between 1 and %d", restSize, size/2)
		}
		if checked := f.repair(bkv.RepairOptions{}, nil).Servers[0].CheckedBytes; checked != size || f.readProgress(0).LastScrubTime.IsZero() {
			t.Errorf("the third repair has hashed %d of %d bytes, or has not recorded its pass", checked, size)
		}
	})
}

func TestRepairStartsANewEpochForALostEntryWithoutAWitness(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		main.save(2)
		MustSucceed(os.Remove(f.listFiles(0, "/witness-")[0]))
		editFile(f.listFiles(1, "/heads/")[0], func(data []byte) []byte { return data[:len(data)/2] })
		f.repair(bkv.RepairOptions{Quick: true}, nil)
		main.save(1)
		f.expectHealed()
	})
}

func TestSliceOfACopiedCloneAtTheSameOffsetDoesNotHideALostOne(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		main := f.newLab("main")
		value := main.getValue(main.pushWithout(0))
		f.runSteps()
		f.newLab("main").save(1)
		// Only the first server has the slice, as a side file. The data file of the second has another slice there.
		path, _ := f.findValue(1, value)
		address, _ := slice.DecodeMarker(MustReturn(os.ReadFile(path)))
		rival := MustReturn(slice.Encode(slice.Header{}, []slice.Record{{Kind: object.KindBlob, Data: make([]byte, address.Length)}}))
		rival.SetLocation(address.Pack, 0)
		editFile(path, func([]byte) []byte { return rival.Data })
		f.restore(1, f.BackUp(1))
		f.repair(bkv.RepairOptions{Quick: true, Admit: true}, nil)
		f.expectAlone(1)
	})
}
