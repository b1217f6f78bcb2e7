package graph

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// model is a history with the brute-force ancestor set of each commit.
type model struct {
	objects   object.Memory
	hashes    []object.Hash
	commits   map[object.Hash]*object.Commit
	ancestors map[object.Hash]map[object.Hash]bool
}

func newModel() *model {
	return &model{commits: map[object.Hash]*object.Commit{}, ancestors: map[object.Hash]map[object.Hash]bool{}}
}

func (m *model) addCommit(time int64, parents ...object.Hash) object.Hash {
	commit := &object.Commit{Parents: parents, Generation: 1, Time: time, Message: fmt.Sprint(len(m.hashes))}
	ancestors := map[object.Hash]bool{}
	for _, parent := range parents {
		commit.Generation = max(commit.Generation, m.commits[parent].Generation+1)
		maps.Copy(ancestors, m.ancestors[parent])
	}
	hash, _ := m.objects.Write(object.KindCommit, commit.Encode())
	ancestors[hash] = true
	m.hashes, m.commits[hash], m.ancestors[hash] = append(m.hashes, hash), commit, ancestors
	return hash
}

func generateModel(random *rand.Rand, commitCount int) *model {
	m := newModel()
	m.addCommit(0)
	for window := 2 + random.IntN(10); len(m.hashes) < commitCount; {
		var parents []object.Hash
		for range []int{0, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 3, 5}[random.IntN(14)] {
			parents = append(parents, m.hashes[max(0, len(m.hashes)-1-random.IntN(window))])
		}
		m.addCommit(random.Int64N(20), parents...)
	}
	return m
}

func (m *model) pickCommits(random *rand.Rand, count int) (hashes []object.Hash) {
	for range count {
		hashes = append(hashes, m.hashes[random.IntN(len(m.hashes))])
	}
	return hashes
}

func (m *model) getAncestors(heads []object.Hash) map[object.Hash]bool {
	ancestors := map[object.Hash]bool{}
	for _, head := range heads {
		maps.Copy(ancestors, m.ancestors[head])
	}
	return ancestors
}

func (m *model) findMergeBases(lefts, rights []object.Hash) []object.Hash {
	common, right := m.getAncestors(lefts), m.getAncestors(rights)
	maps.DeleteFunc(common, func(hash object.Hash, _ bool) bool { return !right[hash] })
	best := maps.Clone(common)
	for hash := range common {
		for _, parent := range m.commits[hash].Parents {
			delete(best, parent)
		}
	}
	return slices.SortedFunc(maps.Keys(best), object.Hash.Compare)
}

func (m *model) checkAncestry(t *testing.T, g *Graph, random *rand.Rand) {
	t.Helper()
	lefts, rights := m.pickCommits(random, 1+random.IntN(2)), m.pickCommits(random, 1+random.IntN(2))
	bases, err := g.FindMergeBasesOfSets(t.Context(), lefts, rights)
	if expected := m.findMergeBases(lefts, rights); err != nil || !slices.Equal(bases, expected) {
		t.Errorf("bases = %v, %v; expected %v", bases, err, expected)
	}
	isAncestor, err := g.IsAncestor(t.Context(), lefts[0], rights[0])
	if err != nil || isAncestor != m.ancestors[rights[0]][lefts[0]] {
		t.Errorf("IsAncestor = %v, %v; expected the opposite", isAncestor, err)
	}
}

