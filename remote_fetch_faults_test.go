package bkv

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/maintenance"
	"github.com/cuvela/bkv/internal/transport"
)

// readInterceptor fails each read for which beforeRead returns an error.
type readInterceptor struct {
	transport.Transport
	beforeRead func(path string) error
}

func (i readInterceptor) Read(ctx context.Context, path string, offset, length int64) ([]byte, error) {
	if err := i.beforeRead(path); err != nil {
		return nil, err
	}
	return i.Transport.Read(ctx, path, offset, length)
}

func (r *testRemote) withReadInterceptor(beforeRead func(path string) error) *testRemote {
	return r.withTransport(0, func(server transport.Transport) transport.Transport {
		return readInterceptor{server, beforeRead}
	})
}

func forEachCloneKind(t *testing.T, run func(t *testing.T, isLazy bool)) {
	t.Run("full", func(t *testing.T) { run(t, false) })
	t.Run("lazy", func(t *testing.T) { run(t, true) })
}

// listUpdatedRefs returns the names of the refs that each entry of a server updates, if it updates any.
func listUpdatedRefs(root string) (namesByEntry [][]string) {
	var replay lengthlog.Replay
	replay.Feed(mustReturn(os.ReadFile(filepath.Join(root, "lengths"))))
	for _, record := range replay.Records {
		var names []string
		for _, update := range record.Updates {
			names = append(names, update.Name)
		}
		if len(names) > 0 {
			namesByEntry = append(namesByEntry, names)
		}
	}
	return namesByEntry
}

func TestFetchRestoresALostPushAtomically(t *testing.T) {
	for name, branches := range map[string][]string{"all branches": nil, "one branch": {"main"}} {
		t.Run(name, func(t *testing.T) {
			forEachCloneKind(t, func(t *testing.T, isLazy bool) {
				ctx, servers := t.Context(), startFaultyRemote(t, 2)
				author := servers.openClone(isLazy)
				saveNewCommit(t, author, "old")
				restoreBackups := servers.takeBackups()
				operator := servers.openClone(false)
				commitRandomValues(t, author, "new", 2, 100)
				mustReturn(author.CreateBranch(ctx, "copy", "HEAD"))
				mustReturn(author.CreateTag(ctx, "v1", "HEAD"))
				mustReturn(author.Push(ctx, PushOptions{Branches: []string{"*"}, Tags: true}))
				restoreBackups()
				expectRepair(t, operator, RepairOptions{}, nil)

				mustReturn(author.Fetch(ctx, FetchOptions{Branches: branches}))
				expectLastUpdate(t, servers, "heads/copy", "heads/main", "tags/v1")
			})
		})
	}
}

func expectLastUpdate(t *testing.T, servers *faultyRemote, expected ...string) {
	t.Helper()
	for _, root := range servers.roots {
		if updates := listUpdatedRefs(root); !slices.Equal(updates[len(updates)-1], expected) {
			t.Errorf("the entries update %q, expected %q in the last", updates, expected)
		}
	}
}

func TestLazyFetchRestoresTheCompleteHeadsAtomically(t *testing.T) {
	ctx, servers := t.Context(), startFaultyRemote(t, 2)
	author := servers.openClone(true)
	saveNewCommit(t, author, "old")
	restoreBackups := servers.takeBackups()
	operator, other := servers.openClone(false), servers.openClone(false)
	mustSucceed(switchTo(ctx, other, "incomplete"))
	incomplete := saveNewCommit(t, other, "other")
	commitRandomValues(t, author, "new", 2, 100)
	mustReturn(author.CreateBranch(ctx, "copy", "HEAD"))
	mustReturn(author.Push(ctx, PushOptions{Branches: []string{"*"}}))
	mustReturn(author.Fetch(ctx, FetchOptions{}))
	restoreBackups()
	expectRepair(t, operator, RepairOptions{}, nil)

	if _, err := author.Fetch(ctx, FetchOptions{}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("fetch = %v, expected ErrCorrupt", err)
	}
	expectLastUpdate(t, servers, "heads/copy", "heads/main")
	expectRevision(t, author, fmt.Sprintf("kept/origin/heads/incomplete-%.12s", incomplete), incomplete)
	expectRefCount(t, author, "kept/", 1)
	expectRefCount(t, author, "pending/", 0)
}

