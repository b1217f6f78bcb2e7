package push_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transfer/push"
	"github.com/cuvela/bkv/internal/transport"
)

func TestPushMovesABranchOnlyToADescendant(t *testing.T) {
	for _, serverCount := range []int{1, 2} {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runOnServers(t, serverCount, func(t *testing.T, f *fixture) {
				writer, rival := f.newLab(), f.newLab()
				first, second := writer.save("first"), writer.save("second")
				writer.expectPush(backend.UpToDate, second)
				writer.expectPush(backend.UpToDate, first)
				head := rival.commit("rival")
				rival.expectPush(backend.Refused, rename(head, "heads/other"), head)
				f.expectHeads(second, backend.Head{Name: "heads/other"})
				expectEqual(t, "the number of packs", len(f.listPackFiles(0, "*.data")), 2)
			})
		})
	}
}

func TestSmallPushCostsTheSameBesideOtherLabs(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		for _, otherCount := range []int{0, 40} {
			for index := range otherCount {
				other := f.newLab()
				other.expectPush(backend.Saved, rename(other.commit("other"), fmt.Sprint("heads/lab", index)))
			}
			head, session := writer.commit(fmt.Sprint("after", otherCount)), MustReturn(replica.Open(writer.config))
			start, syncCount := time.Now(), f.Servers[0].SyncCount.Load()+f.Servers[1].SyncCount.Load()
			MustReturn(push.New(session).Push(t.Context(), backend.PushRequest{Heads: []backend.Head{head}}))
			expectEqual(t, "the time of the push", time.Since(start), 3*roundTripTime)
			session.Close()
			expectEqual(t, "the number of fsyncs", f.Servers[0].SyncCount.Load()+f.Servers[1].SyncCount.Load()-syncCount, 6)
			expectAtMost(t, "the number of bytes read", session.GetCounters().IndexBytes, 4000)
			f.expectHeads(head)
		}
		first, second := f.listMoves(0, mainRef), f.listMoves(1, mainRef)
		for index := range second {
			expectEqual(t, "IsMirrored", second[index].IsMirrored, true)
			expectEqual(t, "a missing LatestTime", second[index].LatestTime == 0, false)
			second[index].LatestTime = 0
		}
		expectEqual(t, "the equality of the servers' moves", slices.Equal(first, second), true)
	})
}

func TestRacingPushesHaveOneWinner(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		base := f.newLab()
		base.save("base")
		var group sync.WaitGroup
		winners := make(chan backend.Head, 12)
		for index := range cap(winners) {
			rival := base.copyDisk()()
			head := rival.commit(fmt.Sprint("lab", index))
			group.Go(func() {
				if _, _, err := rival.run(t.Context(), newRequest(head)); err == nil {
					winners <- head
				} else if !errors.Is(err, bkv.ErrRefused) {
					t.Errorf("the push has returned %v, expected nil or ErrRefused", err)
				}
			})
		}
		if group.Wait(); len(winners) != 1 {
			t.Fatalf("%d pushes were saved, expected 1", len(winners))
		}
		f.expectHeads(<-winners)
	})
}

func TestCopiedClonesShareAnOpenPack(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		base := f.newLab()
		base.save("base")
		var group sync.WaitGroup
		for index := range 4 {
			copied, name := base.copyDisk()(), fmt.Sprint("heads/lab", index)
			// Two copies push the same commit, and so slices of the same length.
			first := rename(copied.commit(fmt.Sprint("first", index/2)), name)
			second := rename(copied.commit(fmt.Sprint("second", index)), name)
			defer f.expectHeads(second)
			group.Go(func() {
				time.Sleep(time.Duration(index%3) * roundTripTime)
				for _, head := range []backend.Head{first, second} {
					if _, _, err := copied.run(t.Context(), newRequest(head)); err != nil {
						t.Error(err)
					}
				}
			})
		}
		group.Wait()
	})
}

func TestFailedAppendIsRolledBackAndStoredAsASideFile(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		path := f.listPackFiles(1, "*.data")[0]
		size := MustReturn(os.Stat(path)).Size()
		f.failOnce(1, isDataAppend, tearAppend)
		f.expectHeads(writer.save("second"))
		expectEqual(t, "the size of the torn pack", MustReturn(os.Stat(path)).Size(), size)
		expectEqual(t, "the number of side files", len(f.listPackFiles(1, "*-*")), 1)
		f.expectHeads(writer.save("third"))
		for index, server := range f.Servers {
			expectEqual(t, "the number of packs", len(f.listPackFiles(index, "*.data")), 2)
			expectEqual(t, "the number of locks", len(MustReturn(os.ReadDir(server.GetPath("locks")))), 1)
		}
	})
}

func TestNextPushRollsBackAnInterruptedOne(t *testing.T) {
	runOnServers(t, 1, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		path := f.listPackFiles(0, "*.data")[0]
		size, head := MustReturn(os.Stat(path)).Size(), writer.commit("second")
		ctx, cancel := context.WithCancel(t.Context())
		f.failOnce(0, isDataAppend, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			cancel()
			return tearAppend(request, apply)
		})
		_, _, _ = writer.run(ctx, newRequest(head))
		writer.expectPush(backend.Saved, head)
		expectEqual(t, "the size of the torn pack", MustReturn(os.Stat(path)).Size(), size)
		expectEqual(t, "the number of locks", len(MustReturn(os.ReadDir(f.Servers[0].GetPath("locks")))), 1)
	})
}

