package repair_test

import (
	"errors"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func deleteAndPush(t *testing.T, writer *bkv.Repository, key string) {
	MustSucceed(writer.Update(t.Context(), func(batch *bkv.Batch) error { return batch.Delete(key) }))
	MustReturn(writer.Commit(t.Context(), "Delete"))
	ExpectPush(t, writer, bkv.PushSaved, nil)
}

func TestOlderCloneMergesAcrossAGapWithKnownParents(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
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

// A merge with an older base would bring back the key that main has deleted.
func TestMergeIsRefusedIfAGapMayHideItsBase(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 1)
	lab := servers.CloneFrom()
	pushVersions(t, lab, "first")
	follower := servers.CloneFrom()
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	CommitKey(t, lab, "deleted", "value")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	oldPaths, analyst := servers.GlobFiles(0, "packs/*.*"), servers.CloneFrom()
	MustReturn(analyst.Merge(ctx, []string{"origin/lab"}, bkv.MergeOptions{}))
	pushVersions(t, analyst, "lost")
	lostPaths := slices.DeleteFunc(servers.GlobFiles(0, "packs/*.*"), func(path string) bool { return slices.Contains(oldPaths, path) })
	writer := servers.CloneFrom()
	MustSucceed(writer.PutBytes(ctx, "scratch", []byte("new")))
	MustSucceed(writer.PutBytes(ctx, "run/lost", []byte("new")))
	deleteAndPush(t, writer, "deleted")
	for _, path := range lostPaths {
		MustSucceed(os.Remove(path))
	}
	acceptLoss(servers)

	MustReturn(follower.Sync(ctx, bkv.SyncOptions{})) // a fast-forward is certain
	MustReturn(follower.Fetch(ctx, bkv.FetchOptions{}))
	if _, err := follower.Merge(ctx, []string{"origin/lab"}, bkv.MergeOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("Merge = %v, expected ErrCorrupt", err)
	}
	if actual, expected := ReadAllValues(t, follower, "main"), ReadAllValues(t, writer, "main"); !maps.Equal(actual, expected) {
		t.Errorf("main has the keys %q, expected %q", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
}

func TestPushOfADiscardedHeadNeedsItsLostValue(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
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
