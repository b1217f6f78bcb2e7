package push_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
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

// collectAndReopen runs `gc` in lab, and returns that clone without the caches that still have the freed objects.
func collectAndReopen(t *testing.T, servers *Remote, lab *bkv.Repository) *bkv.Repository {
	MustReturn(lab.CollectGarbage(t.Context(), bkv.GCOptions{}))
	reopened := MustReturn(bkv.Open(lab.Directory(), servers.Options))
	t.Cleanup(func() { MustSucceed(reopened.Close()) })
	return reopened
}

func TestPushSendsTheRemainingCommitsOfAnUploadWhoseHeadIsFreed(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		for _, isExpired := range []bool{false, true} {
			t.Run(fmt.Sprintf("isLazy=%t,isExpired=%t", isLazy, isExpired), func(t *testing.T) {
				servers := StartLocal(t, 2)
				other := servers.CloneFrom()
				SaveNewCommit(t, other, "base")
				lab := servers.OpenClone(isLazy)
				SaveNewCommit(t, other, "other")
				for _, key := range []string{"first", "second", "mistake"} {
					CommitKey(t, lab, key, key)
				}
				ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
				MustReturn(lab.ResetTo(t.Context(), "HEAD~1", bkv.ResetOptions{}))
				lab = collectAndReopen(t, servers, lab)
				if isExpired && MustReturn(other.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{})) == 0 {
					t.Fatal("the collection has not freed the refused upload")
				}
				expectEqual(t, "the status", MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{})).Status, bkv.PushSaved)
				expectEqual(t, "the saved head", MustReturn(servers.CloneFrom().GetCurrentBranch()), MustReturn(lab.GetCurrentBranch()))
				// The upload has left the state, so another expiry sends nothing.
				collector := servers.CloneFrom()
				SaveNewCommit(t, lab, "later")
				CommitKey(t, collector, "refused", "1")
				ExpectPush(t, collector, bkv.PushRefused, bkv.ErrRefused)
				MustReturn(collector.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{}))
				ExpectPush(t, lab, bkv.PushUpToDate, nil)
			})
		}
	}
}

func TestPushSavesACommitOfAnUploadWithADeltaWhoseBranchIsFreed(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		t.Run(fmt.Sprint("isLazy=", isLazy), func(t *testing.T) {
			servers := StartLocal(t, 2)
			other, table := servers.CloneFrom(), make([]byte, 100_000)
			MustReturn(rand.NewChaCha8([32]byte{}).Read(table))
			CommitKey(t, other, "table", string(table))
			ExpectPush(t, other, bkv.PushSaved, nil)
			lab := servers.OpenClone(isLazy)
			MustReturn(other.SwitchToNewBranch(t.Context(), "trial", "main"))
			SaveNewCommit(t, other, "other")
			MustReturn(lab.Get(t.Context(), "HEAD", "table")) // a lazy clone needs the base of the delta
			head := CommitKey(t, lab, "table", string(table)+"1")
			MustReturn(lab.SwitchToNewBranch(t.Context(), "trial", "main"))
			CommitKey(t, lab, "mistake", "1")
			ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
			MustReturn(lab.Switch(t.Context(), "main"))
			MustReturn(lab.DeleteBranch(t.Context(), "trial", true))
			lab = collectAndReopen(t, servers, lab)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			for index := range 2 {
				expectEqual(t, "the remote head", servers.ReadHeads(index)[mainRef], head)
			}
		})
	}
}

// The refused upload has a commit of main, and a later one that is corrupt in the clone, where no ref needs it.
func TestPushSavesACommitOfAnUploadWhoseOtherCommitIsCorruptInTheClone(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		t.Run(fmt.Sprint("isLazy=", isLazy), func(t *testing.T) {
			servers := StartLocal(t, 2)
			servers.Options = WithFileSystem(servers.Options, nil)
			other, table := servers.CloneFrom(), make([]byte, 100_000)
			MustReturn(rand.NewChaCha8([32]byte{}).Read(table))
			CommitKey(t, other, "table", string(table))
			ExpectPush(t, other, bkv.PushSaved, nil)
			lab := servers.OpenClone(isLazy)
			MustReturn(other.SwitchToNewBranch(t.Context(), "trial", "main"))
			SaveNewCommit(t, other, "other")
			MustReturn(lab.Get(t.Context(), "HEAD", "table"))
			head := CommitKey(t, lab, "table", string(table)+"1")
			MustReturn(lab.SwitchToNewBranch(t.Context(), "trial", "main"))
			CommitKey(t, lab, "mistake", "1")
			ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
			MustReturn(lab.Switch(t.Context(), "main"))
			MustReturn(lab.DeleteBranch(t.Context(), "trial", true))
			path := slices.Max(MustReturn(filepath.Glob(filepath.Join(lab.Directory(), ".bkv", "packs", "[0-9]*[0-9]"))))
			MustSucceed(os.Truncate(path, MustReturn(os.Stat(path)).Size()-1)) // the last record is the deleted branch's commit
			lab = MustReturn(bkv.Open(lab.Directory(), servers.Options))
			defer lab.Close()
			ExpectPush(t, lab, bkv.PushSaved, nil)
			for index := range 2 {
				expectEqual(t, "the remote head", servers.ReadHeads(index)[mainRef], head)
			}
		})
	}
}

// stateWithoutCount writes the state of the pushes as release 0.5 does: without a durable copy or its count.
type stateWithoutCount struct{ backend.Files }

func (f stateWithoutCount) WriteFile(name string, data []byte, isDurable bool) error {
	if !strings.HasPrefix(name, "push-") {
		return f.Files.WriteFile(name, data, isDurable)
	} else if isDurable {
		return nil
	}
	return f.Files.WriteFile(name, regexp.MustCompile(`"SyncCount":\d+,`).ReplaceAll(data, nil), false)
}

func TestPushReadsBackAnInterruptedOneThatTheEarlierReleaseMadeAfterADurableCopy(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		files := writer.config.Files
		writer.config.Files = stateWithoutCount{files}
		head := writer.commit("interrupted")
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		f.failOnce(1, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			defer interrupt()
			return loseReply(request, apply)
		})
		if result, _, _ := writer.run(ctx, newRequest(head)); result.Status == backend.Saved {
			t.Fatal("the interrupted push has been saved")
		}
		writer.config.Files = files
		f.corruptLastUpload(1)
		_, _, err := writer.run(t.Context(), newRequest(head))
		MustSucceed(err)
		f.expectHeads(head)
	})
}