func TestPushIsPartialUntilEveryServerHasIt(t *testing.T) {
	for downIndex := range 2 {
		for _, missedCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("server %d misses %d", downIndex, missedCount), func(t *testing.T) {
				runOnServers(t, 2, func(t *testing.T, f *fixture) {
					writer := f.newLab()
					head := writer.save("saved")
					for index := range missedCount {
						head = writer.commit(fmt.Sprint("partial", index))
						writer.pushWithout(downIndex, backend.Partial, head)
					}
					syncCount := f.Servers[1-downIndex].SyncCount.Load()
					writer.pushWithout(downIndex, backend.Partial, head)
					expectEqual(t, "the fsyncs of a repeated partial push", f.Servers[1-downIndex].SyncCount.Load(), syncCount)
					expectEqual(t, "the number of packs", len(f.listPackFiles(1-downIndex, "*.data")), 1)
					writer.expectPush(backend.Saved, head)
					f.expectHeads(head)
					f.expectHeads(writer.save("later"))
				})
			})
		}
	}
}

func TestPushSendsWhatOnlyTheFailedServerHas(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("saved")
		writer.pushWithout(1, backend.Partial, writer.commit("first"))
		head := writer.commit("second")
		writer.pushWithout(0, backend.Partial, head)
		expectEqual(t, "the head of the second server", f.readHead(1, mainRef), head.Commit)
		f.expectHeads(writer.save("third"))
	})
}

func TestNewTagNeedsBothServersAndNeverMoves(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		first, second := writer.commit("first"), writer.commit("second")
		tag := rename(first, tagRef)
		for index := range f.Servers {
			writer.pushWithout(index, backend.Unknown, tag)
			f.expectHeads(backend.Head{Name: tagRef})
		}
		f.Servers[1].IsDown.Store(true)
		result, _, _ := writer.run(t.Context(), newRequest(second, tag))
		expectEqual(t, "the statuses", fmt.Sprint(result.Statuses), "[partial unknown]")
		f.Servers[1].IsDown.Store(false)

		// The second server gets no tag whose entry the first has not acknowledged.
		f.failOnce(0, isEntry, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			f.Servers[0].IsDown.Store(true)
			return loseReply(request, apply)
		})
		writer.expectPush(backend.Unknown, tag)
		expectEqual(t, "the moves of the second server", len(f.listMoves(1, tagRef)), 0)
		f.Servers[0].IsDown.Store(false)
		writer.expectPush(backend.Refused, rename(second, tagRef))
		writer.expectPush(backend.Saved, second, tag)
		f.expectHeads(second, tag)
	})
}

func TestSavedTagsNeedOneReadOfEachRecord(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		var heads []backend.Head
		for index := range 100 {
			heads = append(heads, rename(writer.commitValues(fmt.Sprint(index), 1, 10), fmt.Sprint("tags/", index)))
		}
		heads = append(heads, writer.commit("last"))
		writer.expectPush(backend.Saved, heads...)
		f.expectHeads(heads[0], heads[50], heads[100])
		expectEqual(t, "the slice of a tag", f.listMoves(0, "tags/7")[0].Slice, f.listMoves(0, mainRef)[0].Slice)
		expectAtMost(t, "the number of requests", writer.expectPush(backend.UpToDate, heads...).RequestCount, 24+2*100) // one for each tag on each server
	})
}

func TestRefsMoveSeparatelyAfterTheirCheck(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer, rival := f.newLab(), f.newLab()
		head, rivalHead := writer.commit("writer"), rival.commit("rival")
		mainDigest := commitlog.GetRefID(mainRef).Digest.String()
		f.failOnce(0, func(request transport.Request) bool {
			return isEntry(request) && strings.HasSuffix(request.Path, mainDigest)
		},
			func(request transport.Request, apply applyFunc) (transport.Reply, error) {
				rival.expectPush(backend.Saved, rivalHead)
				return apply(request)
			})
		result, _, err := writer.run(t.Context(), newRequest(rename(head, "heads/other"), head))
		expectEqual(t, "the statuses", fmt.Sprint(result.Status, result.Statuses, errors.Is(err, bkv.ErrRefused)), "refused[saved refused] true")
		f.expectHeads(rivalHead, rename(head, "heads/other"))
	})
}

