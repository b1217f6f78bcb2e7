package tree

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// model is the expected contents of a tree, or a set of edits.
type model map[string]value.Ref

func newRef(number int) value.Ref {
	body := binary.AppendUvarint(nil, uint64(number))
	return value.Ref{Hash: object.ComputeHash(object.KindBlob, body), Size: int64(len(body))}
}

func (m model) listEntries() iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var buffer []byte // Reused, because Apply must copy keys.
		for _, key := range slices.Sorted(maps.Keys(m)) {
			buffer = append(buffer[:0], key...)
			if !yield(Entry{buffer, m[key]}, nil) {
				return
			}
		}
	}
}

func (m model) applyEdits(edits model) model {
	result := model{}
	maps.Copy(result, m)
	maps.Copy(result, edits)
	maps.DeleteFunc(result, func(_ string, ref value.Ref) bool { return ref.IsZero() })
	return result
}

// mustBuildReference builds the tree of contents one whole level at a time, as the format defines it.
func mustBuildReference(t testing.TB, writer object.Writer, contents model) object.Hash {
	t.Helper()
	var items []item
	for _, key := range slices.Sorted(maps.Keys(contents)) {
		items = append(items, newEntryItem([]byte(key), contents[key]))
	}
	if len(items) == 0 {
		return EmptyRoot
	}
	for len(items) > 1 || items[0].level == entryLevel {
		var parents []item
		var detector boundaryDetector
		start := 0
		for index := range items {
			if detector.addItem(&items[index]) || index == len(items)-1 {
				parent, err := writeNode(writer, items[start:index+1])
				mustSucceed(t, err)
				parents, start = append(parents, parent), index+1
			}
		}
		items = parents
	}
	return items[0].hash
}

