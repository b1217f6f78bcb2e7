package objectindex

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

func computeDifferences(left, right []Entry) (differences []Difference) {
	var sides [2]map[object.Hash][]Location
	for i, entries := range [][]Entry{left, right} {
		sides[i] = map[object.Hash][]Location{}
		for _, entry := range entries {
			sides[i][entry.Hash] = append(sides[i][entry.Hash], entry.Location)
		}
	}
	for i, side := range sides {
		for hash, locations := range side {
			if sides[1-i][hash] == nil {
				differences = append(differences, Difference{[keySize]byte(hash[:]), i == 0, locations})
			}
		}
	}
	slices.SortFunc(differences, func(a, b Difference) int { return bytes.Compare(a.HashPrefix[:], b.HashPrefix[:]) })
	return differences
}

func checkDifferences(t *testing.T, actual, expected []Difference) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, func(a, b Difference) bool {
		return a.HashPrefix == b.HashPrefix && a.IsInLeft == b.IsInLeft && slices.Equal(a.Locations, b.Locations)
	}) {
		t.Fatalf("Compare reported %d differences that do not match the %d expected", len(actual), len(expected))
	}
}

func newSortedEntrySet(entries []Entry) Set {
	hashes := getHashes(entries)
	slices.SortFunc(hashes, object.Hash.Compare)
	return NewSortedSet(iterateHashes(hashes))
}

func TestCompareMatchesModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		forkOffset, duplicateInterval := random.Int64N(6000), []int64{0, 5, 300}[seed%3]
		var indexes [2]*Index
		var entries, extra [2][]Entry
		for side := range indexes {
			record := testRecord{forkOffset, int64(side), duplicateInterval}
			end := forkOffset + random.Int64N(1<<random.IntN(12))
			indexed := max(end-random.Int64N(100), 0)
			_, indexes[side] = mustBuild(t, record, indexed, 10+random.Int64N(300))
			entries[side], extra[side] = record.getEntries(0, end), record.getEntries(indexed, end)
		}
		newSet := func(side int) Set { return indexes[side].NewSet(indexes[side].GetCursor(), extra[side]) }
		expected := computeDifferences(entries[0], entries[1])
		checkDifferences(t, mustCompare(t, newSet(0), newSet(1)), expected)

		for i := range expected {
			if !expected[i].IsInLeft {
				expected[i].Locations = nil
			}
		}
		checkDifferences(t, mustCompare(t, newSet(0), newSortedEntrySet(entries[1])), expected)
	}
}

func TestCompareCost(t *testing.T) {
	t.Parallel()
	record := testRecord{duplicateInterval: 50}
	server := newMemoryServer()
	x := mustOpen(t, server, record)
	x.policy.targetEntryCount = 20_000
	mustGrow(t, x, record, 100_000, 3000)
	mustSucceed(t, x.MergeAll(t.Context()))
	otherServer, other := mustBuild(t, record, 99_000, 33_000)
	checkCost := func(name string, right Set, expectedCount int, maxBytes int64) {
		server.takeCounts()
		otherServer.takeCounts()
		differences := mustCompare(t, x.NewSet(x.GetCursor(), nil), right)
		if readBytes := server.readBytes.Load() + otherServer.readBytes.Load(); len(differences) != expectedCount || readBytes > maxBytes {
			t.Errorf("%s: %d differences, %d bytes read", name, len(differences), readBytes)
		}
	}
	checkCost("equal indexes", other.NewSet(other.GetCursor(), record.getEntries(99_000, 100_000)), 0, 4096)
	checkCost("equal sorted set", newSortedEntrySet(record.getEntries(0, 100_000)), 0, 0)
	checkCost("5 differences", newSortedEntrySet(record.getEntries(0, 99_995)), 5, 8192)
}

func TestCompareWithDamage(t *testing.T) {
	t.Parallel()
	record := testRecord{}
	original, x := mustBuild(t, record, 2000, 2000)
	r := x.view.Load().runs[0]
	name, runSize := path.Join(Directory, r.getName()), r.getLayout().GetRunSize(r.entryCount)

	server := original.clone()
	server.files[name] = bytes.Clone(server.files[name])
	clear(server.files[name][runSize:])
	damaged := mustOpen(t, server, record)
	checkDifferences(t, mustCompare(t, damaged.NewSet(x.GetCursor(), nil), newSortedEntrySet(nil)), computeDifferences(record.getEntries(0, 2000), nil))

	clear(server.files[name])
	err := Compare(t.Context(), damaged.NewSet(x.GetCursor(), nil), newSortedEntrySet(nil), func(Difference) error { return nil })
	if _, isIncomplete := errors.AsType[*IncompleteError](err); !isIncomplete {
		t.Errorf("Compare returned %v, expected an IncompleteError", err)
	}
}

func TestCompareFollowsConcurrentMerge(t *testing.T) {
	t.Parallel()
	record := testRecord{}
	server, x := mustBuild(t, record, 4000, 70)
	stale := mustOpen(t, server, record).NewSet(x.GetCursor(), nil)
	mustSucceed(t, x.MergeAll(t.Context()))
	checkDifferences(t, mustCompare(t, stale, newSortedEntrySet(record.getEntries(0, 3900))), computeDifferences(record.getEntries(3900, 4000), nil))
}

func TestSortedSetRejectsDisorder(t *testing.T) {
	t.Parallel()
	err := Compare(t.Context(), NewSortedSet(iterateHashes([]object.Hash{{2}, {1}})), newSortedEntrySet(nil), nil)
	if !errors.Is(err, failure.ErrInvalid) {
		t.Errorf("Compare returned %v, expected ErrInvalid", err)
	}
}
