package packstore

import "testing"

func TestMissingDataFileHasNoTornSlice(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, store Store, _ string) {
		if offset, err := store.FindTornSlice(t.Context(), testPackID, 100); offset != 100 || err != nil {
			t.Errorf("FindTornSlice returned %d, %v; expected 100, nil", offset, err)
		}
	})
}
