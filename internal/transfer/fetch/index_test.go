package fetch_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transfer/indexer"
	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// expectIndexed checks that the index of each server alone has every object of every head.
func (f *fleet) expectIndexed() {
	f.t.Helper()
	var hashes []object.Hash
	for commit := range f.links {
		var mutex sync.Mutex
		hashes = append(hashes, commit)
		MustSucceed(f.t, objectwalk.WalkCommit(f.t.Context(), &f.objects, commit, func(hash object.Hash, _ object.Kind) error {
			mutex.Lock()
			defer mutex.Unlock()
			hashes = append(hashes, hash)
			return nil
		}))
	}
	for _, m := range f.session.Members {
		index := mustReturn(catalog.OpenIndex(f.t.Context(), m, true))
		locations, err := index.Lookup(f.t.Context(), index.GetCursor(), hashes)
		absent := slices.IndexFunc(locations, func(found []objectindex.Location) bool { return len(found) == 0 })
		if lag := mustReturn(indexer.GetLag(f.t.Context(), m)); err != nil || absent >= 0 || lag != 0 {
			f.t.Fatalf("the index of %s lacks object %d of %d, and lags by %d bytes: %v", m.URL, absent, len(hashes), lag, err)
		}
	}
}

func (f *fleet) listHeads() []object.Hash {
	return slices.SortedFunc(maps.Values(f.heads), object.Hash.Compare)
}

func TestIndexIsRebuiltInBoundedStepsWhileLookupsStayComplete(t *testing.T) {
	t.Parallel()
	f, random := newFleet(t, 1), rand.New(rand.NewPCG(7, 0))
	f.pushRandomly(random, 200)
	f.updateIndexes(indexer.Options{})
	f.expectIndexed()
	MustSucceed(t, os.RemoveAll(f.Servers[0].GetPath(replica.BucketDirectory)))
	stepCount := 0
	for hasMore := true; hasMore; stepCount++ {
		if stepCount < 3 {
			f.pushRandomly(random, 2)
		}
		_, hasMore = f.updateIndexes(indexer.Options{Duration: 1})
		MustSucceed(t, f.newClone(true).downloadClosure(f.listHeads()...))
	}
	if f.expectIndexed(); stepCount < 4 {
		t.Errorf("the rebuild has taken %d steps, expected several", stepCount)
	}
}

func TestDamagedIndexFilesCostOnlyTime(t *testing.T) {
	t.Parallel()
	f, random := newFleet(t, 1), rand.New(rand.NewPCG(8, 0))
	for range 6 {
		f.pushRandomly(random, 5)
		f.updateIndexes(indexer.Options{})
	}
	c := f.newClone(true)
	c.mustFetch("*")
	for range 24 {
		paths := mustReturn(filepath.Glob(f.Servers[0].GetPath(objectindex.Directory + "/*")))
		paths = append(paths, slices.Repeat([]string{f.Servers[0].GetPath(catalog.Path)}, 2)...)
		for range 1 + random.IntN(2) {
			path := paths[random.IntN(len(paths))]
			if info, err := os.Stat(path); err != nil || info.Size() == 0 {
				continue
			} else if kind := random.IntN(4); kind == 0 {
				MustSucceed(t, os.Remove(path))
			} else if kind == 1 {
				MustSucceed(t, os.Truncate(path, random.Int64N(info.Size())))
			} else {
				flipByte(t, path, random.Int64N(info.Size()))
			}
		}
		MustSucceed(t, c.downloadClosure(f.listHeads()...))
		f.pushValues("heads/lab0", 2, 100)
		f.updateIndexes(indexer.Options{})
		MustSucceed(t, c.downloadClosure(f.listHeads()...))
		f.updateIndexes(indexer.Options{Verifies: true})
		f.expectIndexed()
	}
}

func TestMaintainersMayOverlapAndBeKilled(t *testing.T) {
	t.Parallel()
	f, random := newFleet(t, 1), rand.New(rand.NewPCG(9, 0))
	for round := range int64(24) {
		f.pushRandomly(random, 4)
		ctx, cancel := context.WithCancel(t.Context())
		var writeCount atomic.Int64
		f.Servers[0].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
			if len(request.Data) > 0 && writeCount.Add(1) == 1+round%8 {
				if cancel(); request.Operation == transport.OperationAppend && round >= 8 {
					request.Data = request.Data[:len(request.Data)/2]
				}
			}
			return apply(request)
		})
		var group sync.WaitGroup
		for range 1 + round%3 {
			group.Go(func() {
				s := f.session.Fork()
				if _, err := indexer.Update(ctx, s, s.Members[0], indexer.Options{}); err != nil && ctx.Err() == nil {
					t.Errorf("round %d: %v", round, err)
				}
			})
		}
		group.Wait()
		cancel()
		f.restartServers()
		MustSucceed(t, f.newClone(true).downloadClosure(f.heads["heads/lab1"]))
	}
	f.updateIndexes(indexer.Options{})
	f.expectIndexed()
}

