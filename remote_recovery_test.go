package bkv

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

// takeBackups copies every server, and returns the function that restores the servers at indexes, or all.
func (f *faultyRemote) takeBackups() (restoreBackups func(indexes ...int)) {
	var backups []string
	for _, root := range f.roots {
		backups = append(backups, copyDirectory(f.t, root))
	}
	return func(indexes ...int) {
		if len(indexes) == 0 {
			indexes = []int{0, 1}[:len(f.servers)]
		}
		for _, index := range indexes {
			f.servers[index].replaceDisk(backups[index])
		}
	}
}

func copyDirectory(t *testing.T, source string) string {
	destination := t.TempDir()
	mustSucceed(os.CopyFS(destination, os.DirFS(source)))
	return destination
}

func (f *faultyRemote) setWriteError(err *error) {
	for _, server := range f.servers {
		server.writeErr.Store(err)
	}
}

func saveNewCommit(t *testing.T, repository *Repository, prefix string) Hash {
	t.Helper()
	commit := commitRandomValues(t, repository, prefix, 2, 2000)
	expectPush(t, repository, PushSaved, nil)
	return commit
}

func expectRevision(t *testing.T, repository *Repository, revision string, expected Hash) {
	t.Helper()
	if commit, err := repository.Resolve(t.Context(), revision); commit != expected {
		t.Errorf("%s is %.12s (%v), expected %.12s", revision, commit, err, expected)
	}
}

func expectRefCount(t *testing.T, repository *Repository, namespace string, expectedCount int) {
	t.Helper()
	if refs := mustReturn(repository.listRefs(namespace)); len(refs) != expectedCount {
		t.Errorf("%s holds %v, expected %d refs", namespace, refs, expectedCount)
	}
}

// deleteServerStates deletes what repository has stored about its servers.
func deleteServerStates(t *testing.T, repository *Repository) {
	t.Helper()
	paths := mustReturn(filepath.Glob(filepath.Join(getStoreDirectory(repository.directory), "*", "server-*")))
	if len(paths) == 0 {
		t.Fatal("the repository has no server state file")
	}
	for _, path := range paths {
		mustSucceed(os.Remove(path))
	}
}

func forEachServerCount(t *testing.T, run func(t *testing.T, servers *faultyRemote)) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			servers := startFaultyRemote(t, serverCount)
			servers.options.fileSystem = nil
			run(t, servers)
		})
	}
}

// cloneToDisk is openClone for a remote without an in-memory file system.
func (f *faultyRemote) cloneToDisk(isLazy bool) *Repository {
	repository, _, err := Clone(f.t.Context(), f.roots, f.t.TempDir(), CloneOptions{Options: f.options, Lazy: isLazy})
	mustSucceed(err)
	f.t.Cleanup(func() { mustSucceed(repository.Close()) })
	return repository
}

func TestFetchPushesBackWhatEveryServerHasLost(t *testing.T) {
	for _, variant := range []string{"not repaired", "repaired", "state files deleted"} {
		t.Run(variant, func(t *testing.T) {
			forEachServerCount(t, func(t *testing.T, servers *faultyRemote) {
				ctx, author := t.Context(), servers.cloneToDisk(false)
				saveNewCommit(t, author, "old")
				restoreBackups := servers.takeBackups()
				operator := servers.cloneToDisk(false)
				saved := commitRandomValues(t, author, "new", 2, 100)
				mustReturn(author.CreateTag(ctx, "v1", "HEAD"))
				mustSucceed(switchTo(ctx, author, "added"))
				added := commitRandomValues(t, author, "added", 2, 100)
				mustReturn(author.Push(ctx, PushOptions{Branches: []string{"*"}, Tags: true}))
				holder := servers.cloneToDisk(false)

				restoreBackups()
				switch variant {
				case "not repaired":
					if len(servers.roots) == 2 { // each server's record has reported a position of the other
						if _, err := holder.Fetch(ctx, FetchOptions{}); !errors.Is(err, ErrCorrupt) {
							t.Fatalf("fetch gave %v, expected ErrCorrupt", err)
						}
						expectRepair(t, operator, RepairOptions{}, nil)
					}
				case "repaired":
					expectRepair(t, operator, RepairOptions{}, nil)
				case "state files deleted":
					deleteServerStates(t, holder)
				}
				mustReturn(holder.Fetch(ctx, FetchOptions{}))

				expectRefCount(t, holder, "pending/", 0)
				for _, clone := range []*Repository{holder, servers.cloneToDisk(false)} {
					expectRevision(t, clone, "origin/main", saved)
					expectRevision(t, clone, "origin/added", added)
					if variant != "state files deleted" { // only those files say that a tag came from the remote
						expectRevision(t, clone, "v1", saved)
					}
				}
			})
		})
	}
}

