package spill_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/upgrade/spill"
)

type item struct {
	name   string
	number int
	isOdd  bool
}

// Each arena gets the same random operations as a map on the heap, between garbage collections.
func TestArenaKeepsItsValues(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for name, scenario := range map[string]struct {
		arena              spill.Arena
		expectedErrorCount int
	}{
		"heap":              {spill.Arena{HeapSize: 1 << 30}, 0},
		"heap and file":     {spill.Arena{Directory: directory, HeapSize: 200 << 10}, 0},
		"missing directory": {spill.Arena{Directory: filepath.Join(directory, "missing")}, 1},
	} {
		arena, errorCount, random := &scenario.arena, 0, rand.New(rand.NewPCG(1, 0))
		arena.OnError = func(error) { errorCount++ }
		table, expected := spill.Table[[]*item]{Arena: arena}, map[codec.ID][]item{}
		for number := range 50_000 {
			text := fmt.Sprint("key ", random.IntN(1<<random.IntN(15)))
			key := codec.ComputeDigest([]byte(text))
			table.Set(key, spill.Append(arena, table.Get(key), spill.New(arena, text, item{arena.Intern(text), number, number%2 == 1})))
			if expected[key] = append(expected[key], item{text, number, number%2 == 1}); number%10_000 == 0 {
				runtime.GC()
			}
		}
		for key, items := range expected {
			if !slices.EqualFunc(table.Get(key), items, func(a *item, b item) bool { return *a == b }) {
				t.Fatalf("%s: the items of %s differ", name, items[0].name)
			}
		}
		if table.Get(codec.ID{}) != nil || errorCount != scenario.expectedErrorCount {
			t.Errorf("%s: an absent key has %v after %d errors, expected nil after %d", name, table.Get(codec.ID{}), errorCount, scenario.expectedErrorCount)
		}
		arena.Close()
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the directory has %v (%v), expected no file", entries, err)
	}
}
