package repair_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tree"
)

// getVersion returns an incompressible value that has nothing in common with that of another name.
func getVersion(name string) string {
	var content []byte
	for digest := sha256.Sum256([]byte(name)); len(content) < 600; digest = sha256.Sum256(digest[:]) {
		content = append(content, digest[:]...)
	}
	return string(content)
}

// commitVersions commits a new version of the key scratch and a key of its own for each of names.
func commitVersions(t *testing.T, clone *bkv.Repository, names ...string) (head bkv.Hash) {
	for _, name := range names {
		MustSucceed(clone.PutBytes(t.Context(), "scratch", []byte(getVersion(name))))
		MustSucceed(clone.PutBytes(t.Context(), "run/"+name, []byte(getVersion("run/"+name))))
		// A header embeds no commit with so long a message.
		head = MustReturn(clone.Commit(t.Context(), fmt.Sprintf("%x", getVersion("message "+name))))
	}
	return head
}

// corruptObject changes a byte of each record of hash on the servers at indexes.
func corruptObject(r *Remote, hash bkv.Hash, indexes ...int) {
	for _, index := range indexes {
		for _, stored := range r.ListRecords(index) {
			if stored.Hash == hash {
				stored.EditBytes(func(record []byte) { record[len(record)/2] ^= 1 })
			}
		}
	}
}

func corruptVersion(r *Remote, name string, indexes ...int) {
	corruptObject(r, object.ComputeHash(object.KindBlob, []byte(getVersion(name))), indexes...)
}

// acceptLoss accepts a loss in a clone without objects, and checks that a further repair has nothing left to do.
func acceptLoss(r *Remote) {
	r.T.Helper()
	operator := createEmptyClone(r)
	ExpectRepair(r.T, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	ExpectRepair(r.T, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	expectIdleRepair(r)
	for _, status := range MustReturn(operator.GetRemoteStatus(r.T.Context(), "")) {
		if status.Health != bkv.ServerHealthy || status.MissingCommitCount > 0 {
			r.T.Errorf("status = %+v, expected a healthy server without missing commits", status)
		}
	}
}

// expectIdleRepair checks that a repair succeeds, and writes no slice.
func expectIdleRepair(r *Remote) {
	r.T.Helper()
	countSlices := func() (sliceCount int) {
		for index := range r.URLs {
			sliceCount += len(r.ListSlices(index))
		}
		return sliceCount
	}
	countBefore := countSlices()
	ExpectRepair(r.T, createEmptyClone(r), bkv.RepairOptions{}, nil)
	if count := countSlices() - countBefore; count > 0 {
		r.T.Errorf("a further repair wrote %d slices, expected none", count)
	}
}

// cloneEachServer returns, for each server, a new lazy clone that downloads only from that one.
func cloneEachServer(r *Remote) (clones []*bkv.Repository) {
	for _, url := range r.URLs {
		clone := r.CloneLazily()
		MustSucceed(clone.SetRemoteURLs(r.T.Context(), bkv.DefaultRemote, url))
		clones = append(clones, clone)
	}
	return clones
}

func expectValuesOnEachServer(r *Remote, revision string, expected map[string]string) {
	r.T.Helper()
	for index, clone := range cloneEachServer(r) {
		if actual := ReadAllValues(r.T, clone, revision); !maps.Equal(actual, expected) {
			r.T.Errorf("%s on server %d has the keys %q, expected the values of %q",
				revision, index, slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
		}
	}
}

// listRecoveredHeads returns the heads of the recovered branches of the first server.
func listRecoveredHeads(r *Remote) (heads []bkv.Hash) {
	tables, _ := r.ReplayRecord(0)
	for name, ref := range tables.Refs {
		if strings.HasPrefix(name, "heads/recovered/") {
			heads = append(heads, ref.Head)
		}
	}
	return heads
}

func TestAcceptedLossKeepsLaterCommitsOnAReplacedServer(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	visitor := servers.CloneFrom()
	CommitKey(t, visitor, "scratch", getVersion("lost"))
	ExpectPush(t, visitor, bkv.PushSaved, nil)
	lostPaths, lab := servers.GlobFiles(0, "packs/*.data"), servers.CloneFrom()
	var head bkv.Hash
	for index := range 5 {
		head = commitVersions(t, lab, fmt.Sprint(index))
		ExpectPush(t, lab, bkv.PushSaved, nil)
	}
	MustSucceed(os.Remove(lostPaths[0]))
	servers.ReplaceDisk(1, "")

	acceptLoss(servers)
	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)
	expectValuesOnEachServer(servers, head.String(), ReadAllValues(t, lab, "main"))
	ExpectRevision(t, servers.CloneLazily(), "origin/main", head)
}

func TestAcceptedLossOfAnOverwrittenValueMovesNoRef(t *testing.T) {
	for _, otherValueCount := range []int{0, 40} { // 40 values take several parts
		t.Run(fmt.Sprint("otherValueCount=", otherValueCount), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			commitVersions(t, lab, "first")
			for index := range otherValueCount {
				MustSucceed(lab.PutBytes(t.Context(), GetTestKey("other", index), []byte(getVersion(fmt.Sprint("other", index)))))
			}
			head := commitVersions(t, lab, "lost", "third", "fourth")
			MustReturn(lab.CreateTag(t.Context(), "v1", "main"))
			MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
			corruptVersion(servers, "lost", 0)
			servers.ReplaceDisk(1, "")

			acceptLoss(servers)
			for _, revision := range []string{"origin/main", "v1"} {
				ExpectRevision(t, servers.CloneLazily(), revision, head)
				expectValuesOnEachServer(servers, revision, ReadAllValues(t, lab, "main"))
			}
		})
	}
}

func TestAcceptedLossNeedsBothServers(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	commitVersions(t, lab, "first")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	operator := servers.CloneFrom(servers.URLs[0])
	head := commitVersions(t, lab, "corrupt")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	corruptVersion(servers, "corrupt", 0)

	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, bkv.ErrCorrupt)
	if tables, _ := servers.ReplayRecord(0); tables.Refs["heads/main"].Head != head {
		t.Errorf("main has moved to %s, expected %s", tables.Refs["heads/main"].Head, head)
	}
}

