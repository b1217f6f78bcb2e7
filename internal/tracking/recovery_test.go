package tracking_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestFetchRestoresEveryRefOfALostPush(t *testing.T) {
	for name, branches := range map[string][]string{"all branches": nil, "one branch": {"main"}} {
		t.Run(name, func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				ctx, servers := t.Context(), StartLocal(t, 2)
				author := servers.OpenClone(isLazy)
				SaveNewCommit(t, author, "old")
				restoreBackups := servers.TakeBackups()
				operator := servers.OpenClone(false)
				CommitRandomValues(t, author, "new", 2, 100)
				MustReturn(author.CreateBranch(ctx, "copy", "HEAD"))
				MustReturn(author.CreateTag(ctx, "v1", "HEAD"))
				MustReturn(author.Push(ctx, bkv.PushOptions{Branches: []string{"*"}, Tags: true}))
				restoreBackups()
				ExpectRepair(t, operator, bkv.RepairOptions{}, nil)

				MustReturn(author.Fetch(ctx, bkv.FetchOptions{Branches: branches}))
				expectRestored(t, servers, author, "heads/copy", "heads/main", "tags/v1")
			})
		})
	}
}

// expectRestored checks that every server has the expected refs of author.
func expectRestored(t *testing.T, servers *Remote, author *bkv.Repository, expected ...string) {
	t.Helper()
	for index := range servers.Roots {
		heads := servers.ReadHeads(index)
		for _, name := range expected {
			saved, _, _ := GetStore(author).Local.GetRef(strings.Replace(name, "heads/", "remotes/origin/", 1))
			if heads[name] != saved || saved.IsZero() {
				t.Errorf("server %d has %s at %s, expected %s", index, name, heads[name], saved)
			}
		}
	}
}

func TestLazyFetchRestoresTheCompleteHeads(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	author := servers.OpenClone(true)
	SaveNewCommit(t, author, "old")
	restoreBackups := servers.TakeBackups()
	operator, other := servers.OpenClone(false), servers.OpenClone(false)
	MustSucceed(SwitchTo(ctx, other, "incomplete"))
	incomplete := SaveNewCommit(t, other, "other")
	CommitRandomValues(t, author, "new", 2, 100)
	MustReturn(author.CreateBranch(ctx, "copy", "HEAD"))
	MustReturn(author.Push(ctx, bkv.PushOptions{Branches: []string{"*"}}))
	MustReturn(author.Fetch(ctx, bkv.FetchOptions{}))
	restoreBackups()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)

	if _, err := author.Fetch(ctx, bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("fetch = %v, expected ErrCorrupt", err)
	}
	expectRestored(t, servers, author, "heads/copy", "heads/main")
	ExpectRevision(t, author, fmt.Sprintf("kept/origin/heads/incomplete-%.12s", incomplete), incomplete)
	expectRefCount(t, author, "kept/", 1)
	expectRefCount(t, author, "pending/", 0)
}

func TestFetchUpdatesTheIntactBranchesBesideADanglingHead(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ForEachServerCount(t, func(t *testing.T, servers *Remote) {
			ctx, author := t.Context(), servers.OpenClone(false)
			MustSucceed(SwitchTo(ctx, author, "dangling"))
			lastIntact := SaveNewCommit(t, author, "first")
			reader := servers.OpenClone(isLazy)
			expectedHeads := map[string]bkv.Hash{"dangling": lastIntact}
			for _, branch := range []string{"a", "main", "z"} {
				MustSucceed(SwitchTo(ctx, author, branch))
				expectedHeads[branch] = SaveNewCommit(t, author, branch)
			}
			for index := range servers.Roots {
				servers.AppendDanglingHead(index, "heads/dangling")
			}

			result, err := reader.Fetch(ctx, bkv.FetchOptions{})
			if !errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(err.Error(), `["heads/dangling"]`) || len(result.Updated) != 3 {
				t.Errorf("fetch = %v, %v; expected 3 updated branches, and ErrCorrupt for the other", result.Updated, err)
			}
			for branch, head := range expectedHeads {
				ExpectRevision(t, reader, "origin/"+branch, head)
			}
			MustReturn(reader.Verify(ctx))
		})
	})
}

// countMatchedPatterns returns the number of patterns that match a branch of repository.
func countMatchedPatterns(t *testing.T, repository *bkv.Repository, patterns ...string) int {
	count := len(patterns)
	for _, pattern := range patterns {
		for _, err := range repository.Log(t.Context(), pattern) {
			if errors.Is(err, bkv.ErrNotFound) {
				count--
			} else {
				MustSucceed(err)
			}
		}
	}
	return count
}

