package push_test

import (
	"bytes"
	"errors"
	"maps"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestPushWritesAgainWhatAReadFoundCorrupt(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	expected := ReadAllValues(t, servers.PushHistory("lab"), "main")
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), expected["labbase/7"])
	reader := servers.CloneLazily()
	MustReturn(reader.Get(t.Context(), "main", "labbase/7"))
	ExpectPush(t, reader, bkv.PushUpToDate, nil)
	if !maps.Equal(ReadAllValues(t, servers.CloneFrom(servers.URLs[0]), "main"), expected) {
		t.Error("the first server alone has other values")
	}
}

func TestWriteBackUsesAPackOfItsOwn(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "corrupt")
	SaveNewCommit(t, author, "later")
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, author, "main")["corrupt/0"])
	reader := servers.CloneLazily()
	MustReturn(reader.Get(t.Context(), "main", "corrupt/0"))

	sliceCount := len(servers.ListDistinctSlices(0))
	SaveNewCommit(t, reader, "first")
	SaveNewCommit(t, reader, "second")
	added := servers.ListDistinctSlices(0)[sliceCount:]
	if len(added) != 3 || added[0].Pack != added[2].Pack || added[0].Pack == added[1].Pack {
		t.Errorf("the new slices are %v, expected two pushes in one pack, and one write-back between them in another", added)
	}
}

func TestWriteBackIsRepeatedAfterAFence(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	operator, content := servers.CloneFrom(), "a value that the first server loses"
	CommitKey(t, operator, "key", content)
	ExpectPush(t, operator, bkv.PushSaved, nil)
	SaveNewCommit(t, operator, "later")
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), content)
	var fence sync.Once
	reader := servers.WithAppendHook(0, func(_ string, data []byte) error {
		if bytes.Contains(data, []byte(content)) {
			fence.Do(func() { MustReturn(operator.Repair(t.Context(), bkv.RepairOptions{Quick: true})) })
		}
		return nil
	}).CloneLazily()
	if _, err := reader.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("verify = %v, expected ErrCorrupt", err)
	}

	SaveNewCommit(t, reader, "unrelated")
	ExpectValue(t, servers.CloneFrom(servers.URLs[0]), "main", "key", content)
}
