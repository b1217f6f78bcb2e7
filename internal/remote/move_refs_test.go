package remote

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestMoveRefsSplitsOnlyUpdatesThatExceedOneEntry(t *testing.T) {
	for refCount, expectedEntryCount := range map[int]int{3000: 1, 20000: 2} {
		server := createLocalServer(t, 1)
		commitTestSlice(t, server, 0)
		updates := make([]lengthlog.Update, refCount)
		for index := range updates {
			slice := lengthlog.Slice{Pack: testPack, DataLength: testSliceLength}
			updates[index] = lengthlog.Update{Name: fmt.Sprintf("heads/%0200d", index), Head: object.Hash{1}, Slice: slice}
		}
		previousCount := len(server.GetRecords())
		movedCount, err := server.MoveRefs(t.Context(), updates, lengthlog.CopyAuthor, lengthlog.Position{})
		MustSucceed(t, err)
		if entryCount := len(server.GetRecords()) - previousCount; movedCount != refCount || entryCount != expectedEntryCount {
			t.Errorf("%d entries moved %d refs, expected %d and %d", entryCount, movedCount, expectedEntryCount, refCount)
		}
	}
}
