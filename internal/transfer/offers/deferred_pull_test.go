package offers_test

import (
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// newCrowd returns clones whose last sync has met the others.
func (f *fixture) newCrowd(labCount int, isLazy bool) (labs []*bkv.Repository) {
	for range labCount {
		lab := f.newEmptyLab()
		MustReturn(lab.Fetch(f.t.Context(), bkv.FetchOptions{Lazy: isLazy}))
		MustReturn(lab.Sync(f.t.Context(), bkv.SyncOptions{}))
		labs = append(labs, lab)
	}
	f.commitInEach(labs, "first")
	f.syncAll(labs, bkv.PushSaved)
	return labs
}

// newLabOfACrowd returns a clone whose next sync begins with an offer.
func (f *fixture) newLabOfACrowd(isLazy bool) *bkv.Repository {
	labs := f.newCrowd(16, isLazy)
	f.commitInEach(labs, "second")
	f.syncAll(labs, bkv.PushSaved)
	return labs[3]
}

func (f *fixture) commitInEach(labs []*bkv.Repository, name string) {
	for index, lab := range labs {
		CommitRandomValues(f.t, lab, fmt.Sprint(index, "/", name), 8, 200)
	}
}

// countRequests counts, on both servers, the requests with operation whose path contains directory.
func (f *fixture) countRequests(operation transport.Operation, directories ...string) []atomic.Int64 {
	counts := make([]atomic.Int64, len(directories))
	for _, server := range f.Servers {
		server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			for index, directory := range directories {
				if request.Operation == operation && strings.Contains(request.Path, directory) {
					counts[index].Add(1)
				}
			}
			return apply(request)
		})
	}
	return counts
}

func TestCrowdFastForwardsToOneMerge(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		const labCount = 48
		labs := f.newCrowd(labCount, true)
		for burst := range 2 {
			for index := range 1 + burst {
				f.commitInEach(labs, fmt.Sprint(burst, "/", index))
			}
			readCounts := f.countRequests(transport.OperationRead, "/packs/", "/offers/")
			roundTripCount := f.syncAll(labs, bkv.PushSaved) / roundTripTime
			packReadCount := readCounts[0].Load() / labCount
			t.Logf("burst %d: %d round trips; each sync has %d reads of packs and %d of offers", burst, roundTripCount, packReadCount, readCounts[1].Load()/labCount)
			if roundTripCount > []time.Duration{40, 24}[burst] || packReadCount > 24 {
				t.Errorf("burst %d has taken %d round trips, and %d reads of packs for each sync", burst, roundTripCount, packReadCount)
			}
		}
		for _, lab := range labs {
			ExpectRevision(t, lab, "main", MustReturn(labs[0].Resolve(t.Context(), "origin/main")))
		}
		if count := len(CollectItems(labs[0].Log(t.Context(), "main"))); count > 4*labCount+12 {
			t.Errorf("main has %d commits, expected few merges beside the %d of the labs", count, 4*labCount)
		}
		if count := len(f.readValues()); count != 2+4*8*labCount {
			t.Errorf("main has %d keys", count)
		}
	})
}

func TestCrowdDownloadsNoUnsavedMergeDuringAnOutage(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		const labCount = 48
		labs := f.newCrowd(labCount, true)
		f.commitInEach(labs, "second")
		f.syncAll(labs, bkv.PushSaved)
		f.commitInEach(labs, "third")
		f.Servers[0].IsDown.Store(true)
		readCounts := f.countRequests(transport.OperationRead, "/packs/")
		if f.syncAll(labs, bkv.PushPartial); readCounts[0].Load() > 24*labCount {
			t.Errorf("%d syncs have made %d reads of packs", labCount, readCounts[0].Load())
		}
	})
}

func TestFollowersPollRarelyBeforeTheClaim(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		const labCount = 48
		labs := f.newCrowd(labCount, true)
		f.commitInEach(labs, "second")
		f.syncAll(labs, bkv.PushSaved)
		f.commitInEach(labs, "third")
		var pollCount atomic.Int64
		var isDelayed atomic.Bool
		for _, server := range f.Servers {
			server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
				if request.Operation == transport.OperationRead && strings.Contains(request.Path, "/offers/") {
					pollCount.Add(1)
				} else if request.Operation == transport.OperationRead && request.Length > 1<<10 && strings.Contains(request.Path, "/packs/") && !isDelayed.Swap(true) {
					time.Sleep(40 * roundTripTime)
				}
				return apply(request)
			})
		}
		f.syncAll(labs, bkv.PushSaved)
		if count := pollCount.Load() / labCount; count > 30 || !isDelayed.Load() {
			t.Errorf("each sync has read the offers %d times", count)
		}
		t.Log(pollCount.Load() / labCount)
	})
}

