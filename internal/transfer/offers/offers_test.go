package offers_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/leaktest"
	"github.com/cuvela/bkv/internal/protocol"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/vfs"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }

const (
	mainRef       = "heads/main"
	roundTripTime = 40 * time.Millisecond
)

type applyFunc = func(transport.Request) (transport.Reply, error)

type fixture struct {
	*replicatest.Remote
	t *testing.T
}

// runOnPair runs test under a simulated clock, on a pair whose main has the key "gain".
func runOnPair(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{replicatest.New(t, 2), t}
		f.RoundTripTime = roundTripTime
		f.sync(f.newLab("gain", "1"), bkv.PushSaved)
		test(t, f)
	})
}

// newEmptyLab returns a repository with the remote, and without a commit.
func (f *fixture) newEmptyLab() *bkv.Repository {
	options := WithFileSystem(bkv.Options{Author: "lab@machine"}, vfs.NewMemory())
	options.Remote.StartUpkeep = func(string, string, time.Duration) error { return nil }
	AdjustEnvironment(&options.Remote, func(environment *backend.Environment) {
		environment.Dial, environment.GetProbe = f.Environment.Dial, nil
	})
	lab := MustReturn(bkv.Init("/lab", options))
	f.t.Cleanup(func() { MustSucceed(lab.Close()) })
	MustSucceed(lab.AddRemote(f.t.Context(), bkv.DefaultRemote, f.URLs...))
	return lab
}

// newLab returns a clone that has committed a value on top of main.
func (f *fixture) newLab(key, value string) *bkv.Repository {
	lab := f.newEmptyLab()
	MustReturn(lab.Sync(f.t.Context(), bkv.SyncOptions{}))
	CommitKey(f.t, lab, key, value)
	return lab
}

func (f *fixture) sync(lab *bkv.Repository, expected bkv.PushStatus) {
	if result, err := lab.Sync(f.t.Context(), bkv.SyncOptions{}); result.Status != expected || (err == nil) != (expected == bkv.PushSaved) {
		f.t.Errorf("Sync = %q, %v; expected %q", result.Status, err, expected)
	}
}

// readValues returns the values of main that a new clone sees, and one key of its own.
func (f *fixture) readValues() map[string]string {
	return ReadAllValues(f.t, f.newLab("reader", ""), "main")
}

func getItem(request transport.Request) (item commitlog.Item) {
	if strings.Contains(request.Path, "/offers/") {
		for _, item = range commitlog.IterateItems(request.Data) {
		}
	}
	return item
}

// interceptItem calls hook for the first append of kind to the first server.
func (f *fixture) interceptItem(kind commitlog.ItemKind, hook replicatest.Hook) {
	var hasMatched atomic.Bool
	f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
		if getItem(request).Kind == kind && !hasMatched.Swap(true) {
			return hook(request, apply)
		}
		return apply(request)
	})
}

// syncAll runs the syncs of labs at once, and returns the longest simulated time.
func (f *fixture) syncAll(labs []*bkv.Repository, expected bkv.PushStatus) time.Duration {
	var group sync.WaitGroup
	start := time.Now()
	for _, lab := range labs {
		group.Go(func() { f.sync(lab, expected) })
	}
	group.Wait()
	return time.Since(start)
}

