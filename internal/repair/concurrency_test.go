package repair_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// openInterrupting returns a lazy clone whose transfers call interrupt once, after byteCount bytes.
func openInterrupting(r *Remote, byteCount int64, interrupt func()) *bkv.Repository {
	var isArmed atomic.Bool
	interrupting := *r
	interrupting.Options.Remote.OnProgress = func(transferredBytes, _ int64) {
		if transferredBytes > byteCount && isArmed.CompareAndSwap(true, false) {
			interrupt()
		}
	}
	r.T.Cleanup(func() {
		if isArmed.Load() {
			r.T.Errorf("the transfers never exceeded %d bytes, so nothing was interrupted", byteCount)
		}
	})
	defer isArmed.Store(true)
	return interrupting.CloneLazily()
}

func TestInterruptedRepairContinues(t *testing.T) {
	for name, pushCount := range map[string]int{"one push": 1, "many pushes": 20} {
		t.Run(name, func(t *testing.T) {
			const totalBytes = 1_200_000
			servers := StartWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			for index := range pushCount {
				CommitRandomValues(t, lab, fmt.Sprint(index), totalBytes/2000/pushCount, 2000)
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			operator := openInterrupting(servers, totalBytes*3/4, cancel)
			servers.ReplaceDisk(1, "")
			if _, err := operator.Repair(ctx, bkv.RepairOptions{}); !errors.Is(err, context.Canceled) {
				t.Fatalf("repair = %v, expected the interruption", err)
			}
			if _, err := bkv.ListRemote(t.Context(), servers.URLs[1:], servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("listing the unfinished server gave %v, expected ErrCorrupt", err)
			}
			result := ExpectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
			if epoch := MustReturn(lab.GetRemoteStatus(t.Context(), ""))[1].Epoch; result.DataBytes > totalBytes*6/10 || epoch != 2 {
				t.Errorf("the second run sent %d bytes in epoch %d, expected about a quarter of %d in epoch 2", result.DataBytes, epoch, totalBytes)
			}
			servers.ExpectIntact(lab)
		})
	}
}

func TestSecondLossDuringRepair(t *testing.T) {
	for name, test := range map[string]struct {
		lostIndex   int
		lossOffset  int64
		expectedErr error
	}{
		"target":                       {0, 60 << 10, nil},
		"source before its last batch": {1, 20 << 10, bkv.ErrCorrupt},
		// The repair reads ahead of its writes, so it completes the target and then restores the source. The last batch
		// starts at about 115 KiB, and its read overlaps the writes before that.
		"source after its last batch": {1, 160 << 10, nil},
	} {
		t.Run(name, func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.PushHistory("lab")
			operator := openInterrupting(servers, test.lossOffset, func() {
				// A rename is atomic, as the loss of a disk is.
				for _, name := range []string{"format", "lengths", "packs"} {
					path := filepath.Join(servers.Roots[test.lostIndex], name)
					MustSucceed(os.Rename(path, filepath.Join(t.TempDir(), name)))
				}
			})
			servers.ReplaceDisk(0, "")
			if ExpectRepair(t, operator, bkv.RepairOptions{}, test.expectedErr); test.expectedErr != nil {
				if _, err := bkv.ListRemote(t.Context(), servers.URLs, servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
					t.Errorf("listing gave %v, expected ErrCorrupt", err)
				}
				ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			}
			servers.ExpectIntact(lab)
		})
	}
}

func TestConcurrentRepairsBesidePushes(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	operators := []*bkv.Repository{lab, servers.CloneLazily(), servers.CloneLazily()}
	servers.ReplaceDisk(0, "")
	var repairs sync.WaitGroup
	for _, operator := range operators {
		repairs.Go(func() {
			if result, err := operator.Repair(t.Context(), bkv.RepairOptions{}); err != nil {
				t.Errorf("repair = %v with problems %v", err, result.Problems)
			}
		})
	}
	for index := range 10 {
		CommitRandomValues(t, lab, fmt.Sprint("during", index), 2, 100)
		if _, err := lab.Push(t.Context(), bkv.PushOptions{}); err != nil && !errors.Is(err, bkv.ErrPartial) {
			t.Errorf("push: %v", err)
		}
	}
	repairs.Wait()
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	servers.ExpectIntact(lab)
}

func TestPushThatSpansALossAndItsRepairIsNotSaved(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	operator := servers.PushHistory("lab")
	loseAndRepair := sync.OnceFunc(func() {
		servers.ReplaceDisk(0, "")
		if _, err := operator.Repair(t.Context(), bkv.RepairOptions{Quick: true}); err != nil {
			t.Errorf("repair: %v", err)
		}
	})
	lab := servers.WithAppendHook(1, func(path string, data []byte) error {
		if path == "lengths" && len(data) > 100 { // longer than a barrier
			loseAndRepair()
		}
		return nil
	}).CloneFrom()
	CommitRandomValues(t, lab, "spanning", 1, 10)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.ExpectIntact(lab)
}
