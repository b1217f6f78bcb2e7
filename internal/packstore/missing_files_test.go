package packstore

import (
	"os"
	"path/filepath"
	"testing"
)

func TestMissingPackDirectoryHasNoTornSliceAndIsCreatedForASideFile(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, store Store, root string) {
		next := newSlice(t, 1, 0, []byte("value"))
		if err := os.RemoveAll(filepath.Join(root, store.Directory, PackDirectory)); err != nil {
			t.Fatal(err)
		}
		if offset, err := store.FindTornSlice(t.Context(), next.Address.Pack, 100); offset != 100 || err != nil {
			t.Errorf("FindTornSlice of a missing file returned %d, %v; expected 100, nil", offset, err)
		}
		if err := store.WriteSideFile(t.Context(), next.Address, next.Data); err != nil {
			t.Fatal(err)
		}
		expectReadable(t, store, next)
	})
}
