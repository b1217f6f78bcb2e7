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

func TestDataFileThatVanishesAfterItsListingCoversNothing(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, store Store, _ string) {
		listed := Pack{DataSize: 1000, Files: []File{{Path: store.GetPackPath(testPackID, DataSuffix), Range: Range{0, 1000}}}}
		if remaining, err := store.ExcludeDisplaced(t.Context(), testPackID, listed); err != nil || remaining.Files[0].To != 0 {
			t.Errorf("ExcludeDisplaced = %+v, %v; expected an empty data file", remaining, err)
		}
	})
}
