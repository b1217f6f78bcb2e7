package catchup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// pushInTurn lets refCount refs push one after the other, moveCount times. mergeShare of the pushes also link to the head of a random ref.
func (f *fixture) pushInTurn(random *rand.Rand, refCount, moveCount int, mergeShare float64) map[string][]testPush {
	pushes := map[string][]testPush{}
	getHead := func(index int) []testPush {
		chain := pushes[fmt.Sprint("heads/lab", index)]
		return slices.Clone(chain[max(len(chain)-1, 0):])
	}
	for index := range refCount * moveCount {
		name, parents := fmt.Sprint("heads/lab", index%refCount), getHead(index%refCount)
		if other := random.IntN(refCount); other != index%refCount && random.Float64() < mergeShare {
			parents = append(parents, getHead(other)...)
		}
		pushes[name] = append(pushes[name], f.pushChain(name, 1, parents...)...)
	}
	return pushes
}

func TestInterleavedSmallPushesShareFilesAndEntries(t *testing.T) {
	const refCount, moveCount = 16, 24
	for name, sizes := range map[string]struct{ windowMoveCount, windowWeight int }{
		"the weight limits a window": {refCount * moveCount, 2 * moveCount},
		"the memory limits a window": {4 * refCount, refCount * moveCount},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			pushes := f.pushInTurn(rand.New(rand.NewPCG(1, 1)), refCount, moveCount, 0)
			var fileCount, entryCount atomic.Int64
			f.Servers[1].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
				reply, err := apply(request)
				if err == nil && request.Operation == replicatest.OperationReplace && strings.Contains(request.Path, "/packs/") {
					fileCount.Add(1)
				} else if request.Operation == transport.OperationAppend && strings.Contains(request.Path, "/feeds/") {
					entryCount.Add(1)
				}
				return reply, err
			})
			c := f.newCopier()
			c.WindowSize, c.WindowDuration = sizes.windowMoveCount, time.Hour
			c.AfterWindow = func(context.Context, int64) { c.windowBytes = int64(sizes.windowWeight) * (moveWeight + 2000) }
			MustSucceed(t, f.catchUp(c, slices.Collect(maps.Keys(pushes))...))
			if maxCount := int64(2 * refCount); fileCount.Load() > maxCount || entryCount.Load() > maxCount {
				t.Errorf("%d files and %d entries were written, expected at most %d of each", fileCount.Load(), entryCount.Load(), maxCount)
			}
			for name, chain := range pushes {
				f.expectMoves(name, chain...)
			}
		})
	}
}

func TestReadAheadCopiesEachSliceOnceAndAppendsOnlyCompleteMoves(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 2))
			pushes := f.pushInTurn(random, 5, 12, []float64{0.1, 0.9}[seed%2])
			c, windowWeight := f.newCopier(), int64(1+random.IntN(30))*moveWeight
			c.WindowSize, c.WindowDuration = 1+random.IntN(40), time.Hour
			c.AfterWindow = func(context.Context, int64) {
				c.windowBytes = windowWeight
				for name, chain := range pushes {
					f.expectMoves(name, chain[:c.target.GetCachedRecord(commitlog.GetRefID(name)).GetMove().Sequence]...)
				}
			}
			MustSucceed(t, f.catchUp(c, slices.Collect(maps.Keys(pushes))...))
			expectCopiedBytes(t, c, slices.Concat(slices.Collect(maps.Values(pushes))...)...)
			for name, chain := range pushes {
				f.expectMoves(name, chain...)
			}
		})
	}
}
