package losstest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
)

// These tests follow "Protect saved data from a stolen key" in docs/setup.md.

func TestRemovedEntriesStayRemovedIfTheirReadersAreReplaced(t *testing.T) {
	servers := startWithClonesOnDisk(t, 2)
	ctx, operator := t.Context(), servers.CloneFrom()
	expected := SaveNewCommit(t, operator, "original")
	backups := []string{servers.BackUp(0), servers.BackUp(1)}
	lab, reader := servers.CloneFrom(), servers.CloneFrom()
	SaveNewCommit(t, servers.CloneFrom(), "unauthorized")
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	labHead := SaveNewCommit(t, lab, "lab")
	MustReturn(reader.Pull(ctx, bkv.PullOptions{}))
	MustSucceed(SwitchTo(ctx, reader, "reader"))
	CommitKey(t, reader, "reader/result", "1")
	ExpectPush(t, reader, bkv.PushSaved, nil)
	for index, backup := range backups { // The packs stay.
		disk := servers.BackUp(index)
		directory := filepath.Base(getStorePath(servers, index, ""))
		for _, name := range []string{replica.BranchDirectory, replica.FeedDirectory, replica.BucketDirectory} {
			MustSucceed(os.RemoveAll(filepath.Join(disk, directory, name)))
			MustSucceed(os.CopyFS(filepath.Join(disk, directory, name), os.DirFS(filepath.Join(backup, directory, name))))
		}
		servers.ReplaceDisk(index, disk)
	}
	expectRepair(t, operator, bkv.RepairOptions{}, nil)
	servers.ExpectHeads(0, map[string]bkv.Hash{"main": expected})

	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	directory, replacement := t.TempDir(), servers.CloneFrom()
	MustReturn(MustReturn(reader.OpenSnapshot(ctx, "reader")).ExportDirectory(ctx, directory, bkv.ExportOptions{Prefix: "reader/"}))
	MustSucceed(SwitchTo(ctx, replacement, "reader"))
	MustReturn(replacement.ImportDirectory(ctx, directory, bkv.ImportOptions{Force: true}))
	MustReturn(replacement.Commit(ctx, "Import the results"))
	MustReturn(replacement.Sync(ctx, bkv.SyncOptions{}))
	for index := range servers.Roots {
		servers.ExpectHeads(index, map[string]bkv.Hash{"main": expected, "lab": labHead, "reader": MustReturn(replacement.Resolve(ctx, "reader"))})
	}
	expectedValues := ReadAllValues(t, operator, "main")
	expectedValues["reader/result"] = "1"
	expectValues(servers, "origin/reader", expectedValues)
}

func TestRevertedPushStaysRevertedAfterItsReaderSyncs(t *testing.T) {
	servers := startRemote(t, 2)
	ctx, operator := t.Context(), servers.CloneFrom()
	SaveNewCommit(t, operator, "original")
	expected := ReadAllValues(t, operator, "main")
	unauthorized := SaveNewCommit(t, servers.CloneFrom(), "unauthorized")
	reader := servers.CloneFrom()
	MustReturn(operator.Sync(ctx, bkv.SyncOptions{}))
	MustReturn(operator.Revert(ctx, unauthorized.String(), bkv.PickOptions{}))
	MustReturn(operator.Sync(ctx, bkv.SyncOptions{}))

	MustReturn(reader.Sync(ctx, bkv.SyncOptions{}))
	expectValues(servers, "main", expected)
}