func TestServerStaysOutOfServiceIfTheOtherCannotReadAMissingCommit(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	visitor := servers.CloneFrom()
	commitVersions(t, visitor, "lost")
	ExpectPush(t, visitor, bkv.PushSaved, nil)
	firstPath, secondPath, lab := servers.GlobFiles(0, "packs/*.data")[0], servers.GlobFiles(1, "packs/*.data")[0], servers.CloneFrom()
	PushCommits(t, lab, "later", 4, 1)
	MustSucceed(os.Remove(firstPath))
	EditFile(secondPath, func(data []byte) []byte { return make([]byte, len(data)) })

	ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt)
	MustSucceed(RunMaintenanceStep(t.Context(), createEmptyClone(servers)))
	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("health = %q, expected %q", health, bkv.ServerLost)
	}
}

func TestAcceptedLossOfAnAncestorsCommitObjectPermitsNewClones(t *testing.T) {
	for _, isOnePush := range []bool{false, true} {
		t.Run(fmt.Sprint("isOnePush=", isOnePush), func(t *testing.T) {
			servers := StartWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			var commits []bkv.Hash
			for _, name := range []string{"first", "second", "lost", "fourth", "fifth"} {
				if commits = append(commits, commitVersions(t, lab, name)); !isOnePush || name == "fifth" {
					ExpectPush(t, lab, bkv.PushSaved, nil)
				}
			}
			corruptObject(servers, commits[2], 0, 1)

			acceptLoss(servers)
			servers.ReplaceDisk(0, "")
			ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
			if heads := listRecoveredHeads(servers); !slices.Equal(heads, commits[1:2]) {
				t.Errorf("the recovered branches are at %v, expected %s", heads, commits[1])
			}
			expectValuesOnEachServer(servers, "origin/main", ReadAllValues(t, lab, "main"))
			analysts := []*bkv.Repository{servers.CloneLazily(), servers.CloneLazily()}
			ExpectRevision(t, analysts[0], "main", commits[4])

			// A clone of the whole history, without a commit of its own, must not undo the later changes.
			MustSucceed(analysts[0].Update(t.Context(), func(batch *bkv.Batch) error { return batch.Delete("run/fifth") }))
			MustReturn(analysts[0].Commit(t.Context(), "Delete"))
			CommitKey(t, analysts[1], "note", "text")
			for _, clone := range append(analysts, lab) {
				MustReturn(clone.Sync(t.Context(), bkv.SyncOptions{}))
			}
			expected := ReadAllValues(t, lab, commits[4].String())
			delete(expected, "run/fifth")
			expected["note"] = "text"
			expectValues(servers, "main", expected)

			ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			servers.ExpectIntact(lab)
		})
	}
}

func TestAcceptedLossOfAHeadKeepsItsParentInTheSamePush(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab := servers.CloneFrom()
	parent, head := commitVersions(t, lab, "first", "second"), commitVersions(t, lab, "lost")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	corruptObject(servers, head, 0)

	acceptLoss(servers)
	ExpectRevision(t, servers.CloneFrom(), "main", parent)
}

