package bkv

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/lazy"
	"github.com/cuvela/bkv/internal/transport"
)

// unsavedValueSize makes a push of a few values exceed the sizes that a lazy clone downloads as a precaution.
const unsavedValueSize = 100 << 10

// getBuildCommands returns the commands with which a clone can come to depend on origin/topic.
func getBuildCommands(ctx context.Context, topic Hash) map[string]func(*Repository) {
	return map[string]func(*Repository){
		"switch":     func(r *Repository) { mustReturn(r.Switch(ctx, "topic")) },
		"switch new": func(r *Repository) { mustReturn(r.SwitchToNewBranch(ctx, "new", "origin/topic~1")) },
		"branch":     func(r *Repository) { mustReturn(r.CreateBranch(ctx, "new", topic.String())) },
		"tag":        func(r *Repository) { mustReturn(r.CreateTag(ctx, "v1", "origin/topic")) },
		"pull":       func(r *Repository) { mustReturn(r.Pull(ctx, PullOptions{Branch: "topic"})) },
		"merge": func(r *Repository) {
			mustSucceed(r.PutBytes(ctx, "own", []byte("1")))
			mustReturn(r.Commit(ctx, "own"))
			mustReturn(r.Merge(ctx, []string{"origin/topic"}, MergeOptions{}))
		},
		"cherry-pick": func(r *Repository) { mustReturn(r.CherryPick(ctx, "origin/topic", PickOptions{})) },
		"restore":     func(r *Repository) { mustReturn(r.Restore(ctx, "origin/topic", nil, []string{"unsaved"})) },
	}
}

func TestLazyCloneCanPushAfterLosingAPartialPushThatItBuiltOn(t *testing.T) {
	for name := range getBuildCommands(t.Context(), Hash{}) {
		for variant := range 4 {
			lostIndex, isOutageOver := variant%2, variant < 2
			t.Run(fmt.Sprintf("%s, server %d, outage over %t", name, lostIndex, isOutageOver), func(t *testing.T) {
				ctx, pair := t.Context(), startFaultyRemote(t, 2)
				author := pair.openClone(false)
				commitRandomValues(t, author, "saved", 4, unsavedValueSize)
				mustReturn(author.Push(ctx, PushOptions{}))
				lazyClone := pair.openClone(true)

				pair.servers[1-lostIndex].isDown.Store(true)
				mustReturn(author.SwitchToNewBranch(ctx, "topic", "HEAD"))
				pushPartially(t, author, "unsaved/a")
				topic := pushPartially(t, author, "unsaved/b")
				pair.servers[1-lostIndex].isDown.Store(!isOutageOver)
				if fetched := mustReturn(lazyClone.Fetch(ctx, FetchOptions{})); fetched.DataBytes >= unsavedValueSize {
					t.Errorf("the fetch downloaded %d bytes, expected no value", fetched.DataBytes)
				}
				getBuildCommands(ctx, topic)[name](lazyClone)
				expectNotDownloaded(t, lazyClone, "saved/0")
				commitKeys(t, lazyClone, "result", 0, 1)

				pair.servers[1-lostIndex].isDown.Store(false)
				pair.servers[lostIndex].replaceDisk("")
				mustReturn(pair.openClone(true).Repair(ctx, RepairOptions{}))
				mustReturn(lazyClone.Push(ctx, PushOptions{Branches: []string{"*"}, Tags: true}))
				mustReturn(pair.openClone(false).Verify(ctx))
			})
		}
	}
}

