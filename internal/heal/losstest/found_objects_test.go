package losstest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/value"
)

// listAddedObjects returns the objects of kind that commit adds, in the order of their keys.
func listAddedObjects(t *testing.T, clone *bkv.Repository, commit bkv.Hash, kind object.Kind) (hashes []bkv.Hash) {
	MustSucceed(objectwalk.WalkCommit(t.Context(), GetStore(clone), commit, func(hash object.Hash, actual object.Kind) error {
		if actual == kind {
			hashes = append(hashes, hash)
		}
		return nil
	}))
	return hashes
}

// expectValueAfterReplacements requires that the remote has no new problem and that each server has the value of key, also after
// each server has been replaced.
func expectValueAfterReplacements(t *testing.T, servers *Remote, revision, key, expected string) {
	t.Helper()
	expectIntact := func() {
		t.Helper()
		if problems := listUnacceptedProblems(servers); len(problems) > 0 {
			t.Fatalf("the remote has the problems %+v", problems)
		}
		for _, reader := range cloneEachServer(servers) {
			ExpectValue(t, reader, revision, key, expected)
		}
	}
	expectIntact()
	for index := range servers.URLs {
		servers.ReplaceDisk(index, "")
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
	}
	expectIntact()
	expectIdleRepair(servers)
	MustReturn(servers.CloneFrom().Verify(t.Context()))
}

// loseValue accepts the loss of content, the value of the key "lost", with its chunk list and its first chunk. With
// losesOther, its commit loses another value too.
func loseValue(t *testing.T, servers *Remote, content string, losesOther bool) {
	writer := servers.CloneFrom()
	MustSucceed(writer.PutBytes(t.Context(), "other", []byte(getVersion("other"))))
	commit := CommitKey(t, writer, "lost", content)
	pushVersions(t, writer, "later")
	other := object.ComputeHash(object.KindBlob, []byte(getVersion("other")))
	blobs := listAddedObjects(t, writer, commit, object.KindBlob)
	if blobs[0] == other {
		blobs = blobs[1:]
	}
	for _, hash := range append(listAddedObjects(t, writer, commit, object.KindChunkList), blobs[0]) {
		corruptObject(servers, hash, 0, 1)
	}
	if losesOther {
		corruptObject(servers, other, 0, 1)
	}
	acceptLoss(servers)
}

func TestPushRestoresALostValueThatIsWrittenAgain(t *testing.T) {
	for _, test := range []struct {
		size                        int
		isLazy, losesOther, commits bool
	}{{1000, false, false, false}, {1000, true, true, true}, {2 * value.MaxBlobSize, true, false, true}, {2 * value.MaxBlobSize, false, true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			ctx, servers, content := t.Context(), startRemote(t, 2), GetRevision(test.size, 1)
			loseValue(t, servers, content, test.losesOther)
			lab := servers.NewClone(t, test.isLazy)
			ExpectPush(t, lab, bkv.PushUpToDate, nil)
			MustSucceed(lab.PutBytes(ctx, "lost", []byte(content)))
			if test.commits {
				CommitKey(t, lab, "note", "text")
				MustReturn(lab.Push(ctx, bkv.PushOptions{}))
			} else {
				MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
			}
			expectValueAfterReplacements(t, servers, "main", "lost", content)
		})
	}
}

func TestRepairRestoresOneOfTheLostValuesOfACommit(t *testing.T) {
	servers, content := startRemote(t, 2), getVersion("lost")
	loseValue(t, servers, content, true)
	lab := servers.CloneFrom()
	MustSucceed(lab.PutBytes(t.Context(), "lost", []byte(content)))
	expectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	expectValueAfterReplacements(t, servers, "main", "lost", content)
}

func TestPushOfALazyCloneRestoresALostTreeNode(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	commits := pushVersions(t, servers.CloneFrom(), "first", "incomplete")
	lab := servers.CloneLazily()
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	CommitKey(t, lab, "later", "value") // this downloads the root node, but no value
	lab = loseRootNode(t, servers, lab, commits["incomplete"])
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	expectValueAfterReplacements(t, servers, "origin/lab", "later", "value")
}