// loseSavedCommit returns a commit that was saved and that the servers have lost, a clone that has fetched
// it, and the clone that has repaired the remote without it.
func loseSavedCommit(t *testing.T, servers *faultyRemote, isLazy bool) (saved Hash, holder, other *Repository) {
	other = servers.cloneToDisk(false)
	saveNewCommit(t, other, "old")
	restoreBackups := servers.takeBackups()
	holder = servers.cloneToDisk(isLazy)
	saved = saveNewCommit(t, servers.cloneToDisk(false), "new")
	mustReturn(holder.Fetch(t.Context(), FetchOptions{}))
	restoreBackups()
	expectRepair(t, other, RepairOptions{}, nil)
	return saved, holder, other
}

func TestLostCommitOfADivergedBranchIsPushedToARecoveredBranch(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *faultyRemote) {
		saved, holder, other := loseSavedCommit(t, servers, false)
		diverged := saveNewCommit(t, other, "diverged")
		mustReturn(holder.Fetch(t.Context(), FetchOptions{Branches: []string{"main"}}))
		for _, clone := range []*Repository{holder, servers.cloneToDisk(false)} {
			expectRevision(t, clone, "origin/main", diverged)
			expectRevision(t, clone, fmt.Sprintf("origin/recovered/main-%.8s", saved), saved)
		}
		expectRefCount(t, holder, "pending/", 0)
	})
}

func TestPushDoesNotMoveATrackingRefOffALostCommit(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *faultyRemote) {
		saved, holder, _ := loseSavedCommit(t, servers, false)
		saveNewCommit(t, holder, "diverged")
		mustReturn(holder.Fetch(t.Context(), FetchOptions{}))
		expectRevision(t, servers.cloneToDisk(false), fmt.Sprintf("origin/recovered/main-%.8s", saved), saved)
	})
}

func TestPullWithoutWriteAccessMergesTheLostCommit(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *faultyRemote) {
		saved, holder, _ := loseSavedCommit(t, servers, false)
		servers.setWriteError(&transport.ErrRejected)
		mustReturn(holder.Pull(t.Context(), PullOptions{}))
		expectRevision(t, holder, "origin/main", saved)
		expectRevision(t, holder, "main", saved)
		if mustReturn(holder.GetStatus(t.Context(), "")).IsSaved {
			t.Error("the status reports a commit that no server has as saved")
		}

		servers.setWriteError(nil)
		mustReturn(holder.Fetch(t.Context(), FetchOptions{}))
		expectRevision(t, servers.cloneToDisk(false), "main", saved)
	})
}

func TestFetchFromAFullServerKeepsADivergedLostCommit(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *faultyRemote) {
		saved, holder, other := loseSavedCommit(t, servers, false)
		diverged := saveNewCommit(t, other, "diverged")
		servers.setWriteError(&transport.ErrNoSpace)
		mustReturn(holder.Fetch(t.Context(), FetchOptions{}))
		expectRevision(t, holder, "origin/main", diverged)
		expectRevision(t, holder, fmt.Sprintf("pending/origin/heads/main-%.12s", saved), saved)

		servers.setWriteError(nil)
		deleteServerStates(t, holder)
		mustReturn(holder.Fetch(t.Context(), FetchOptions{}))
		expectRevision(t, servers.cloneToDisk(false), fmt.Sprintf("origin/recovered/main-%.8s", saved), saved)
	})
}

func TestLazyCloneReportsALostCommitWhoseObjectsItLacks(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *faultyRemote) {
		// Every fetch defers its history, so that the clone cannot compare the heads by itself.
		servers.options.Remote.adjustEnvironment = func(environment *remote.Environment) {
			servers.adjustEnvironment(environment)
			environment.Sizes.EagerHistory = 1
		}
		ctx, operator := t.Context(), servers.cloneToDisk(false)
		saveNewCommit(t, operator, "old")
		restoreBackups := servers.takeBackups()
		saved := saveNewCommit(t, servers.cloneToDisk(false), "new")
		lazy := servers.cloneToDisk(true)
		restoreBackups()
		expectRepair(t, operator, RepairOptions{}, nil)
		saveNewCommit(t, operator, "first")
		diverged := saveNewCommit(t, operator, "second")

		if _, err := lazy.Fetch(ctx, FetchOptions{}); !errors.Is(err, ErrCorrupt) {
			t.Errorf("fetch gave %v, expected ErrCorrupt", err)
		}
		expectRevision(t, lazy, fmt.Sprintf("kept/origin/heads/main-%.12s", saved), saved)
		mustReturn(lazy.Fetch(ctx, FetchOptions{}))
		expectRevision(t, lazy, "origin/main", diverged)
		mustReturn(lazy.Verify(ctx))
	})
}