func TestBurstOfSyncsTakesFewEntries(t *testing.T) {
	labCount := 24
	if text := os.Getenv("BKV_TEST_LAB_COUNT"); text != "" {
		MustReturn(fmt.Sscan(text, &labCount))
	}
	for _, downIndex := range []int{-1, 0, 1} {
		t.Run(fmt.Sprint("down ", downIndex), func(t *testing.T) {
			runOnPair(t, func(t *testing.T, f *fixture) {
				var labs []*bkv.Repository
				for index := range labCount {
					labs = append(labs, f.newLab(fmt.Sprint("first/", index), "1"))
				}
				var entryCount atomic.Int64
				f.Servers[max(0, 1-downIndex)%2].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if strings.Contains(request.Path, "/heads/") && len(request.Data) > 2*commitlog.WindowSize {
						entryCount.Add(1)
					}
					return apply(request)
				})
				firstDuration, expected := f.syncAll(labs, bkv.PushSaved), bkv.PushSaved
				if entryCount.Store(0); downIndex >= 0 {
					f.Servers[downIndex].IsDown.Store(true)
					expected = bkv.PushPartial
				}
				for index, lab := range labs {
					CommitKey(t, lab, fmt.Sprint("second/", index), "1")
				}
				duration := f.syncAll(labs, expected)
				t.Logf("the first burst takes %v, and the second %v with %d entries", firstDuration, duration, entryCount.Load())
				if downIndex >= 0 {
					f.Servers[downIndex].IsDown.Store(false)
				}
				if count := len(f.readValues()); count != 2+2*labCount || entryCount.Load() > int64(4+labCount/4) {
					t.Errorf("main has %d keys after %d entries", count, entryCount.Load())
				}
			})
		})
	}
}

func TestFaultOfAnyItemOnlyDelaysTheSyncs(t *testing.T) {
	for _, kind := range []commitlog.ItemKind{commitlog.ItemOffer, commitlog.ItemClaim, commitlog.ItemReceipt} {
		for _, fault := range []string{"lost", "lost reply", "torn", "deleted file", "paused", "outage"} {
			t.Run(fmt.Sprint(kind, " ", fault), func(t *testing.T) {
				runOnPair(t, func(t *testing.T, f *fixture) {
					labs := []*bkv.Repository{f.newLab("a", "1"), f.newLab("b", "1"), f.newLab("c", "1"), f.newLab("d", "1")}
					f.interceptItem(kind, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
						switch fault {
						case "lost reply":
							_, _ = apply(request)
						case "torn":
							request.Data = request.Data[:len(request.Data)-2]
							_, _ = apply(request)
						case "deleted file":
							defer os.Remove(filepath.Join(f.Servers[0].Root, request.Path))
							return apply(request)
						case "paused":
							time.Sleep(10 * time.Second)
							return apply(request)
						case "outage":
							f.Servers[0].IsDown.Store(true)
						}
						return transport.Reply{}, io.ErrUnexpectedEOF
					})
					var group sync.WaitGroup
					for _, lab := range labs {
						group.Go(func() {
							if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil && (fault != "outage" || !errors.Is(err, bkv.ErrPartial)) {
								t.Error(err)
							}
						})
					}
					group.Wait()
					f.Servers[0].IsDown.Store(false)
					if values := f.readValues(); len(values) != 2+len(labs) {
						t.Errorf("main has %v", values)
					}
				})
			})
		}
	}
}

// offerer is a sync that has made its offer, and that the test continues.
type offerer struct {
	backend.BranchSync
	commit bkv.Hash
}

// makeOffer lets a rival move main before the push of lab.
func (f *fixture) makeOffer(lab *bkv.Repository) offerer {
	ctx, config := f.t.Context(), GetBackendConfig(lab, bkv.DefaultRemote)
	config.IsExclusive = true
	session := MustReturn(protocol.Open(config))
	o := offerer{session.BeginSync(mainRef, nil), MustReturn(lab.Resolve(ctx, "main"))}
	f.t.Cleanup(func() { o.Close(); session.Close() })
	rival := f.newLab(fmt.Sprint("rival/", o.commit), "1")
	MustSucceed(o.Fetch(ctx, func(ctx context.Context) error {
		_, err := session.Fetch(ctx, backend.Patterns{mainRef}, nil)
		return err
	}))
	MustReturn(rival.Push(ctx, bkv.PushOptions{}))
	if result, err := o.Push(ctx, backend.PushRequest{Heads: []backend.Head{{Name: mainRef, Commit: o.commit}}, MayOffer: true}); !result.WasRefused {
		f.t.Fatalf("Push = %+v, %v; expected an offer", result, err)
	}
	return o
}

