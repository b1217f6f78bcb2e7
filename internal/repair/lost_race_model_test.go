package repair_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

var lostRaceSeedCount = flag.Uint64("lost-race-seeds", 20, "the number of seeds of TestRepairOfGeneratedRacesKeepsSavedHeads")

// savedPush is a push of key to main that has exited 0, with the range of its entries on each server.
type savedPush struct {
	lab          *bkv.Repository
	key          string
	commit       bkv.Hash
	starts, ends []int64
	hasWonRace   bool
}

// raceHistory is a sequence of real pushes to main, of which some have raced.
type raceHistory struct {
	*Remote
	t           *testing.T
	saved       []savedPush
	refusedKeys []string
}

func (h *raceHistory) readOffsets() (offsets []int64) {
	for index := range h.URLs {
		_, summary := h.ReplayRecord(index)
		offsets = append(offsets, summary.Position.Offset)
	}
	return offsets
}

func (h *raceHistory) savePush(hasWonRace bool) {
	next := savedPush{lab: h.CloneFrom(), key: fmt.Sprint("saved", len(h.saved)), hasWonRace: hasWonRace}
	next.commit, next.starts = CommitKey(h.t, next.lab, next.key, "value"), h.readOffsets()
	ExpectPush(h.t, next.lab, bkv.PushSaved, nil)
	next.ends = h.readOffsets()
	h.saved = append(h.saved, next)
}

// runRace saves winnerCount pushes just before the entry of another one, which is a plain push unless extraKind is set.
func (h *raceHistory) runRace(winnerCount int, extraKind string) {
	ctx, key := h.t.Context(), fmt.Sprint("refused", len(h.refusedKeys))
	var race sync.Once
	loser := h.WithAppendHook(0, func(path string, data []byte) error {
		if isEntryOfKind(path, data, lengthlog.KindCommit) {
			race.Do(func() {
				for index := range winnerCount {
					h.savePush(index == 0)
				}
			})
		}
		return nil
	}).CloneFrom()
	CommitKey(h.t, loser, key, "value")
	options := bkv.PushOptions{Branches: []string{"main", key}}
	switch extraKind {
	case "tag":
		MustReturn(loser.CreateTag(ctx, key, "HEAD"))
	case "branch":
		MustReturn(loser.CreateBranch(ctx, key, "HEAD"))
	case "conflict":
		CommitKey(h.t, loser, fmt.Sprint("saved", len(h.saved)), "other value")
		if _, err := loser.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrConflict) {
			h.t.Fatalf("sync = %v, expected ErrConflict", err)
		}
		h.refusedKeys = append(h.refusedKeys, key)
		return
	default:
		options.Branches = nil
	}
	if result, err := loser.Push(ctx, options); result.Status != bkv.PushRefused {
		h.t.Fatalf("push = %s, %v, expected %s", result.Status, err, bkv.PushRefused)
	}
	h.refusedKeys = append(h.refusedKeys, key)
}

// checkMain requires that main has the key of each of expected, and no refused key, on each server.
func (h *raceHistory) checkMain(stage string, expected []savedPush) {
	for index, url := range h.URLs {
		values := ReadAllValues(h.t, h.CloneFrom(url), "main")
		if slices.ContainsFunc(h.refusedKeys, func(key string) bool { return values[key] != "" }) {
			h.t.Errorf("%s: main has a refused commit on server %d", stage, index)
		}
		if slices.ContainsFunc(expected, func(push savedPush) bool { return values[push.key] == "" }) {
			h.t.Errorf("%s: main lacks a saved commit on server %d", stage, index)
		}
	}
}

// Every server loses the entries of up to three saved pushes, of which one has won a race.
func TestRepairOfGeneratedRacesKeepsSavedHeads(t *testing.T) {
	for seed := range *lostRaceSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			ctx, random := t.Context(), rand.New(rand.NewPCG(seed, 0))
			h := &raceHistory{Remote: StartLocal(t, 1+random.IntN(2)), t: t}
			h.Options.Remote.AllowPartial = false
			h.savePush(false)
			for step, stepCount := 0, 1+random.IntN(5); step < stepCount || len(h.refusedKeys) == 0; step++ {
				switch random.IntN(7) {
				case 0, 1, 2:
					h.runRace(1+random.IntN(2), []string{"", "conflict", "tag", "branch"}[random.IntN(4)])
				case 3, 4:
					h.savePush(false)
				case 5:
					MustReturn(h.saved[0].lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
				case 6:
					h.EditFiles(0, "format", func([]byte) []byte { return nil })
					ExpectRepair(t, h.saved[0].lab, bkv.RepairOptions{}, nil)
				}
			}
			order := random.Perm(len(h.saved))
			winnerIndex := order[slices.IndexFunc(order, func(index int) bool { return h.saved[index].hasWonRace })]
			lostIndexes := []int{winnerIndex}
			for range random.IntN(3) {
				lostIndexes = append(lostIndexes, 1+random.IntN(len(h.saved)-1))
			}
			ends := h.readOffsets()
			other := h.CloneFrom() // its entries quote positions behind every gap
			MustSucceed(SwitchTo(ctx, other, "other", h.saved[0].commit.String()))
			SaveNewCommit(t, other, "first")
			SaveNewCommit(t, other, "second")
			deletesBuckets, corruptsWinner, zeroesRandomRange := random.IntN(2) == 0, random.IntN(4) == 0, random.IntN(2) == 0
			winner := h.saved[winnerIndex]
			for serverIndex, root := range h.Roots {
				if corruptsWinner {
					corruptObject(h.Remote, MustReturn(object.ReadCommit(ctx, GetStore(winner.lab), winner.commit)).Tree, serverIndex)
				}
				h.EditFiles(serverIndex, "lengths", func(data []byte) []byte {
					for _, index := range lostIndexes {
						clear(data[h.saved[index].starts[serverIndex]:h.saved[index].ends[serverIndex]])
					}
					if zeroesRandomRange { // it can cut an entry from its receipt
						start := h.saved[0].ends[serverIndex] + random.Int64N(ends[serverIndex]-h.saved[0].ends[serverIndex])
						clear(data[start:min(start+random.Int64N(512), ends[serverIndex])])
					}
					return data
				})
				if deletesBuckets {
					MustSucceed(os.RemoveAll(filepath.Join(root, "buckets")))
				}
			}

			if _, err := createEmptyClone(h.Remote).Repair(ctx, bkv.RepairOptions{}); err != nil {
				ExpectRepair(t, h.saved[len(h.saved)-1].lab, bkv.RepairOptions{}, nil)
			}
			recordedCount := len(h.saved)
			for slices.Contains(lostIndexes, recordedCount-1) {
				recordedCount--
			}
			if zeroesRandomRange {
				recordedCount = 1
			}
			h.checkMain("after the repair", h.saved[:recordedCount])
			for _, push := range h.saved {
				MustReturn(push.lab.Fetch(ctx, bkv.FetchOptions{}))
			}
			h.checkMain("after the fetches", h.saved)
		})
	}
}
