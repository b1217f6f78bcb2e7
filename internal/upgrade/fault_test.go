package upgrade_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/upgrade/oldformat"
)

// faultFixtures are a single server of format 2, and a pair of format 1.
var faultFixtures = []string{"small-single", "small-0.1"}

// findLatePush returns, for each server, whether its length record accepts the late push. The writer can exit 0 only if all do.
// It fails the test if a record accepts that push after a fence, or if the writer's read-back would not notice a fence.
func (f fixture) findLatePush() (hasAccepted []bool) {
	for index := range f.URLs {
		hasAccepted = append(hasAccepted, false)
		isFenced := false
		for _, record := range f.listRecords(index) {
			isFenced = isFenced || record.After.Position.Epoch > 1<<18
			isAccepted := record.Outcome == oldformat.Accepted && len(record.Updates) > 0 && record.Updates[0].Head == f.Heads[0]
			if hasAccepted[index] = hasAccepted[index] || isAccepted; isFenced && (record.Outcome != oldformat.Voided || !record.After.IsStale()) {
				f.T.Errorf("after its fence, server %d has the record %+v, expected a void one and the stale flag", index, record)
			}
		}
	}
	return hasAccepted
}

// finishUpgrade completes an interrupted upgrade, and checks that it has every old move, and the late push where that was accepted.
func (f fixture) finishUpgrade() {
	f.T.Helper()
	if err := f.upgrade(); err != nil {
		f.T.Fatalf("upgrade = %v", err)
	}
	hasAccepted := f.findLatePush()
	f.removeOldFiles()
	if lines := f.readReflog(); len(lines) != len(f.Reflog)+min(countTrue(hasAccepted), 1) {
		f.T.Errorf("the reflog is %q, expected %d old moves, and the late one if %v has true", lines, len(f.Reflog), hasAccepted)
	}
	f.expectSavedPush(f.openClone("lab"), f.Heads[0], hasAccepted...)
}

func countTrue(flags []bool) int {
	return len(slices.DeleteFunc(slices.Clone(flags), func(flag bool) bool { return !flag }))
}

// The last request of the killed run arrives before an old push, or only after the next run.
func TestUpgradeContinuesAfterAKillAtEachStep(t *testing.T) {
	forEachFixture(t, faultFixtures, func(t *testing.T, name string) {
		forEachStep(t, 20, func(t *testing.T, step *trigger) {
			f := openFixture(t, name)
			_ = f.withHook(newKillHook(step)).upgrade()
			isMarked := f.hasMarkedFormat()
			if f.sendWrites(f.LatePush...); !isMarked && countTrue(f.findLatePush()) != len(f.URLs) {
				t.Error("a server has refused the old push before the format file was marked")
			}
			f.finishUpgrade()
		})
	})
}

func TestLateRequestOfAKilledUpgradeIsHarmless(t *testing.T) {
	t.Parallel()
	forEachStep(t, 40, func(t *testing.T, step *trigger) {
		f := openFixture(t, "small-0.4")
		var held []oldRequest
		_ = f.withHook(func(next request) error {
			fires, hasFired := step.count(isUpgradeStep(next))
			if fires {
				held = append(held, oldRequest{Server: next.server, Operation: next.operation, Path: next.path, Body: bytes.Clone(next.data)})
			}
			if hasFired {
				return transport.ErrRejected
			}
			return next.send()
		}).upgrade()
		f.sendWrites(f.LatePush...)
		MustSucceed(f.upgrade())
		lab := f.openClone("lab")
		SaveNewCommit(t, lab, "later/")
		f.sendWrites(held...)
		SaveNewCommit(t, lab, "last/")
		f.removeOldFiles()
		f.expectContent(lab)
	})
}

func TestSurvivorContinuesAfterAKillAtEachStep(t *testing.T) {
	t.Parallel()
	for survivor := range 2 {
		t.Run(fmt.Sprint(survivor), func(t *testing.T) {
			t.Parallel()
			forEachStep(t, 40, func(t *testing.T, step *trigger) {
				f := openFixture(t, "small-0.4")
				_ = f.withHook(newKillHook(step)).upgrade()
				f.ReplaceDisk(1-survivor, "")
				MustSucceed(f.upgradeWith(bkv.ConvertOptions{SurvivorURL: f.URLs[survivor]}))
				f.removeOldFiles()
				lab := f.openClone("lab")
				ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
				ExpectRepair(t, lab, bkv.RepairOptions{Admit: true}, nil)
				f.expectContent(lab)
			})
		})
	}
}

