package fetch_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/fetch"
	"github.com/cuvela/bkv/internal/transfer/indexer"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func (c *clone) getReceivedBytes() int64 { return c.counters.DataBytes + c.counters.IndexBytes }

// getFleetSize returns the number of branches for the tests of costs.
func getFleetSize() int {
	if os.Getenv("BKV_TEST_LARGE") != "" {
		return 3000
	}
	return 200
}

func TestCostsDoNotFollowTheFleet(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	pushAll := func() {
		for index := range getFleetSize() {
			f.pushValues(fmt.Sprint("heads/lab/", index), 3, 2000)
		}
	}
	pushAll()
	f.pushValues(mainName, 100, 100)
	counters, _ := f.updateIndexes(indexer.Options{})
	t.Logf("bytes for each push to index it on both servers: %d", counters.IndexBytes/int64(getFleetSize()))
	counters, _ = f.updateIndexes(indexer.Options{})
	expectAtMost(t, "bytes of an update of both indexes with nothing to do", counters.IndexBytes, 10<<10)

	analyst, lab := f.newClone(true), f.newClone(true)
	analyst.mustFetch("*")
	analyst.mustFetch("*")
	expectAtMost(t, "bytes of an idle fetch of all branches", analyst.getReceivedBytes(), 4<<10)
	f.pushValues("heads/lab/7", 3, 2000)
	analyst.mustFetch("*")
	expectAtMost(t, "index bytes of a fetch of all branches after one push", analyst.counters.IndexBytes, 8<<10)
	lab.mustFetch(mainName)
	lab.mustFetch(mainName)
	expectAtMost(t, "bytes of an idle fetch of one branch", lab.getReceivedBytes(), 2<<10)

	// The key is in no index, and two pushes behind the head.
	f.push(mainName, f.commit(map[string][]byte{"calibration": GenerateBytes(1, 2000)}, f.heads[mainName]))
	f.pushValues(mainName, 1, 100)
	head := f.pushValues(mainName, 1, 100)
	lab.mustFetch(mainName)
	lab.export(head, "calibration")
	quietBytes := lab.getReceivedBytes()
	expectAtMost(t, "index bytes to read an unindexed key", lab.counters.IndexBytes, 24<<10)
	pushAll()
	lab.export(head, "calibration")
	expectAtMost(t, "the same after a burst of other pushes", lab.getReceivedBytes(), quietBytes)
	analyst.mustFetch("*")
	analyst.export(head, "calibration")
	expectAtMost(t, "the same in a clone that has fetched the burst", analyst.getReceivedBytes(), 2*quietBytes)
	counters, _ = f.updateIndexes(indexer.Options{})
	expectAtMost(t, "bytes for each push to index the burst on both servers", counters.IndexBytes/int64(getFleetSize()), 16<<10)
}

func TestPullOf2000ObjectsReadsNoTable(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	f.pushValues(mainName, 5000, 16)
	c := f.newClone(false)
	c.mustFetch("*")
	for _, test := range []struct{ pushCount, valueSize, partSize int }{{1, 16, 0}, {10, 16, 0}, {1, 2000, 200_000}} {
		f.partSize = test.partSize
		for range test.pushCount {
			f.pushValues(mainName, 2000/test.pushCount, test.valueSize)
		}
		c.mustFetch("*")
		expectAtMost(t, fmt.Sprintf("index bytes for %+v", test), c.counters.IndexBytes, 16<<10)
	}
}

func TestExportOfSmallValuesReadsTheIndexFileOfTheirPack(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	for round := range 60 {
		f.pushValues("heads/lab", 35, 16)
		if round%10 == 0 {
			f.pushValues("heads/other", 30_000>>(round/10), 16)
			f.updateIndexes(indexer.Options{})
		}
	}
	f.updateIndexes(indexer.Options{})
	c := f.newClone(true)
	c.mustFetch("heads/lab")
	count := c.export(f.heads["heads/lab"], "")
	expectAtMost(t, "bytes for each value", c.getReceivedBytes()/int64(count), 400)
	MustSucceed(t, os.Remove(f.getPackPath(0, f.lastSlices["heads/lab"], packstore.IndexSuffix)))
	c.export(f.heads["heads/lab"], "")
	t.Logf("without that file: %d", c.getReceivedBytes()/int64(count))
}

func TestLongHistoryTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		for range 10 {
			for range 40 {
				f.pushValues("heads/lab0", 1, 100)
				f.pushValues("heads/lab1", 1, 100)
			}
			f.pushValues(mainName, 1, 100, f.heads["heads/lab0"], f.heads["heads/lab1"])
		}
		f.RoundTripTime = 40 * time.Millisecond
		measure := func(subject string, limit int64, run func()) {
			start := time.Now()
			run()
			expectAtMost(t, "round trips of "+subject, int64(time.Since(start)/f.RoundTripTime), limit)
		}
		full, lazy, head := f.newClone(false), f.newClone(true), f.heads[mainName]
		lazy.Config.Environment.Sizes.EagerHistory = 4 << 10
		measure("a full clone of 810 pushes", 40, func() { full.mustFetch(mainName) })
		measure("a lazy clone", 8, func() { lazy.mustFetch(mainName) })
		expectAtMost(t, "bytes of that", lazy.getReceivedBytes(), 12<<10)
		measure("a search of the unindexed slices for the oldest value", 64, func() {
			MustSucceed(t, lazy.download(func(ctx context.Context, reader object.Reader) error {
				return reader.Prefetch(ctx, []object.Hash{object.ComputeHash(object.KindBlob, newValues("heads/lab1/000001", 1, 100)["heads/lab1/000001/000000"])})
			}))
		})
		measure("the deferred history", 40, func() {
			MustSucceed(t, lazy.run(func(ctx context.Context, client fetch.Client) error {
				return client.CompleteHistory(ctx, []object.Hash{head})
			}))
		})
		expectAtMost(t, "bytes of that for each push", lazy.getReceivedBytes()/810, 3000)
		f.RoundTripTime = 0
		f.pushValues(mainName, 3, 2000)
		f.RoundTripTime = 40 * time.Millisecond
		measure("a pull of one push", 3, func() { full.mustFetch(mainName) })
	})
}

// slowTransport takes a second for each large read of a pack.
type slowTransport struct{ transport.Transport }

func (s slowTransport) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if length > 100_000 && strings.Contains(path, packstore.PackDirectory) {
		if err := reliable.Sleep(ctx, time.Second); err != nil {
			return nil, err
		}
	}
	return s.Transport.Read(ctx, path, offset, length)
}

func TestSlowServerDoesNotDelayALargeFetch(t *testing.T) { fetchBesideASlowServer(t, 1<<20, 500) }

func TestSlowServerDoesNotDelayTheFetchOfOneLargeSlice(t *testing.T) {
	fetchBesideASlowServer(t, 16<<20, 750) // The slow server first gets twice the time in which the other reads half of the slice.
}

func fetchBesideASlowServer(t *testing.T, partSize int, maxMilliseconds int64) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 2)
		f.partSize = partSize
		f.pushValues(mainName, 40, 200_000)
		dial := f.Environment.Dial
		for _, slowURL := range f.URLs {
			f.Environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
				opened, err := dial(url, onReceive)
				if url == slowURL {
					opened = slowTransport{opened}
				}
				return opened, err
			}
			for range 4 { // The first server of a fetch is random.
				start := time.Now()
				f.newClone(false).mustFetch("*")
				expectAtMost(t, "milliseconds", time.Since(start).Milliseconds(), maxMilliseconds)
			}
		}
	})
}

func TestConcurrentLookupsInMoreUnindexedObjectsThanFitInMemory(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	var samples [][]object.Hash
	var links []slice.Link
	for part := range 18 {
		records := make([]slice.Record, 25_000)
		for index := range records {
			body := fmt.Append(nil, part, index)
			records[index] = slice.Record{Hash: object.ComputeHash(object.KindBlob, body), Kind: object.KindBlob, Data: pack.AppendPlainRecord(nil, object.KindBlob, body)}
		}
		links = append(links, slice.Link{Address: f.writeSlice("", nil, records)})
		samples = append(samples, sliceutil.Map(records[:400], func(record slice.Record) object.Hash { return record.Hash }))
	}
	head := f.commit(newValues("key", 1, 100))
	records, _, _ := f.listRecords(head)
	f.moveRef(mainName, head, f.writeSlice(mainName, links, records))
	c := f.newClone(true)
	c.mustFetch("*")
	MustSucceed(t, c.download(func(ctx context.Context, reader object.Reader) error {
		return replica.RunParallel(ctx, samples, reader.Prefetch)
	}))
	t.Log("bytes:", c.getReceivedBytes())
}

// Each branch is a chain of the ancestry index, whose state has about 2 bytes for each.
func TestIdleUpdateReadsNoChainsOfTheAncestryIndex(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	f.Environment.Sizes.AncestryObjectCount = 1
	for index := range 600 {
		f.pushValues(fmt.Sprint("heads/lab/", index), 1, 16)
	}
	f.updateIndexes(indexer.Options{})
	var byteCount atomic.Int64
	f.Servers[0].SetHook(func(request transport.Request, apply func(transport.Request) (transport.Reply, error)) (transport.Reply, error) {
		reply, err := apply(request)
		if strings.Contains(request.Path, "/ancestry/") {
			byteCount.Add(int64(len(reply.Data)))
		}
		return reply, err
	})
	f.updateIndexes(indexer.Options{})
	if count := byteCount.Load(); count == 0 || count > 1200 {
		t.Errorf("an idle update has read %d bytes of the ancestry index, expected 1 to 1200", count)
	}
}
