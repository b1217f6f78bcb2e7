package packstore

import "testing"

func TestMissingDataFileHasNoTornSlice(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, store Store, _ string) {
		if offset, err := store.FindTornSlice(t.Context(), testPackID, 100); offset != 100 || err != nil {
			t.Errorf("FindTornSlice returned %d, %v; expected 100, nil", offset, err)
		}
	})
}

func TestDataFileThatVanishesAfterItsListingHasNoSlices(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, store Store, _ string) {
		listed := Pack{Files: []File{{Path: store.GetPackPath(testPackID, DataSuffix), Range: Range{0, 100}}}}
		if addresses, err := store.ListSlices(t.Context(), testPackID, listed, Range{0, 100}); len(addresses) > 0 || err != nil {
			t.Errorf("ListSlices returned %v, %v; expected no slices and no error", addresses, err)
		}
	})
}
