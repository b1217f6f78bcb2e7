package losstest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/slice"
)

func TestKnownIssueIntactParentOfAHeadThatIsLostWithItsTableIsUnreachable(t *testing.T) {
	for _, losesTable := range []bool{false, true} {
		servers := newRemote(t, 2)
		lab := servers.CloneFrom()
		pushVersions(t, lab, "first")
		parent := commitVersions(t, lab, "intact")
		head := pushVersions(t, lab, "lost")["lost"]
		address := readLastMove(servers, 0, "heads/main").Slice
		corruptObject(servers, head, 0, 1)
		for index := 0; losesTable && index < 2; index++ {
			corruptSlice(servers, index, address, address.Length-slice.TrailerSize-1)
		}
		expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)

		var failure error
		if heads := append(listRecoveredHeads(servers), servers.ReadHeads(0)["heads/main"]); !slices.Contains(heads, parent) {
			failure = fmt.Errorf("the heads %v omit the intact commit %s", heads, parent)
		}
		if losesTable {
			knownissue.ExpectFailure(t, "N21", "omit the intact commit", failure)
		} else if failure != nil {
			t.Errorf("with an intact table, %v", failure)
		}
	}
}
