package bkv

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/vfs"
)

// measureOnSlowLink runs run on another handle of repository, or with nil, under a simulated clock.
// It returns the number of sequential round trips, and the bytes read.
func (m *meteredRemote) measureOnSlowLink(t *testing.T, repository *Repository, run func(*testing.T, *Repository)) (roundTripCount int, byteCount int64) {
	// The process-wide compressor must not create its channels under the simulated clock.
	_, _, err := pack.DecodeRecord(pack.AppendRecord(nil, object.KindBlob, make([]byte, 1000)))
	mustSucceed(err)
	m.latency = 10 * time.Millisecond
	defer func() { m.latency = 0 }()
	options := m.options
	defer func() { m.options = options }()
	synctest.Test(t, func(t *testing.T) {
		m.options.fileSystem = options.fileSystem.(*vfs.Memory).Clone()
		if repository != nil {
			repository = mustReturn(Open(repository.Directory(), m.options))
			defer repository.Close()
		}
		start := time.Now()
		_, byteCount = m.countReads(func() { run(t, repository) })
		roundTripCount = int(time.Since(start) / m.latency)
	})
	return roundTripCount, byteCount
}

func TestReadCostsDoNotGrowWithTheRemote(t *testing.T) {
	for _, size := range []struct{ branchCount, pushCount, keyCount int }{{4, 5, 20}, {30, 5, 200}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			m := startMeteredRemote(t)
			others, writer := m.openClone(t, false), m.openClone(t, false)
			root := commitKeys(t, others, "root", 0, 1)
			for index := range size.branchCount {
				mustReturn(others.SwitchToNewBranch(t.Context(), fmt.Sprint("lab/", index), root.String()))
				pushCommits(t, others, "lab", size.pushCount, size.keyCount+index)
			}
			pushCommits(t, writer, "old", 60, 1)
			follower := m.openClone(t, false, "main")
			mustReturn(follower.Push(t.Context(), PushOptions{}))
			expectCost := func(name string, repository *Repository, maxRoundTripCount int, maxBytes int64, run func(*testing.T, *Repository)) {
				roundTripCount, byteCount := m.measureOnSlowLink(t, repository, run)
				if t.Logf("%s: %d round trips, %d bytes", name, roundTripCount, byteCount); roundTripCount > maxRoundTripCount || byteCount > maxBytes {
					t.Errorf("%s exceeds %d round trips or %d bytes", name, maxRoundTripCount, maxBytes)
				}
			}
			expectCost("pull of nothing", follower, 4, 24<<10, func(t *testing.T, r *Repository) { mustReturn(r.Pull(t.Context(), PullOptions{})) })

			var storedBytes int64
			var head Hash
			for index := range 10 {
				pushCommits(t, others, fmt.Sprint("between-", index), 2, 1)
				head = commitKeys(t, writer, "new", index*200, (index+1)*200)
				storedBytes += mustReturn(writer.Push(t.Context(), PushOptions{})).DataBytes / 2
			}
			expectCost("pull of 10 pushes", follower, 8, storedBytes+32<<10, func(t *testing.T, r *Repository) {
				if result := mustReturn(r.Pull(t.Context(), PullOptions{})); result.Commit != head || result.DataBytes != storedBytes {
					t.Errorf("pull = %+v, expected commit %s and %d data bytes", result, head, storedBytes)
				}
			})
			expectCost("lazy clone and get", nil, 26, 256<<10, func(t *testing.T, _ *Repository) {
				lazy := m.clone(t, true, "lab/1")
				defer lazy.Close()
				expectValue(t, lazy, "lab/1", "lab/00017", getTestValue("lab/00017"))
			})
		})
	}
}

func TestLazyHistoryTakesFewRequests(t *testing.T) {
	m := startMeteredRemote(t)
	source := m.openClone(t, false)
	follower := m.openClone(t, true)
	var commits []Hash
	for _, pushCount := range []int{1, 2, 21, 150, 24} {
		commits = append(commits, pushCommits(t, source, fmt.Sprint("round-", pushCount), pushCount, 1)...)
		if result := mustReturn(follower.Fetch(t.Context(), FetchOptions{})); result.RequestCount > 32 {
			t.Errorf("a lazy fetch of %d pushes sent %d requests", pushCount, result.RequestCount)
		}
	}
	m.runOffline(follower, func(offline *Repository) {
		if logged := collectItems(offline.Log(t.Context(), "origin/main")); len(logged) != len(commits) {
			t.Errorf("the log has %d commits, expected %d", len(logged), len(commits))
		}
	})
}

