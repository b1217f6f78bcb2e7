package losstest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tree"
)

func TestAcceptedLossKeepsLaterCommitsOnAReplacedServer(t *testing.T) {
	servers := startRemote(t, 2)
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
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)
	expectValuesOnEachServer(servers, head.String(), ReadAllValues(t, lab, "main"))
	ExpectRevision(t, servers.CloneLazily(), "origin/main", head)
}

func TestAcceptedLossOfAnOverwrittenValueMovesNoRef(t *testing.T) {
	for _, otherValueCount := range []int{0, 40} { // 40 values take several parts
		t.Run(fmt.Sprint("otherValueCount=", otherValueCount), func(t *testing.T) {
			servers := startRemote(t, 2)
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
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	commitVersions(t, lab, "first")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	operator := servers.CloneFrom(servers.URLs[0])
	head := commitVersions(t, lab, "corrupt")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	corruptVersion(servers, "corrupt", 0)

	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, bkv.ErrCorrupt)
	if actual := servers.ReadHeads(0)["heads/main"]; actual != head {
		t.Errorf("main has moved to %s, expected %s", actual, head)
	}
}

func TestServerStaysOutOfServiceIfTheOtherCannotReadAMissingCommit(t *testing.T) {
	servers := startRemote(t, 2)
	visitor := servers.CloneFrom()
	commitVersions(t, visitor, "lost")
	ExpectPush(t, visitor, bkv.PushSaved, nil)
	firstPath, secondPath, lab := servers.GlobFiles(0, "packs/*.data")[0], servers.GlobFiles(1, "packs/*.data")[0], servers.CloneFrom()
	PushCommits(t, lab, "later", 4, 1)
	MustSucceed(os.Remove(firstPath))
	EditFile(secondPath, func(data []byte) []byte { return make([]byte, len(data)) })

	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, bkv.ErrCorrupt)
	MustSucceed(RunMaintenanceStep(t.Context(), createEmptyClone(servers)))
	if health := servers.GetHealth(0); health != bkv.ServerLost {
		t.Errorf("health = %q, expected %q", health, bkv.ServerLost)
	}
}

func TestAcceptedLossOfAnAncestorsCommitObjectPermitsNewClones(t *testing.T) {
	for _, isOnePush := range []bool{false, true} {
		t.Run(fmt.Sprint("isOnePush=", isOnePush), func(t *testing.T) {
			servers := startRemote(t, 2)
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
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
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

			expectRepair(t, lab, bkv.RepairOptions{}, nil)
			servers.ExpectIntact(lab)
		})
	}
}

func TestAcceptedLossOfAHeadKeepsItsParentInTheSamePush(t *testing.T) {
	servers := startRemote(t, 1)
	lab := servers.CloneFrom()
	parent, head := commitVersions(t, lab, "first", "second"), commitVersions(t, lab, "lost")
	ExpectPush(t, lab, bkv.PushSaved, nil)
	corruptObject(servers, head, 0)

	acceptLoss(servers)
	ExpectRevision(t, servers.CloneFrom(), "main", parent)
}

func TestAcceptedLossOfAMergeKeepsBothSides(t *testing.T) {
	servers := startRemote(t, 2)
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
	servers := startRemote(t, 1)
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
	servers := startRemote(t, 2)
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
	servers := startRemote(t, 2)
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
	servers := startRemote(t, 2)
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
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	MustReturn(operator.Fetch(t.Context(), bkv.FetchOptions{}))
	ExpectRevision(t, servers.CloneLazily(), "origin/main", parent)
	ExpectRevision(t, servers.CloneLazily(), "v1", head)
}

func TestFullCloneAfterTheAcceptedLossOfAnAncestor(t *testing.T) {
	servers := startRemote(t, 1)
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

func TestAcceptedLossDoesNotIncludeALaterLossInTheSameCommit(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *Remote) {
		indexes := []int{0, 1}[:len(servers.URLs)]
		pushVersions(t, servers.CloneFrom(), "lost", "later")
		corruptVersion(servers, "lost", indexes...)
		acceptLoss(servers)

		corruptVersion(servers, "run/lost", indexes...)
		if len(listUnacceptedProblems(servers)) == 0 {
			t.Error("verify takes the second loss for an accepted one")
		}
		acceptLoss(servers) // It first expects a plain repair to fail.
		if problems := listUnacceptedProblems(servers); len(problems) > 0 {
			t.Errorf("the remote has the problems %+v", problems)
		}
	})
}

func TestAcceptedLossNamesTheLostKeysOfAHeadAndEachLostObject(t *testing.T) {
	servers := startRemote(t, 1)
	var warnings sync.Map
	pushVersions(t, servers.CloneFrom(), "ancestor", "intact", "head")
	corruptVersion(servers, "run/ancestor", 0)
	corruptVersion(servers, "run/head", 0)
	servers.Options.Remote.OnWarning = func(message string) { warnings.Store(strings.TrimPrefix(message, servers.URLs[0]+": "), true) }
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)
	for _, expected := range []string{
		fmt.Sprintf("loss accepted: the value %s of the key %q", newBlob(getVersion("run/head")).Hash, "run/head"),
		fmt.Sprint("loss accepted: object ", newBlob(getVersion("run/ancestor")).Hash),
	} {
		if _, found := warnings.Load(expected); !found {
			t.Errorf("no warning is %q", expected)
		}
	}
}

// The repair is stopped before each of its writes in turn, and the next one must reach the result of an uninterrupted one.
func TestInterruptedAcceptanceIsCompletedByTheNextOne(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	commits := pushVersions(t, lab, "first", "gap", "kept", "lost")
	corruptObject(servers, commits["gap"], 0, 1)
	corruptVersion(servers, "lost", 0, 1)
	servers.AnnouncesReplacements = false
	restoreBackups := servers.TakeBackups()
	var expected map[string]bkv.Hash
	for limit, isStopped := int64(0), true; isStopped; limit++ {
		restoreBackups()
		ctx, cancel := context.WithCancel(t.Context())
		var count atomic.Int64
		stop := func(string, []byte) error {
			if count.Add(1) == limit {
				cancel()
			}
			return ctx.Err()
		}
		_, err := createEmptyClone(servers.WithAppendHook(0, stop).WithAppendHook(1, stop)).Repair(ctx, bkv.RepairOptions{AcceptLoss: true})
		if cancel(); limit == 0 {
			MustSucceed(err)
			expected = servers.ReadHeads(0)
			continue
		}
		isStopped = count.Load() >= limit
		MustReturn(createEmptyClone(servers).Repair(t.Context(), bkv.RepairOptions{AcceptLoss: true}))
		for index := range servers.URLs {
			if heads := servers.ReadHeads(index); !maps.Equal(heads, expected) {
				t.Fatalf("after a stop at append %d, server %d has the heads %.8s, expected %.8s", limit, index, heads, expected)
			}
		}
		if problems := listUnacceptedProblems(servers); len(problems) > 0 {
			t.Fatalf("after a stop at append %d, the remote has the problems %+v", limit, problems)
		}
	}
	if len(expected) != 3 || expected["heads/main"] != commits["kept"] {
		t.Errorf("the heads are %.8s, expected main at %.8s and two recovered branches", expected, commits["kept"])
	}
}
