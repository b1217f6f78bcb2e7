package push_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transport"
)

// reportedSpace is a transport whose disk has freeBytes.
type reportedSpace struct {
	transport.Transport
	freeBytes *atomic.Int64
}

func (r reportedSpace) ReadSpace(context.Context) (transport.Space, error) {
	return transport.Space{FreeBytes: r.freeBytes.Load(), TotalBytes: 1 << 40}, nil
}

// reportSpace makes the servers report freeBytes beyond min-free-space to the labs that are created afterwards.
func (f *fixture) reportSpace() (freeBytes *atomic.Int64) {
	f.updateSnapshot(func(next *commitlog.Snapshot) { next.Settings[push.MinFreeSetting] = "1" })
	dial, freeBytes := f.Environment.Dial, &atomic.Int64{}
	f.Environment.Dial = func(url string, onReceive func(int)) (transport.Transport, error) {
		opened, err := dial(url, onReceive)
		return reportedSpace{opened, freeBytes}, err
	}
	return freeBytes
}

func TestEveryPushAboveOneMiBLeavesTheFreeSpace(t *testing.T) {
	for _, size := range []int{1100 << 10, 3 << 20, 5 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				f.reportSpace()
				writer := f.newLab()
				writer.save("first")
				if _, counters, err := writer.run(t.Context(), newRequest(writer.commitValues("large", 1, size))); !errors.Is(err, bkv.ErrNoSpace) || counters.DataBytes > 0 {
					t.Errorf("the push has sent %d bytes and returned %v, expected none and ErrNoSpace", counters.DataBytes, err)
				}
			})
		})
	}
}

func TestResumedPushNeedsSpaceOnlyForItsRemainder(t *testing.T) {
	runOnServers(t, 1, func(t *testing.T, f *fixture) {
		const totalSize, interruptedSize = 12 << 20, 9 << 20
		freeBytes := f.reportSpace()
		freeBytes.Store(totalSize + 3<<20)
		writer := f.newLab()
		writer.config.Environment.Sizes.Part = 256 << 10
		head := writer.commitValues("large", 48, totalSize/48)
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		var sentBytes atomic.Int64
		f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if freeBytes.Add(-int64(len(request.Data))); sentBytes.Add(int64(len(request.Data))) > interruptedSize {
				interrupt()
			}
			return apply(request)
		})
		if _, _, err := writer.run(ctx, newRequest(head)); !errors.Is(err, context.Canceled) {
			t.Fatalf("the first push has returned %v, expected its interruption", err)
		}
		writer.expectPush(backend.Saved, head)
		f.expectHeads(head)
	})
}

func TestSizeLimitDoesNotCountWhatIsSentAgain(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		f.updateSnapshot(func(next *commitlog.Snapshot) { next.Settings[push.MaxSizeSetting] = "10K" })
		writer := f.newLab()
		var head backend.Head
		for index := range 4 {
			head = writer.commit(fmt.Sprint(index))
			writer.pushWithout(1, backend.Partial, head)
		}
		f.updateSnapshot(func(next *commitlog.Snapshot) { next.CollectionCount++ })
		writer.expectPush(backend.Saved, head)
		f.expectHeads(head)
	})
}

func TestFreeSpaceLimitCountsOnlyTheResentCommitsThatNoServerHasAccepted(t *testing.T) {
	for _, isAccepted := range []bool{true, false} {
		t.Run(fmt.Sprint("isAccepted=", isAccepted), func(t *testing.T) {
			runOnServers(t, 2, func(t *testing.T, f *fixture) {
				f.reportSpace()
				writer := f.newLab()
				writer.save("first")
				for index := range 3 {
					if head := writer.commitValues(fmt.Sprint(index), 1, 500<<10); isAccepted {
						writer.pushWithout(1, backend.Partial, head)
					} else {
						request := newRequest(head)
						request.IsUploadOnly = true
						_, _, err := writer.run(t.Context(), request)
						MustSucceed(err)
					}
				}
				f.updateSnapshot(func(next *commitlog.Snapshot) { next.CollectionCount++ })
				if head := writer.commit("small"); isAccepted {
					writer.expectPush(backend.Saved, head)
					f.expectHeads(head)
				} else if _, _, err := writer.run(t.Context(), newRequest(head)); !errors.Is(err, bkv.ErrNoSpace) {
					t.Errorf("the push has returned %v, expected ErrNoSpace", err)
				}
			})
		})
	}
}