func (m *model) checkListNew(t *testing.T, g *Graph, random *rand.Rand) {
	t.Helper()
	heads, known := m.pickCommits(random, 1+random.IntN(3)), m.pickCommits(random, random.IntN(4))
	excluded := map[object.Hash]bool{}
	for _, hash := range known {
		excluded[hash] = true
		if g.Contains(hash) {
			maps.Copy(excluded, m.ancestors[hash])
		}
	}
	expectedNew, expectedBoundary := map[object.Hash]bool{}, map[object.Hash]bool{}
	for stack := slices.Clone(heads); len(stack) > 0; stack = stack[1:] {
		if excluded[stack[0]] {
			expectedBoundary[stack[0]] = true
		} else if !expectedNew[stack[0]] {
			expectedNew[stack[0]] = true
			stack = append(stack, m.commits[stack[0]].Parents...)
		}
	}
	commits, boundary, err := g.ListNew(t.Context(), heads, append(known, object.Hash{1}))
	if err != nil || len(commits) != len(expectedNew) || len(boundary) != len(expectedBoundary) {
		t.Fatalf("ListNew = %d commits, %d boundaries, %v; expected %d and %d", len(commits), len(boundary), err, len(expectedNew), len(expectedBoundary))
	}
	for _, hash := range commits {
		if !expectedNew[hash] || slices.ContainsFunc(m.commits[hash].Parents, func(parent object.Hash) bool { return expectedNew[parent] }) {
			t.Fatalf("commit %s is not new, or precedes a parent", hash)
		}
		delete(expectedNew, hash)
	}
	for _, edge := range boundary {
		if !expectedBoundary[edge.Commit] || !slices.Contains(known, edge.Known) || !m.ancestors[edge.Known][edge.Commit] ||
			slices.Contains(known, edge.Commit) && edge.Known != edge.Commit {
			t.Fatalf("wrong boundary %v", edge)
		}
		delete(expectedBoundary, edge.Commit)
	}
}

func mustAdd(t testing.TB, g *Graph, heads ...object.Hash) {
	t.Helper()
	if err := g.Add(t.Context(), heads...); err != nil {
		t.Fatal(err)
	}
}

func TestQueriesMatchModel(t *testing.T) {
	for seed := range uint64(10000) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := generateModel(random, 2+random.IntN(30))
		g := New(&m.objects)
		if seed%2 == 0 {
			g = Open(vfs.NewMemory(), "graph", &m.objects, isNeverLost)
		}
		for _, heads := range [][]object.Hash{nil, m.pickCommits(random, 2), m.hashes} {
			mustAdd(t, g, heads...)
			m.checkAncestry(t, g, random)
			m.checkListNew(t, g, random)
		}
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

func TestConcurrentProcessesShareIndex(t *testing.T) {
	m, disk := generateModel(rand.New(rand.NewPCG(1, 0)), 900), vfs.NewMemory()
	var group sync.WaitGroup
	for process := range 2 {
		g := Open(disk.NewProcess(), "graph", &m.objects, isNeverLost)
		for thread := range 2 {
			group.Go(func() {
				random := rand.New(rand.NewPCG(uint64(process), uint64(thread)))
				for index := 2*process + thread; index < len(m.hashes); index += 4 {
					if err := g.Add(t.Context(), m.hashes[index]); err != nil {
						t.Error(err)
					}
					m.checkAncestry(t, g, random)
				}
			})
		}
	}
	group.Wait()
	// A reader without objects proves that the files alone answer.
	g := Open(disk, "graph", &object.Memory{}, isNeverLost)
	if count := g.getSnapshot().getCommitCount(); int(count) != len(m.hashes) {
		t.Fatalf("%d commits are indexed, expected %d", count, len(m.hashes))
	}
	random := rand.New(rand.NewPCG(2, 0))
	for _, hash := range m.hashes {
		if !g.ContainsPrefix(hash[:8]) || g.ContainsPrefix(hash[1:9]) {
			t.Fatalf("ContainsPrefix is wrong for %s", hash)
		}
		m.checkAncestry(t, g, random)
	}
	if names, _ := disk.ListDirectory("graph"); len(names) > 6 {
		t.Errorf("superseded files remain: %v", names)
	}
}

func TestDamageNeverChangesAnswers(t *testing.T) {
	m, intact := generateModel(rand.New(rand.NewPCG(3, 0)), 700), vfs.NewMemory()
	g := Open(intact, "graph", &m.objects, isNeverLost)
	for _, hash := range m.hashes[:690] {
		mustAdd(t, g, hash)
	}
	names, _ := intact.ListDirectory("graph")
	names = slices.DeleteFunc(names, func(name string) bool { return name == lockName })
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 1))
		disk, path := intact.Clone(), "graph/"+names[random.IntN(len(names))]
		data, _ := vfs.ReadFile(disk, path)
		switch offset := random.IntN(len(data)); seed % 4 {
		case 0:
			data[offset] ^= 1 << random.IntN(8)
		case 1:
			clear(data[offset:])
		case 2:
			data = data[:offset]
		case 3:
			data = nil
		}
		if err := vfs.ReplaceFile(disk, path, data, false); err != nil {
			t.Fatal(err)
		}
		g := Open(disk, "graph", &m.objects, isNeverLost)
		for range 5 {
			m.checkAncestry(t, g, random)
		}
		mustAdd(t, g, m.hashes...)
		m.checkAncestry(t, Open(disk, "graph", &m.objects, isNeverLost), random)
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

