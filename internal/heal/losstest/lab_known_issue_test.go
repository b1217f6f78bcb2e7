package losstest

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// loseTwoCommitsOfAPush returns a lab at the head before that push. commitBetween adds the intact commits between the two lost ones. The
// author pushes back the head, which descends from the lab's.
func loseTwoCommitsOfAPush(t *testing.T, isLazy bool, commitBetween func(author *bkv.Repository)) (lab *bkv.Repository) {
	servers := startRemote(t, 1)
	author := servers.CloneFrom()
	pushVersions(t, author, "first", "seen")
	lab = servers.NewClone(t, isLazy)
	gap := commitVersions(t, author, "gap")
	commitBetween(author)
	head := commitVersions(t, author, "discarded")
	ExpectPush(t, author, bkv.PushSaved, nil)
	corruptObject(servers, gap, 0)
	corruptObject(servers, head, 0)
	acceptLoss(servers)
	MustReturn(author.Fetch(t.Context(), bkv.FetchOptions{}))
	return lab
}

func TestLabSyncsAcrossSeveralLostCommitsOfALinearPush(t *testing.T) {
	for _, hasOwnCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("hasOwnCommit=", hasOwnCommit), func(t *testing.T) {
			ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
				lab := loseTwoCommitsOfAPush(t, isLazy, func(author *bkv.Repository) { commitVersions(t, author, "intact") })
				if hasOwnCommit {
					CommitKey(t, lab, "own", "1")
				}
				MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
				ExpectValue(t, lab, "main", "scratch", getVersion("discarded"))
			})
		})
	}
}

func TestKnownIssueLabCannotSyncAcrossAGapWithUnknownParents(t *testing.T) {
	ForEachCloneKind(t, func(t *testing.T, isLazy bool) {
		lab := loseTwoCommitsOfAPush(t, isLazy, func(author *bkv.Repository) {
			MustSucceed(SwitchTo(t.Context(), author, "side", "main"))
			CommitKey(t, author, "side", "1")
			MustSucceed(SwitchTo(t.Context(), author, "main"))
			commitVersions(t, author, "intact")
			MustReturn(author.Merge(t.Context(), []string{"side"}, bkv.MergeOptions{}))
		})
		_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
		knownissue.ExpectFailure(t, "N36", "the merge base is unknown", err)
	})
}
