package indexer_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// TransferCounters.ObjectCount counts the objects that were found by a lookup.
func TestKeyIndexReadsTheNodesOfLargeUploadsWithoutLookups(t *testing.T) {
	const pushCount, keyCount, maxLookupCount = 2, 12_000, 20
	for name, partSize := range map[string]int{"one slice": 0, "parts": 64 << 10} {
		t.Run(name, func(t *testing.T) {
			servers := startPair(t, func(sizes *backend.Sizes) { sizes.Part = partSize })
			author := servers.CloneFrom()
			for push := range pushCount {
				MustSucceed(author.Update(t.Context(), func(batch *bkv.Batch) (err error) {
					for index := 0; index < keyCount && err == nil; index++ {
						err = batch.PutBytes(fmt.Sprintf("lab/%d/%06d", push, index), fmt.Append(nil, push, index))
					}
					return err
				}))
				MustReturn(author.Commit(t.Context(), "import"))
				ExpectPush(t, author, bkv.PushSaved, nil)
			}
			counters := MustReturn(author.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			if fileCount := len(servers.GlobFiles(0, "buckets/keys/*")); fileCount == 0 || counters.ObjectCount > maxLookupCount {
				t.Errorf("the key index has %d files after %d lookups, expected some after at most %d", fileCount, counters.ObjectCount, maxLookupCount)
			}
		})
	}
}