// The offer precedes the pull that finds the refusal, and must not publish the commit.
func TestRefusedSyncAfterACrowdChangesNothing(t *testing.T) {
	for _, cause := range []string{"conflict", "staged change", "fast-forward only"} {
		for _, isLazy := range []bool{false, true} {
			t.Run(fmt.Sprint(cause, ", lazy ", isLazy), func(t *testing.T) {
				runOnPair(t, func(t *testing.T, f *fixture) {
					lab, expected := f.newLabOfACrowd(isLazy), bkv.ErrInvalid
					f.sync(f.newLab("gain", "2"), bkv.PushSaved)
					head := CommitKey(t, lab, "refused", "1")
					switch cause {
					case "conflict":
						head, expected = CommitKey(t, lab, "gain", "3"), bkv.ErrConflict
					case "staged change":
						MustSucceed(lab.PutBytes(t.Context(), "gain", []byte("3")))
					}
					offerCounts := f.countRequests(transport.OperationAppend, "/offers/")
					result, err := lab.Sync(t.Context(), bkv.SyncOptions{Merge: bkv.MergeOptions{FastForwardOnly: cause == "fast-forward only"}})
					if !errors.Is(err, expected) || result.Status == bkv.PushUnknown || (offerCounts[0].Load() > 0) != (cause == "conflict") {
						t.Errorf("Sync = %q, %v after %d items; expected %v", result.Status, err, offerCounts[0].Load(), expected)
					}
					f.sync(f.newLab("later", "1"), bkv.PushSaved)
					if ExpectRevision(t, lab, "main", head); f.readValues()["refused"] != "" {
						t.Error("the refused sync has published its commit")
					}
				})
			})
		}
	}
}

// The pull finds a head that no receipt names. The sync must not report that head as saved before both servers have it.
func TestSyncSavesAPartialHeadThatFollowsItsReceipt(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		lab, other := f.newLabOfACrowd(false), f.newLab("reader", "")
		CommitKey(t, lab, "offered", "1")
		f.interceptItem(commitlog.ItemReceipt, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			MustReturn(other.Pull(t.Context(), bkv.PullOptions{}))
			f.Servers[1].IsDown.Store(true)
			CommitKey(t, other, "partial", "1")
			ExpectPush(t, other, bkv.PushPartial, bkv.ErrPartial)
			f.Servers[1].IsDown.Store(false)
			return apply(request)
		})
		f.sync(lab, bkv.PushSaved)
		ExpectValue(t, lab, "main", "partial", "1")
		f.Servers[0].IsDown.Store(true)
		reader := f.newEmptyLab()
		_, _ = reader.Fetch(t.Context(), bkv.FetchOptions{}) // It reports the first server.
		ExpectValue(t, reader, "origin/main", "partial", "1")
	})
}

// The leader's own offer is a fast-forward, so it makes no merge that would link to the head.
func TestLeaderWithoutAMergeNoticesTheMissingSliceOfTheHead(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		lab, other := f.newLabOfACrowd(false), f.newLab("other", "1")
		ExpectPush(t, other, bkv.PushSaved, nil)
		MustReturn(lab.Pull(t.Context(), bkv.PullOptions{}))
		CommitKey(t, lab, "offered", "1")
		digest := commitlog.GetRefID(mainRef).Digest.String()
		entries := commitlog.Extent{Data: MustReturn(os.ReadFile(f.Servers[0].GetPath(path.Join("heads", digest[:2], digest))))}.Decode().Accepted
		packName := MustReturn(commitlog.DecodeUpdate(entries[len(entries)-1].Payload)).GetLastMove().Slice.Pack.String()
		MustSucceed(os.Remove(f.Servers[0].GetPath(path.Join("packs", packName[:3], packName+".data"))))
		offerCounts := f.countRequests(transport.OperationAppend, "/offers/")
		if f.sync(lab, bkv.PushPartial); offerCounts[0].Load() == 0 {
			t.Error("the sync has made no offer")
		}
	})
}

// The winner of a burst has met no offer, so its next sync begins with a push. If that reads the history which the crowd has added, its
// offer misses the leader's batch, and every other clone ends one merge behind.
func TestSoleWriterJoinsACrowdWithoutReadingItsHistory(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		const maxRoundTripCount = 7 // the last poll of a leader whose crowd has offered after 2
		lab := f.newLab("winner", "1")
		f.sync(lab, bkv.PushSaved)
		f.newLabOfACrowd(true)
		CommitKey(t, lab, "winner", "2")
		var offerDelay atomic.Int64
		startTime := time.Now()
		f.interceptItem(commitlog.ItemOffer, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			offerDelay.Store(int64(time.Since(startTime)))
			return apply(request)
		})
		f.sync(lab, bkv.PushSaved)
		if delay := time.Duration(offerDelay.Load()); delay == 0 || delay > maxRoundTripCount*roundTripTime {
			t.Errorf("the offer has arrived after %v, expected at most %d round trips of %v", delay, maxRoundTripCount, roundTripTime)
		}
	})
}

// The pulled merge has a late offer, whose parent the clone's branch contains. A search for that parent would read each slice of the crowd.
func TestPullDuringAnOutageDoesNotLocateSavedCommits(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		const labCount = 48
		lateLab := f.newLab("late", "1")
		f.sync(lateLab, bkv.PushSaved)
		labs := f.newCrowd(labCount, true)
		f.commitInEach(labs, "second")
		f.syncAll(labs, bkv.PushSaved)
		MustReturn(labs[0].Pull(t.Context(), bkv.PullOptions{}))
		f.commitInEach(labs[:1], "third")
		CommitKey(t, lateLab, "late", "2")
		f.sync(lateLab, bkv.PushSaved)
		f.Servers[0].IsDown.Store(true)
		readCounts := f.countRequests(transport.OperationRead, "/packs/")
		if f.sync(labs[0], bkv.PushPartial); readCounts[0].Load() > labCount {
			t.Errorf("the sync has made %d reads of packs after a merge of %d offers", readCounts[0].Load(), labCount)
		}
	})
}