func TestFileSystemFaultsOnlyCostTime(t *testing.T) {
	m := generateModel(rand.New(rand.NewPCG(4, 0)), 400)
	for seed := range uint64(20) {
		random, disk := rand.New(rand.NewPCG(seed, 2)), vfs.NewMemory()
		faultRate := []float64{0.02, 0.3, 1}[seed%3]
		disk.SetFaultHook(func(vfs.Operation, string) error {
			if random.Float64() < faultRate {
				return os.ErrPermission
			}
			return nil
		})
		g := Open(disk, "graph", &m.objects, isNeverLost)
		for index := 0; index < len(m.hashes); index += 1 + random.IntN(9) {
			mustAdd(t, g, m.hashes[index])
			if !g.Contains(m.hashes[index]) {
				t.Fatalf("seed %d: an added commit is not indexed", seed)
			}
			m.checkAncestry(t, g, random)
		}
		m.checkAncestry(t, Open(disk.Crash(random), "graph", &m.objects, isNeverLost), random)
	}
}

func TestPausedWriterDoesNotBlockQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, disk := rand.New(rand.NewPCG(5, 0)), vfs.NewMemory()
		m, g := generateModel(random, 20), Open(disk, "graph", &object.Memory{}, isNeverLost)
		unlock, err := g.files.acquireLock(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		defer unlock()
		g = Open(disk.NewProcess(), "graph", &m.objects, isNeverLost)
		mustAdd(t, g, m.hashes...)
		m.checkAncestry(t, g, random)
	})
}

func TestWrongGenerationIsCorruption(t *testing.T) {
	for _, generation := range []int64{2, 4, 1 << 40} {
		m := newModel()
		parent := m.addCommit(0, m.addCommit(0))
		head, _ := m.objects.Write(object.KindCommit, (&object.Commit{Parents: []object.Hash{parent}, Generation: generation}).Encode())
		g := New(&m.objects)
		if err := g.Add(t.Context(), head); !errors.Is(err, failure.ErrCorrupt) || g.Contains(head) {
			t.Errorf("generation %d: Add = %v", generation, err)
		}
		if _, err := g.FindMergeBases(t.Context(), head, m.hashes[0]); !errors.Is(err, failure.ErrCorrupt) {
			t.Errorf("generation %d: FindMergeBases = %v", generation, err)
		}
	}
}

// partialReader lacks the commits in absent.
type partialReader struct {
	object.Reader
	absent map[object.Hash]bool
}

func (r partialReader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	if r.absent[hash] {
		return 0, nil, object.NewMissingError(hash)
	}
	return r.Reader.Read(ctx, hash)
}

func TestQueriesDoNotReadOldHistory(t *testing.T) {
	m := newModel()
	base := m.addCommit(0, m.addCommit(0))
	left, right := m.addCommit(0, m.addCommit(0, base)), m.addCommit(0, base)
	g := New(partialReader{&m.objects, m.ancestors[base]})
	if bases, err := g.FindMergeBases(t.Context(), left, right); err != nil || !slices.Equal(bases, []object.Hash{base}) {
		t.Errorf("FindMergeBases = %v, %v", bases, err)
	}
	for ancestor, expected := range map[object.Hash]bool{base: true, right: false} {
		if isAncestor, err := g.IsAncestor(t.Context(), ancestor, left); err != nil || isAncestor != expected {
			t.Errorf("IsAncestor = %v, %v; expected %v", isAncestor, err, expected)
		}
	}
}

func isNeverLost(object.Hash) bool { return false }