func mustSucceed(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func mustApply(t testing.TB, objects object.ReadWriter, root object.Hash, edits model) object.Hash {
	t.Helper()
	root, err := Apply(t.Context(), objects, root, edits.listEntries())
	mustSucceed(t, err)
	return root
}

// mustListClosure returns every object that is reachable from roots, whose values must be blobs.
func mustListClosure(t testing.TB, reader object.Reader, roots ...object.Hash) map[object.Hash]object.Kind {
	t.Helper()
	closure := map[object.Hash]object.Kind{}
	var addItem func(*item)
	addItem = func(current *item) {
		if current.level == entryLevel {
			closure[current.hash] = object.KindBlob
		} else if current.hash != EmptyRoot && closure[current.hash] == 0 {
			closure[current.hash] = object.KindNode
			children, err := readChildren(t.Context(), reader, current, nil)
			mustSucceed(t, err)
			for index := range children {
				addItem(&children[index])
			}
		}
	}
	for _, root := range roots {
		addItem(&item{hash: root, level: unknownLevel})
	}
	return closure
}

// findKeys returns count keys that start with prefix and have the given rank.
func findKeys(prefix string, rank, count int) (keys []string) {
	key := []byte(prefix)
	for number := uint64(0); len(keys) < count; number++ {
		key = strconv.AppendUint(key[:len(prefix)], number*0x9e3779b97f4a7c15>>24, 36)
		if computeRank(key) == rank {
			keys = append(keys, string(key))
		}
	}
	return keys
}

// getKeyPools returns sorted key sets. Between them they give deep trees, chains of single children,
// and nodes that end at each size limit.
var getKeyPools = sync.OnceValue(func() [][]string {
	var ordinary, long []string
	for number := range 1500 {
		ordinary = append(ordinary, fmt.Sprintf("lab/%d/é%d", number%7, number))
	}
	for number := range 200 {
		long = append(long, fmt.Sprintf("%03d", number)+strings.Repeat("x", MaxKeySize-3-number%2*1000))
	}
	pools := [][]string{
		ordinary,
		long,
		slices.Concat(findKeys("", 0, 300), findKeys("", 1, 100), findKeys("", 2, 30), findKeys("", 3, 10), findKeys("", 4, 2)),
		slices.Concat(findKeys("", 0, 12), findKeys("", 1, 6), findKeys("", 2, 4), findKeys("", 3, 3)),
		findKeys("", 0, 1800),
		findKeys("", 1, 700),
	}
	for _, pool := range pools {
		slices.Sort(pool)
	}
	return pools
})

// generator draws random edits from one key pool.
type generator struct {
	*rand.Rand
	keys []string
}

// generateEdits returns scattered or contiguous puts and deletions.
func (g generator) generateEdits() model {
	edits := model{}
	for range 1 + g.IntN(3) {
		start, end := 0, len(g.keys)
		if g.IntN(3) > 0 {
			start = g.IntN(end)
			end = start + 1 + g.IntN(end-start)
		}
		density := []float64{2 / float64(end-start), 0.05, 0.5, 1}[g.IntN(4)]
		deletionShare := []float64{0, 0, 0.5, 1}[g.IntN(4)]
		for _, key := range g.keys[start:end] {
			if g.Float64() >= density {
				continue
			}
			edits[key] = value.Ref{}
			if g.Float64() >= deletionShare {
				edits[key] = newRef(g.IntN(1 << (1 + g.IntN(20))))
			}
		}
	}
	return edits
}

func (g generator) generateContents() model {
	return model{}.applyEdits(g.generateEdits()).applyEdits(g.generateEdits()).applyEdits(g.generateEdits())
}

var seedFactor = flag.Int("seed-factor", 1, "multiplier for the number of seeds in each property test")

// runSeeds runs check for each key pool, alternating between the default and very small batches.
func runSeeds(t *testing.T, seedCount int, check func(*testing.T, generator)) {
	defaultLimits := limits
	defer func() { limits = defaultLimits }()
	pools := getKeyPools()
	for seed := range seedCount * *seedFactor {
		if limits = defaultLimits; seed/len(pools)%2 == 1 {
			limits = batchLimits{taskCount: 3, weight: 40, minGroupSize: 1, slowPrefetchTime: time.Duration(seed%2) * time.Hour}
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			check(t, generator{rand.New(rand.NewPCG(uint64(seed), 1)), pools[seed%len(pools)]})
		})
	}
}

// lazyStore models a lazy clone of remote: it counts the sequential requests that an operation causes.
type lazyStore struct {
	remote  object.Reader
	written object.Memory

	mutex   sync.Mutex
	present map[object.Hash]bool
	// missCount counts reads that were not prefetched, and batchCount Prefetch calls that downloaded.
	missCount, batchCount, downloadCount, downloadBytes, largestBatch int
}

func newLazyStore(remote object.Reader) *lazyStore {
	return &lazyStore{remote: remote, written: object.Memory{Base: remote}, present: map[object.Hash]bool{}}
}

func (s *lazyStore) downloadAbsent(ctx context.Context, requestCount *int, hashes ...object.Hash) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousCount := s.downloadCount
	for _, hash := range hashes {
		if !s.present[hash] {
			_, body, err := s.remote.Read(ctx, hash)
			if err != nil {
				return err
			}
			s.present[hash] = true
			s.downloadCount++
			s.downloadBytes += len(body)
		}
	}
	*requestCount += min(1, s.downloadCount-previousCount)
	s.largestBatch = max(s.largestBatch, len(hashes))
	return nil
}

func (s *lazyStore) Prefetch(ctx context.Context, hashes []object.Hash) error {
	return s.downloadAbsent(ctx, &s.batchCount, hashes...)
}

func (s *lazyStore) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if err := s.downloadAbsent(ctx, &s.missCount, hash); err != nil {
		return 0, nil, err
	}
	return s.written.Read(ctx, hash)
}

func (s *lazyStore) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash, err := s.written.Write(kind, body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.present[hash] = true
	return hash, err
}