func TestMergedRecoveredBranchIsOmittedFromListingsAndPatterns(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		ctx := t.Context()
		saved, holder, other := loseSavedCommit(t, servers, false)
		SaveNewCommit(t, other, "diverged")
		MustReturn(holder.Fetch(ctx, bkv.FetchOptions{}))
		name := fmt.Sprintf("recovered/main-%.8s", saved)
		expectBranchCount := func(expectedCount int) {
			t.Helper()
			clone, fetched, err := bkv.Clone(ctx, servers.Roots, t.TempDir(), bkv.CloneOptions{Options: servers.Options, Lazy: true})
			MustSucceed(err)
			defer clone.Close()
			ExpectRevision(t, clone, "origin/"+name, saved)
			MustReturn(clone.Fetch(ctx, bkv.FetchOptions{Branches: []string{name}}))
			for listing, count := range map[string]int{
				"fetch":              len(fetched.Updated),
				"ListRemoteBranches": len(MustReturn(clone.ListRemoteBranches())),
				"the pattern":        countMatchedPatterns(t, clone, "origin/m*", "origin/r*"),
				"ListRemote by name": len(MustReturn(holder.ListRemote(ctx, "")).Branches),
				"ListRemote by URL":  len(MustReturn(bkv.ListRemote(ctx, servers.Roots, servers.Options.Remote)).Branches),
			} {
				if count != expectedCount {
					t.Errorf("%s returned %d branches, expected %d", listing, count, expectedCount)
				}
			}
		}
		expectBranchCount(2)
		MustReturn(other.Pull(ctx, bkv.PullOptions{Branch: "recovered/*"}))
		expectBranchCount(2)
		SaveNewCommit(t, other, "after the merge")
		expectBranchCount(1)
	})
}

func TestFetchRestoresALostPushBesideADanglingHead(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 1)
	author := servers.OpenClone(false)
	SaveNewCommit(t, author, "old")
	MustReturn(author.CreateBranch(ctx, "dangling", "HEAD"))
	MustReturn(author.Push(ctx, bkv.PushOptions{Branches: []string{"*"}}))
	restoreBackups := servers.TakeBackups()
	operator := servers.OpenClone(false)
	CommitRandomValues(t, author, "new", 2, 100)
	MustReturn(author.CreateBranch(ctx, "copy", "HEAD"))
	MustReturn(author.Push(ctx, bkv.PushOptions{Branches: []string{"*"}}))
	restoreBackups()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	servers.AppendDanglingHead(0, "heads/dangling")

	if _, err := author.Fetch(ctx, bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("fetch = %v, expected ErrCorrupt", err)
	}
	expectRestored(t, servers, author, "heads/copy", "heads/main")
}

func expectRefCount(t *testing.T, repository *bkv.Repository, namespace string, expectedCount int) {
	t.Helper()
	if refs := MustReturn(GetStore(repository).Local.ListRefs(namespace)); len(refs) != expectedCount {
		t.Errorf("%s holds %v, expected %d refs", namespace, refs, expectedCount)
	}
}

// deleteServerStates deletes what repository has stored about its servers.
func deleteServerStates(t *testing.T, repository *bkv.Repository) {
	t.Helper()
	paths := MustReturn(filepath.Glob(filepath.Join(GetStoreDirectory(repository), "*", "replica-*")))
	if len(paths) == 0 {
		t.Fatal("the repository has no server state file")
	}
	for _, path := range paths {
		MustSucceed(os.Remove(path))
	}
}

func TestFetchPushesBackWhatEveryServerHasLost(t *testing.T) {
	for _, variant := range []string{"not repaired", "repaired", "state files deleted"} {
		t.Run(variant, func(t *testing.T) {
			ForEachServerCount(t, func(t *testing.T, servers *Remote) {
				ctx, author := t.Context(), servers.OpenClone(false)
				SaveNewCommit(t, author, "old")
				restoreBackups := servers.TakeBackups()
				operator := servers.OpenClone(false)
				saved := CommitRandomValues(t, author, "new", 2, 100)
				MustReturn(author.CreateTag(ctx, "v1", "HEAD"))
				MustSucceed(SwitchTo(ctx, author, "added"))
				added := CommitRandomValues(t, author, "added", 2, 100)
				MustReturn(author.Push(ctx, bkv.PushOptions{Branches: []string{"*"}, Tags: true}))
				holder := servers.OpenClone(false)

				restoreBackups()
				switch variant {
				case "not repaired":
					if len(servers.Roots) == 2 { // each server's record has reported a position of the other
						if _, err := holder.Fetch(ctx, bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
							t.Fatalf("fetch gave %v, expected ErrCorrupt", err)
						}
						ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
					}
				case "repaired":
					ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
				case "state files deleted":
					deleteServerStates(t, holder)
				}
				MustReturn(holder.Fetch(ctx, bkv.FetchOptions{}))

				expectRefCount(t, holder, "pending/", 0)
				for _, clone := range []*bkv.Repository{holder, servers.OpenClone(false)} {
					ExpectRevision(t, clone, "origin/main", saved)
					ExpectRevision(t, clone, "origin/added", added)
					if variant != "state files deleted" { // only those files say that a tag came from the remote
						ExpectRevision(t, clone, "v1", saved)
					}
				}
			})
		})
	}
}

