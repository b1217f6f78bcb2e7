package heal_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

var splitSeedCount = flag.Int("split-seeds", 12, "the number of random histories of TestCopyGivesTheHeadOfTheSourceOrARefusal")

// splitHistory has two labs that write main, and a date after each of their pushes.
type splitHistory struct {
	*fixture
	destination *fixture
	labs        [2]*lab
	dates       []time.Time
}

func newSplitHistory(f *fixture) *splitHistory {
	h := &splitHistory{fixture: f, destination: f.newDestination(1)}
	h.labs[0] = f.newLab("main")
	h.sync(0)
	h.labs[1] = f.newLab("main")
	return h
}

func (h *splitHistory) addDate() {
	h.dates = append(h.dates, time.Now().Add(time.Hour/2))
	time.Sleep(time.Hour)
}

// runWithout calls run while the server at downIndex, unless that is negative, is down.
func (h *splitHistory) runWithout(downIndex int, run func()) {
	if downIndex >= 0 {
		h.Servers[downIndex].IsDown.Store(true)
		defer h.Servers[downIndex].IsDown.Store(false)
	}
	run()
}

func (h *splitHistory) sync(labIndex int) { h.syncWithout(labIndex, -1) }

func (h *splitHistory) syncWithout(labIndex, downIndex int) {
	h.labs[labIndex].commit(1, 10)
	h.runWithout(downIndex, func() {
		if _, err := h.labs[labIndex].Sync(h.T.Context(), bkv.SyncOptions{}); err != nil && (downIndex < 0 || !errors.Is(err, bkv.ErrPartial)) {
			h.T.Fatalf("Sync = %v", err)
		}
	})
	h.addDate()
}

func (h *splitHistory) copyWithout(downIndex int) {
	h.runWithout(downIndex, func() {
		_, err := bkv.CopyRemote(h.T.Context(), h.URLs, h.destination.URLs, bkv.CopyOptions{}, getJointOptions(h.Remote, h.destination.Remote))
		if err != nil && !errors.Is(err, bkv.ErrPartial) && !errors.Is(err, bkv.ErrRefused) {
			h.T.Fatalf("CopyRemote = %v", err)
		}
	})
}

// compareDates checks that the copy gives the source's head or a refusal, and returns the indexes of the dates that it refuses.
func (h *splitHistory) compareDates() (refused []int) {
	for index, date := range h.dates {
		expected, sourceErr := h.resolveDate("main", date)
		if head, err := h.destination.resolveDate("main", date); errors.Is(err, bkv.ErrInvalid) {
			refused = append(refused, index)
		} else if err != nil || sourceErr != nil || head != expected {
			h.T.Errorf("at date %d the copy has %.12s (%v), and the source %.12s (%v)", index, head, err, expected, sourceErr)
		}
	}
	return refused
}

func TestCopyRefusesOnlyTheDatesAroundASplit(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		h := newSplitHistory(f)
		h.sync(0)
		h.syncWithout(0, 0) // The second server has every move of this outage.
		h.sync(0)
		MustReturn(h.labs[1].Pull(t.Context(), bkv.PullOptions{}))
		h.syncWithout(0, 1)
		h.syncWithout(1, 0)
		h.sync(0)
		h.sync(1)
		h.sendHeartbeat()
		h.copyWithout(-1)
		if refused := fmt.Sprint(h.compareDates()); refused != "[3 4 5]" {
			t.Errorf("the copy refuses the dates %s, expected [3 4 5]", refused)
		}
	})
}

func TestCopyGivesTheHeadOfTheSourceOrARefusal(t *testing.T) {
	for seed := range uint64(*splitSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runOnRemote(t, 2, func(_ *testing.T, f *fixture) {
				h, random := newSplitHistory(f), rand.New(rand.NewPCG(seed, 0))
				for range 10 {
					if h.syncWithout(random.IntN(2), random.IntN(3)-1); random.IntN(4) == 0 {
						h.copyWithout(random.IntN(3) - 1)
					}
				}
				h.sync(0)
				h.copyWithout(-1)
				h.compareDates()
			})
		})
	}
}