func TestFetchUpdatesTheIntactBranchesBesideADanglingHead(t *testing.T) {
	forEachCloneKind(t, func(t *testing.T, isLazy bool) {
		forEachServerCount(t, func(t *testing.T, servers *faultyRemote) {
			ctx, author := t.Context(), servers.cloneToDisk(false)
			mustSucceed(switchTo(ctx, author, "dangling"))
			lastIntact := saveNewCommit(t, author, "first")
			reader := servers.cloneToDisk(isLazy)
			expectedHeads := map[string]Hash{"dangling": lastIntact}
			for _, branch := range []string{"a", "main", "z"} {
				mustSucceed(switchTo(ctx, author, branch))
				expectedHeads[branch] = saveNewCommit(t, author, branch)
			}
			for _, root := range servers.roots {
				appendDanglingHead(root, "heads/dangling")
			}

			result, err := reader.Fetch(ctx, FetchOptions{})
			if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), `["heads/dangling"]`) || len(result.Updated) != 3 {
				t.Errorf("fetch = %v, %v; expected 3 updated branches, and ErrCorrupt for the other", result.Updated, err)
			}
			for branch, head := range expectedHeads {
				expectRevision(t, reader, "origin/"+branch, head)
			}
			mustReturn(reader.Verify(ctx))
		})
	})
}

// appendDanglingHead moves the ref name of the server at root to a commit that does not exist.
func appendDanglingHead(root, name string) {
	editFile(filepath.Join(root, "lengths"), func(data []byte) []byte {
		var replay lengthlog.Replay
		replay.Feed(data)
		entry := lengthlog.Entry{Kind: lengthlog.KindCommit, Nonce: lengthlog.ID{1}}
		for _, record := range replay.Records {
			entry.Epoch = record.After.Position.Epoch
			for _, update := range record.Updates {
				if ref := record.GetRef(update); update.Name == name {
					entry.Updates = []lengthlog.Update{{Name: name, Expected: ref.Token, Head: Hash{1}, Slice: ref.Slice}}
				}
			}
		}
		return append(data, mustReturn(entry.Encode())...)
	})
}

func TestMergedRecoveredBranchIsOmittedFromListingsAndPatterns(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *faultyRemote) {
		ctx := t.Context()
		saved, holder, other := loseSavedCommit(t, servers, false)
		saveNewCommit(t, other, "diverged")
		mustReturn(holder.Fetch(ctx, FetchOptions{}))
		name := fmt.Sprintf("recovered/main-%.8s", saved)
		expectBranchCount := func(expectedCount int) {
			t.Helper()
			clone, fetched, err := Clone(ctx, servers.roots, t.TempDir(), CloneOptions{Options: servers.options, Lazy: true})
			mustSucceed(err)
			defer clone.Close()
			expectRevision(t, clone, "origin/"+name, saved)
			mustReturn(clone.Fetch(ctx, FetchOptions{Branches: []string{name}}))
			for listing, count := range map[string]int{
				"fetch":              len(fetched.Updated),
				"ListRemoteBranches": len(mustReturn(clone.ListRemoteBranches())),
				"the pattern":        len(mustReturn(clone.expandRevisions(ctx, []string{"origin/*"}))),
				"ListRemote by name": len(mustReturn(holder.ListRemote(ctx, "")).Branches),
				"ListRemote by URL":  len(mustReturn(ListRemote(ctx, servers.roots, servers.options.Remote)).Branches),
			} {
				if count != expectedCount {
					t.Errorf("%s returned %d branches, expected %d", listing, count, expectedCount)
				}
			}
		}
		expectBranchCount(2)
		mustReturn(other.Pull(ctx, PullOptions{Branch: "recovered/*"}))
		expectBranchCount(2)
		saveNewCommit(t, other, "after the merge")
		expectBranchCount(1)
	})
}

func TestReadErrorLeavesAGapInTheObjectIndex(t *testing.T) {
	ctx, servers := t.Context(), startRepairRemote(t, 1)
	for index := range 3 { // each clone writes its own pack
		saveNewCommit(t, servers.cloneFrom(), fmt.Sprint("push", index))
	}
	var isUnreadable atomic.Bool
	unreadablePack := servers.listSlices(0)[1].Pack.String()
	maintainer := servers.withReadInterceptor(func(path string) error {
		if isUnreadable.Load() && strings.Contains(path, unreadablePack) {
			return transport.ErrUnreadable
		}
		return nil
	}).cloneFrom()

	for _, expected := range []struct {
		isUnreadable bool
		runCount     int
	}{{true, 2}, {false, 1}} {
		isUnreadable.Store(expected.isUnreadable)
		session := mustReturn(maintainer.openReadOnlySession(""))
		mustSucceed(maintenance.LoadServers(ctx, session))
		mustSucceed(maintenance.MaintainServers(ctx, session, maintenance.Scope{IsComplete: true}))
		session.Close()
		for index := range 3 {
			if _, err := servers.cloneLazily().Get(ctx, "main", fmt.Sprintf("push%d/0", index)); err != nil {
				t.Errorf("lazy read of an intact value of push %d = %v", index, err)
			}
		}
		if files := servers.globFiles(0, "buckets/objects/*"); len(files) != expected.runCount+1 {
			t.Errorf("the index has the files %q, expected the manifest and %d runs", files, expected.runCount)
		}
	}
}