// startWithSizeLimit returns a pair whose max-push-size is 1 MiB, and a clone that has saved one commit.
func startWithSizeLimit(t *testing.T) (*Remote, *bkv.Repository) {
	servers := StartLocal(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	MustReturn(lab.ConfigureRemote(t.Context(), "", push.MaxSizeSetting, "1M"))
	return servers, lab
}

func TestSizeLimitDoesNotCountAValueThatTheRemoteHas(t *testing.T) {
	_, lab := startWithSizeLimit(t)
	CommitRandomValues(t, lab, "large", 1, 2<<20)
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{AllowLarge: true}))
	for range 2 { // the deletion, and then its revert
		MustReturn(lab.Revert(t.Context(), "HEAD", bkv.PickOptions{}))
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
}

func TestSizeLimitCountsTheValuesThatALazyCloneLacks(t *testing.T) {
	source, secondURL := StartOnHTTP(t, 1), t.TempDir()
	MustSucceed(bkv.InitRemote(t.Context(), []string{secondURL}, bkv.RemoteOptions{}))
	author := source.CloneFrom()
	CommitRandomValues(t, author, "large", 1, 2<<20)
	ExpectPush(t, author, bkv.PushSaved, nil)
	relay := source.OpenClone(true)
	MustSucceed(relay.AddRemote(t.Context(), "second", secondURL))
	MustReturn(relay.ConfigureRemote(t.Context(), "second", push.MaxSizeSetting, "1M"))
	if result, err := relay.Push(t.Context(), bkv.PushOptions{Remote: "second"}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("the push has returned %q and %v, expected ErrInvalid", result.Status, err)
	}
}

func TestSyncSavesABacklogAboveTheSizeLimit(t *testing.T) {
	for _, hasDiverged := range []bool{false, true} {
		t.Run(fmt.Sprint("hasDiverged=", hasDiverged), func(t *testing.T) {
			servers, lab := startWithSizeLimit(t)
			for index := range 7 {
				CommitRandomValues(t, lab, fmt.Sprint("run", index), 1, 400<<10)
			}
			expectedMoveCount := 5
			if ExpectPush(t, lab, bkv.PushUnknown, bkv.ErrInvalid); hasDiverged {
				SaveNewCommit(t, servers.CloneFrom(), "other")
				expectedMoveCount = 3 // only the merge is a fast-forward
			}
			expectEqual(t, "the status", MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{})).Status, bkv.PushSaved)
			expectEqual(t, "the saved head", MustReturn(servers.CloneFrom().GetCurrentBranch()), MustReturn(lab.GetCurrentBranch()))
			record := commitlog.Extent{Data: MustReturn(os.ReadFile(servers.GetRecordPath(0, mainRef)))}
			expectEqual(t, "the number of entries", len(record.Decode().Accepted), expectedMoveCount)
		})
	}
}

func TestSyncSavesOnlyTheCommitsBeforeAnOversizedCommitOrScan(t *testing.T) {
	commitOversized := map[string]func(*testing.T, *bkv.Repository){
		"commit": func(t *testing.T, lab *bkv.Repository) { CommitRandomValues(t, lab, "large", 3, 400<<10) },
		"scan": func(t *testing.T, lab *bkv.Repository) {
			MustSucceed(lab.Put(t.Context(), "batch", strings.NewReader("small")))
			MustReturn(lab.Commit(t.Context(), object.AppendScanSize("Import", 2<<20)))
		},
	}
	for name, commit := range commitOversized {
		t.Run(name, func(t *testing.T) {
			servers, lab := startWithSizeLimit(t)
			earlier := CommitKey(t, lab, "earlier", "1")
			commit(t, lab)
			CommitKey(t, lab, "later", "2")
			for _, isUnchanged := range []bool{false, true} { // ErrInvalid means that nothing has changed
				_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
				if err == nil || errors.Is(err, bkv.ErrInvalid) != isUnchanged || !strings.Contains(err.Error(), push.MaxSizeSetting) {
					t.Fatalf("the sync has returned %v, expected the size limit's error, with ErrInvalid %t", err, isUnchanged)
				}
				expectEqual(t, "the remote head", servers.ReadHeads(1)[mainRef], earlier)
			}
			MustReturn(lab.Push(t.Context(), bkv.PushOptions{AllowLarge: true}))
			expectEqual(t, "the saved head", MustReturn(servers.CloneFrom().GetCurrentBranch()), MustReturn(lab.GetCurrentBranch()))
		})
	}
}
