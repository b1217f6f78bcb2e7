package repair_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueLateScrubCursorReportsAnAcceptedLossAgain(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	pushVersions(t, servers.CloneFrom(), "first", "lost")
	corruptVersion(servers, "lost", 0)
	operator := createEmptyClone(servers)
	checkStatus := func() error {
		if count := MustReturn(operator.GetRemoteStatus(t.Context(), ""))[0].MissingCommitCount; count > 0 {
			return fmt.Errorf("the status has %d missing commits", count)
		}
		return nil
	}
	ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	backup := servers.BackUp(0)
	acceptLoss(servers)
	servers.RestoreFiles(0, backup, "buckets/cursors/scrub")

	err := checkStatus()
	ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	MustSucceed(checkStatus())
	knownissue.ExpectFailure(t, "GP12", "missing commits", err)
}
