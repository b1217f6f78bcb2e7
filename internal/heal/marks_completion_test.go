package heal_test

import (
	"os"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// The push that saves the head appends no entry with that head to every server.
func TestLossOfAHeadIsReportedIfOthersHaveBuiltOnItBeforeItWasSaved(t *testing.T) {
	for name, isCaughtUp := range map[string]bool{"one server is ahead": false, "both servers are ahead": true} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				isDown := false
				remote := f.WithRequestErrors(1, func(transport.Request) error {
					if isDown {
						return transport.ErrNoConnection
					}
					return nil
				})
				author := f.newLabOn(remote, "main")
				author.save(1)
				other, sizes := f.newLabOn(remote, "main"), []int64{f.sumSizes(0, "/heads/"), f.sumSizes(1, "/heads/")}
				isDown = true
				author.commit(1, valueSize)
				ExpectPush(t, author.Repository, bkv.PushPartial, bkv.ErrPartial)
				other.commit(1, valueSize)
				_, err := other.Sync(t.Context(), bkv.SyncOptions{})
				expectError(t, "Sync", err, bkv.ErrPartial)
				if isDown = false; isCaughtUp {
					f.runSteps()
					f.removeFiles("/marks") // as if no pass had been due
				}
				MustReturn(author.Push(t.Context(), bkv.PushOptions{}))
				for index, size := range sizes {
					MustSucceed(os.Truncate(f.getRecordPath(index, "main"), size))
				}
				f.repair(bkv.RepairOptions{}, bkv.ErrCorrupt)
				f.expectLostPush()
				MustReturn(author.Repair(t.Context(), bkv.RepairOptions{}))
				f.repair(bkv.RepairOptions{}, nil)
			})
		})
	}
}