func TestRestoredServerIsNoticedWhileTheOtherIsDown(t *testing.T) {
	for restoredIndex := range 2 {
		t.Run(fmt.Sprint("server ", restoredIndex), func(t *testing.T) {
			servers := startFaultyRemote(t, 2)
			servers.options.Remote.RetryTimeout = time.Second // the wait for the server that is down
			ctx, author := t.Context(), servers.openClone(false)
			saveNewCommit(t, author, "old")
			restoreBackups := servers.takeBackups()
			saved := saveNewCommit(t, author, "new")
			readers := []*Repository{servers.openClone(false), servers.openClone(true)}
			servers.servers[1-restoredIndex].isDown.Store(true)
			for _, reader := range readers {
				restoreBackups(restoredIndex)
				if _, err := reader.ListRemote(ctx, ""); !errors.Is(err, ErrCorrupt) {
					t.Errorf("listing gave %v, expected ErrCorrupt", err)
				}
				if _, err := reader.Fetch(ctx, FetchOptions{}); !errors.Is(err, ErrCorrupt) {
					t.Errorf("fetch gave %v, expected ErrCorrupt", err)
				}
				expectRevision(t, reader, "origin/main", saved)
			}
		})
	}
}

func TestPartialReadReturnsItsResultAndTheCause(t *testing.T) {
	servers := startFaultyRemote(t, 2)
	saved := saveNewCommit(t, servers.openClone(false), "saved")
	servers.options.Remote.AllowPartial = false
	servers.servers[0].isDown.Store(true)
	clone, _, err := Clone(t.Context(), servers.roots, "/partial", CloneOptions{Options: servers.options})
	partial, isPartial := errors.AsType[*PartialError](err)
	if !isPartial || !errors.Is(err, ErrPartial) || errors.Is(err, ErrUnreachable) {
		t.Fatalf("clone gave %v, expected only ErrPartial", err)
	}
	defer clone.Close()
	if partial.CompletedURL != servers.roots[1] || !errors.Is(partial.Causes[servers.roots[0]], ErrUnreachable) {
		t.Errorf("completed on %s with causes %v, expected the first server unreachable",
			partial.CompletedURL, partial.Causes)
	}
	expectRevision(t, clone, "main", saved)
}

func TestServerThatHasLostDataIsStillCompared(t *testing.T) {
	servers := startFaultyRemote(t, 2)
	servers.options.Remote.AllowPartial = false
	ctx, author := t.Context(), servers.openClone(false)
	saveNewCommit(t, author, "first")
	restoreOldBackups := servers.takeBackups()
	saveNewCommit(t, author, "second")
	restoreNewBackups := servers.takeBackups()
	saved := saveNewCommit(t, author, "third")

	restoreNewBackups(1)
	expectPush(t, author, PushPartial, ErrPartial) // which sets the stale flag
	expectRevision(t, servers.openClone(false), "main", saved)

	restoreFlagged := servers.takeBackups()
	servers.servers[1].replaceDisk("")
	if _, err := ListRemote(ctx, servers.roots, servers.options.Remote); !errors.Is(err, ErrPartial) {
		t.Errorf("listing with an empty server gave %v, expected ErrPartial", err)
	}

	// Only the stale server's record shows that the other server has lost data too.
	restoreFlagged(1)
	restoreOldBackups(0)
	if _, err := ListRemote(ctx, servers.roots, servers.options.Remote); !errors.Is(err, ErrCorrupt) {
		t.Errorf("listing with two restored servers gave %v, expected ErrCorrupt", err)
	}
}

func TestServerStateOfTheFirstReleaseIsEvidenceForItsOwnURLOnly(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), &faultyServer{root: t.TempDir()}
	mustSucceed(InitRemote(ctx, []string{server.root}, RemoteOptions{}))
	author, _, err := Clone(ctx, []string{server.root}, t.TempDir(), CloneOptions{})
	mustSucceed(err)
	defer author.Close()
	saveNewCommit(t, author, "old")
	backup := copyDirectory(t, server.root)
	saveNewCommit(t, author, "new")

	// The first release names the file by the index of the URL.
	prefix := fmt.Sprintf("server-%s-", lengthlog.ComputeDigest([]byte(DefaultRemote)))
	state := mustReturn(author.store.ReadFile(prefix + lengthlog.ComputeDigest([]byte(server.root)).String()))
	useIndexedName := func() {
		deleteServerStates(t, author)
		mustSucceed(author.store.WriteFile(prefix+"0", state, true))
	}
	expectLoss := func() {
		t.Helper()
		server.replaceDisk(backup)
		if _, err := author.ListRemote(ctx, ""); !errors.Is(err, ErrCorrupt) {
			t.Errorf("listing the restored server gave %v, expected ErrCorrupt", err)
		}
	}
	useIndexedName()
	expectLoss()

	useIndexedName()
	mustSucceed(author.SetRemoteURLs(ctx, DefaultRemote, backup))
	mustReturn(author.Fetch(ctx, FetchOptions{}))
	mustSucceed(author.SetRemoteURLs(ctx, DefaultRemote, server.root))
	expectLoss()
}
