package repair_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueNewBranchCannotBePushedAfterTheAcceptedLossOfAnotherBranchsAncestor(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	lab := servers.CloneFrom()
	commits := pushVersions(t, writer, "second", "third", "fourth", "fifth")
	corruptObject(servers, commits["third"], 0, 1)
	acceptLoss(servers)

	MustSucceed(SwitchTo(t.Context(), lab, "lab"))
	CommitKey(t, lab, "lab/key", "first")
	_, err := lab.Push(t.Context(), bkv.PushOptions{})
	knownissue.ExpectFailure(t, "TY5", "missing object "+commits["third"].String(), err)
}
