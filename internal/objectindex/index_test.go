package objectindex

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

const manifestPath = Directory + "/" + manifestName

func TestLookupReturnsEveryLocation(t *testing.T) {
	t.Parallel()
	record := testRecord{duplicateInterval: 7}
	server, x := mustBuild(t, record, 9000, 13)
	entries := record.getEntries(0, 9000)
	expected := map[object.Hash][]Location{}
	for _, entry := range entries {
		expected[entry.Hash] = append(expected[entry.Hash], entry.Location)
	}
	hashes := append(getHashes(entries), object.Hash{1, 2, 3})
	for range 2 {
		locations, err := mustOpen(t, server, record).Lookup(t.Context(), x.GetCursor(), hashes)
		mustSucceed(t, err)
		for i, hash := range hashes {
			if !slices.Equal(locations[i], expected[hash]) {
				t.Fatalf("Lookup(%s) = %v, expected %v", hash, locations[i], expected[hash])
			}
		}
		mustSucceed(t, x.MergeAll(t.Context()))
	}
	stats := x.GetStats()
	if stats.MaxRunsPerHash != 1 || stats.EntryCount != 9000 || len(server.files) != stats.FileCount+1 || x.IsMergeDue() {
		t.Errorf("after MergeAll: %+v, %d files on the server", stats, len(server.files))
	}
}

func TestUpkeepIsBounded(t *testing.T) {
	t.Parallel()
	record, server := testRecord{}, newMemoryServer()
	x := mustOpen(t, server, record)
	for end := int64(5); end <= 12000; end += 5 {
		mustGrow(t, x, record, end, 5)
		_, _, writtenBytes := server.takeCounts()
		if stats := x.GetStats(); stats.MaxRunsPerHash > 16 || writtenBytes > 2*testRunSize*entrySize {
			t.Fatalf("at offset %d: %+v, %d bytes written", end, stats, writtenBytes)
		}
	}
}

func TestLookupCost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		record, server := testRecord{}, newMemoryServer()
		x := mustOpen(t, server, record)
		x.policy = getDefaultPolicy()
		mustSucceed(t, record.addEntries(t.Context(), x, 0, 200_000))
		mustGrow(t, x, record, 205_000, 700)
		server.latency = time.Second
		for _, test := range []struct{ hashCount, maxRequests, maxBytes int64 }{{1, 12, 4 << 10}, {20_000, 8, 205_000 * (entrySize*3 + 4) / 3}} {
			server.takeCounts()
			start := time.Now() // the simulated clock counts round trips
			isComplete, err := checkLookup(t.Context(), x, x.GetCursor(), record.getEntries(0, test.hashCount))
			requestCount, readBytes, _ := server.takeCounts()
			if roundTrips := time.Since(start) / server.latency; !isComplete || roundTrips > 2 || requestCount > test.maxRequests || readBytes > test.maxBytes {
				t.Errorf("%d hashes: %d round trips, %d requests, %d bytes, error %v", test.hashCount, roundTrips, requestCount, readBytes, err)
			}
		}
	})
}

func TestManifestLossNeedsNoEntries(t *testing.T) {
	t.Parallel()
	record := testRecord{}
	original, x := mustBuild(t, record, 1000, 20)
	oldManifest := original.files[manifestPath]
	mustGrow(t, x, record, 5000, 20)
	for name, manifest := range map[string][]byte{"old": oldManifest, "empty": nil, "truncated": oldManifest[:20]} {
		server := original.clone()
		server.files[manifestPath] = manifest
		mustFindAll(t, server, record, 5000)

		x := mustOpen(t, server, record)
		mustSucceed(t, x.MergeStep(t.Context()))
		if cursor := mustOpen(t, server, record).GetCursor(); cursor.Offset != 5000 || bytes.Equal(server.files[manifestPath], manifest) {
			t.Errorf("%s manifest: cursor is %d after MergeStep, expected 5000", name, cursor.Offset)
		}
	}
}

func TestLossOfAnyRunIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	record := testRecord{duplicateInterval: 9}
	original, x := mustBuild(t, record, 2990, 23)
	mustSucceed(t, x.RemoveSuperseded(t.Context()))
	for _, r := range x.view.Load().runs {
		name := path.Join(Directory, r.getName())
		data := original.files[name]
		flipped := bytes.Clone(data)
		flipped[3] ^= 1
		for _, content := range [][]byte{nil, flipped, data[:len(data)/2], make([]byte, len(data))} {
			server := original.clone()
			if server.files[name] = content; content == nil {
				delete(server.files, name)
			}
			x := mustOpen(t, server, record)
			if isComplete, err := checkLookup(t.Context(), x, x.GetCursor(), record.getEntries(0, 2990)); isComplete || err != nil {
				t.Fatalf("%s: lookup returned complete=%t, error %v", name, isComplete, err)
			}
			suppliedCount, err := record.runUpkeep(t.Context(), x, 2990)
			if err != nil || suppliedCount > r.getIntervalLength() {
				t.Fatalf("%s: repair needed %d entries, error %v", name, suppliedCount, err)
			}
			mustFindAll(t, server, record, 2990)
		}
	}
}