func TestCancellationAndClaimAreDecidedByTheirOrder(t *testing.T) {
	for _, moment := range []string{"before the claim", "after the claim", "claim without its leader", "corrupt claim", "corrupt cancellation"} {
		t.Run(moment, func(t *testing.T) {
			runOnPair(t, func(t *testing.T, f *fixture) {
				leader := f.newLab("leader", "1")
				follower, cancellation := f.makeOffer(f.newLab("offered", "1")), backend.Cancellation(-1)
				var group sync.WaitGroup
				cancel := func() { cancellation = follower.CancelOffers(t.Context()) }
				corruptLastItem := func(request transport.Request) {
					EditFile(filepath.Join(f.Servers[0].Root, request.Path), func(data []byte) []byte { data[len(data)-12] ^= 1; return data })
				}
				f.interceptItem(commitlog.ItemClaim, func(request transport.Request, apply applyFunc) (reply transport.Reply, err error) {
					if moment == "before the claim" || moment == "corrupt cancellation" {
						if cancel(); moment == "corrupt cancellation" {
							EditFile(filepath.Join(f.Servers[0].Root, request.Path), func(data []byte) []byte {
								for end, item := range commitlog.IterateItems(slices.Clone(data)) {
									if item.Kind == commitlog.ItemCancellation {
										data[end-12] ^= 1
									}
								}
								return data
							})
						}
						return apply(request)
					}
					if reply, err = apply(request); moment == "corrupt claim" {
						defer func() { corruptLastItem(request); cancel() }()
					} else if moment == "after the claim" {
						group.Go(cancel)
					} else {
						cancel()
					}
					return reply, err
				})
				f.sync(leader, bkv.PushSaved)
				group.Wait()
				_, isPublished := f.readValues()["offered"]
				expected := map[string]backend.Cancellation{
					"before the claim": backend.CancellationConfirmed, "corrupt cancellation": backend.CancellationConfirmed, "after the claim": backend.CancellationOvertaken,
				}[moment]
				if cancellation != expected || (isPublished && expected == backend.CancellationConfirmed) {
					t.Errorf("the cancellation is %d, and isPublished is %t; expected %d", cancellation, isPublished, expected)
				}
			})
		})
	}
}

// The read of the offers file ends half a round trip after the fetch.
func TestSyncMergesAnOfferThatItReadsAfterItsFetch(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		leader := f.newLab("leader", "1")
		f.makeOffer(f.newLab("offered", "1"))
		f.Servers[0].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			if request.Operation == transport.OperationStat && strings.Contains(request.Path, "/offers/") {
				time.Sleep(roundTripTime / 2)
			}
			return apply(request)
		})
		f.sync(leader, bkv.PushSaved)
		reader := f.newEmptyLab() // its sync would merge the offer
		MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{}))
		ExpectValue(t, reader, "origin/main", "offered", "1")
	})
}

func TestOfferThatMayStillArriveCannotBeCancelled(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		var deliver func()
		lab := f.newLab("offered", "1")
		f.interceptItem(commitlog.ItemOffer, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			deliver = func() { MustReturn(apply(request)) }
			return transport.Reply{}, io.ErrUnexpectedEOF
		})
		follower := f.makeOffer(lab)
		if cancellation := follower.CancelOffers(t.Context()); cancellation != backend.CancellationUnconfirmed {
			t.Errorf("before the offer has arrived, the cancellation is %d", cancellation)
		}
		deliver()
		if cancellation := follower.CancelOffers(t.Context()); cancellation != backend.CancellationConfirmed {
			t.Errorf("after the offer has arrived, the cancellation is %d", cancellation)
		}
	})
}

func TestOnlyOneOfConflictingSyncsIsPublished(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		var labs []*bkv.Repository
		for index := range 12 {
			labs = append(labs, f.newLab([]string{"gain", fmt.Sprint("own/", index)}[index%2], fmt.Sprint("value ", index)))
		}
		var group sync.WaitGroup
		var winners sync.Map
		for index, lab := range labs {
			group.Go(func() {
				result, err := lab.Sync(t.Context(), bkv.SyncOptions{})
				if err == nil && index%2 == 0 {
					winners.Store(fmt.Sprint("value ", index), true)
				} else if err != nil && (index%2 == 1 || !errors.Is(err, bkv.ErrConflict) || result.Status == bkv.PushUnknown) {
					t.Errorf("the sync of lab %d = %q, %v", index, result.Status, err)
				}
			})
		}
		group.Wait()
		f.sync(f.newLab("later", "1"), bkv.PushSaved)
		values := f.readValues()
		if _, isWinner := winners.Load(values["gain"]); !isWinner || len(values) != 9 {
			t.Errorf("main has %v", values)
		}
	})
}

