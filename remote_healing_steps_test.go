package bkv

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

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/repair"
	"github.com/cuvela/bkv/internal/transport"
)

// runShortestSteps runs repair steps that each stop as early as they can, until no server lacks data and
// the one at index has been scrubbed from its start.
func (r *testRemote) runShortestSteps(index int) {
	r.t.Helper()
	const maxStepCount = 1000
	ctx, operator := r.t.Context(), r.cloneLazily()
	passCount := 0
	for range maxStepCount {
		session := mustReturn(operator.openReadOnlySession("origin"))
		hasMore, err := repair.RunStep(ctx, session, repair.Options{Duration: time.Nanosecond})
		progress, progressErr := repair.ReadProgress(ctx, session.ListServers()[index], nil)
		session.Close()
		if err := errors.Join(err, progressErr); err != nil {
			r.t.Fatalf("repair step: %v", err)
		}
		if !hasMore && progress.ScrubbedPercent == 100 {
			passCount++
		}
		if passCount == 2 { // the first pass may have begun before the call
			return
		}
	}
	r.t.Fatalf("work remains after %d steps", maxStepCount)
}

// listSlices returns the slices that the length record of the server at index names, in order.
func (r *testRemote) listSlices(index int) (named []lengthlog.Slice) {
	var replay lengthlog.Replay
	replay.Feed(mustReturn(os.ReadFile(filepath.Join(r.roots[index], "lengths"))))
	for _, record := range replay.Records {
		named = append(named, record.Slices...)
	}
	return named
}

func (r *testRemote) getCommittedBytes(index int) int64 {
	return mustReturn(GetRemoteStatus(r.t.Context(), r.urls, r.options.Remote))[index].CommittedBytes
}

func TestShortestStepsSurviveRandomLosses(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := startRepairRemote(t, 2), rand.New(rand.NewPCG(seed, 5))
			lab := servers.pushHistory("lab")
			var backups [2][]string
			for round := range 3 {
				for index := range backups {
					backups[index] = append(backups[index], servers.backUp(index))
				}
				for pushIndex := range 3 {
					commitRandomValues(t, lab, fmt.Sprint("round", round, pushIndex), 1+random.IntN(30), 2000)
					expectPush(t, lab, PushSaved, nil)
				}
				index := random.IntN(2)
				backup := backups[index][random.IntN(round+1)]
				pattern := []string{"packs/*.data", "packs/*.index", "lengths"}[random.IntN(3)]
				switch random.IntN(3) {
				case 0:
					t.Logf("old disk on server %d", index)
					servers.replaceDisk(index, backup)
				case 1:
					t.Logf("old %s on server %d", pattern, index)
					servers.restoreFiles(index, backup, pattern)
				case 2:
					t.Logf("corrupt %s on server %d", pattern, index)
					servers.editFiles(index, pattern, zeroMiddle)
				}
				servers.getHealth(index) // this gives a server with a short pack the stale flag
				servers.runShortestSteps(index)
				servers.expectIntact(servers.cloneFrom())
				mustReturn(lab.Maintain(t.Context(), "")) // only this clone may have evidence of the loss
				servers.expectIntact(lab)
			}
		})
	}
}

func TestCorruptHeaderOfAPartIsRepairedAcrossSteps(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.cloneFrom()
	commitRandomValues(t, lab, "large", 200, 2000)
	expectPush(t, lab, PushSaved, nil)
	part := servers.listSlices(0)[0]
	servers.editFiles(0, fmt.Sprintf("packs/%s.index", part.Pack), func(data []byte) []byte {
		data[part.IndexOffset] ^= 1
		return data
	})
	servers.runShortestSteps(0)
	servers.expectIntact(lab)
}

