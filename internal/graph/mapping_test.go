package graph

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

func openInDirectory(t *testing.T, directory string, m *model) *Graph {
	g := Open(vfs.OS, directory, &m.objects, func(object.Hash) bool { return false })
	t.Cleanup(func() { g.Close() })
	return g
}

func addHeads(t *testing.T, g *Graph, heads ...object.Hash) {
	t.Helper()
	if err := g.Add(t.Context(), heads...); err != nil {
		t.Fatal(err)
	}
}

// Truncating a mapped file makes its pages fault, as a bad sector does.
func TestUnreadablePageOfASegmentChangesNoAnswer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, useGraph := range []func(*model, *Graph){
		func(m *model, g *Graph) { m.checkAncestry(t, g, random) },
		func(m *model, g *Graph) { addHeads(t, g, m.addCommit(0, m.hashes[0])) },
		func(_ *model, g *Graph) { g.Refresh() },
	} {
		m, directory := generateModel(random, 2*maxTailLength), t.TempDir()
		addHeads(t, openInDirectory(t, directory, m), m.hashes...)
		g := openInDirectory(t, directory, m)
		m.checkAncestry(t, g, random)
		paths, _ := filepath.Glob(filepath.Join(directory, segmentPrefix+"*")) // the pattern is valid
		if len(paths) != 1 || os.Truncate(paths[0], 0) != nil {
			t.Skipf("cannot truncate the mapped segment among %q", paths)
		}
		useGraph(m, g)
		m.checkAncestry(t, g, random)
		addHeads(t, g, m.hashes...)
		if !openInDirectory(t, directory, m).Contains(m.hashes[0]) {
			t.Error("the index was not rebuilt")
		}
	}
}

func TestListNewExcludesAncestorsThatAnotherProcessHasIndexed(t *testing.T) {
	m, directory := newModel(), t.TempDir()
	shared := m.addCommit(0, m.addCommit(0))
	local, fetched := m.addCommit(1, shared), m.addCommit(2, shared)
	g := openInDirectory(t, directory, m)
	addHeads(t, g, local)
	addHeads(t, openInDirectory(t, directory, m), fetched)
	if commits, _, err := g.ListNew(t.Context(), []object.Hash{local}, []object.Hash{fetched}); err != nil || len(commits) != 1 {
		t.Errorf("ListNew = %v, %v; expected only the local commit", commits, err)
	}
}

func TestReplacedSegmentsAreUnmapped(t *testing.T) {
	m, directory := newModel(), t.TempDir()
	head := m.addCommit(0)
	writer, reader := openInDirectory(t, directory, m), openInDirectory(t, directory, m)
	for range 4 {
		for range maxTailLength + 1 {
			head = m.addCommit(0, head)
		}
		addHeads(t, writer, head)
		if reader.Refresh(); !reader.Contains(head) {
			t.Fatal("the reader lacks the new head")
		}
	}
	countMappings := func() (count int) {
		for range reader.mappings.Range {
			count++
		}
		return count
	}
	// Cleanups run some time after a collection. The test's timeout ends the loop if they never do.
	for countMappings() > len(reader.getSnapshot().segments) {
		runtime.GC()
		time.Sleep(time.Millisecond)
	}
	m.checkAncestry(t, reader, rand.New(rand.NewPCG(1, 2)))
}
