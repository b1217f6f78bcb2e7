package fetch_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The upload of side also holds a merge, so it links to a corrupt upload that no ref needs.
func TestCloneWarnsOnlyOfCorruptUploadsThatItNeeds(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	author := servers.CloneFrom()
	base := SaveNewCommit(t, author, "base")
	baseSlice := getMainSlice(servers)
	SaveNewCommit(t, author, "unneeded")
	corruptSlice := getMainSlice(servers)
	MustSucceed(SwitchTo(ctx, author, "side", base.String()))
	side := CommitKey(t, author, "side", "first")
	MustSucceed(SwitchTo(ctx, author, "main"))
	MustReturn(author.Merge(ctx, []string{"side"}, bkv.MergeOptions{}))
	ExpectPush(t, author, bkv.PushSaved, nil)
	servers.AppendUpdate(0, "heads/side", side, getMainSlice(servers))
	servers.EditFiles(0, remote.GetIndexPath(corruptSlice.Pack), func(data []byte) []byte {
		data[corruptSlice.IndexOffset] ^= 1
		return data
	})
	var warningCount atomic.Int64
	servers.Options.Remote.OnWarning = func(message string) {
		if strings.Contains(message, "corrupt") {
			warningCount.Add(1)
		}
	}

	servers.CloneFrom(servers.URLs[0])
	if warningCount.Swap(0) == 0 {
		t.Error("the clone has not warned of a corrupt upload in the history of main")
	}
	servers.AppendUpdate(0, "heads/main", base, baseSlice)
	ExpectValue(t, servers.CloneFrom(servers.URLs[0]), side.String(), "side", "first")
	if count := warningCount.Load(); count != 0 {
		t.Errorf("the clone has warned %d times of an upload that no ref needs, expected 0", count)
	}
}

func getMainSlice(servers *Remote) lengthlog.Slice {
	tables, _ := servers.ReplayRecord(0)
	return tables.Refs["heads/main"].Slice
}
