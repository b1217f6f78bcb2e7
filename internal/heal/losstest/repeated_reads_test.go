package losstest

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/packstore"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestAcceptLossReadsALostObjectOnceForAllCommits(t *testing.T) {
	countAttempts := func(copyCount int) int64 {
		servers := newRemote(t, 2)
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
			if strings.HasSuffix(path, packstore.DataSuffix) {
				count.Add(1)
			}
			return nil
		}))
		expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
		return count.Load()
	}
	const copyCount = 5
	if few, many := countAttempts(1), countAttempts(copyCount); many > 3*copyCount*few/2 {
		t.Errorf("the reads grow from %d to %d with %d copies", few, many, copyCount)
	}
}