// loseSavedCommit returns a commit that was saved and that the servers have lost, a clone that has fetched
// it, and the clone that has repaired the remote without it.
func loseSavedCommit(t *testing.T, servers *Remote, isLazy bool) (saved bkv.Hash, holder, other *bkv.Repository) {
	other = servers.OpenClone(false)
	SaveNewCommit(t, other, "old")
	restoreBackups := servers.TakeBackups()
	holder = servers.OpenClone(isLazy)
	saved = SaveNewCommit(t, servers.OpenClone(false), "new")
	MustReturn(holder.Fetch(t.Context(), bkv.FetchOptions{}))
	restoreBackups()
	ExpectRepair(t, other, bkv.RepairOptions{}, nil)
	return saved, holder, other
}

func TestLostCommitOfADivergedBranchIsPushedToARecoveredBranch(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		saved, holder, other := loseSavedCommit(t, servers, false)
		diverged := SaveNewCommit(t, other, "diverged")
		MustReturn(holder.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"main"}}))
		for _, clone := range []*bkv.Repository{holder, servers.OpenClone(false)} {
			ExpectRevision(t, clone, "origin/main", diverged)
			ExpectRevision(t, clone, fmt.Sprintf("origin/recovered/main-%.8s", saved), saved)
		}
		expectRefCount(t, holder, "pending/", 0)
	})
}

func TestPushDoesNotMoveATrackingRefOffALostCommit(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		saved, holder, _ := loseSavedCommit(t, servers, false)
		SaveNewCommit(t, holder, "diverged")
		MustReturn(holder.Fetch(t.Context(), bkv.FetchOptions{}))
		ExpectRevision(t, servers.OpenClone(false), fmt.Sprintf("origin/recovered/main-%.8s", saved), saved)
	})
}

func TestPullWithoutWriteAccessMergesTheLostCommit(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		saved, holder, _ := loseSavedCommit(t, servers, false)
		servers.SetWriteError(&transport.ErrRejected)
		MustReturn(holder.Pull(t.Context(), bkv.PullOptions{}))
		ExpectRevision(t, holder, "origin/main", saved)
		ExpectRevision(t, holder, "main", saved)
		if MustReturn(holder.GetStatus(t.Context(), "")).IsSaved {
			t.Error("the status reports a commit that no server has as saved")
		}

		servers.SetWriteError(nil)
		MustReturn(holder.Fetch(t.Context(), bkv.FetchOptions{}))
		ExpectRevision(t, servers.OpenClone(false), "main", saved)
	})
}

func TestFetchFromAFullServerKeepsADivergedLostCommit(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		saved, holder, other := loseSavedCommit(t, servers, false)
		diverged := SaveNewCommit(t, other, "diverged")
		servers.SetWriteError(&transport.ErrNoSpace)
		MustReturn(holder.Fetch(t.Context(), bkv.FetchOptions{}))
		ExpectRevision(t, holder, "origin/main", diverged)
		ExpectRevision(t, holder, fmt.Sprintf("pending/origin/heads/main-%.12s", saved), saved)

		servers.SetWriteError(nil)
		deleteServerStates(t, holder)
		MustReturn(holder.Fetch(t.Context(), bkv.FetchOptions{}))
		ExpectRevision(t, servers.OpenClone(false), fmt.Sprintf("origin/recovered/main-%.8s", saved), saved)
	})
}

func TestLazyCloneReportsALostCommitWhoseObjectsItLacks(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		// Every fetch defers its history, so that the clone cannot compare the heads by itself.
		AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) {
			environment.Sizes.EagerHistory = 1
		})
		ctx, operator := t.Context(), servers.OpenClone(false)
		SaveNewCommit(t, operator, "old")
		restoreBackups := servers.TakeBackups()
		saved := SaveNewCommit(t, servers.OpenClone(false), "new")
		lazy := servers.OpenClone(true)
		restoreBackups()
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		SaveNewCommit(t, operator, "first")
		diverged := SaveNewCommit(t, operator, "second")

		if _, err := lazy.Fetch(ctx, bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("fetch gave %v, expected ErrCorrupt", err)
		}
		ExpectRevision(t, lazy, fmt.Sprintf("kept/origin/heads/main-%.12s", saved), saved)
		MustReturn(lazy.Fetch(ctx, bkv.FetchOptions{}))
		ExpectRevision(t, lazy, "origin/main", diverged)
		MustReturn(lazy.Verify(ctx))
	})
}

func TestStateOfAServerIsEvidenceForItsOwnURLOnly(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), StartOnHTTP(t, 1)
	author, _, err := bkv.Clone(ctx, server.Roots, t.TempDir(), bkv.CloneOptions{})
	MustSucceed(err)
	defer author.Close()
	SaveNewCommit(t, author, "old")
	backup := server.BackUp(0)
	SaveNewCommit(t, author, "new")
	server.ReplaceDisk(0, backup)
	if _, err := author.ListRemote(ctx, ""); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("listing the restored server gave %v, expected ErrCorrupt", err)
	}
	MustSucceed(author.SetRemoteURLs(ctx, bkv.DefaultRemote, backup))
	MustReturn(author.Fetch(ctx, bkv.FetchOptions{}))
	MustSucceed(author.SetRemoteURLs(ctx, bkv.DefaultRemote, server.Roots[0]))
	if _, err := author.ListRemote(ctx, ""); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("listing the restored server again gave %v, expected ErrCorrupt", err)
	}
}
