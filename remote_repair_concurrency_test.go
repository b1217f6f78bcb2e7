package bkv

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// openInterrupting returns a lazy clone whose transfers call interrupt once, after byteCount bytes.
func (r *testRemote) openInterrupting(byteCount int64, interrupt func()) *Repository {
	var isArmed atomic.Bool
	interrupting := *r
	interrupting.options.Remote.OnProgress = func(transferredBytes, _ int64) {
		if transferredBytes > byteCount && isArmed.CompareAndSwap(true, false) {
			interrupt()
		}
	}
	defer isArmed.Store(true)
	return interrupting.cloneLazily()
}

func TestInterruptedRepairContinues(t *testing.T) {
	for name, pushCount := range map[string]int{"one push": 1, "many pushes": 20} {
		t.Run(name, func(t *testing.T) {
			const totalBytes = 1_200_000
			servers := startRepairRemote(t, 2)
			lab := servers.cloneFrom()
			for index := range pushCount {
				commitRandomValues(t, lab, fmt.Sprint(index), totalBytes/2000/pushCount, 2000)
				expectPush(t, lab, PushSaved, nil)
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			operator := servers.openInterrupting(totalBytes*3/4, cancel)
			servers.replaceDisk(1, "")
			if _, err := operator.Repair(ctx, RepairOptions{}); !errors.Is(err, context.Canceled) {
				t.Fatalf("repair = %v, expected the interruption", err)
			}
			if _, err := ListRemote(t.Context(), servers.urls[1:], servers.options.Remote); !errors.Is(err, ErrCorrupt) {
				t.Errorf("listing the unfinished server gave %v, expected ErrCorrupt", err)
			}
			result := expectRepair(t, servers.cloneLazily(), RepairOptions{}, nil)
			if epoch := mustReturn(lab.GetRemoteStatus(t.Context(), ""))[1].Epoch; result.DataBytes > totalBytes*6/10 || epoch != 2 {
				t.Errorf("the second run sent %d bytes in epoch %d, expected about a quarter of %d in epoch 2", result.DataBytes, epoch, totalBytes)
			}
			servers.expectIntact(lab)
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
		"source before its last batch": {1, 20 << 10, ErrCorrupt},
		// The repair reads ahead of its writes, so it completes the target and then restores the source.
		"source after its last batch": {1, 60 << 10, nil},
	} {
		t.Run(name, func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			lab := servers.pushHistory("lab")
			operator := servers.openInterrupting(test.lossOffset, func() {
				// A rename is atomic, as the loss of a disk is.
				for _, name := range []string{"format", "lengths", "packs"} {
					path := filepath.Join(servers.roots[test.lostIndex], name)
					mustSucceed(os.Rename(path, filepath.Join(t.TempDir(), name)))
				}
			})
			servers.replaceDisk(0, "")
			if expectRepair(t, operator, RepairOptions{}, test.expectedErr); test.expectedErr != nil {
				if _, err := ListRemote(t.Context(), servers.urls, servers.options.Remote); !errors.Is(err, ErrCorrupt) {
					t.Errorf("listing gave %v, expected ErrCorrupt", err)
				}
				expectRepair(t, lab, RepairOptions{}, nil)
			}
			servers.expectIntact(lab)
		})
	}
}

func TestConcurrentRepairsBesidePushes(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	operators := []*Repository{lab, servers.cloneLazily(), servers.cloneLazily()}
	servers.replaceDisk(0, "")
	var repairs sync.WaitGroup
	for _, operator := range operators {
		repairs.Go(func() {
			if result, err := operator.Repair(t.Context(), RepairOptions{}); err != nil {
				t.Errorf("repair = %v with problems %v", err, result.Problems)
			}
		})
	}
	for index := range 10 {
		commitRandomValues(t, lab, fmt.Sprint("during", index), 2, 100)
		if _, err := lab.Push(t.Context(), PushOptions{}); err != nil && !errors.Is(err, ErrPartial) {
			t.Errorf("push: %v", err)
		}
	}
	repairs.Wait()
	expectRepair(t, lab, RepairOptions{Quick: true}, nil)
	servers.expectIntact(lab)
}

type interceptedTransport struct {
	transport.Transport
	beforeAppend func(path string, data []byte) error
}

func (i interceptedTransport) Append(ctx context.Context, path string, data []byte) error {
	if err := i.beforeAppend(path, data); err != nil {
		return err
	}
	return i.Transport.Append(ctx, path, data)
}

// withAppendHook returns a copy of r whose clones call hook before each append to the server at index. If
// hook returns an error, the append is not sent.
func (r *testRemote) withAppendHook(index int, hook func(path string, data []byte) error) *testRemote {
	return r.withTransport(index, func(server transport.Transport) transport.Transport {
		return interceptedTransport{server, hook}
	})
}

// withTransport returns a copy of r whose clones reach the server at index through the result of wrap.
func (r *testRemote) withTransport(index int, wrap func(transport.Transport) transport.Transport) *testRemote {
	wrapped := *r
	wrapped.options.Remote.adjustEnvironment = func(environment *remote.Environment) {
		r.options.Remote.adjustEnvironment(environment)
		dial := environment.Dial
		environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
			opened, err := dial(url, onReceive)
			if err == nil && url == r.urls[index] {
				opened = wrap(opened)
			}
			return opened, err
		}
	}
	return &wrapped
}

func TestPushThatSpansALossAndItsRepairIsNotSaved(t *testing.T) {
	servers := startRepairRemote(t, 2)
	operator := servers.pushHistory("lab")
	loseAndRepair := sync.OnceFunc(func() {
		servers.replaceDisk(0, "")
		if _, err := operator.Repair(t.Context(), RepairOptions{Quick: true}); err != nil {
			t.Errorf("repair: %v", err)
		}
	})
	lab := servers.withAppendHook(1, func(path string, data []byte) error {
		if path == "lengths" && len(data) > 100 { // longer than a barrier
			loseAndRepair()
		}
		return nil
	}).cloneFrom()
	commitRandomValues(t, lab, "spanning", 1, 10)
	expectPush(t, lab, PushPartial, ErrPartial)
	expectPush(t, lab, PushSaved, nil)
	servers.expectIntact(lab)
}
