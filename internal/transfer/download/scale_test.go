package download_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// globOnEachServer returns the matching paths on both servers.
func globOnEachServer(servers *Remote, pattern string) []string {
	return append(servers.GlobFiles(0, pattern), servers.GlobFiles(1, pattern)...)
}

func TestReadCostsDoNotGrowWithTheRemote(t *testing.T) {
	for _, size := range []struct{ branchCount, pushCount, keyCount int }{{4, 5, 20}, {30, 5, 200}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			servers := StartMetered(t)
			others, writer := servers.OpenClone(false), servers.OpenClone(false)
			root := CommitKeys(t, others, "root", 0, 1)
			for index := range size.branchCount {
				MustReturn(others.SwitchToNewBranch(t.Context(), fmt.Sprint("lab/", index), root.String()))
				PushCommits(t, others, "lab", size.pushCount, size.keyCount+index)
			}
			PushCommits(t, writer, "old", 60, 1)
			follower := servers.OpenClone(false, "main")
			MustReturn(follower.Push(t.Context(), bkv.PushOptions{}))
			expectCost := func(name string, repository *bkv.Repository, maxRoundTripCount int, maxBytes int64, run func(*testing.T, *bkv.Repository)) {
				roundTripCount, byteCount := servers.MeasureOnSlowLink(t, repository, run)
				if t.Logf("%s: %d round trips, %d bytes", name, roundTripCount, byteCount); roundTripCount > maxRoundTripCount || byteCount > maxBytes {
					t.Errorf("%s exceeds %d round trips or %d bytes", name, maxRoundTripCount, maxBytes)
				}
			}
			expectCost("pull of nothing", follower, 4, 24<<10, func(t *testing.T, r *bkv.Repository) { MustReturn(r.Pull(t.Context(), bkv.PullOptions{})) })

			var storedBytes int64
			var head bkv.Hash
			for index := range 10 {
				PushCommits(t, others, fmt.Sprint("between-", index), 2, 1)
				head = CommitKeys(t, writer, "new", index*200, (index+1)*200)
				storedBytes += MustReturn(writer.Push(t.Context(), bkv.PushOptions{})).DataBytes / 2
			}
			expectCost("pull of 10 pushes", follower, 8, storedBytes+32<<10, func(t *testing.T, r *bkv.Repository) {
				if result := MustReturn(r.Pull(t.Context(), bkv.PullOptions{})); result.Commit != head || result.DataBytes != storedBytes {
					t.Errorf("pull = %+v, expected commit %s and %d data bytes", result, head, storedBytes)
				}
			})
			expectCost("lazy clone and get", nil, 26, 256<<10, func(t *testing.T, _ *bkv.Repository) {
				lazy := servers.NewClone(t, true, "lab/1")
				defer lazy.Close()
				ExpectValue(t, lazy, "lab/1", "lab/00017", GetTestValue("lab/00017"))
			})
		})
	}
}

// A slice has only its own commits, so a push whose neighbors are too far to be coalesced costs a request.
func TestLazyHistoryTakesFewRequests(t *testing.T) {
	servers := StartMetered(t)
	source := servers.OpenClone(false)
	follower, namingFollower := servers.OpenClone(true), servers.OpenClone(true)
	var commits []bkv.Hash
	for _, pushCount := range []int{1, 2, 21, 150, 24} {
		commits = append(commits, PushCommits(t, source, fmt.Sprint("round-", pushCount), pushCount, 1)...)
		limit := int64(max(32, 24+pushCount/3+pushCount/75)) // 150 pushes take 73 to 75
		if result := MustReturn(namingFollower.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"main"}})); result.RequestCount > limit {
			t.Errorf("a lazy fetch of %d pushes by name sent %d requests, expected at most %d", pushCount, result.RequestCount, limit)
		}
		if result := MustReturn(follower.Fetch(t.Context(), bkv.FetchOptions{})); result.RequestCount > limit+2*commitlog.FeedCount {
			t.Errorf("a lazy fetch of %d pushes sent %d requests, expected at most %d and one for each feed", pushCount, result.RequestCount, limit)
		}
	}
	servers.RunOffline(follower, func(offline *bkv.Repository) {
		if logged := CollectItems(offline.Log(t.Context(), "origin/main")); len(logged) != len(commits) {
			t.Errorf("the log has %d commits, expected %d", len(logged), len(commits))
		}
	})
}

