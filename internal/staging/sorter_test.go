package staging

import (
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

func checkEdits(t *testing.T, edits iter.Seq2[tree.Entry, error], expected map[string]value.Ref) {
	t.Helper()
	var actual []tree.Entry // collected first, to check that keys stay valid
	for edit, err := range edits {
		if err != nil {
			t.Fatal(err)
		}
		actual = append(actual, edit)
	}
	if !slices.EqualFunc(actual, slices.Sorted(maps.Keys(expected)), func(edit tree.Entry, key string) bool {
		return string(edit.Key) == key && edit.Value == expected[key]
	}) {
		t.Fatalf("got %d edits that differ from the %d expected ones", len(actual), len(expected))
	}
}

func addRandomEdits(t *testing.T, random *rand.Rand, sorter *Sorter, count int) map[string]value.Ref {
	edits := map[string]value.Ref{}
	for index := range count {
		key := strconv.Itoa(random.IntN(count))
		if edits[key] = (value.Ref{}); random.IntN(5) > 0 {
			edits[key] = value.Ref{Hash: object.Hash{1, byte(index)}, Size: int64(index) << 30}
		}
		if err := sorter.Add(tree.Entry{Key: []byte(key), Value: edits[key]}); err != nil {
			t.Fatal(err)
		}
	}
	return edits
}

func TestSorterKeepsLastEditOfEachKey(t *testing.T) {
	random, directory := rand.New(rand.NewPCG(1, 2)), t.TempDir()
	for range 40 {
		sorter := NewSorter(directory)
		sorter.limits = sorterLimits{blockSize: 1 + random.IntN(2000), blockCount: 1 + random.IntN(6), spillBlockSize: 1 + random.IntN(500)}
		for _, count := range []int{random.IntN(3000), 0, 1, random.IntN(3000)} {
			expected := addRandomEdits(t, random, sorter, count)
			checkEdits(t, sorter.Drain(), expected)
		}
		if err := sorter.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if files, err := os.ReadDir(directory); err != nil || len(files) > 0 {
		t.Fatalf("temporary files remain: %v, %v", files, err)
	}
}

func TestSorterReportsFailedSpill(t *testing.T) {
	sorter := NewSorter(filepath.Join(t.TempDir(), "absent"))
	sorter.limits = sorterLimits{blockSize: 1, blockCount: 1, spillBlockSize: 1}
	_ = sorter.Add(tree.Entry{Key: []byte("k")}) // the spill runs in the background
	for _, err := range sorter.Drain() {
		if err != nil {
			return
		}
	}
	t.Fatal("Drain yielded no error")
}

func TestAddDeletions(t *testing.T) {
	isMissing := func(key string) bool { return key[len(key)-1]%4 != 0 }
	random := rand.New(rand.NewPCG(3, 4))
	for _, counts := range [][2]int{{0, 0}, {0, 5000}, {5000, 0}, {5000, 3000}, {30, 5000}} {
		editSorter, existingSorter := NewSorter(t.TempDir()), NewSorter(t.TempDir())
		expected := addRandomEdits(t, random, editSorter, counts[0])
		for key := range addRandomEdits(t, random, existingSorter, counts[1]) {
			if _, found := expected[key]; !found && isMissing(key) {
				expected[key] = value.Ref{}
			}
		}
		checkEdits(t, AddDeletions(editSorter.Drain(), existingSorter.Drain(), isMissing), expected)
	}
}
