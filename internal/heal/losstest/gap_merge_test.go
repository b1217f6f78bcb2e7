package losstest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/value"
)

func deleteAndPush(t *testing.T, writer *bkv.Repository, key string) {
	MustSucceed(writer.Update(t.Context(), func(batch *bkv.Batch) error { return batch.Delete(key) }))
	MustReturn(writer.Commit(t.Context(), "Delete"))
	ExpectPush(t, writer, bkv.PushSaved, nil)
}

func TestOlderCloneMergesAcrossAGapWithKnownParents(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), startRemote(t, 2)
		writer := servers.CloneFrom()
		pushVersions(t, writer, "first")
		lab := servers.NewClone(t, isLazy)
		commits := pushVersions(t, writer, "second", "lost", "fourth")
		deleteAndPush(t, writer, "run/first")
		corruptObject(servers, commits["lost"], 0, 1)
		expected := ReadAllValues(t, writer, "main")
		acceptLoss(servers)

		CommitKey(t, lab, "note", "text")
		MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
		expected["note"] = "text"
		expectValues(servers, "main", expected)
		if logged := CollectItems(lab.Log(ctx, "main")); len(logged) != 6 {
			t.Errorf("the log has %d commits, expected all 6 readable ones", len(logged))
		}
	})
}

// loseMergeOfLab loses the pack in which main has merged the branch lab, whose key a later commit of main deletes. follower is
// a clone from before that merge, and writer has all objects.
func loseMergeOfLab(t *testing.T, servers *Remote, isLazy bool) (follower, writer *bkv.Repository) {
	ctx, lab := t.Context(), servers.CloneFrom()
	pushVersions(t, lab, "first")
	follower = servers.NewClone(t, isLazy)
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	CommitKey(t, lab, "deleted", "value")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	oldPaths, analyst := servers.GlobFiles(0, "packs/*.*"), servers.CloneFrom()
	MustReturn(analyst.Merge(ctx, []string{"origin/lab"}, bkv.MergeOptions{}))
	pushVersions(t, analyst, "lost")
	lostPaths := slices.DeleteFunc(servers.GlobFiles(0, "packs/*.*"), func(path string) bool { return slices.Contains(oldPaths, path) })
	writer = servers.CloneFrom()
	MustSucceed(writer.PutBytes(ctx, "scratch", []byte("new")))
	deleteAndPush(t, writer, "deleted")
	for _, path := range lostPaths {
		MustSucceed(os.Remove(path))
	}
	acceptLoss(servers)
	return follower, writer
}

// A merge with an older base would bring back the key that main has deleted.
func TestMergeIsRefusedIfAGapMayHideItsBase(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), startWithClonesOnDisk(t, 1)
		follower, _ := loseMergeOfLab(t, servers, isLazy)
		MustReturn(follower.Sync(ctx, bkv.SyncOptions{})) // a fast-forward is certain
		MustReturn(follower.Fetch(ctx, bkv.FetchOptions{}))
		expectRefusal := func(clone *bkv.Repository) {
			t.Helper()
			if _, err := clone.Merge(ctx, []string{"origin/lab"}, bkv.MergeOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Errorf("Merge = %v, expected ErrCorrupt", err)
			}
		}
		expectRefusal(follower)
		MustSucceed(os.Remove(filepath.Join(GetStoreDirectory(follower), "files", "accepted-losses.data")))
		expectRefusal(reopenClone(servers, follower))
	})
}

func TestUnpublishedCommitIsMergedAcrossAGapWithUnknownParents(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		servers := startRemote(t, 1)
		follower, _ := loseMergeOfLab(t, servers, isLazy)
		CommitKey(t, follower, "note", "text")
		MustReturn(follower.Sync(t.Context(), bkv.SyncOptions{}))
		reader := servers.CloneFrom()
		ExpectValue(t, reader, "main", "note", "text")
		ExpectValue(t, reader, "main", "scratch", "new")
	})
}

func TestFetchClosesAGapThatARepairHasRestored(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), startRemote(t, 1)
		follower, writer := loseMergeOfLab(t, servers, isLazy)
		MustReturn(follower.Sync(ctx, bkv.SyncOptions{}))
		expectRepair(t, writer, bkv.RepairOptions{}, nil)

		MustReturn(follower.Fetch(ctx, bkv.FetchOptions{}))
		if merged, err := follower.Merge(ctx, []string{"origin/lab"}, bkv.MergeOptions{}); err != nil || merged.Status != bkv.MergeUpToDate {
			t.Errorf("Merge = %q, %v; expected %q", merged.Status, err, bkv.MergeUpToDate)
		}
		if actual, expected := len(CollectItems(follower.Log(ctx, "main"))), len(CollectItems(writer.Log(ctx, "main"))); actual != expected {
			t.Errorf("the log has %d commits, expected %d", actual, expected)
		}
		if !isLazy {
			servers.Servers[0].IsDown.Store(true)
		}
		ExpectValue(t, follower, "main", "run/lost", getVersion("run/lost"))
	})
}

