package heal_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Each of two lazy clones has one of the lost values. Both repairs pause before a write of a substitute or an entry. The one that resumes
// first finds the other's substitute only when it checks the second server.
func TestSimultaneousSalvagesCompleteBothServers(t *testing.T) {
	for _, test := range []struct {
		firstIndex  int
		writeCounts [2]int64
	}{{0, [2]int64{1, 3}}, {0, [2]int64{3, 3}}, {1, [2]int64{3, 1}}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				var labs [2]*lab
				var values [2][]byte
				var remainingCounts [2]atomic.Int64
				resumes := [2]chan struct{}{make(chan struct{}), make(chan struct{})}
				for index := range labs {
					labs[index] = &lab{f.withWriteHook(func(_ int, path string, data []byte) error {
						isSubstitute := strings.Contains(path, "/packs/") && len(data) > 2000
						if (isSubstitute || isEntry(path, data, "/heads/")) && remainingCounts[index].Add(-1) == 0 {
							<-resumes[index]
						}
						return nil
					}).OpenClone(true), f, "main"}
					values[index] = labs[index].getValue(labs[index].commit(2, valueSize))
					MustReturn(labs[index].Push(t.Context(), bkv.PushOptions{}))
				}
				MustReturn(labs[0].Fetch(t.Context(), bkv.FetchOptions{}))
				for index := range 2 {
					f.removePack(index, values[0])
					f.removePack(index, values[1])
					remainingCounts[index].Store(test.writeCounts[index])
				}
				var repairs sync.WaitGroup
				order := []int{test.firstIndex, 1 - test.firstIndex}
				for _, index := range order {
					repairs.Go(func() { _, _ = labs[index].Repair(t.Context(), bkv.RepairOptions{}) }) // Either may report the other's value.
					synctest.Wait()
				}
				for _, index := range order {
					close(resumes[index])
					synctest.Wait()
				}
				repairs.Wait()
				f.verify(false, nil)
			})
		})
	}
}