// pushPartially commits large values under prefix, and pushes them while one server is down.
func pushPartially(t *testing.T, repository *Repository, prefix string) Hash {
	t.Helper()
	commit := commitRandomValues(t, repository, prefix, 4, unsavedValueSize)
	if _, err := repository.Push(t.Context(), PushOptions{Tags: true}); !errors.Is(err, ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
	return commit
}

func expectNotDownloaded(t *testing.T, lazyClone *Repository, key string) {
	t.Helper()
	ref := mustReturn(mustReturn(lazyClone.OpenSnapshot(t.Context(), "main")).findValue(t.Context(), key))
	if mustReturn(lazyClone.store.Has(ref.Hash)) {
		t.Errorf("the lazy clone has downloaded the saved value of %q", key)
	}
}

func TestNewLazyCloneDuringAnOutageDownloadsOnlyTheUnsavedPushes(t *testing.T) {
	for variant := range 8 {
		downIndex, hasPartialPush, isLegacy := variant%2, variant&2 != 0, variant&4 != 0
		t.Run(fmt.Sprintf("server %d, partial %t, legacy %t", downIndex, hasPartialPush, isLegacy), func(t *testing.T) {
			ctx, pair := t.Context(), startFaultyRemote(t, 2)
			pair.stripsAnnotations.Store(isLegacy)
			author := pair.openClone(false)
			commitRandomValues(t, author, "saved", 40, unsavedValueSize)
			mustReturn(author.Push(ctx, PushOptions{}))
			pair.servers[downIndex].isDown.Store(true)
			if hasPartialPush {
				pushPartially(t, author, "unsaved")
			}
			lazyClone := pair.openClone(true)
			for index := range 40 {
				expectNotDownloaded(t, lazyClone, fmt.Sprint("saved/", index))
			}
			if _, err := lazyClone.Get(lazy.WithoutDownloads(ctx), "main", "unsaved/3"); hasPartialPush && err != nil {
				t.Errorf("the lazy clone lacks an unsaved value: %v", err)
			}
		})
	}
}

func TestLazyCloneDownloadsALongUnsavedHistory(t *testing.T) {
	ctx, pair := t.Context(), startFaultyRemote(t, 2)
	author := pair.openClone(false)
	pushLongHistory(t, author)
	oneServer := pair.openClone(false)
	mustSucceed(oneServer.SetRemoteURLs(ctx, DefaultRemote, pair.servers[0].root))
	const pushCount = 150 // their entries fill several windows of the backward scan
	for index := range pushCount {
		commitKeys(t, oneServer, "unsaved", index, index+1)
		if _, err := oneServer.Push(ctx, PushOptions{}); !errors.Is(err, ErrPartial) {
			t.Fatalf("push = %v, expected ErrPartial", err)
		}
	}
	for _, isDown := range []bool{false, true} {
		pair.servers[1].isDown.Store(isDown)
		lazyClone := pair.openClone(true)
		for index := range pushCount {
			mustReturn(lazyClone.Get(lazy.WithoutDownloads(ctx), "main", getTestKey("unsaved", index)))
		}
	}
}

func TestLazyFetchWithoutWritesSurvivesAPowerLoss(t *testing.T) {
	for _, writeErr := range []error{transport.ErrRejected, transport.ErrNoSpace} {
		for _, valueSize := range []int{10, unsavedValueSize} {
			t.Run(fmt.Sprint(writeErr, ", ", valueSize), func(t *testing.T) {
				ctx, single := t.Context(), startFaultyRemote(t, 1)
				server, author := single.servers[0], single.openClone(false)
				pushCommits(t, author, "saved", 1, 1)
				reader := single.openClone(true)
				lengthsPath := filepath.Join(server.root, "lengths")
				durableLength := mustReturn(os.Stat(lengthsPath)).Size()

				// Without the witness, the push looks like one whose entry is written but not yet synced.
				commitRandomValues(t, author, "provisional", 2, valueSize)
				mustReturn(author.Push(ctx, PushOptions{}))
				mustSucceed(os.Remove(filepath.Join(server.root, "buckets/witness")))
				server.writeErr.Store(&writeErr)
				mustReturn(reader.Fetch(ctx, FetchOptions{}))

				mustSucceed(os.Truncate(lengthsPath, durableLength))
				expected := mustReturn(author.Get(ctx, "main", "provisional/1"))
				expectValue(t, reader, "origin/main", "provisional/1", string(expected))
			})
		}
	}
}

func TestLazyCloneBuildsOnSavedHeadsOffline(t *testing.T) {
	m, _, _ := startLazySource(t, false)
	m.runOffline(m.openClone(t, true), func(offline *Repository) {
		mustReturn(offline.CreateBranch(t.Context(), "old", "origin/lab~2"))
		mustReturn(offline.Switch(t.Context(), "lab"))
	})
}

func TestCherryPickOfASavedCommitDownloadsNoValue(t *testing.T) {
	m, _, _ := startLazySource(t, false)
	lazyClone := m.openClone(t, true)
	mustReturn(lazyClone.CherryPick(t.Context(), "origin/lab", PickOptions{}))
	expectNotDownloaded(t, lazyClone, getTestKey("lab", 99))
}
