package repair_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// A client reads the format file whenever a record fails its check, so those reads count the attempts at the lost value.
func TestKnownIssueAcceptLossRereadsALostObjectForEachCommit(t *testing.T) {
	countAttempts := func(copyCount int) int64 {
		servers := StartOnHTTP(t, 2)
		SaveNewCommit(t, servers.CloneFrom(), "base")
		for index := range copyCount {
			lab := servers.OpenClone(false, "main")
			MustSucceed(SwitchTo(t.Context(), lab, fmt.Sprint("lab", index)))
			CommitKey(t, lab, "index", fmt.Sprint(index))
			pushVersions(t, lab, "lost", "intact")
		}
		corruptVersion(servers, "lost", 0)
		servers.ReplaceDisk(1, "")
		var count atomic.Int64
		operator := createEmptyClone(servers.WithReadHook(0, func(path string) error {
			if path == remote.FormatPath {
				count.Add(1)
			}
			return nil
		}))
		ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
		return count.Load()
	}
	const copyCount = 5
	var failure error
	if few, many := countAttempts(1), countAttempts(copyCount); many > 3*copyCount*few/2 {
		failure = fmt.Errorf("the attempts grow from %d to %d with %d copies", few, many, copyCount)
	}
	knownissue.ExpectFailure(t, "GP15", "the attempts grow", failure)
}