// The append that follows the loss can give the file its committed size again.
func TestPackThatIsLostWhileARepairWritesItIsCopiedAgain(t *testing.T) {
	for _, isStale := range []bool{true, false} {
		t.Run(fmt.Sprint("stale ", isStale), func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			lab := servers.cloneFrom(servers.urls[0])
			for index, valueSize := range []int{2000, 12000, 10} {
				commitRandomValues(t, lab, fmt.Sprint(index), 1, valueSize)
				expectPush(t, lab, PushPartial, ErrPartial)
			}
			var hasLostPack atomic.Bool
			operator := servers.withAppendHook(1, func(path string, _ []byte) error {
				if strings.HasSuffix(path, ".data") && !hasLostPack.Load() {
					hasLostPack.Store(os.Remove(filepath.Join(servers.roots[1], path)) == nil)
				}
				return nil
			}).cloneLazily()
			if isStale {
				servers.replaceDisk(1, "")
			}
			expectRepair(t, operator, RepairOptions{Quick: true}, nil)
			if !hasLostPack.Load() {
				t.Fatal("the repair did not append twice to a pack")
			}
			servers.expectIntact(servers.cloneFrom())
		})
	}
}

// The first repair has completed its pass before the loss. The second then accepts the short pack, and
// stops before it has restored the content.
func TestRepairDoesNotReturnAServerThatAnotherHasFoundShort(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	second := servers.withAppendHook(1, func(path string, _ []byte) error {
		if strings.HasSuffix(path, ".data") {
			return transport.ErrRejected
		}
		return nil
	}).cloneLazily()
	lostPath := servers.globFiles(1, fmt.Sprintf("packs/%s.data", servers.listSlices(1)[0].Pack))[0]
	losePack := sync.OnceFunc(func() {
		mustSucceed(os.Remove(lostPath))
		if _, err := second.Repair(t.Context(), RepairOptions{Quick: true}); !errors.Is(err, transport.ErrRejected) {
			t.Errorf("the second repair gave %v, expected the injected error", err)
		}
	})
	first := servers.withAppendHook(1, func(path string, _ []byte) error {
		if strings.HasSuffix(path, ".data") {
			losePack()
		}
		return nil
	}).cloneLazily()

	backup := servers.backUp(1)
	for index := range 2 {
		commitRandomValues(t, lab, fmt.Sprint("later", index), 1, 10)
		expectPush(t, lab, PushSaved, nil)
	}
	servers.replaceDisk(1, backup)
	expectRepair(t, first, RepairOptions{Quick: true}, nil)
	servers.expectIntact(lab)
}

// A push links to each part of an interrupted push from which it needs an object. Such a part may also
// have later commits, whose values are in parts to which the push does not link.
func TestCommitInAReusedPartIsCopiedWithItsValues(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx := t.Context()
	var refusesUpdates atomic.Bool
	lab := servers.withAppendHook(0, func(path string, data []byte) error {
		if path == "lengths" && refusesUpdates.Load() && strings.Contains(string(data), "heads/") {
			return transport.ErrRejected
		}
		return nil
	}).cloneFrom(servers.urls[0])
	var commits []Hash
	for index := range 60 {
		random := rand.NewChaCha8([32]byte{byte(index)})
		content := make([]byte, 8000)
		mustReturn(random.Read(content))
		mustSucceed(lab.PutBytes(ctx, fmt.Sprint(index), content))
		message := "short"
		if index > 20 { // these fill further parts, so that the part with the first commits is committed
			message = fmt.Sprintf("%x", content)
		}
		commits = append(commits, mustReturn(lab.Commit(ctx, message)))
	}
	refusesUpdates.Store(true)
	if _, err := lab.Push(ctx, PushOptions{}); !errors.Is(err, transport.ErrRejected) {
		t.Fatalf("push = %v, expected the injected error", err)
	}
	refusesUpdates.Store(false)

	mustSucceed(switchTo(ctx, lab, "early", commits[6].String()))
	commitRandomValues(t, lab, "early", 1, 10)
	expectPush(t, lab, PushPartial, ErrPartial)
	servers.runMaintenanceStep()
	mustSucceed(switchTo(ctx, lab, "late", commits[20].String()))
	expectPush(t, lab, PushPartial, ErrPartial)
	servers.runMaintenanceStep()
	if values := readAllValues(t, servers.cloneFrom(servers.urls[1]), "origin/late"); len(values) != 21 {
		t.Errorf("the second server has %d values, expected 21", len(values))
	}
}