// The power loss cuts off one write of the upgrade, and removes the entry of an old push that the upgrade has read and no append has
// synced. An append leaves a prefix or zeros. The server returns within the retry timeout at even steps, and after the run at odd ones.
func TestUpgradeContinuesAfterAPowerLossAtEachStep(t *testing.T) {
	t.Parallel()
	for _, scope := range []struct {
		name  string
		index int
	}{{"small-single", 0}, {"small-0.4", 0}, {"small-0.4", 1}} {
		t.Run(fmt.Sprint(scope), func(t *testing.T) {
			t.Parallel()
			forEachStep(t, 20, func(t *testing.T, step *trigger) {
				synctest.Test(t, func(t *testing.T) {
					f, stepIndex := openFixture(t, scope.name), step.remaining
					lengthsPath := filepath.Join(f.Roots[scope.index], oldformat.LengthsPath)
					syncedSize := MustReturn(os.Stat(lengthsPath)).Size()
					// The old writer waits for the reply to its entry on that server.
					isEntry := func(next oldRequest) bool {
						return next.Server == scope.index && bytes.Contains(next.Body, []byte("heads/main"))
					}
					f.sendWrites(f.LatePush[:slices.IndexFunc(f.LatePush, isEntry)+1]...)
					var mutex sync.Mutex
					var restartTime time.Time
					_ = f.withHook(func(next request) error {
						if next.server != scope.index {
							return next.send()
						}
						mutex.Lock()
						defer mutex.Unlock()
						if fires, _ := step.count(isUpgradeStep(next)); fires {
							restartTime = time.Now().Add([]time.Duration{100 * time.Millisecond, time.Hour}[stepIndex%2])
							if syncedSize > 0 {
								MustSucceed(os.Truncate(lengthsPath, syncedSize))
							}
							remains := [][]byte{next.data[:len(next.data)/3], make([]byte, len(next.data)), next.data[:len(next.data)*2/3]}[stepIndex%3]
							if next.operation == "append" {
								f.sendWrites(oldRequest{Server: next.server, Operation: "append", Path: next.path, Body: remains})
							}
							return errConnectionReset
						} else if time.Now().Before(restartTime) {
							return transport.ErrNoConnection
						} else if next.operation == "append" && next.path == oldformat.LengthsPath {
							syncedSize = 0
						}
						return next.send()
					}).upgrade()
					f.finishUpgrade()
				})
			})
		})
	}
}

var errConnectionReset = errors.New("connection reset by the server")

// One request in five fails, before or after the server has applied it. A single run must succeed.
func TestUpgradeSurvivesLostRequestsAndReplies(t *testing.T) {
	forEachFixture(t, faultFixtures, func(t *testing.T, name string) {
		for seed := range uint64(20) {
			synctest.Test(t, func(t *testing.T) {
				f, random, lostCount := openFixture(t, name), rand.New(rand.NewPCG(seed, 0)), 0
				var mutex sync.Mutex
				if err := f.withHook(func(next request) error {
					mutex.Lock()
					defer mutex.Unlock()
					draw := random.IntN(10)
					if draw > 1 {
						return next.send()
					} else if lostCount++; draw == 1 {
						_ = next.send()
					}
					return errConnectionReset
				}).upgrade(); err != nil || lostCount < 10 {
					t.Fatalf("seed %d: upgrade = %v after %d failed requests, expected nil after at least 10", seed, err, lostCount)
				}
				f.removeOldFiles()
				f.expectReflog()
				f.expectOldContent()
			})
		}
	})
}

// The old writer pauses before each of its writes, for a whole upgrade.
func TestPausedOldPushIsConvertedOrFails(t *testing.T) {
	forEachFixture(t, smallFixtures, func(t *testing.T, name string) {
		for sentCount, writeCount := 0, 1; sentCount <= writeCount; sentCount++ {
			f := openFixture(t, name)
			writeCount = len(f.LatePush)
			f.sendWrites(f.LatePush[:sentCount]...)
			MustSucceed(f.upgrade())
			f.sendWrites(f.LatePush[sentCount:]...)
			if count := countTrue(f.findLatePush()); sentCount == 0 && count > 0 || sentCount == writeCount && count < len(f.URLs) {
				t.Errorf("after %d of %d writes before the upgrade, %d servers have accepted the push", sentCount, writeCount, count)
			}
			f.finishUpgrade()
		}
	})
}

// The whole old push arrives before each write of an upgrade that is not interrupted.
func TestOldPushDuringTheUpgradeIsConvertedOrFails(t *testing.T) {
	t.Parallel()
	forEachStep(t, 40, func(t *testing.T, step *trigger) {
		f := openFixture(t, "small-0.4")
		MustSucceed(f.withHook(newPauseHook(step, isUpgradeStep, func() { f.sendWrites(f.LatePush...) })).upgrade())
		f.finishUpgrade()
	})
}