func TestOldOfferOfAKilledSyncDelaysNobody(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		f.makeOffer(f.newLab("offered", "1"))
		time.Sleep(time.Hour)
		if duration := f.syncAll([]*bkv.Repository{f.newLab("later", "1")}, bkv.PushSaved); duration > 10*roundTripTime || f.readValues()["offered"] != "" {
			t.Errorf("the sync has taken %v, or has merged the old offer", duration)
		}
	})
}

func TestSyncOfTheOnlyWriterIsOnePush(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		lab := f.newLab("a", "1")
		f.sync(lab, bkv.PushSaved)
		CommitKey(t, lab, "b", "1")
		// The fixture's Close also waits for the witness.
		if duration := f.syncAll([]*bkv.Repository{lab}, bkv.PushSaved); duration > 4*roundTripTime {
			t.Errorf("the sync has taken %v", duration)
		}
	})
}

// From the second burst on, each offer is its author's merge of a commit with the branch.
func TestLazyFetchReadsTheOfferedCommitsFromTheirMerge(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		const labCount = 24
		reader, labs := f.newLab("reader", ""), []*bkv.Repository{}
		for index := range labCount {
			labs = append(labs, f.newLab(fmt.Sprint("first/", index), "1"))
		}
		MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{Lazy: true}))
		for burst := range 3 {
			f.syncAll(labs, bkv.PushSaved)
			var readCount atomic.Int64
			for _, server := range f.Servers {
				server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if request.Operation == transport.OperationRead && strings.Contains(request.Path, "/packs/") {
						readCount.Add(1)
					}
					return apply(request)
				})
			}
			MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{}))
			commits := CollectItems(reader.Log(t.Context(), "origin/main"))
			if t.Logf("%d reads", readCount.Load()); readCount.Load() > labCount/2 || len(commits) < (burst+1)*labCount {
				t.Errorf("after burst %d, %d reads of packs gave %d commits", burst, readCount.Load(), len(commits))
			}
			for index, lab := range labs {
				CommitKey(t, lab, fmt.Sprint(burst, "/", index), "1")
			}
		}
	})
}

// A leader that plans from its clone's last fetch uploads every commit that the branch has gained since, and looks up each one's tree.
func TestLeaderUploadsNoCommitOfTheHeadThatItMerges(t *testing.T) {
	runOnPair(t, func(t *testing.T, f *fixture) {
		const valueSize = 20_000
		late, other := f.newLab("late", "1"), f.newLab("other", "1")
		var crowd []*bkv.Repository
		for index := range 12 {
			crowd = append(crowd, f.newLab(fmt.Sprint("crowd/", index), "1"))
		}
		f.syncAll(append(crowd, other), bkv.PushSaved)
		MustReturn(other.Pull(t.Context(), bkv.PullOptions{}))
		CommitRandomValues(t, other, "large", 1, valueSize)

		var uploadedByteCount atomic.Int64
		f.interceptItem(commitlog.ItemOffer, func(request transport.Request, apply applyFunc) (transport.Reply, error) {
			MustReturn(other.Push(t.Context(), bkv.PushOptions{}))
			for _, server := range f.Servers {
				server.SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
					if strings.Contains(request.Path, "/packs/") {
						uploadedByteCount.Add(int64(len(request.Data)))
					}
					return apply(request)
				})
			}
			return apply(request)
		})
		f.sync(late, bkv.PushSaved)
		if count := uploadedByteCount.Load(); count == 0 || count > valueSize {
			t.Errorf("the leader has uploaded %d bytes, expected only its merge", count)
		}
		if values := f.readValues(); values["late"] != "1" || len(values["large/0"]) != valueSize {
			t.Errorf("main lacks a value of the merged heads")
		}
	})
}