func TestPushOfADiscardedHeadNeedsItsLostValue(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), startRemote(t, 2)
		analyst := servers.CloneFrom()
		commits := pushVersions(t, analyst, "intact", "earlier")
		lab := servers.NewClone(t, isLazy)
		MustSucceed(SwitchTo(ctx, lab, "lab"))
		pushVersions(t, lab, "lab") // the servers keep the earlier commit for this branch
		MustReturn(lab.Switch(ctx, "main"))
		pushVersions(t, analyst, "later")
		corruptVersion(servers, "earlier", 0, 1)
		corruptVersion(servers, "later", 0, 1)
		acceptLoss(servers)

		expected := "earlier"
		if _, err := reopenClone(servers, lab).Push(ctx, bkv.PushOptions{}); isLazy != errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("Push = %v, expected ErrCorrupt only without the lost value", err)
		} else if isLazy {
			expected = "intact"
		}
		reader := servers.CloneLazily()
		ExpectRevision(t, reader, "main", commits[expected])
		ExpectValue(t, reader, "main", "scratch", getVersion(expected))
	})
}

func TestLostValueCanBeOverwritten(t *testing.T) {
	for _, kind := range []object.Kind{object.KindBlob, object.KindChunkList} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				ctx, servers := t.Context(), startRemote(t, 1)
				writer := servers.CloneFrom()
				commit := CommitKey(t, writer, "large", GetRevision(2*value.MaxBlobSize, 1))
				pushVersions(t, writer, "later")
				var lost bkv.Hash
				MustSucceed(objectwalk.WalkCommit(ctx, GetStore(writer), commit, func(hash object.Hash, actual object.Kind) error {
					if actual == kind {
						lost = hash
					}
					return nil
				}))
				corruptObject(servers, lost, 0)
				acceptLoss(servers)

				lab, expected := servers.NewClone(t, isLazy), GetRevision(2*value.MaxBlobSize, 2)
				CommitKey(t, lab, "large", expected)
				MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
				ExpectValue(t, servers.CloneFrom(), "main", "large", expected)
				expectIdleRepair(servers)
			})
		})
	}
}

func TestLogUntilCrossesTheLostParentOfAMerge(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	lab := servers.CloneFrom()
	MustSucceed(writer.PutBytes(ctx, "lost", []byte("value")))
	MustReturn(writer.Commit(ctx, strings.Repeat("This message is too long for a slice header. ", 100)))
	ExpectPush(t, writer, bkv.PushSaved, nil)
	CommitKey(t, lab, "note", "text")
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	pushVersions(t, lab, "later")
	corruptObject(servers, MustReturn(writer.Resolve(ctx, "main")), 0)
	acceptLoss(servers)

	filter := bkv.LogFilter{Until: time.Now().Add(time.Hour)}
	if logged := CollectItems(servers.CloneFrom().LogFiltered(ctx, filter, "main")); len(logged) != 4 {
		t.Errorf("the log has %d commits, expected all 4 readable ones", len(logged))
	}
}

func TestCommitThatWasPushedAfterALossIsMergedAcrossItsGap(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), startRemote(t, 1)
		follower, _ := loseMergeOfLab(t, servers, isLazy)
		CommitKey(t, follower, "note", "text")
		MustSucceed(SwitchTo(ctx, follower, "backup"))
		ExpectPush(t, follower, bkv.PushSaved, nil)
		CommitKey(t, follower, "later", "text")
		ExpectPush(t, follower, bkv.PushSaved, nil)
		follower = reopenClone(servers, follower)
		MustReturn(follower.Switch(ctx, "main"))
		MustReturn(follower.Sync(ctx, bkv.SyncOptions{}))
		MustReturn(follower.Merge(ctx, []string{"backup"}, bkv.MergeOptions{}))
		ExpectValue(t, servers.CloneFrom(), "main", "note", "text")
		ExpectValue(t, follower, "main", "later", "text")

		// The lost merge includes the commit of the branch lab, so a push of that after the loss proves nothing.
		MustReturn(follower.Fetch(ctx, bkv.FetchOptions{}))
		MustSucceed(SwitchTo(ctx, follower, "copy", "origin/lab"))
		CommitKey(t, follower, "copy", "text")
		ExpectPush(t, follower, bkv.PushSaved, nil)
		if _, err := follower.Merge(ctx, []string{"main"}, bkv.MergeOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("Merge = %v, expected ErrCorrupt", err)
		}
	})
}
