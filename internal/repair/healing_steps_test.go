package repair_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/repair"
	"github.com/cuvela/bkv/internal/transport"
)

// runShortestSteps runs repair steps that each stop as early as they can, until no server lacks data and
// the one at index has been scrubbed from its start.
func runShortestSteps(r *Remote, index int) {
	r.T.Helper()
	const maxStepCount = 1000
	ctx, operator := r.T.Context(), r.CloneLazily()
	passCount := 0
	for range maxStepCount {
		session := MustReturn(OpenSession(operator, "origin"))
		hasMore, err := repair.RunStep(ctx, session, nil, time.Nanosecond)
		progress, progressErr := repair.ReadProgress(ctx, session.ListServers()[index], nil)
		session.Close()
		if err := errors.Join(err, progressErr); err != nil {
			r.T.Fatalf("repair step: %v", err)
		}
		if !hasMore && progress.ScrubbedPercent == 100 {
			passCount++
		}
		if passCount == 2 { // the first pass may have begun before the call
			return
		}
	}
	r.T.Fatalf("work remains after %d steps", maxStepCount)
}

func getCommittedBytes(r *Remote, index int) int64 {
	return MustReturn(bkv.GetRemoteStatus(r.T.Context(), r.URLs, r.Options.Remote))[index].CommittedBytes
}

func TestShortestStepsSurviveRandomLosses(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := StartWithSmallPacks(t, 2), rand.New(rand.NewPCG(seed, 5))
			lab := servers.PushHistory("lab")
			var backups [2][]string
			for round := range 3 {
				for index := range backups {
					backups[index] = append(backups[index], servers.BackUp(index))
				}
				for pushIndex := range 3 {
					CommitRandomValues(t, lab, fmt.Sprint("round", round, pushIndex), 1+random.IntN(30), 2000)
					ExpectPush(t, lab, bkv.PushSaved, nil)
				}
				index := random.IntN(2)
				backup := backups[index][random.IntN(round+1)]
				pattern := []string{"packs/*.data", "packs/*.index", "lengths"}[random.IntN(3)]
				switch random.IntN(3) {
				case 0:
					t.Logf("old disk on server %d", index)
					servers.ReplaceDisk(index, backup)
				case 1:
					t.Logf("old %s on server %d", pattern, index)
					servers.RestoreFiles(index, backup, pattern)
				case 2:
					t.Logf("corrupt %s on server %d", pattern, index)
					servers.EditFiles(index, pattern, ZeroMiddle)
				}
				servers.GetHealth(index) // this gives a server with a short pack the stale flag
				runShortestSteps(servers, index)
				servers.ExpectIntact(servers.CloneFrom())
				MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) // only this clone may have evidence of the loss
				servers.ExpectIntact(lab)
			}
		})
	}
}

func TestCorruptHeaderOfAPartIsRepairedAcrossSteps(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "large", 200, 2000)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	part := servers.ListSlices(0)[0]
	servers.EditFiles(0, fmt.Sprintf("packs/%s.index", part.Pack), func(data []byte) []byte {
		data[part.IndexOffset] ^= 1
		return data
	})
	runShortestSteps(servers, 0)
	servers.ExpectIntact(lab)
}

// The append that follows the loss can give the file its committed size again.
func TestPackThatIsLostWhileARepairWritesItIsCopiedAgain(t *testing.T) {
	for _, isStale := range []bool{true, false} {
		t.Run(fmt.Sprint("stale ", isStale), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.CloneFrom(servers.URLs[0])
			for index, valueSize := range []int{2000, 12000, 10} {
				CommitRandomValues(t, lab, fmt.Sprint(index), 1, valueSize)
				ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
			}
			var hasLostPack atomic.Bool
			operator := servers.WithAppendHook(1, func(path string, _ []byte) error {
				if strings.HasSuffix(path, ".data") && !hasLostPack.Load() {
					hasLostPack.Store(os.Remove(filepath.Join(servers.Roots[1], path)) == nil)
				}
				return nil
			}).CloneLazily()
			if isStale {
				servers.ReplaceDisk(1, "")
			}
			ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
			if !hasLostPack.Load() {
				t.Fatal("the repair did not append twice to a pack")
			}
			servers.ExpectIntact(servers.CloneFrom())
		})
	}
}

