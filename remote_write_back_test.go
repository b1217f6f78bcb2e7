package bkv

import (
	"maps"
	"testing"
)

func TestPushWritesAgainWhatAReadFoundCorrupt(t *testing.T) {
	servers := startRepairRemote(t, 2)
	expected := readAllValues(t, servers.pushHistory("lab"), "main")
	damageValue(t, servers.globFiles(0, "packs/*.data"), expected["labbase/7"])
	reader := servers.cloneLazily()
	mustReturn(reader.Get(t.Context(), "main", "labbase/7"))
	expectPush(t, reader, PushUpToDate, nil)
	if !maps.Equal(readAllValues(t, servers.cloneFrom(servers.urls[0]), "main"), expected) {
		t.Error("the first server alone has other values")
	}
}

func TestWriteBackUsesAPackOfItsOwn(t *testing.T) {
	servers := startRepairRemote(t, 2)
	author := servers.cloneFrom()
	saveNewCommit(t, author, "corrupt")
	saveNewCommit(t, author, "later")
	damageValue(t, servers.globFiles(0, "packs/*.data"), readAllValues(t, author, "main")["corrupt/0"])
	reader := servers.cloneLazily()
	mustReturn(reader.Get(t.Context(), "main", "corrupt/0"))

	sliceCount := len(servers.listSlices(0))
	saveNewCommit(t, reader, "first")
	saveNewCommit(t, reader, "second")
	added := servers.listSlices(0)[sliceCount:]
	if len(added) != 3 || added[0].Pack != added[2].Pack || added[0].Pack == added[1].Pack {
		t.Errorf("the new slices are %v, expected two pushes in one pack, and one write-back between them in another", added)
	}
}
