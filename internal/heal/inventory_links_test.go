package heal_test

import (
	"os"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// The second server gets the merge of a split without the first one's moves, so only links reach their slices there.
func TestQuickVerificationFindsAMissingSliceThatNoMoveOfItsServerNames(t *testing.T) {
	for name, sizes := range map[string]backend.Sizes{"small remote": {}, "large remote": {RollbackReplay: 1}, "several batches": {RollbackReplay: 1, InventoryMoveCount: 1}} {
		t.Run(name, func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
					environment.Sizes.RollbackReplay, environment.Sizes.InventoryMoveCount = sizes.RollbackReplay, sizes.InventoryMoveCount
					environment.Sizes.Pack = 1 // Each upload has its own pack.
				})
				f.newLab("main").save(1)
				var values [][]byte
				isSplit := false
				var labs []*lab
				for index := range 2 {
					labs = append(labs, f.newLabOn(f.WithRequestErrors(1-index, func(transport.Request) error {
						if isSplit {
							return transport.ErrNoConnection
						}
						return nil
					}), "main"))
				}
				isSplit = true
				for _, l := range labs {
					for range 3 {
						values = append(values, l.getValue(l.commit(1, valueSize)))
						ExpectPush(t, l.Repository, bkv.PushPartial, bkv.ErrPartial)
					}
				}
				MustReturn(f.newLab("main").Sync(t.Context(), bkv.SyncOptions{}))
				f.verify(true, nil)
				path, _ := f.findValue(1, values[0])
				MustSucceed(os.Rename(path, path+".moved"))
				f.verify(true, bkv.ErrCorrupt)
				MustSucceed(os.Rename(path+".moved", path))
				f.runSteps() // The steps store the inventory.
				MustSucceed(os.Remove(path))
				f.verify(true, bkv.ErrCorrupt)
			})
		})
	}
}