func TestVerifyFindsADamagedLastByte(t *testing.T) {
	t.Parallel()
	record := testRecord{}
	server, x := mustBuild(t, record, 2000, 2000)
	data := server.files[path.Join(Directory, x.view.Load().runs[1].getName())]
	data[len(data)-1] ^= 1
	for _, expected := range []int{1, 0} {
		if damagedCount, err := x.Verify(t.Context()); damagedCount != expected || err != nil {
			t.Fatalf("Verify = %d, %v, expected %d", damagedCount, err, expected)
		}
		_, err := record.runUpkeep(t.Context(), x, 2000)
		mustSucceed(t, err)
	}
	mustFindAll(t, server, record, 2000)
}

func TestRunsOfAnotherRecordAreDiscarded(t *testing.T) {
	t.Parallel()
	server, x := mustBuild(t, testRecord{}, 3000, 3000)
	mustGrow(t, x, testRecord{}, 3300, 20)

	restored := testRecord{forkOffset: 3010, variant: 1}
	x = mustOpen(t, server, restored)
	if cursor := x.GetCursor(); cursor.Offset != 3000 {
		t.Fatalf("cursor is %d, expected 3000", cursor.Offset)
	}
	mustGrow(t, x, restored, 3200, 30)
	mustSucceed(t, x.MergeAll(t.Context()))
	mustFindAll(t, server, restored, 3200)
	if stats := x.GetStats(); stats.EntryCount != 3200 || len(server.files) != stats.FileCount+1 {
		t.Errorf("%+v, %d files on the server", stats, len(server.files))
	}
}

func TestSkewedHashes(t *testing.T) {
	t.Parallel()
	record, server := testRecord{}, newMemoryServer()
	x := mustOpen(t, server, record)
	entries := record.getEntries(0, 3000)
	for i := range entries {
		entries[i].Hash[0], entries[i].Hash[1] = 0xff, 0xff
	}
	for from := int64(0); from < 3000; from += 100 {
		mustSucceed(t, x.Add(t.Context(), record.getCursor(from), record.getCursor(from+100), entries[from:from+100]))
		mustSucceed(t, x.MergeStep(t.Context()))
	}
	mustSucceed(t, x.MergeAll(t.Context()))
	if isComplete, err := checkLookup(t.Context(), x, x.GetCursor(), entries); !isComplete || len(server.files) > 600 {
		t.Errorf("lookup complete=%t with %d files, error %v", isComplete, len(server.files), err)
	}
}

func TestAddValidatesArguments(t *testing.T) {
	t.Parallel()
	record, server := testRecord{}, newMemoryServer()
	x := mustOpen(t, server, record)
	for _, err := range []error{
		x.Add(t.Context(), record.getCursor(2), record.getCursor(1), nil),
		x.Add(t.Context(), Cursor{}, Cursor{}, record.getEntries(0, 1)),
		x.Add(t.Context(), Cursor{}, record.getCursor(1), []Entry{{Location: Location{Offset: -1}}}),
	} {
		if !errors.Is(err, failure.ErrInvalid) || len(server.files) > 0 {
			t.Errorf("Add returned %v and left %d files, expected ErrInvalid and none", err, len(server.files))
		}
	}
	mustSucceed(t, x.Add(t.Context(), Cursor{}, record.getCursor(9), nil))
	if cursor := mustOpen(t, server, record).GetCursor(); cursor.Offset != 9 {
		t.Errorf("cursor is %d after an interval without entries, expected 9", cursor.Offset)
	}
}

func FuzzManifest(f *testing.F) {
	server, _ := mustBuild(f, testRecord{duplicateInterval: 3}, 100, 10)
	manifest := server.files[manifestPath]
	f.Add(manifest[:len(manifest)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, err := decodeManifest(appendChecksum(bytes.Clone(body)))
		if err != nil {
			return
		}
		getDefaultPolicy().findDueStep(decoded)
		for _, r := range decoded.runs {
			if parsed := parseRunName(r.getName()); parsed == nil || *parsed != *r {
				t.Fatalf("run %s does not round-trip", r.getName())
			}
		}
	})
}

func FuzzRunName(f *testing.F) {
	f.Add("0-2bc-1-ffff-4-a-2bc-1234-0")
	f.Fuzz(func(t *testing.T, name string) {
		if r := parseRunName(name); r != nil {
			if decoded, err := decodeManifest(encodeManifest([]*run{r})); err != nil || *decoded.runs[0] != *r {
				t.Fatalf("run %s does not round-trip, error %v", name, err)
			}
		}
	})
}
