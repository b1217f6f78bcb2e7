package push_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The pushed branch links to no lost slice, so only its append meets the loss.
func TestPushOfAnUnrelatedBranchNoticesThatItsPackHasLostASavedSlice(t *testing.T) {
	for lostIndex := range 2 {
		t.Run(fmt.Sprint("server ", lostIndex), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				writer := f.newLab()
				writer.save("base")
				path := f.listPackFiles(lostIndex, "*.data")[0]
				size := MustReturn(os.Stat(path)).Size()
				MustReturn(writer.SwitchToNewBranch(t.Context(), "lost", "main"))
				writer.expectPush(backend.Saved, rename(writer.commit("lost"), "heads/lost"))
				MustSucceed(os.Truncate(path, size))
				MustReturn(writer.Switch(t.Context(), "main"))
				head := writer.commit("unrelated")
				if _, _, err := writer.run(t.Context(), newRequest(head)); !errors.Is(err, bkv.ErrPartial) {
					t.Errorf("the push has returned %v, expected ErrPartial", err)
				}
				expectEqual(t, "the head of the intact server", f.readHead(1-lostIndex, mainRef), head.Commit)
				other := f.newLab() // the stale flag excludes the server for every client
				other.expectPush(backend.Partial, rename(other.commit("other"), "heads/other"))
			})
		})
	}
}

func TestPushFailsOverAfterManyPartialPushesWithLinearUploads(t *testing.T) {
	for downIndex := range 2 {
		t.Run(fmt.Sprint("first outage of server ", downIndex), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				const partialCount, valueSize = 30, 10_000
				writer := f.newLab()
				head := writer.save("first")
				for index := range partialCount {
					head = writer.commitValues(fmt.Sprint(index), 1, valueSize)
					writer.pushWithout(downIndex, backend.Partial, head)
				}
				f.Servers[1-downIndex].IsDown.Store(true)
				expectAtMost(t, "the upload", writer.expectPush(backend.Partial, head).DataBytes, 3*partialCount*valueSize/2)
				expectEqual(t, "the head of the returned server", f.readHead(downIndex, mainRef), head.Commit)
				f.Servers[1-downIndex].IsDown.Store(false)
				f.expectHeads(writer.save("last"))
			})
		})
	}
}

// Another lab has built on a partial push, and a collection has then expired its upload. No new move can name that head.
func TestExpiredHeadThatItsBranchContainsIsSavedOnlyIfItIsReadable(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		t.Run(fmt.Sprint("isCorrupt=", isCorrupt), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				writer := f.newLab()
				writer.save("first")
				head := writer.commit("partial")
				writer.pushWithout(1, backend.Partial, head)
				address, other := f.listMoves(0, mainRef)[1].Slice, writer.copyDisk()()
				descendant := other.save("descendant")
				f.updateSnapshot(func(next *commitlog.Snapshot) { next.CollectionCount++ })
				if !isCorrupt {
					writer.expectPush(backend.UpToDate, head)
					f.expectHeads(descendant)
					return
				}
				for index := range f.Servers {
					f.corruptUpload(index, address)
				}
				writer.expectPush(backend.Refused, head)
			})
		})
	}
}
