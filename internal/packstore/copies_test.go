package packstore

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/slice"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestSideFileIsFoundBesideARangeFileWithAnotherSliceAtItsOffset(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, store Store, _ string) {
		first, displaced := newSlice(t, 1, 0, []byte("equal")), newSlice(t, 2, 0, []byte("equal"))
		second := newSlice(t, 3, first.Address.GetEnd(), []byte("later"))
		MustSucceed(t, store.WriteCopy(t.Context(), []slice.Address{first.Address, second.Address}, slices.Concat(first.Data, second.Data), nil))
		for _, isWritten := range []bool{false, true} {
			if isWritten {
				MustSucceed(t, store.WriteCopy(t.Context(), []slice.Address{displaced.Address}, displaced.Data, nil))
			}
			headers, err := store.FindCopies(t.Context(), []slice.Address{displaced.Address})
			if err != nil || (headers[0] != nil) != isWritten {
				t.Errorf("FindCopies returns %v and %v, with isWritten %t", headers, err, isWritten)
			}
		}
	})
}
