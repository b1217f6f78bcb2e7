package bkv

import (
	"maps"
	"os"
	"strings"
	"testing"
)

// With a record and the object table both corrupt, the slice cannot be copied even without its lost object.
func TestAcceptedLossOfAnUnsavedAncestorWithACorruptTable(t *testing.T) {
	servers := startRepairRemote(t, 2)
	servers.pushHistory("lab")
	operator, author := servers.cloneLazily(), servers.cloneFrom(servers.urls[0])
	expected := readAllValues(t, author, "main")
	commitRandomValues(t, author, "lost", 3, 3000)
	expectPush(t, author, PushPartial, ErrPartial)
	tableEnds := map[string]int64{}
	for _, path := range servers.globFiles(0, "packs/*.index") {
		tableEnds[path] = mustReturn(os.Stat(path)).Size()
	}
	commitRandomValues(t, author, "descendant", 3, 3000)
	expectPush(t, author, PushPartial, ErrPartial)
	dataPath := damageValue(t, servers.globFiles(0, "packs/*.data"), readAllValues(t, author, "main")["lost/1"])
	indexPath := strings.TrimSuffix(dataPath, ".data") + ".index"
	editFile(indexPath, func(data []byte) []byte {
		data[tableEnds[indexPath]-1] ^= 1
		return data
	})

	expectRepair(t, operator, RepairOptions{}, ErrCorrupt)
	expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)
	expectRepair(t, operator, RepairOptions{}, nil)
	reader := servers.cloneFrom()
	if actual := readAllValues(t, reader, "main"); !maps.Equal(actual, expected) {
		t.Errorf("main has other values: %d keys, expected %d", len(actual), len(expected))
	}
	servers.expectIntact(reader)
}
