package push_test

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// Server 0 stalls at the first parts, so the later ones go to server 1 alone, whose disk is full by then. The stall ends before
// server 0 times out.
func TestPushSendsTheSkippedPartsToAStalledServerIfTheOtherFails(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		head, startTime := writer.commitValues("large", 60, 100_000), time.Now()
		writer.config.Environment.Sizes.Part = 100_000
		var rejectedCount atomic.Int64
		f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if isDataAppend(request) || time.Since(startTime) > time.Second {
				time.Sleep(time.Until(startTime.Add(3500 * time.Millisecond)))
			}
			return apply(request)
		})
		f.Servers[1].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if isDataAppend(request) && time.Since(startTime) > 3*time.Second {
				rejectedCount.Add(1)
				return transport.Reply{}, transport.ErrNoSpace
			}
			return apply(request)
		})
		writer.expectPush(backend.Partial, head)
		expectEqual(t, "the head of server 0", f.readHead(0, head.Name), head.Commit)
		expectEqual(t, "the rejection by server 1", rejectedCount.Load() > 0, true)
	})
}

// A collection precedes each entry, and restarts the push. Each collection in turn deletes the upload, so that once the last attempt finds that.
func TestPushWithoutARestartLeftReportsNoCorruptionOfACollectedUpload(t *testing.T) {
	for deletingIndex := range 10 {
		t.Run(fmt.Sprint("deletion by collection ", deletingIndex), func(t *testing.T) {
			runOnServers(t, 1, func(t *testing.T, f *fixture) {
				writer := f.newLab()
				head := writer.commit("first")
				var collectionCount atomic.Int64
				f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if !isEntry(request) {
						return apply(request)
					}
					f.updateSnapshot(func(next *commitlog.Snapshot) { next.CollectionCount++ })
					if collectionCount.Add(1) == int64(deletingIndex)+1 {
						for _, path := range f.listPackFiles(0, "*") {
							MustSucceed(os.Remove(path))
						}
					}
					return transport.Reply{}, errReset
				})
				if _, _, err := writer.run(t.Context(), newRequest(head)); err == nil || errors.Is(err, failure.ErrCorrupt) {
					t.Errorf("after %d collections the push has returned %v, expected an error that is no corruption", collectionCount.Load(), err)
				}
				f.Servers[0].SetHook(nil)
				writer.expectPush(backend.Saved, head)
				f.expectHeads(head)
			})
		})
	}
}
