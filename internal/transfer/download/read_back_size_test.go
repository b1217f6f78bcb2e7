package download

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

func TestReadBackWithSmallBuffersHoldsFewLargeObjects(t *testing.T) {
	hashes := make([]object.Hash, 1024)
	for index := range hashes {
		hashes[index] = object.Hash{byte(index), byte(index >> 8)}
	}
	for _, test := range []struct{ minCount, objectSize, expectedBatchCount int }{
		{minReadBackCount, 256 << 10, 64}, {minReadBackCount, 4 << 10, 3}, {minReadBackCount, 0, 3}, {readBackCount, 256 << 10, 2},
	} {
		var overlaySize int64
		var batches [][]object.Hash
		for batch := range splitReadBack(hashes, test.minCount, &overlaySize) {
			batches, overlaySize = append(batches, batch), int64(len(batch)*test.objectSize)
		}
		if len(batches) != test.expectedBatchCount || !slices.Equal(slices.Concat(batches...), hashes) {
			t.Errorf("%+v: there are %d batches of %d objects in all", test, len(batches), len(slices.Concat(batches...)))
		}
	}
}