// Another repair has overtaken the paused one, which then starts an epoch, clears the stale flag and replaces the format file.
func TestPausedOldRepairDoesNotReturnTheOldFormatToService(t *testing.T) {
	forEachFixture(t, smallFixtures, func(t *testing.T, name string) {
		for sentCount, writeCount := 0, 1; sentCount < writeCount; sentCount++ {
			f := openFixture(t, name)
			writeCount = len(f.LateRepair)
			lateWrites := slices.Clone(f.LateRepair[sentCount:])
			for index, root := range f.Roots {
				lateWrites = append(lateWrites, oldRequest{Server: index, Operation: "replace", Path: "format", Body: MustReturn(os.ReadFile(filepath.Join(root, "format")))},
					oldRequest{Server: index, Operation: "delete", Path: oldformat.SyncFailurePath})
			}
			f.sendWrites(f.LateRepair...)
			MustSucceed(f.upgrade())
			f.sendWrites(slices.Concat(lateWrites, f.LatePush)...)
			if countTrue(f.findLatePush()) > 0 || len(f.GlobFiles(0, oldformat.SyncFailurePath)) == 0 {
				t.Error("the old format is in service again")
			}
			lab := f.openClone("lab")
			ExpectPush(t, lab, bkv.PushSaved, nil)
			if MustSucceed(f.upgrade()); strings.Count(f.readFormats(), `"bkv_format":3`) != len(f.Roots) {
				t.Errorf("the format files are %s, expected version 3", f.readFormats())
			}
			f.expectContent(lab)
		}
	})
}

func (f fixture) readFormats() (text string) {
	for _, root := range f.Roots {
		text += string(MustReturn(os.ReadFile(filepath.Join(root, "format"))))
	}
	return text
}

// The stale flag follows the last check, and precedes the fence.
func TestServerThatLeavesServiceDuringTheUpgradeGetsTheRefsOfItsPeer(t *testing.T) {
	t.Parallel()
	for _, staleIndexes := range [][]int{{0}, {1}, {0, 1}} {
		f := openFixture(t, "small-0.1")
		var once sync.Once
		err := f.withHook(func(next request) error {
			if next.operation == "replace" && next.path == "format" {
				once.Do(func() {
					for _, index := range staleIndexes {
						f.flagAsStale(index)
					}
				})
			}
			return next.send()
		}).upgrade()
		if len(staleIndexes) == 2 {
			if err == nil || !strings.Contains(err.Error(), "--survivor") {
				t.Fatalf("upgrade without a server in service = %v, expected the advice to name a survivor", err)
			}
			f.ReplaceDisk(1, "")
			err = f.upgradeWith(bkv.ConvertOptions{SurvivorURL: f.URLs[0]})
			ExpectRepair(t, f.openOperator(), bkv.RepairOptions{Admit: true}, nil)
		}
		MustSucceed(err)
		f.removeOldFiles()
		f.expectOldContent()
	}
}

func TestPausedUpgradeDoesNotHarmARemoteInUse(t *testing.T) {
	t.Parallel()
	forEachStep(t, 40, func(t *testing.T, step *trigger) {
		f := openFixture(t, "small-0.4")
		lab := f.openClone("lab")
		var saved bkv.Hash
		err := f.withHook(newPauseHook(step, isUpgradeStep, func() {
			if err := f.upgrade(); err != nil {
				MustSucceed(f.upgrade()) // a request in progress can make one run fail
			}
			saved = SaveNewCommit(t, lab, "late/")
		})).upgrade()
		for index := 0; index < len(f.URLs) && !saved.IsZero(); index++ { // A fetch of lab would push a lost head back.
			if head := f.ReadHeads(index)["heads/main"]; head != saved {
				t.Errorf("server %d has main at %.8s, expected %.8s", index, head, saved)
			}
		}
		if strings.Contains(fmt.Sprint(err), repairAdvice) {
			t.Errorf("the paused upgrade ends with %v, although no server needs a repair", err)
		}
		f.removeOldFiles()
		if _, hasFired := step.count(false); !hasFired {
			ExpectPush(t, lab, bkv.PushSaved, nil) // the fixture has an unsaved commit
		}
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		f.expectContent(lab)
	})
}

// Each request of two upgrades has a random delay, and an old push arrives at a random time.
func TestConcurrentUpgradesGiveOneRemote(t *testing.T) {
	forEachFixture(t, faultFixtures, func(t *testing.T, name string) {
		for seed := range uint64(40) {
			synctest.Test(t, func(t *testing.T) {
				f, random := openFixture(t, name), rand.New(rand.NewPCG(seed, 0))
				var mutex sync.Mutex
				sleepRandomly := func(maxMilliseconds int) {
					mutex.Lock()
					delay := time.Duration(random.IntN(maxMilliseconds*1000)) * time.Microsecond
					mutex.Unlock()
					time.Sleep(delay)
				}
				delayed := f.withHook(func(next request) error { sleepRandomly(10); return next.send() })
				var group sync.WaitGroup
				for range 2 {
					group.Go(func() { sleepRandomly(1 + int(seed*seed/2)); _ = delayed.upgrade() })
				}
				group.Go(func() { sleepRandomly(800); f.sendWrites(f.LatePush...) })
				group.Wait()
				f.finishUpgrade()
			})
		}
	})
}

// The loser of a race for the store directory has ended before it could delete its own.
func TestEmptyStoreDirectoryOfARivalDoesNotStopTheUpgrade(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "small-0.4")
	MustSucceed(f.upgradeWith(bkv.ConvertOptions{Prepare: true}))
	MustSucceed(os.Mkdir(filepath.Join(f.Roots[0], "store-0000000000000001"), 0o777))
	f.completeUpgrade()
	f.expectOldContent()
}
