package losstest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/fileserver"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/store"
)

func TestVerifyNamesADamagedObjectAndRepairReplacesOnlyItsSlice(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.PushHistory("lab")
	path := CorruptValue(t, servers.GlobFiles(1, "packs/*.data"), ReadAllValues(t, lab, "main")["labbase/7"])
	result, err := bkv.VerifyRemote(t.Context(), servers.URLs, bkv.VerifyRemoteOptions{}, servers.Options.Remote)
	if !errors.Is(err, bkv.ErrCorrupt) || len(result.Problems) != 1 {
		t.Fatalf("verify = %v with problems %v, expected one", err, result.Problems)
	}
	if problem := result.Problems[0]; problem.URL != servers.URLs[1] || !strings.HasSuffix(filepath.ToSlash(path), problem.Path) || problem.Object.IsZero() {
		t.Errorf("problem = %+v, expected an object in %s", problem, path)
	}
	repaired := expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
	if repaired.DataBytes > 20<<10 || repaired.Servers[1].Loss != "" {
		t.Errorf("the repair sent %d bytes or took the server out of service, expected one part", repaired.DataBytes)
	}
	servers.ExpectIntact(lab)
}

func TestVerifyNeedsNoWriteAccessAndToleratesDerivedDamage(t *testing.T) {
	servers := startRemote(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	CommitRandomValues(t, lab, "unindexed", 300, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	var urls []string
	for _, root := range servers.Roots {
		server := MustReturn(fileserver.Start(fileserver.Config{Root: root, ReadOnlyTokens: []string{"reader-token-0123456789"}}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	options := bkv.RemoteOptions{Token: "reader-token-0123456789"}
	quick := MustReturn(bkv.VerifyRemote(ctx, urls, bkv.VerifyRemoteOptions{Quick: true}, options))
	if *quick.Comparison != (bkv.Comparison{First: urls[0], Second: urls[1]}) || quick.IndexBytes > 24<<10 {
		t.Errorf("comparison = %+v after %d bytes, expected equal sets after a few kilobytes", quick.Comparison, quick.IndexBytes)
	}
	for _, path := range slices.Concat(servers.GlobFiles(0, "buckets/*"), servers.GlobFiles(0, "buckets/objects/*")) {
		if MustReturn(os.Stat(path)).IsDir() {
			continue
		}
		EditFile(path, func(data []byte) []byte { return data[:len(data)/2] })
	}
	for _, path := range append(servers.GlobFiles(0, "packs/*"), servers.GlobFiles(0, "*/heads/*/*")...) {
		EditFile(path, func(data []byte) []byte { return append(data, "\xfetail"...) })
	}
	if result, err := bkv.VerifyRemote(ctx, urls, bkv.VerifyRemoteOptions{}, options); err != nil || result.CommitCount == 0 {
		t.Errorf("verify = %+v, %v; expected no problem", result, err)
	}
	if status := MustReturn(bkv.GetRemoteStatus(ctx, urls, options))[0]; status.Health != bkv.ServerHealthy || status.UncommittedBytes != int64(5*status.LockCount) || status.LockCount == 0 {
		t.Errorf("status = %+v, expected 5 uncommitted bytes in each open pack", status)
	}
}

func TestVerifyAcceptsAnEntryWhoseFirstFrameIsCorrupt(t *testing.T) {
	servers := startRemote(t, 1)
	lab := servers.PushHistory("lab")
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	entries := readEntries(servers, 0, "heads/main")
	EditFile(servers.GetRecordPath(0, "heads/main"), func(data []byte) []byte {
		data[entries[len(entries)-1].Start+2] ^= 4
		return data
	})
	servers.ExpectIntact(lab)
}

func TestRemoteIsVerifiedInACloneWhoseCommitsAreCorrupt(t *testing.T) {
	ctx, servers, directory := t.Context(), startWithClonesOnDisk(t, 1), t.TempDir()
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	clone, _, err := bkv.Clone(ctx, servers.URLs, directory, bkv.CloneOptions{Options: servers.Options})
	MustSucceed(err)
	MustSucceed(clone.Close())
	SaveNewCommit(t, author, "second")
	expectRepair(t, author, bkv.RepairOptions{}, nil)
	for _, pattern := range []string{"packs/*", "commit-graph"} {
		for _, path := range MustReturn(filepath.Glob(filepath.Join(directory, ".bkv", pattern))) {
			EditFile(path, func(data []byte) []byte { return data[:0] })
		}
	}
	clone = MustReturn(bkv.Open(directory, servers.Options))
	defer func() { MustSucceed(clone.Close()) }()
	if _, err := clone.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}); err != nil {
		t.Errorf("verify of an intact remote = %v", err)
	}
}

func expectCorruptRefusedPushUntilHealed(t *testing.T, heal func(*bkv.Repository)) {
	t.Parallel()
	servers := newRemote(t, 1)
	other := servers.CloneFrom()
	SaveNewCommit(t, other, "base")
	lab, content := servers.CloneFrom(), GetRevision(20_000, 0)
	SaveNewCommit(t, other, "other")
	CommitKey(t, lab, "table", content)
	ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
	record := servers.FindCopies(0, content)[0]
	record.EditBytes(func(data []byte) { data[len(data)/2] ^= 1 })

	result, err := other.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{})
	if !errors.Is(err, bkv.ErrCorrupt) || len(result.Problems) != 1 || result.Problems[0].Object != record.Hash {
		t.Fatalf("verify = %v with problems %v, expected one for object %s", err, result.Problems, record.Hash)
	}
	heal(other)
	servers.ExpectIntact(other)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	servers.ExpectIntact(lab)
}

func TestVerifyReportsACorruptObjectOfARefusedPushUntilARepair(t *testing.T) {
	expectCorruptRefusedPushUntilHealed(t, func(clone *bkv.Repository) { expectRepair(t, clone, bkv.RepairOptions{}, nil) })
}

func TestVerifyReportsACorruptObjectOfARefusedPushUntilACompleteScrub(t *testing.T) {
	expectCorruptRefusedPushUntilHealed(t, func(clone *bkv.Repository) {
		MustReturn(clone.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	})
}

// Only its push has shown the head to this clone, and no fetch.
func TestRepairRestoresEveryHeadThatVerifyExpects(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *Remote) {
		lab := servers.CloneFrom()
		SaveNewCommit(t, lab, "first")
		restoreBackups := servers.TakeBackups()
		SaveNewCommit(t, lab, "second")
		MustSucceed(GetStore(lab).Local.UpdateRefs([]store.RefUpdate{{Name: "remotes/origin/main"}}))
		restoreBackups()
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
		expectCorruptRemote(t, lab)

		expectRepair(t, lab, bkv.RepairOptions{}, nil)
		servers.ExpectIntact(lab)
	})
}

func TestVerifyIgnoresTheZerosOfARefusedUpload(t *testing.T) {
	servers := startRemote(t, 1)
	other := servers.CloneFrom()
	SaveNewCommit(t, other, "base")
	lab := servers.CloneFrom()
	SaveNewCommit(t, other, "other")
	CommitKey(t, lab, "table", getVersion("refused"))
	ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
	servers.FindCopies(0, getVersion("refused"))[0].EditBytes(func(record []byte) { clear(record[100:300]) })
	servers.ExpectIntact(other)
}