func TestSecondRepairIgnoresPositionsFromBeforeTheFirst(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	servers.replaceDisk(0, "")
	expectRepair(t, servers.cloneLazily(), RepairOptions{Quick: true}, nil)
	commitRandomValues(t, lab, "later", 1, 10)
	expectPush(t, lab, PushSaved, nil)

	before := servers.getCommittedBytes(0)
	named := servers.listSlices(0)
	mustSucceed(os.Remove(servers.globFiles(0, fmt.Sprintf("packs/%s.data", named[len(named)-1].Pack))[0]))
	mustSucceed(os.RemoveAll(filepath.Join(servers.roots[0], "buckets", "cursors")))
	servers.runMaintenanceStep()
	servers.expectIntact(lab)
	if growth := servers.getCommittedBytes(0) - before; growth > before/10 {
		t.Errorf("the server has grown by %d of %d bytes, expected only the lost push", growth, before)
	}
}

func TestPartialPushSurvivesCorruptionBeforeTheCheckpoint(t *testing.T) {
	for _, isRepair := range []bool{false, true} {
		t.Run(fmt.Sprint("repair ", isRepair), func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			servers.pushHistory("lab")
			operator, author := servers.cloneLazily(), servers.cloneFrom(servers.urls[0])
			start := mustReturn(os.Stat(servers.globFiles(0, "lengths")[0])).Size()
			for index := range 6 {
				commitRandomValues(t, author, fmt.Sprint("partial", index), 1, 10)
				expectPush(t, author, PushPartial, ErrPartial)
			}
			mustReturn(author.Maintain(t.Context(), ""))
			servers.editFiles(0, "lengths", func(data []byte) []byte {
				clear(data[start:][:900])
				return data
			})
			if isRepair {
				expectRepair(t, operator, RepairOptions{}, nil)
			} else {
				mustSucceed(operator.MaintainStep(t.Context(), ""))
			}
			mustSucceed(author.SetRemoteURLs(t.Context(), "origin", servers.urls...))
			servers.expectIntact(author)
		})
	}
}

func TestLossOnBothServersIsAcceptedByOneCommand(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	operator, author := servers.cloneLazily(), servers.cloneFrom()
	backups := []string{servers.backUp(0), servers.backUp(1)}
	for index := range 2 {
		commitRandomValues(t, author, fmt.Sprint("lost", index), 3, 100)
		expectPush(t, author, PushSaved, nil)
	}
	for index, backup := range backups {
		servers.restoreFiles(index, backup, "packs/*")
	}
	expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
	expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)
	servers.runMaintenanceStep()
	servers.expectIntact(lab)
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
				servers := startRepairRemote(t, 2)
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				lab := servers.cloneFrom()
				for index := range 3 {
					commitRandomValues(t, lab, fmt.Sprint(index), 1, 3000)
					expectPush(t, lab, PushSaved, nil)
				}
				session := mustReturn(lab.openReadOnlySession("origin"))
				defer session.Close()
				for _, loaded := range mustReturn(session.LoadServers(ctx, lengthlog.Selection{})) {
					mustSucceed(loaded.Server.WriteCursor(ctx, strings.Fields(name)[0], cursor))
				}
				servers.editFiles(1, "packs/*.data", zeroMiddle)
				servers.halveDataFiles(0)
				if _, err := lab.Maintain(ctx, ""); err != nil {
					t.Fatalf("maintain: %v", err)
				}
				servers.expectIntact(lab)
			})
		}
	}
}