// The first repair has completed its pass before the loss. The second then accepts the short pack, and
// stops before it has restored the content.
func TestRepairDoesNotReturnAServerThatAnotherHasFoundShort(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	second := servers.WithAppendHook(1, func(path string, _ []byte) error {
		if strings.HasSuffix(path, ".data") {
			return transport.ErrRejected
		}
		return nil
	}).CloneLazily()
	lostPath := servers.GlobFiles(1, fmt.Sprintf("packs/%s.data", servers.ListSlices(1)[0].Pack))[0]
	losePack := sync.OnceFunc(func() {
		MustSucceed(os.Remove(lostPath))
		if _, err := second.Repair(t.Context(), bkv.RepairOptions{Quick: true}); !errors.Is(err, transport.ErrRejected) {
			t.Errorf("the second repair gave %v, expected the injected error", err)
		}
	})
	first := servers.WithAppendHook(1, func(path string, _ []byte) error {
		if strings.HasSuffix(path, ".data") {
			losePack()
		}
		return nil
	}).CloneLazily()

	backup := servers.BackUp(1)
	for index := range 2 {
		CommitRandomValues(t, lab, fmt.Sprint("later", index), 1, 10)
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	servers.ReplaceDisk(1, backup)
	ExpectRepair(t, first, bkv.RepairOptions{Quick: true}, nil)
	servers.ExpectIntact(lab)
}

// A push links to each part of an interrupted push from which it needs an object. Such a part may also
// have later commits, whose values are in parts to which the push does not link.
func TestCommitInAReusedPartIsCopiedWithItsValues(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx := t.Context()
	var refusesUpdates atomic.Bool
	lab := servers.WithAppendHook(0, func(path string, data []byte) error {
		if path == "lengths" && refusesUpdates.Load() && strings.Contains(string(data), "heads/") {
			return transport.ErrRejected
		}
		return nil
	}).CloneFrom(servers.URLs[0])
	var commits []bkv.Hash
	for index := range 60 {
		random := rand.NewChaCha8([32]byte{byte(index)})
		content := make([]byte, 8000)
		MustReturn(random.Read(content))
		MustSucceed(lab.PutBytes(ctx, fmt.Sprint(index), content))
		message := "short"
		if index > 20 { // these fill further parts, so that the part with the first commits is committed
			message = fmt.Sprintf("%x", content)
		}
		commits = append(commits, MustReturn(lab.Commit(ctx, message)))
	}
	refusesUpdates.Store(true)
	if _, err := lab.Push(ctx, bkv.PushOptions{}); !errors.Is(err, transport.ErrRejected) {
		t.Fatalf("push = %v, expected the injected error", err)
	}
	refusesUpdates.Store(false)

	MustSucceed(SwitchTo(ctx, lab, "early", commits[6].String()))
	CommitRandomValues(t, lab, "early", 1, 10)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	servers.RunMaintenanceStep()
	MustSucceed(SwitchTo(ctx, lab, "late", commits[20].String()))
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	servers.RunMaintenanceStep()
	if values := ReadAllValues(t, servers.CloneFrom(servers.URLs[1]), "origin/late"); len(values) != 21 {
		t.Errorf("the second server has %d values, expected 21", len(values))
	}
}

func TestSecondRepairIgnoresPositionsFromBeforeTheFirst(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	servers.ReplaceDisk(0, "")
	ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Quick: true}, nil)
	CommitRandomValues(t, lab, "later", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)

	before := getCommittedBytes(servers, 0)
	named := servers.ListSlices(0)
	MustSucceed(os.Remove(servers.GlobFiles(0, fmt.Sprintf("packs/%s.data", named[len(named)-1].Pack))[0]))
	MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "buckets", "cursors")))
	servers.RunMaintenanceStep()
	servers.ExpectIntact(lab)
	if growth := getCommittedBytes(servers, 0) - before; growth > before/10 {
		t.Errorf("the server has grown by %d of %d bytes, expected only the lost push", growth, before)
	}
}

func TestPartialPushSurvivesCorruptionBeforeTheCheckpoint(t *testing.T) {
	for _, isRepair := range []bool{false, true} {
		t.Run(fmt.Sprint("repair ", isRepair), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			servers.PushHistory("lab")
			operator, author := servers.CloneLazily(), servers.CloneFrom(servers.URLs[0])
			start := MustReturn(os.Stat(servers.GlobFiles(0, "lengths")[0])).Size()
			for index := range 6 {
				CommitRandomValues(t, author, fmt.Sprint("partial", index), 1, 10)
				ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
			}
			if _, err := author.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrPartial) {
				t.Fatalf("maintenance of one server = %v, expected %v", err, bkv.ErrPartial)
			}
			servers.EditFiles(0, "lengths", func(data []byte) []byte {
				clear(data[start:][:900])
				return data
			})
			if isRepair {
				ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			} else {
				MustSucceed(RunMaintenanceStep(t.Context(), operator))
			}
			MustSucceed(author.SetRemoteURLs(t.Context(), "origin", servers.URLs...))
			servers.ExpectIntact(author)
		})
	}
}

func TestLossOnBothServersIsAcceptedByOneCommand(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	operator, author := servers.CloneLazily(), servers.CloneFrom()
	backups := []string{servers.BackUp(0), servers.BackUp(1)}
	for index := range 2 {
		CommitRandomValues(t, author, fmt.Sprint("lost", index), 3, 100)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	for index, backup := range backups {
		servers.RestoreFiles(index, backup, "packs/*")
	}
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	servers.RunMaintenanceStep()
	servers.ExpectIntact(lab)
}

func TestRepairIgnoresCursorsWithImpossibleValues(t *testing.T) {
	type fields = map[string]any
	for _, number := range []int64{math.MaxInt64, math.MinInt64} {
		position := fields{"Position": fields{"Offset": number}}
		cursors := map[string]any{
			"reserved-epoch":              number,
			"replication-000000000000001": fields{"Source": position, "Refs": fields{}},
			"scrub offset":                fields{"Replayed": position},
			"scrub epoch":                 fields{"Replayed": fields{"Position": fields{"Epoch": number}}},
			"scrub restore":               fields{"RestoreEpoch": number},
			"scrub rate":                  fields{"StepBytes": number, "StepTime": time.Now().AddDate(0, 0, -2)},
		}
		for name, cursor := range cursors {
			t.Run(fmt.Sprint(name, " ", number), func(t *testing.T) {
				servers := StartWithSmallPacks(t, 2)
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				lab := servers.CloneFrom()
				for index := range 3 {
					CommitRandomValues(t, lab, fmt.Sprint(index), 1, 3000)
					ExpectPush(t, lab, bkv.PushSaved, nil)
				}
				session := MustReturn(OpenSession(lab, "origin"))
				defer session.Close()
				for _, loaded := range MustReturn(session.LoadServers(ctx, lengthlog.Selection{})) {
					MustSucceed(loaded.Server.WriteCursor(ctx, strings.Fields(name)[0], cursor))
				}
				servers.EditFiles(1, "packs/*.data", ZeroMiddle)
				servers.HalveDataFiles(0)
				if _, err := lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}); err != nil {
					t.Fatalf("maintain: %v", err)
				}
				servers.ExpectIntact(lab)
			})
		}
	}
}
