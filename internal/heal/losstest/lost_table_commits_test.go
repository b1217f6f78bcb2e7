package losstest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/slice"
)

func TestIntactParentOfALostHeadIsReachable(t *testing.T) {
	corruptions := map[string]func(record []byte){
		"one byte":   func(record []byte) { record[len(record)/2]++ },
		"every byte": func(record []byte) { clear(record) },
		"last byte":  func(record []byte) { record[len(record)-1]++ },
	}
	for name, corruptRecord := range corruptions {
		for _, losesTable := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", losesTable=", losesTable), func(t *testing.T) {
				servers := newRemote(t, 2)
				lab := servers.CloneFrom()
				first := pushVersions(t, lab, "first")["first"]
				parent := commitVersions(t, lab, "intact")
				head := pushVersions(t, lab, "lost")["lost"]
				address := readLastMove(servers, 0, "heads/main").Slice
				for index := range 2 {
					for _, stored := range servers.ListRecords(index) {
						if stored.Hash == head {
							stored.EditBytes(corruptRecord)
						}
					}
					if losesTable {
						corruptSlice(servers, index, address, address.Length-slice.TrailerSize-1)
					}
				}
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)

				heads := append(listRecoveredHeads(servers), servers.ReadHeads(0)["heads/main"])
				if !slices.Contains(heads, parent) {
					t.Errorf("the heads %v omit the intact commit %s", heads, parent)
				}
				if slices.ContainsFunc(heads, func(hash bkv.Hash) bool { return hash != first && hash != parent }) {
					t.Errorf("the heads %v have a commit other than the intact ones, %s and %s", heads, first, parent)
				}
			})
		}
	}
}