func TestLazyReadUsesAServerThatHasReturned(t *testing.T) {
	ctx, servers := t.Context(), startRepairRemote(t, 2)
	author := servers.cloneFrom()
	for _, prefix := range []string{"old", "middle"} {
		commitRandomValues(t, author, prefix, 1, 30_000)
		expectPush(t, author, PushSaved, nil)
	}
	reader := servers.cloneLazily()
	servers.servers[1].Close()
	for _, prefix := range []string{"outage1", "outage2"} {
		commitRandomValues(t, author, prefix, 1, 3000)
		expectPush(t, author, PushPartial, ErrPartial)
	}
	if _, err := reader.Pull(ctx, PullOptions{}); !errors.Is(err, ErrPartial) {
		t.Fatalf("pull = %v, expected ErrPartial", err)
	}
	servers.restartServer(1)
	expectPush(t, author, PushSaved, nil)
	mustReturn(reader.Pull(ctx, PullOptions{}))

	servers.servers[0].Close()
	if _, err := reader.Get(ctx, "main", "old/0"); err != nil {
		t.Errorf("lazy read = %v, although server 1 is running and has the value", err)
	}
}

func TestLazyReadFollowsAChangeOfURLsByAnotherProcess(t *testing.T) {
	ctx, servers := t.Context(), startRepairRemote(t, 2)
	author := servers.cloneFrom()
	for _, prefix := range []string{"value", "later"} {
		commitRandomValues(t, author, prefix, 5, 30_000)
		expectPush(t, author, PushSaved, nil)
	}
	reader := servers.cloneLazily()
	otherProcess := mustReturn(Open(reader.Directory(), servers.options))
	defer otherProcess.Close()
	for index := range 5 {
		url := servers.urls[index%2]
		mustSucceed(otherProcess.SetRemoteURLs(ctx, DefaultRemote, url))
		mustReturn(reader.Get(ctx, "main", fmt.Sprint("value/", index)))
	}
}

func TestUnfinishedCloneIsOnTheRequestedBranch(t *testing.T) {
	directory := t.TempDir()
	var checkCount atomic.Int64
	servers := startRepairRemote(t, 1).withReadInterceptor(func(string) error {
		unfinished := mustReturn(Open(directory, Options{}))
		if branch := mustReturn(unfinished.GetCurrentBranch()); branch.Name != "lab/9" {
			t.Errorf("the unfinished clone is on branch %s, expected lab/9", branch.Name)
		}
		checkCount.Add(1)
		return unfinished.Close()
	})
	clone, _, err := Clone(t.Context(), servers.urls, directory, CloneOptions{Options: servers.options, Branches: []string{"lab/9"}})
	mustSucceed(err)
	mustSucceed(clone.Close())
	if checkCount.Load() == 0 {
		t.Error("the clone sent no read")
	}
}

func TestPlainFetchDownloadsPrefixesAtEveryRemoteBranch(t *testing.T) {
	t.Parallel()
	ctx, servers := t.Context(), startMeteredRemote(t)
	pushCommits(t, servers.openClone(t, false), "calibration", 3, 500)
	lab := servers.openClone(t, true, "lab/9")
	pushCommits(t, lab, "lab/9", 1, 1)
	mustReturn(lab.Fetch(ctx, FetchOptions{Branches: []string{"main"}}))
	mustReturn(lab.Fetch(ctx, FetchOptions{Prefixes: []string{"calibration/"}}))
	servers.runOffline(lab, func(offline *Repository) {
		key := getTestKey("calibration", 0)
		expectValue(t, offline, "origin/main", key, getTestValue(key))
	})
}

func TestFetchRestoresALostPushBesideADanglingHead(t *testing.T) {
	ctx, servers := t.Context(), startFaultyRemote(t, 1)
	author := servers.openClone(false)
	saveNewCommit(t, author, "old")
	mustReturn(author.CreateBranch(ctx, "dangling", "HEAD"))
	mustReturn(author.Push(ctx, PushOptions{Branches: []string{"*"}}))
	restoreBackups := servers.takeBackups()
	operator := servers.openClone(false)
	commitRandomValues(t, author, "new", 2, 100)
	mustReturn(author.CreateBranch(ctx, "copy", "HEAD"))
	mustReturn(author.Push(ctx, PushOptions{Branches: []string{"*"}}))
	restoreBackups()
	expectRepair(t, operator, RepairOptions{}, nil)
	appendDanglingHead(servers.roots[0], "heads/dangling")

	if _, err := author.Fetch(ctx, FetchOptions{}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("fetch = %v, expected ErrCorrupt", err)
	}
	expectLastUpdate(t, servers, "heads/copy", "heads/main")
}