func TestStalledServerDoesNotHoldUpTheOther(t *testing.T) {
	for stalledIndex := range 2 {
		for name, isStalled := range map[string]func(transport.Request) bool{"upload": isDataAppend, "entry": isEntry} {
			t.Run(fmt.Sprint(name, stalledIndex), func(t *testing.T) {
				runOnServers(t, 2, func(t *testing.T, f *fixture) {
					writer := f.newLab()
					writer.save("first")
					head := writer.commit("second")
					var isOnOther, isStalling atomic.Bool
					end := time.Now().Add(4500 * time.Millisecond)
					writer.config.Environment.IsSerial = func(string) bool { return true }
					f.Servers[stalledIndex].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
						if (isStalled(request) || isStalling.Load()) && time.Now().Before(end) {
							isStalling.Store(true)
							time.Sleep(time.Until(end))
							moves := f.listMoves(1-stalledIndex, mainRef)
							isOnOther.Store(moves[len(moves)-1].Head == head.Commit)
						}
						return apply(request)
					})
					writer.expectPush(backend.Saved, head)
					expectEqual(t, "the other server's commit during the stall", isOnOther.Load(), true)
					f.expectHeads(head)
				})
			})
		}
	}
}

func TestUploadIsCommittedByALaterPushOfAnyClone(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		saved := writer.save("first")
		head := writer.commitValues("offered", 10, 20_000)
		leader, request := writer.copyDisk()(), newRequest(head)
		request.IsUploadOnly = true
		result, _, err := writer.run(t.Context(), request)
		MustSucceed(err)
		f.expectHeads(saved)

		request = newRequest(leader.commit("merge"))
		request.Offers, request.MayCommit = result.Uploads, func() bool { return false }
		vetoed, counters, _ := leader.run(t.Context(), request)
		expectEqual(t, "the status without MayCommit", vetoed.Status, backend.Refused)
		expectAtMost(t, "the leader's upload", counters.DataBytes, 50_000)
		request.MayCommit = nil
		_, _, err = leader.run(t.Context(), request)
		MustSucceed(err)
		f.expectHeads(request.Heads...)
		expectEqual(t, "the second upload", writer.expectPush(backend.Saved, rename(head, "heads/other")).DataBytes, 0)
	})
}

func TestUploadIsSentAgainAfterACollection(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		head := writer.commit("first")
		request := newRequest(head)
		request.IsUploadOnly = true
		result, _, err := writer.run(t.Context(), request)
		MustSucceed(err)
		// The deletion of that pack may still be in transit.
		f.updateSnapshot(func(next *commitlog.Snapshot) { next.CollectionCount++ })
		head = writer.save("second")
		for index := range f.Servers {
			for _, path := range f.listPackFiles(index, result.Uploads[0].Address.Pack.String()+".*") {
				MustSucceed(os.Remove(path))
			}
		}
		f.expectHeads(head)
	})
}

func TestCloneWithoutItsStateLinksToTrackedHeads(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		tracked := writer.commitValues("large", 10, 20_000)
		writer.expectPush(backend.Saved, tracked)
		writer.config.Name = "renamed"
		request := newRequest(rename(writer.commit("small"), "heads/other"))
		request.Tracked = []backend.Head{tracked}
		_, counters, err := writer.run(t.Context(), request)
		MustSucceed(err)
		expectAtMost(t, "the upload", counters.DataBytes, 50_000)
		f.expectHeads(request.Heads...)
	})
}

func TestPushNoticesAShortPack(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		writer.save("first")
		MustSucceed(os.Truncate(f.listPackFiles(0, "*.data")[0], 1000))
		head := writer.commit("second")
		result, _, err := writer.run(t.Context(), newRequest(head))
		if partial, isPartial := errors.AsType[*bkv.PartialError](err); !isPartial || partial.CompletedURL != f.URLs[1] {
			t.Errorf("the push has returned %q and %v, expected it to be saved on the second server only", result.Status, err)
		}
		expectEqual(t, "the head of the second server", f.readHead(1, mainRef), head.Commit)
	})
}

func TestPushAboveTheRemotesLimitSendsNothing(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		f.updateSnapshot(func(next *commitlog.Snapshot) { next.Settings[push.MaxSizeSetting] = "100K" })
		writer := f.newLab()
		request := newRequest(writer.commitValues("large", 11, 10_000))
		if _, _, err := writer.run(t.Context(), request); !errors.Is(err, bkv.ErrInvalid) || len(f.listPackFiles(0, "*")) > 0 {
			t.Fatalf("the push has returned %v and left %q, expected ErrInvalid and no file", err, f.listPackFiles(0, "*"))
		}
		request.AllowsLarge = true
		_, _, err := writer.run(t.Context(), request)
		MustSucceed(err)
		f.expectHeads(request.Heads...)
	})
}

// The early upload precedes the read of the snapshot, so it starts under the limit that the clone has stored.
func TestLoweredLimitRefusesTheNextPushAndItsRepetition(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		saved := writer.commit("first")
		writer.expectPush(backend.Saved, saved)
		f.updateSnapshot(func(next *commitlog.Snapshot) { next.Settings[push.MaxSizeSetting] = "2K" })
		request := newRequest(writer.commitValues("large", 3, 5_000))
		for range 2 {
			if _, _, err := writer.run(t.Context(), request); !errors.Is(err, bkv.ErrInvalid) {
				t.Fatalf("the push has returned %v, expected ErrInvalid", err)
			}
			f.expectHeads(saved)
		}
		request.AllowsLarge = true
		_, _, err := writer.run(t.Context(), request)
		MustSucceed(err)
		f.expectHeads(request.Heads...)
	})
}
