package graph

import (
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestQueriesRunBesideReloads(t *testing.T) {
	t.Parallel()
	g := Open(vfs.NewMemory(), "/graph", &object.Memory{}, func(object.Hash) bool { return false })
	var goroutines sync.WaitGroup
	for range 4 {
		goroutines.Go(func() {
			for range 100_000 {
				if g.Reload(); g.Contains(object.Hash{1}) {
					t.Error("an empty graph contains a commit")
				}
			}
		})
	}
	goroutines.Wait()
}
