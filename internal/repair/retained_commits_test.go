package repair_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// backUpLengthRecords returns the function that restores the documented backup of each server, whose packs are copied only then.
func backUpLengthRecords(servers *Remote) (restoreBackups func()) {
	var backups []string
	for index := range servers.Roots {
		backups = append(backups, servers.BackUp(index))
	}
	return func() {
		for index, root := range servers.Roots {
			servers.RestoreFiles(index, backups[index], "lengths")
			MustSucceed(os.RemoveAll(filepath.Join(root, "buckets")))
			MustSucceed(os.Mkdir(filepath.Join(root, "packs", "restored"), 0o755))
		}
	}
}

func TestRepairFindsARetainedPushWhoseSliceTheCloneHasForgotten(t *testing.T) {
	for _, test := range []struct {
		serverCount, version            int
		hasLaterPush, hasAbortedAppends bool
	}{{1, 1, false, false}, {2, 1, true, false}, {2, 2, false, false}, {1, 2, true, true}, {1, 1, false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			servers := StartWithFormat(t, test.serverCount, test.version)
			SaveNewCommit(t, servers.CloneFrom(), "first")
			restoreBackups := backUpLengthRecords(servers)
			pushVersions(t, servers.CloneFrom(), "second", "third")
			lab, packs := servers.CloneLazily(), []string(nil)
			tables, _ := servers.ReplayRecord(0)
			for index := range servers.Roots {
				packs = append(packs, servers.BackUp(index))
			}
			if test.hasLaterPush {
				SaveNewCommit(t, lab, "later")
			}
			expected := ReadAllValues(t, servers.CloneFrom(), "main")
			for index, backup := range packs {
				servers.ReplaceDisk(index, backup)
			}
			restoreBackups()
			if id := tables.Refs["heads/main"].Slice.Pack; test.hasAbortedAppends {
				for _, path := range []string{remote.GetDataPath(id), remote.GetIndexPath(id)} {
					servers.EditFiles(0, path, func(data []byte) []byte { return append(data[:100:100], data...) })
				}
			}
			ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
			lab = reopenClone(servers, lab)
			if _, err := lab.Fetch(t.Context(), bkv.FetchOptions{}); err == nil {
				t.Fatal("the fetch has succeeded, expected it to report the lost head")
			}

			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			expectValuesOnEachServer(servers, "main", expected)
			servers.ExpectIntact(lab)
		})
	}
}

func TestRepairRestoresATagThatOnlyTheSecondServerHasRetained(t *testing.T) {
	ctx, servers := t.Context(), StartOnHTTP(t, 2)
	writer := servers.CloneFrom()
	SaveNewCommit(t, writer, "first")
	restoreBackups := backUpLengthRecords(servers)
	MustSucceed(SwitchTo(ctx, writer, "draft"))
	commit := commitVersions(t, writer, "tagged")
	MustSucceed(SwitchTo(ctx, writer, "main"))
	MustReturn(writer.CreateTag(ctx, "release", commit.String()))
	MustReturn(writer.Push(ctx, bkv.PushOptions{Tags: true}))
	lab := servers.CloneLazily()
	restoreBackups()
	servers.ReplaceDisk(0, "")
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)

	ExpectRepair(t, reopenClone(servers, lab), bkv.RepairOptions{}, nil)
	expectValuesOnEachServer(servers, "release", ReadAllValues(t, writer, "release"))
}

func TestLazyCloneSyncsItsLostTagOnceABranchHasTheCommitAgain(t *testing.T) {
	ForEachServerCount(t, func(t *testing.T, servers *Remote) {
		ctx, writer := t.Context(), servers.CloneFrom()
		SaveNewCommit(t, writer, "first")
		restoreBackups := servers.TakeBackups()
		commit := pushVersions(t, writer, "tagged")["tagged"]
		lab := servers.CloneLazily()
		MustReturn(lab.CreateTag(ctx, "release", commit.String()))
		MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
		restoreBackups()
		ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
		lab, writer = reopenClone(servers, lab), reopenClone(servers, writer)
		if _, err := lab.Sync(ctx, bkv.SyncOptions{}); err == nil {
			t.Fatal("the sync has succeeded, expected it to report the lost commit")
		}
		SaveNewCommit(t, writer, "later")

		MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
		ExpectRevision(t, servers.CloneLazily(), "release", commit)
	})
}

func TestSyncOfAnotherBranchPushesBackAKeptTag(t *testing.T) {
	ctx, servers := t.Context(), StartOnHTTP(t, 1)
	writer := servers.CloneFrom()
	first := SaveNewCommit(t, writer, "first")
	restoreBackups := servers.TakeBackups()
	commit := pushVersions(t, writer, "tagged")["tagged"]
	lab := servers.CloneLazily()
	MustReturn(lab.CreateTag(ctx, "release", commit.String()))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	MustSucceed(SwitchTo(ctx, lab, "lab", first.String()))
	restoreBackups()
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	lab, writer = reopenClone(servers, lab), reopenClone(servers, writer)
	if _, err := lab.Sync(ctx, bkv.SyncOptions{}); err == nil {
		t.Fatal("the sync has succeeded, expected it to report the lost commit")
	}
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{})) // a further attempt at the tag must not fail the sync
	SaveNewCommit(t, writer, "later")

	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	if tables, _ := servers.ReplayRecord(0); tables.Refs["tags/release"].Head != commit {
		t.Errorf("the server lacks the tag of commit %s", commit)
	}
}
