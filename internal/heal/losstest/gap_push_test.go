package losstest

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// loseHeadOfLab loses the pack with the last push of the returned clone, after another clone has pushed a child of it.
func loseHeadOfLab(t *testing.T, servers *Remote, isLazy bool) *bkv.Repository {
	listPackPaths := func() (paths []string) {
		for index := range servers.URLs {
			paths = append(paths, servers.GlobFiles(index, "packs/*.*")...)
		}
		return paths
	}
	pushVersions(t, servers.CloneFrom(), "first")
	oldPaths, lab := listPackPaths(), servers.NewClone(t, isLazy)
	pushVersions(t, lab, "lost")
	pushCopyOfMain(t, lab) // a sync of main does not fetch that branch, so the lost commit stays a recorded head
	lostPaths := slices.DeleteFunc(listPackPaths(), func(path string) bool { return slices.Contains(oldPaths, path) })
	writer := servers.CloneFrom()
	MustSucceed(writer.PutBytes(t.Context(), "note", []byte("text")))
	MustReturn(writer.Commit(t.Context(), "Add a note"))
	ExpectPush(t, writer, bkv.PushSaved, nil)
	pushCopyOfMain(t, writer)
	for _, path := range lostPaths {
		MustSucceed(os.Remove(path))
	}
	acceptLoss(servers)
	return reopenClone(servers, lab)
}

func pushCopyOfMain(t *testing.T, clone *bkv.Repository) {
	MustSucceed(SwitchTo(t.Context(), clone, "copy", "main"))
	MustReturn(clone.Merge(t.Context(), []string{"main"}, bkv.MergeOptions{}))
	MustReturn(clone.Push(t.Context(), bkv.PushOptions{}))
	MustReturn(clone.Switch(t.Context(), "main"))
}

func TestPushSendsTheLostCommitThatItsCloneHasSeenAsTheHead(t *testing.T) {
	for _, name := range []string{"sync of a child", "new branch with a child", "new branch"} {
		t.Run(name, func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				ctx, servers := t.Context(), startRemote(t, 2)
				lab, branch := loseHeadOfLab(t, servers, isLazy), "main"
				if strings.HasPrefix(name, "new branch") {
					branch = "lab"
					MustSucceed(SwitchTo(ctx, lab, branch))
				}
				if strings.HasSuffix(name, "child") {
					CommitKey(t, lab, "later", "value")
				}
				MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
				sliceCount := len(servers.ListStoredSlices(0))
				MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
				ExpectPush(t, lab, bkv.PushUpToDate, nil)
				if count := len(servers.ListStoredSlices(0)) - sliceCount; count > 0 {
					t.Errorf("pushes without new commits wrote %d slices, expected none", count)
				}

				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
				servers.ReplaceDisk(0, "")
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
				for _, reader := range cloneEachServer(servers) {
					ExpectValue(t, reader, "origin/"+branch, "run/lost", getVersion("run/lost"))
				}
			})
		})
	}
}

// loseRootNode loses only the root node of the tree of commit, which lab has, and accepts that. A later commit stays the head.
func loseRootNode(t *testing.T, servers *Remote, lab *bkv.Repository, commit bkv.Hash) *bkv.Repository {
	pushVersions(t, servers.CloneFrom(), "other")
	corruptObject(servers, MustReturn(object.ReadCommit(t.Context(), GetStore(lab), commit)).Tree, 0, 1)
	acceptLoss(servers)
	return reopenClone(servers, lab)
}

// listUnacceptedProblems returns the problems that a new clone finds on the remote, except for the accepted losses.
func listUnacceptedProblems(servers *Remote) []bkv.Problem {
	result, err := createEmptyClone(servers).VerifyRemote(servers.T.Context(), "", bkv.VerifyRemoteOptions{})
	if !errors.Is(err, bkv.ErrCorrupt) {
		MustSucceed(err)
	}
	return slices.DeleteFunc(result.Problems, func(problem bkv.Problem) bool { return strings.Contains(problem.Message, "accepted loss") })
}

func TestPushOnTopOfALostTreeNodeSendsItsCommit(t *testing.T) {
	for _, branch := range []string{"main", "lab"} {
		t.Run(branch, func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				ctx, servers := t.Context(), startRemote(t, 2)
				pushVersions(t, servers.CloneFrom(), "first")
				lab := servers.NewClone(t, isLazy)
				lab = loseRootNode(t, servers, lab, pushVersions(t, lab, "incomplete")["incomplete"])
				if branch != "main" {
					MustSucceed(SwitchTo(ctx, lab, branch))
				}
				CommitKey(t, lab, "later", "value")
				MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
				if problems := listUnacceptedProblems(servers); len(problems) > 0 {
					t.Errorf("the remote has the problems %+v", problems)
				}

				servers.ReplaceDisk(0, "")
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
				for _, reader := range cloneEachServer(servers) {
					ExpectValue(t, reader, "origin/"+branch, "later", "value")
				}
			})
		})
	}
}

func TestSyncCrossesAGapAfterARefusedPush(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		servers := startRemote(t, 1)
		follower, _ := loseMergeOfLab(t, servers, isLazy)
		CommitKey(t, follower, "note", "text")
		ExpectPush(t, follower, bkv.PushRefused, bkv.ErrRefused)
		MustReturn(follower.Sync(t.Context(), bkv.SyncOptions{}))
		ExpectValue(t, servers.CloneFrom(), "main", "note", "text")
	})
}