func TestLazyExportReadsLittleOfALargeIndex(t *testing.T) {
	m := startMeteredRemote(t)
	source := m.openClone(t, false)
	commitKeys(t, source, "key", 0, 90_000)
	mustReturn(source.Push(t.Context(), PushOptions{}))
	mustReturn(source.Maintain(t.Context(), ""))
	lazy := m.openClone(t, true)
	var exported string
	requestCount, byteCount := m.countReads(func() { exported = exportValues(t, lazy, "main", "key/42") })
	if exported != exportValues(t, source, "main", "key/42") || requestCount > 250 || byteCount > 600<<10 {
		t.Errorf("the export of 1,000 values is wrong, or took %d requests and %d bytes", requestCount, byteCount)
	}
}

func TestAnswersSurviveLossOfDerivedFilesAndUpkeepRestoresThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	editAll := func(edit func([]byte) []byte) func(string) {
		return func(path string) { editFile(path, edit) }
	}
	for name, damage := range map[string]func(path string){
		"deleted":   func(path string) { mustSucceed(os.Remove(path)) },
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
			m := startMeteredRemote(t)
			source := m.openClone(t, false)
			pushCommits(t, source, "key", 50, 30)
			expected := exportValues(t, source, "main", "")
			checkAnswers := func() (requestCount int64) {
				for _, isLazy := range []bool{false, true} {
					clone := m.clone(t, isLazy)
					requestCount, _ = m.countReads(func() { expectValue(t, clone, "main~40", "key/00010", getTestValue("key/00010")) })
					if exportValues(t, clone, "main", "") != expected {
						t.Fatalf("the export of a clone differs; lazy: %v", isLazy)
					}
					mustSucceed(clone.Close())
				}
				return requestCount
			}
			paths := append(m.globFiles("buckets/checkpoint*"), m.globFiles("buckets/objects/*")...)
			if len(paths) < 8 {
				t.Fatalf("pushes left only these derived files: %v", paths)
			}
			for _, path := range paths {
				damage(path)
			}
			checkAnswers()
			mustReturn(source.Maintain(t.Context(), ""))
			if requestCount := checkAnswers(); requestCount > 15 {
				t.Errorf("after upkeep, a lazy get takes %d requests", requestCount)
			}
			if runs := m.globFiles("buckets/objects/*-*"); len(runs) != 2 {
				t.Errorf("after upkeep, the two servers have the runs %v", runs)
			}
			if _, byteCount := m.countReads(func() { mustReturn(ListRemote(t.Context(), m.roots, m.options.Remote)) }); byteCount > 2<<10 {
				t.Errorf("after upkeep, listing the branches reads %d bytes", byteCount)
			}
		})
	}
}

func TestPushesAloneRebuildTheIndexAndRemoveSupersededFiles(t *testing.T) {
	m := startMeteredRemote(t)
	source := m.openClone(t, false)
	pushCommits(t, source, "before", 40, 5)
	for _, root := range m.roots {
		mustSucceed(os.RemoveAll(filepath.Join(root, "buckets")))
	}
	pushCommits(t, source, "after", 200, 5)
	if checkpoints, runs := m.globFiles("buckets/checkpoint-*"), m.globFiles("buckets/objects/*-*"); len(checkpoints) > 2*8 || len(runs) > 2*12 {
		t.Errorf("the two servers keep %d checkpoints and %d runs", len(checkpoints), len(runs))
	}
	lazy := m.openClone(t, true)
	if requestCount, _ := m.countReads(func() { expectValue(t, lazy, "main", "before/00003", getTestValue("before/00003")) }); requestCount > 80 {
		t.Errorf("a lazy get of an old value takes %d requests", requestCount)
	}
}

func TestObjectsBehindADamagedTableAreFoundAndIndexed(t *testing.T) {
	for _, keyCount := range []int{10, 2000} { // a table that is read whole, and one that is searched
		m := startMeteredRemote(t)
		source := m.openClone(t, false)
		pushCommits(t, source, "key", 1, keyCount)
		for _, path := range m.globFiles("packs/*.index") {
			editFile(path, func(data []byte) []byte { return append(data[:200], strings.Repeat("x", len(data)-200)...) })
		}
		expectValue(t, m.openClone(t, true), "main", "key/00007", getTestValue("key/00007"))
		mustReturn(source.Maintain(t.Context(), ""))
		if exportValues(t, m.openClone(t, true), "main", "") != exportValues(t, source, "main", "") {
			t.Errorf("the export of %d keys through the index differs", keyCount)
		}
	}
}
