package heal_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestFetchReadsAFencedRecordOnceAndFindsItsNextEntryWithoutANote(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		var author *lab
		for index := range 8 {
			author = f.newLab(fmt.Sprint("lab-", index))
			author.save(1)
		}
		reader := f.OpenClone(false)
		countRequests := func() int64 { return MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{})).RequestCount }
		countRequests()
		idleCount := countRequests()
		f.repair(bkv.RepairOptions{}, nil)
		countRequests()
		if count := countRequests(); count > idleCount+4 {
			t.Errorf("an idle fetch sends %d requests after the fences, and %d before", count, idleCount)
		}

		sizes := map[string]int64{}
		for index := range f.Servers {
			for _, path := range f.listFiles(index, "/feeds/") {
				sizes[path] = MustReturn(os.Stat(path)).Size()
			}
		}
		author.save(1)
		for path, size := range sizes {
			MustSucceed(os.Truncate(path, size))
		}
		countRequests()
		ExpectRevision(t, reader, "origin/lab-7", MustReturn(author.Resolve(t.Context(), "HEAD")))
	})
}
