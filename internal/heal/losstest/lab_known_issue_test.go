package losstest

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Two commits of one push are lost, so the gap has no known parents. The author pushes back the head, which descends from the lab's.
func TestKnownIssueLabCannotSyncAcrossAGapWithUnknownParents(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		servers := startRemote(t, 1)
		author := servers.CloneFrom()
		pushVersions(t, author, "first", "seen")
		lab := servers.NewClone(t, isLazy)
		gap := commitVersions(t, author, "gap")
		commitVersions(t, author, "intact")
		head := commitVersions(t, author, "discarded")
		ExpectPush(t, author, bkv.PushSaved, nil)
		corruptObject(servers, gap, 0)
		corruptObject(servers, head, 0)
		acceptLoss(servers)
		MustReturn(author.Fetch(t.Context(), bkv.FetchOptions{}))
		_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
		knownissue.ExpectFailure(t, "N36", "the merge base is unknown", err)
	})
}
