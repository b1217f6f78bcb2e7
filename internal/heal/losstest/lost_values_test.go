package losstest

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func verifyLostValues(servers *Remote) []bkv.LostValue {
	result, err := bkv.VerifyRemote(servers.T.Context(), servers.URLs, bkv.VerifyRemoteOptions{}, servers.Options.Remote)
	if !errors.Is(err, bkv.ErrCorrupt) {
		servers.T.Errorf("VerifyRemote = %v, expected ErrCorrupt", err)
	}
	return result.LostValues
}

func TestLostValuesNameTheirKeysCommitsAndRefs(t *testing.T) {
	forEachServerCount(t, func(t *testing.T, servers *Remote) {
		ctx, lab, indexes := t.Context(), servers.CloneFrom(), []int{0, 1}[:len(servers.URLs)]
		describeValue := func(commit bkv.Hash, key string, refs ...string) bkv.LostValue {
			entry := MustReturn(MustReturn(lab.OpenSnapshot(ctx, commit.String())).Stat(ctx, key))
			author := MustReturn(object.ReadCommit(ctx, GetStore(lab), commit)).Author
			return bkv.LostValue{Key: key, Object: entry.Hash, Size: entry.Size, Commit: commit, Author: author, Refs: refs}
		}
		commits := pushVersions(t, lab, "first", "second", "copied")
		pushCopyOfMain(t, lab)
		content := make([]byte, 1<<20)
		MustReturn(rand.NewChaCha8([32]byte{}).Read(content))
		large := CommitKey(t, lab, "large", string(content))
		pushVersions(t, lab, "third")
		expected := []bkv.LostValue{
			describeValue(large, "large", "heads/main"),
			describeValue(commits["first"], "run/first", "heads/copy", "heads/main"),
			describeValue(commits["first"], "scratch"),
		}
		corruptObject(servers, describeValue(commits["second"], "run/second").Object, 0) // a second server has a copy
		if len(indexes) == 1 {
			expected = slices.Insert(expected, 2, describeValue(commits["second"], "run/second", "heads/copy", "heads/main"))
		}
		chunks := MustReturn(objectwalk.AppendValueObjects(ctx, GetStore(lab), nil, object.Reference{Hash: expected[0].Object, Kind: object.KindChunkList}))
		for _, hash := range []bkv.Hash{chunks[2], expected[1].Object, expected[len(expected)-1].Object} {
			corruptObject(servers, hash, indexes...)
		}

		expectList := func(source string, actual []bkv.LostValue) {
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s lists %+v, expected %+v", source, actual, expected)
			}
		}
		expectList("verify", verifyLostValues(servers))
		expectList("repair", expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, bkv.ErrCorrupt).LostValues)
		expectList("the acceptance", expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil).LostValues)
		expectList("verify after the acceptance", verifyLostValues(servers))
		if lost := expectRepair(t, lab, bkv.RepairOptions{}, nil).LostValues; len(lost) > 0 {
			t.Errorf("the repair in a complete clone lists %+v, expected nothing", lost)
		}
	})
}

func TestLostTreeNodeIsListedWithExactlyItsUnreadableKeys(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	loseInheritedLeaf(t, servers)
	lost := verifyLostValues(servers)
	if len(lost) != 1 || !slices.Equal(lost[0].Refs, []string{"heads/main"}) {
		t.Fatalf("verify lists %+v, expected one range on main", lost)
	}
	snapshot := MustReturn(servers.CloneFrom().OpenSnapshot(ctx, "main"))
	for index := range 2000 {
		key := GetTestKey("archive", index)
		if _, err := snapshot.Stat(ctx, key); (err != nil) != (lost[0].Key <= key && key <= lost[0].LastKey) {
			t.Errorf("Stat(%q) = %v, with the lost range %q to %q", key, err, lost[0].Key, lost[0].LastKey)
		}
	}
}