func TestMoveWithoutANoteIsFoundThroughItsHeadAndIndexedByAListing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.pushValues(mainName, 2, 100)
	f.updateIndexes(indexer.Options{})
	feedPath := filepath.Join(f.Servers[0].Root, f.session.Members[0].Files.GetFeedPath(commitlog.GetRefID(mainName).GetFeed()))
	size := mustReturn(os.Stat(feedPath)).Size()
	head, c := f.pushValues(mainName, 2, 100), f.newClone(true)
	MustSucceed(t, os.Truncate(feedPath, size))
	f.updateIndexes(indexer.Options{})
	c.mustFetch(mainName)
	MustSucceed(t, c.downloadClosure(head))
	f.updateIndexes(indexer.Options{ListsRecords: true})
	f.expectIndexed()
}

func TestSliceWithoutACopyIsIndexedOnceItIsRestored(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	lost := f.pushValues("heads/lab", 2, 100)
	head, dataPath := f.pushValues(mainName, 2, 100, lost), f.getPackPath(0, f.links[lost].Address, packstore.DataSuffix)
	MustSucceed(t, os.Rename(dataPath, dataPath+".moved"))
	f.updateIndexes(indexer.Options{})
	ExpectError(t, f.newClone(true).downloadClosure(head), failure.ErrNoIntactCopy)
	MustSucceed(t, os.Rename(dataPath+".moved", dataPath))
	MustSucceed(t, f.newClone(true).downloadClosure(head))
	f.updateIndexes(indexer.Options{Verifies: true})
	f.expectIndexed()
}

func TestBadSectorInTheIndexCostsOnlyTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		f.pushRandomly(rand.New(rand.NewPCG(10, 0)), 30)
		f.updateIndexes(indexer.Options{})
		for _, path := range mustReturn(filepath.Glob(f.Servers[0].GetPath(objectindex.Directory + "/*"))) {
			var isRewritten atomic.Bool
			f.Servers[0].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
				if isAffected := strings.HasSuffix(path, request.Path); isAffected && request.Operation == replicatest.OperationReplace {
					isRewritten.Store(true)
				} else if isAffected && request.Operation == transport.OperationRead && !isRewritten.Load() {
					return transport.Reply{}, transport.ErrUnreadable
				}
				return apply(request)
			})
			MustSucceed(t, f.newClone(true).downloadClosure(f.heads["heads/lab0"]))
			f.updateIndexes(indexer.Options{Verifies: true})
			f.expectIndexed()
		}
	})
}

func TestUpdateEndsIfNoBatchArrivesWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 1)
		f.pushValues(mainName, 1, 100)
		var appendCount atomic.Int64
		f.Servers[0].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
			if request.Operation == transport.OperationAppend && appendCount.Add(1) < 200 {
				request.Data = request.Data[:len(request.Data)/2]
			}
			return apply(request)
		})
		if _, err := indexer.Update(t.Context(), f.session, f.session.Members[0], indexer.Options{}); !errors.Is(err, failure.ErrUnreachable) {
			t.Errorf("the update has returned %v after %d appends, expected ErrUnreachable", err, appendCount.Load())
		}
	})
}

func TestFailedReadLeavesNoPermanentGapInTheIndex(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"zeroed reply", "bad sector"} {
		f := newFleet(t, 1)
		for _, name := range []string{"heads/a", "heads/b", "heads/c"} {
			head := f.commit(newValues(name, 3, 100))
			for index := range 30 {
				head = f.commit(newValues(fmt.Sprint(name, index), 1, 100), head)
			}
			f.push(name, head)
		}
		var faultCount atomic.Int64
		packID := f.lastSlices["heads/b"].Pack.String()
		f.Servers[0].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
			reply, err := apply(request)
			if request.Operation != transport.OperationRead || !strings.Contains(request.Path, packID) {
				return reply, err
			} else if isFirst := faultCount.Add(1) == 1; fault == "bad sector" {
				return transport.Reply{}, transport.ErrUnreadable
			} else if isFirst {
				clear(reply.Data)
			}
			return reply, err
		})
		if f.updateIndexes(indexer.Options{}); faultCount.Load() == 0 {
			t.Fatalf("%s: the update has not read the pack", fault)
		}
		f.Servers[0].SetHook(nil)
		MustSucceed(t, f.newClone(true).downloadClosure(f.listHeads()...))
		if fault == "bad sector" {
			f.updateIndexes(indexer.Options{})
		}
		f.expectIndexed()
	}
}
