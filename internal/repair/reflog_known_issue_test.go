package repair_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueReplacementRepeatsAnAcceptedLossInTheReflog(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	emptyTag(t, servers, false)
	countMoves := func() int { return len(MustReturn(servers.CloneLazily().ReadReflog(t.Context(), ""))) }
	expectedCount := countMoves()
	operator := servers.CloneLazily()
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	var failure error
	if countMoves() > expectedCount {
		failure = errors.New("the replacement has added a move to the reflog")
	}
	knownissue.ExpectFailure(t, "XS4", "has added a move", failure)
}