func TestLazyExportReadsLittleOfALargeIndex(t *testing.T) {
	servers := StartMetered(t)
	source := servers.OpenClone(false)
	CommitKeys(t, source, "key", 0, 90_000)
	MustReturn(source.Push(t.Context(), bkv.PushOptions{}))
	MustReturn(source.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	lazy := servers.OpenClone(true)
	var exported string
	requestCount, byteCount := servers.CountReads(func() { exported = ExportValues(t, lazy, "main", "key/42") })
	if exported != ExportValues(t, source, "main", "key/42") || requestCount > 250 || byteCount > 300<<10 {
		t.Errorf("the export of 1,000 values is wrong, or took %d requests and %d bytes", requestCount, byteCount)
	}

	// Consecutive values are neighbors in their slice, so no table is needed.
	var tableCount atomic.Int64
	lazy = servers.WithRequestErrors(0, func(request transport.Request) error {
		if strings.HasSuffix(request.Path, ".index") && request.Length > 0 {
			tableCount.Add(1)
		}
		return nil
	}).OpenClone(true)
	if ExportValues(t, lazy, "main", "key/42") != ExportValues(t, source, "main", "key/42") || tableCount.Load() > 0 {
		t.Errorf("the second export is wrong, or read %d index files of packs", tableCount.Load())
	}
}

func TestAnswersSurviveLossOfDerivedFilesAndUpkeepRestoresThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	editAll := func(edit func([]byte) []byte) func(string) {
		return func(path string) { EditFile(path, edit) }
	}
	for name, damage := range map[string]func(path string){
		"deleted":   func(path string) { MustSucceed(os.Remove(path)) },
		"truncated": editAll(func(data []byte) []byte { return data[:len(data)/2] }),
		"zeroed":    editAll(func(data []byte) []byte { return make([]byte, len(data)) }),
		"flipped": editAll(func(data []byte) []byte {
			for range 1 + len(data)/2000 {
				data[random.IntN(len(data))] ^= 0x10
			}
			return data
		}),
	} {
		t.Run(name, func(t *testing.T) {
			servers := StartMetered(t)
			source := servers.OpenClone(false)
			PushCommits(t, source, "key", 50, 30)
			expected := ExportValues(t, source, "main", "")
			checkAnswers := func() (requestCount int64) {
				for _, isLazy := range []bool{false, true} {
					clone := servers.NewClone(t, isLazy)
					requestCount, _ = servers.CountReads(func() { ExpectValue(t, clone, "main~40", "key/00010", GetTestValue("key/00010")) })
					if ExportValues(t, clone, "main", "") != expected {
						t.Fatalf("the export of a clone differs; lazy: %v", isLazy)
					}
					MustSucceed(clone.Close())
				}
				return requestCount
			}
			paths := append(globOnEachServer(servers, "buckets/catalog"), globOnEachServer(servers, "buckets/objects/*")...)
			if len(paths) < 8 {
				t.Fatalf("pushes left only these derived files: %v", paths)
			}
			for _, path := range paths {
				damage(path)
			}
			checkAnswers()
			MustReturn(source.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			if requestCount := checkAnswers(); requestCount > 15 {
				t.Errorf("after upkeep, a lazy get takes %d requests", requestCount)
			}
			if runs := globOnEachServer(servers, "buckets/objects/*-*"); len(runs) != 2 {
				t.Errorf("after upkeep, the two servers have the runs %v", runs)
			}
			if _, byteCount := servers.CountReads(func() { MustReturn(bkv.ListRemote(t.Context(), servers.Roots, servers.Options.Remote)) }); byteCount > 6<<10 {
				t.Errorf("after upkeep, listing the branches reads %d bytes", byteCount)
			}
		})
	}
}

func TestPushesAloneRebuildTheIndexAndRemoveSupersededFiles(t *testing.T) {
	servers := StartMetered(t)
	source := servers.OpenClone(false)
	PushCommits(t, source, "before", 40, 5)
	directories := globOnEachServer(servers, "store-*/buckets")
	if len(directories) != 2 {
		t.Fatalf("the directories of derived files are %v, expected two", directories)
	}
	for _, directory := range directories {
		MustSucceed(os.RemoveAll(directory))
	}
	PushCommits(t, source, "after", 180, 5)
	PushCommits(t, source, "last", 20, 5)
	if runs := globOnEachServer(servers, "buckets/objects/*-*"); len(runs) == 0 || len(runs) > 2*12 {
		t.Errorf("the two servers keep %d runs", len(runs))
	}
	lazy := servers.OpenClone(true)
	if requestCount, _ := servers.CountReads(func() { ExpectValue(t, lazy, "main", "before/00003", GetTestValue("before/00003")) }); requestCount > 80 {
		t.Errorf("a lazy get of an old value takes %d requests", requestCount)
	}
}

func TestObjectsBehindADamagedTableAreFoundAndIndexed(t *testing.T) {
	for _, keyCount := range []int{10, 2000} { // a table that is read whole, and one that is searched
		servers := StartMetered(t)
		source := servers.OpenClone(false)
		PushCommits(t, source, "key", 1, keyCount)
		for _, path := range globOnEachServer(servers, "packs/*.index") {
			EditFile(path, func(data []byte) []byte { return append(data[:200], strings.Repeat("x", len(data)-200)...) })
		}
		ExpectValue(t, servers.OpenClone(true), "main", "key/00007", GetTestValue("key/00007"))
		MustReturn(source.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
		if ExportValues(t, servers.OpenClone(true), "main", "") != ExportValues(t, source, "main", "") {
			t.Errorf("the export of %d keys through the index differs", keyCount)
		}
	}
}
