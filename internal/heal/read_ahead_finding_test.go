package heal_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// readAheadCloneCount clones include one that reads ahead in the record of the first server, which a fetch chooses at random.
const readAheadCloneCount = 12

func (f *fixture) preventReachDecisions() {
	AdjustEnvironment(&f.Options.Remote, func(environment *backend.Environment) {
		environment.Sizes.RollbackReplay, environment.Sizes.HashBatch = 1, 1
	})
}

// Only the first server has the broken move, and lists it as absent (seed 9000000000063).
func TestCloneStoresNoFindingOfABrokenMoveThatItHasReadAhead(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		t.Run(fmt.Sprint("isLazy=", isLazy), func(t *testing.T) {
			runOnRemote(t, 2, func(t *testing.T, f *fixture) {
				f.preventReachDecisions()
				successor := f.newLab("main")
				successor.save(2)
				author := f.newLabOn(f.withWriteHook(func(index int, path string, data []byte) error {
					if index == 1 && isRefEntry(path, data) {
						return transport.ErrRejected
					}
					return nil
				}), "main")
				value := author.getValue(author.commit(2, valueSize))
				ExpectPush(t, author.Repository, bkv.PushPartial, bkv.ErrPartial)
				lostPath, _ := f.findValue(0, value)
				corruptPath, _ := f.findValue(1, value)
				MustSucceed(os.Remove(lostPath))
				editFile(corruptPath, func(data []byte) []byte { return bytes.Repeat([]byte{0xff}, len(data)) })
				f.restore(0, f.BackUp(0))
				f.admit(newOperator(f.Remote), nil)
				successor.save(3)
				for range readAheadCloneCount {
					expectError(t, "checkSavedStatus", f.newLabWithoutWarnings(isLazy).checkSavedStatus(), nil)
				}
			})
		})
	}
}

// The walk adds the slice as an earlier move first, and meets the link to it later. The object index then finds every object.
func TestCloneStoresTheFindingOfALinkedSliceThatItHasReadAhead(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		f.preventReachDecisions()
		f.newLab("main").save(2)
		author := f.newLab("main")
		value := author.getValue(author.save(1))
		f.newLab("main").save(4)
		f.runSteps()
		for index := range f.Servers {
			path, _ := f.findValue(index, value)
			editFile(path, func(data []byte) []byte { data[slice.MarkerSize+1] ^= 0xff; return data })
		}
		if f.newLab("main").checkSavedStatus() == nil {
			t.Error("the status is saved, although the clone has read a corrupt header that its head links to")
		}
	})
}

// The object index has only four bytes of the digest of a slice.
func TestLookupStoresNoFindingOfAReplacedSlice(t *testing.T) {
	runOnRemote(t, 2, func(t *testing.T, f *fixture) {
		author := f.newLab("main")
		var keys []string
		for range 6 {
			keys = append(keys, author.save(1))
		}
		author.save(1)
		f.runSteps() // The steps build the object index.
		for _, key := range keys {
			f.corruptValue(0, author.getValue(key))
			f.corruptValue(1, author.getValue(key))
		}
		f.repair(bkv.RepairOptions{AcceptLoss: true}, nil)
		MustReturn(author.Sync(t.Context(), bkv.SyncOptions{}))
		author.commit(1, valueSize)
		MustReturn(author.Sync(t.Context(), bkv.SyncOptions{})) // It restores the values, in a slice that no index has.
		author.save(1)
		for _, branch := range []string{"a", "b", "c", "d"} { // A lookup searches the slices of fewer branches before the index.
			f.newLab(branch).save(1)
		}
		reader := f.newLabWithoutWarnings(true)
		for _, key := range keys {
			if !bytes.Equal(reader.getValue(key), author.getValue(key)) {
				t.Errorf("%s has another value", key)
			}
		}
		expectError(t, "checkSavedStatus", reader.checkSavedStatus(), nil)
	})
}

func (f *fixture) newLabWithoutWarnings(isLazy bool) *lab {
	strict := *f.Remote
	strict.Options.Remote.OnWarning = func(message string) { f.T.Errorf("unexpected warning: %s", message) }
	return &lab{strict.OpenClone(isLazy), f, "main"}
}
