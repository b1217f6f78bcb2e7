package heal_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

var copyBackSeedCount = flag.Int("copy-back-seeds", 12, "the number of random losses of TestCopyBackRestoresWhateverThePairHasLost")

// runKilledCopy runs a copy that is killed at the request of the destination with requestNumber, and reports whether it has succeeded.
func (f *fixture) runKilledCopy(destination *fixture, options bkv.CopyOptions, requestNumber int64) bool {
	ctx, kill := context.WithCancel(f.T.Context())
	defer kill()
	var requestCount atomic.Int64
	hooked := destination.Remote
	for index := range hooked.Servers {
		hooked = hooked.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
			if requestCount.Add(1) >= requestNumber {
				kill()
				return transport.ErrNoConnection
			}
			return send(request)
		})
	}
	_, err := bkv.CopyRemote(ctx, f.URLs, destination.URLs, options, getJointOptions(f.Remote, hooked))
	if ctx.Err() == nil {
		expectError(f.T, "CopyRemote", err, nil)
	}
	return err == nil
}

// Every server loses something that the offsite copy has, and the operator first tries any of the other remedies.
func TestCopyBackRestoresWhateverThePairHasLost(t *testing.T) {
	for seed := range uint64(*copyBackSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runOnRemote(t, 1+random.IntN(2), func(t *testing.T, f *fixture) {
				main, first, second := f.pushFleet()
				offsite, labs := f.newDestination(1), []*lab{main, first, second}
				var backups []string
				for index := range f.Servers {
					backups = append(backups, f.BackUp(index))
				}
				var values [][]byte
				for index := range 1 + random.IntN(5) {
					l := labs[random.IntN(len(labs))]
					if values = append(values, l.getValue(l.save(1))); random.IntN(3) == 0 {
						MustReturn(l.CreateTag(t.Context(), fmt.Sprint("tag", index), "HEAD"))
						MustReturn(l.Push(t.Context(), bkv.PushOptions{Tags: true}))
					}
				}
				f.copyTo(offsite, bkv.CopyOptions{}, bkv.PushSaved, nil)
				operator, value, damage := f.OpenClone(true), values[random.IntN(len(values))], random.IntN(3)
				for index := range f.Servers {
					if path, _ := f.findValue(index, value); damage == 0 {
						f.restore(index, backups[index])
					} else if damage == 1 {
						MustSucceed(os.Remove(path))
					} else {
						f.corruptValue(index, value)
					}
				}
				if random.IntN(2) == 0 {
					operator = newOperator(f.Remote)
				}
				if damage == 0 || random.IntN(2) == 0 {
					_, _ = operator.Repair(t.Context(), bkv.RepairOptions{Admit: damage == 0}) // It fails for what only the copy has.
				}
				acceptsLoss := random.IntN(2) == 0
				if t.Log("damage", damage, "accepted", acceptsLoss); acceptsLoss {
					expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
				}
				requestNumber := 1 + random.Int64N(400)
				for !offsite.runKilledCopy(f, bkv.CopyOptions{Replace: true}, requestNumber) {
					requestNumber += 1 + random.Int64N(requestNumber)
				}
				f.expectHealed()
				for _, status := range MustReturn(operator.GetRemoteStatus(t.Context(), "")) {
					if status.Health != bkv.ServerHealthy || status.MissingCommitCount > 0 {
						t.Errorf("the status is %+v, expected a healthy server", status)
					}
				}
				for name, expected := range offsite.ReadHeads(0) {
					if actual := f.ReadHeads(len(f.Servers) - 1)[name]; actual != expected {
						t.Errorf("%s is %.12s, expected %.12s", name, actual, expected)
					}
				}
				for _, l := range labs {
					l.save(1)
				}
				MustReturn(bkv.CopyRemote(t.Context(), f.URLs, offsite.URLs, bkv.CopyOptions{}, getJointOptions(f.Remote, offsite.Remote)))
				offsite.expectHealed()
			})
		})
	}
}