func TestAcceptedLossOfAMergeKeepsBothSides(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	commitVersions(t, lab, "base")
	MustSucceed(SwitchTo(ctx, lab, "side"))
	CommitKey(t, lab, "side", "first")
	side := CommitKey(t, lab, "side", "second")
	MustSucceed(SwitchTo(ctx, lab, "main"))
	previous := commitVersions(t, lab, "previous")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	MustReturn(lab.Merge(ctx, []string{"side"}, bkv.MergeOptions{}))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	corruptObject(servers, MustReturn(lab.Resolve(ctx, "main")), 0, 1)
	corruptObject(servers, MustReturn(object.ReadCommit(ctx, GetStore(lab), MustReturn(lab.Resolve(ctx, "main")))).Tree, 0, 1)

	acceptLoss(servers)
	ExpectRevision(t, servers.CloneFrom(), "main", previous)
	if heads := listRecoveredHeads(servers); !slices.Equal(heads, []bkv.Hash{side}) {
		t.Errorf("the recovered branches are at %v, expected %s", heads, side)
	}
}

func TestAcceptedLossOfAHeadsValueKeepsItsOtherValues(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab := servers.CloneFrom()
	parent := commitVersions(t, lab, "first")
	commitVersions(t, lab, "lost")
	MustReturn(lab.CreateTag(t.Context(), "v1", "main"))
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
	corruptVersion(servers, "lost", 0)

	acceptLoss(servers)
	reader, expected := servers.CloneFrom(), ReadAllValues(t, lab, "main")
	ExpectRevision(t, reader, "main", parent)
	expected["scratch"] = getVersion("first")
	if heads := listRecoveredHeads(servers); len(heads) != 1 || !maps.Equal(ReadAllValues(t, reader, heads[0].String()), expected) {
		t.Errorf("the recovered branches are at %v, expected one with the intact value of the head", heads)
	}
	if values := ReadAllValues(t, reader, "v1"); len(values) > 0 {
		t.Errorf("the tag of the lost commit has %d keys, expected none", len(values))
	}
}

func TestAcceptedLossOfAnUnsavedValueKeepsIntactValuesAndFullClones(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	commitVersions(t, lab, "saved")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	author := servers.CloneFrom(servers.URLs[0])
	for _, name := range []string{"lost", "later"} {
		commitVersions(t, author, name)
		ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	}
	corruptVersion(servers, "lost", 0)

	acceptLoss(servers)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	servers.ExpectIntact(lab)
	expectValuesOnEachServer(servers, listRecoveredHeads(servers)[0].String(), ReadAllValues(t, author, "main"))
}

func TestAcceptedLossOfATreeNodeKeepsTheKeysOfTheOtherNodes(t *testing.T) {
	const keyCount = 3000
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	root := MustReturn(object.ReadCommit(ctx, GetStore(lab), CommitKeys(t, lab, "key", 0, keyCount))).Tree
	head := CommitKey(t, lab, "later", "value")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	firstLeaf := root
	for children := []bkv.Hash{root}; len(children) > 0; {
		firstLeaf = children[0]
		children = MustReturn(tree.ListChildNodes(MustReturn(object.ReadBody(ctx, GetStore(lab), firstLeaf, object.KindNode))))
	}
	corruptObject(servers, firstLeaf, 0)
	servers.ReplaceDisk(1, "")

	acceptLoss(servers)
	for _, clone := range cloneEachServer(servers) {
		ExpectRevision(t, clone, "origin/main", head)
		ExpectValue(t, clone, "origin/main", GetTestKey("key", keyCount/2), GetTestValue(GetTestKey("key", keyCount/2)))
		if _, err := clone.Get(ctx, "origin/main", GetTestKey("key", 0)); !errors.Is(err, bkv.ErrCorrupt) {
			t.Errorf("get of a key in the lost node = %v, expected ErrCorrupt", err)
		}
	}
}

func TestBranchLeavesAnIncompleteHeadFromWhichAnotherBranchDescends(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	parent, head := commitVersions(t, lab, "first"), commitVersions(t, lab, "lost")
	MustReturn(lab.CreateTag(t.Context(), "v1", "main"))
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
	MustSucceed(SwitchTo(t.Context(), lab, "experiment"))
	commitVersions(t, lab, "later")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	operator := servers.CloneLazily() // it tracks head, and lacks the lost value
	corruptVersion(servers, "lost", 0, 1)

	acceptLoss(servers)
	ExpectRevision(t, servers.CloneLazily(), "origin/main", parent)
	operator = reopenClone(servers, operator)
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	MustReturn(operator.Fetch(t.Context(), bkv.FetchOptions{}))
	ExpectRevision(t, servers.CloneLazily(), "origin/main", parent)
	ExpectRevision(t, servers.CloneLazily(), "v1", head)
}

func TestFullCloneAfterTheAcceptedLossOfAnAncestor(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab := servers.CloneFrom()
	lost := commitVersions(t, lab, "lost")
	commitVersions(t, lab, "later")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	corruptObject(servers, lost, 0)
	acceptLoss(servers)

	clone, _, err := bkv.Clone(t.Context(), servers.URLs, t.TempDir(), bkv.CloneOptions{Options: servers.Options})
	if err == nil {
		MustSucceed(clone.Close())
	}
	if err != nil {
		t.Error(err)
	}
}