func TestPushReplacesAnInheritedLostTreeNode(t *testing.T) {
	servers := startRemote(t, 2)
	lab := loseInheritedLeaf(t, servers)
	MustSucceed(overwriteArchive(t, lab))
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	expectValueAfterReplacements(t, servers, "main", GetTestKey("archive", 1000), "new")
}

// expectPushOnLostNode syncs a commit that replaces a lost root node, behind which a value is lost too. With losesTable nothing lists that
// value, so the new commit would fail the closure check.
func expectPushOnLostNode(t *testing.T, losesTable bool) {
	ctx, servers := t.Context(), startRemote(t, 2)
	commits := pushVersions(t, servers.CloneFrom(), "first", "incomplete")
	lab, address := servers.CloneLazily(), readLastMove(servers, 0, "heads/main").Slice
	MustSucceed(SwitchTo(ctx, lab, "lab"))
	commit := CommitKey(t, lab, "later", "value")
	pushVersions(t, servers.CloneFrom(), "other")
	corruptVersion(servers, "incomplete", 0, 1)
	corruptObject(servers, MustReturn(object.ReadCommit(ctx, GetStore(lab), commits["incomplete"])).Tree, 0, 1)
	for index := 0; losesTable && index < 2; index++ {
		corruptSlice(servers, index, address, address.Length-slice.TrailerSize-1)
	}
	acceptLoss(servers)
	lab = reopenClone(servers, lab)
	if _, err := lab.Sync(ctx, bkv.SyncOptions{}); !losesTable {
		MustSucceed(err)
		expectValueAfterReplacements(t, servers, "origin/lab", "later", "value")
	} else if !errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(err.Error(), "cherry-pick") {
		t.Fatalf("Sync = %v, expected ErrCorrupt with advice", err)
	}

	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	MustSucceed(SwitchTo(ctx, lab, "again", "origin/main"))
	MustReturn(lab.CherryPick(ctx, commit.String(), bkv.PickOptions{}))
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	MustReturn(lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	expectValueAfterReplacements(t, servers, "origin/again", "later", "value")
}

func TestPushOnALostTreeNodeThatHidesALostValueIsRefused(t *testing.T) { expectPushOnLostNode(t, true) }

func TestPushOnALostTreeNodeThatHidesAListedValueRestoresTheNode(t *testing.T) {
	expectPushOnLostNode(t, false)
}

func TestLazyCloneWithALostChunkListReplacesItsValue(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	writer := servers.CloneFrom()
	commit := CommitKey(t, writer, "large", GetRevision(4*value.MaxBlobSize, 1))
	pushVersions(t, writer, "later")
	lab, list := servers.CloneLazily(), listAddedObjects(t, writer, commit, object.KindChunkList)[0]
	MustSucceed(GetStore(lab).Prefetch(ctx, []bkv.Hash{list}))
	corruptObject(servers, list, 0, 1)
	acceptLoss(servers)

	expected := "another start" + GetRevision(4*value.MaxBlobSize, 1)[value.MaxBlobSize:]
	CommitKey(t, lab, "large", expected)
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	expectValueAfterReplacements(t, servers, "main", "large", expected)
}

func TestLostDeltaBaseBehindALostTreeNodeIsNoNewLoss(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	writer, base := servers.CloneFrom(), GetRevision(20_000, 1)
	commit := CommitKey(t, writer, "table", base)
	ExpectPush(t, writer, bkv.PushSaved, nil)
	CommitKey(t, writer, "table", GetRevision(20_000, 2))
	pushVersions(t, writer, "later")
	servers.ExpectDeltaCount(1)
	pushVersions(t, writer, "last")
	corruptObject(servers, object.ComputeHash(object.KindBlob, []byte(base)), 0, 1)
	corruptObject(servers, listAddedObjects(t, writer, commit, object.KindNode)[0], 0, 1)
	acceptLoss(servers)

	lab := servers.CloneFrom()
	CommitKey(t, lab, "note", "text")
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	if status := MustReturn(lab.GetStatus(ctx, "")); !status.IsSaved {
		t.Errorf("status = %+v, expected a saved branch", status.SaveStatus)
	}
}

func TestAcceptLossInACloneThatAloneHasTheLostNodeOfAParent(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	commit := pushVersions(t, servers.CloneFrom(), "first", "incomplete")["incomplete"]
	lab := servers.CloneLazily()
	CommitKey(t, lab, "note", "text") // this downloads the root node, but no value
	child := pushVersions(t, servers.CloneFrom(), "child")["child"]
	corruptVersion(servers, "incomplete", 0)
	corruptObject(servers, MustReturn(object.ReadCommit(ctx, GetStore(lab), commit)).Tree, 0)
	acceptLoss(servers)
	// The child is then like one that an earlier release has pushed since.
	EditFile(getStorePath(servers, 0, replica.AbsentPath), func(data []byte) []byte {
		return bytes.Join(slices.DeleteFunc(bytes.Split(data, []byte("\n")), func(line []byte) bool { return bytes.Contains(line, []byte(child.String())) }), []byte("\n"))
	})

	expectRepair(t, reopenClone(servers, lab), bkv.RepairOptions{AcceptLoss: true}, nil)
	expectIdleRepair(servers)
	ExpectValue(t, servers.CloneFrom(), "main", "scratch", getVersion("child"))
}

func TestLazyImportRestoresALostValue(t *testing.T) {
	for _, name := range []string{"lost", "renamed"} {
		t.Run(name, func(t *testing.T) {
			ctx, servers, content := t.Context(), startWithClonesOnDisk(t, 2), GetRevision(2*value.MaxBlobSize, 1)
			loseValue(t, servers, content, false)
			lab, directory := servers.CloneLazily(), t.TempDir()
			ExpectPush(t, lab, bkv.PushUpToDate, nil)
			MustSucceed(os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
			MustReturn(lab.ImportDirectory(ctx, directory, bkv.ImportOptions{Force: true, DeleteMissing: name != "lost"}))
			CommitKey(t, lab, "note", "text")
			MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
			ExpectValue(t, servers.CloneFrom(), "main", name, content)
		})
	}
}

func TestPushRestoresALostValueWhoseChunkListItsCloneAlreadyHad(t *testing.T) {
	ctx, servers, content := t.Context(), startRemote(t, 1), GetRevision(2*value.MaxBlobSize, 1)
	writer := servers.CloneFrom()
	commit := CommitKey(t, writer, "large", content)
	pushVersions(t, writer, "later")
	lab, list := servers.CloneLazily(), listAddedObjects(t, writer, commit, object.KindChunkList)[0]
	MustSucceed(GetStore(lab).Prefetch(ctx, []bkv.Hash{list}))
	corruptObject(servers, list, 0)
	acceptLoss(servers)
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))

	MustSucceed(lab.PutBytes(ctx, "large", []byte(content)))
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	ExpectValue(t, servers.CloneFrom(), "main", "large", content)
}

func TestSecondLazyCloneRestoresItsCommitOnALostLeaf(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 2)
	failed := servers.CloneFrom()
	CommitKeys(t, failed, "archive", 0, 600)
	ExpectPush(t, failed, bkv.PushSaved, nil)
	restoreBackups := servers.TakeBackups()
	CommitKey(t, failed, GetTestKey("archive", 0), GetRevision(50_000, 1))
	ExpectPush(t, failed, bkv.PushSaved, nil)
	var labs []*bkv.Repository
	for _, index := range []int{599, 1} { // only the second lab gets the leaf of the lost value
		labs = append(labs, servers.CloneLazily())
		CommitKey(t, labs[len(labs)-1], GetTestKey("archive", index), "new")
		MustReturn(labs[len(labs)-1].Sync(ctx, bkv.SyncOptions{}))
	}
	restoreBackups()
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
	for _, lab := range labs {
		expectRepair(t, reopenClone(servers, lab), bkv.RepairOptions{AcceptLoss: true}, nil)
	}
	expectValueAfterReplacements(t, servers, "main", GetTestKey("archive", 1), "new")
}
