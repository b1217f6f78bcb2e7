package lazy_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestLazyLogHasAForeignMergeThatDropsAWrite(t *testing.T) {
	t.Parallel()
	if err := compareLogsAfterEditedMerges(t, false); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueLazyLogOmitsAForeignMergeWithAMergeRecord(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "N11", "has 1 of 2 commits", compareLogsAfterEditedMerges(t, true))
}

// A merge with an edited tree keeps only one of the two writes of its parent. A second such merge restores the other write.
func compareLogsAfterEditedMerges(t *testing.T, keepsRecords bool) error {
	ctx, f := t.Context(), startKeyFleet(t, 0)
	f.pushSteps(100)
	mergeWithTree := func(other string, source bkv.Hash) {
		MustReturn(f.author.Merge(ctx, []string{other}, bkv.MergeOptions{}))
		f.rewriteHead(func(commit *object.Commit) {
			if commit.Tree = MustReturn(object.ReadCommit(ctx, GetStore(f.author), source)).Tree; !keepsRecords {
				commit.MergeRecord = nil
			}
		})
	}
	MustReturn(f.author.SwitchToNewBranch(ctx, "side", "main"))
	CommitKey(t, f.author, "other", "side")
	oneWrite := CommitKey(t, f.author, "gains/a", "1")
	MustReturn(f.author.ResetTo(ctx, "HEAD~1", bkv.ResetOptions{}))
	MustReturn(f.author.Switch(ctx, "main"))
	MustSucceed(f.author.PutBytes(ctx, "gains/a", []byte("1")))
	bothWrites := CommitKey(t, f.author, "gains/b", "1")
	mergeWithTree("side", oneWrite)
	MustReturn(f.author.SwitchToNewBranch(ctx, "later", bothWrites.String()))
	later := CommitKey(t, f.author, "later", "1")
	MustReturn(f.author.Switch(ctx, "main"))
	mergeWithTree("later", later)
	ExpectPush(t, f.author, bkv.PushSaved, nil)
	f.rebuildIndexes()

	filter := bkv.LogFilter{Prefixes: []string{"gains/"}}
	expected, actual := CollectItems(f.author.LogFiltered(ctx, filter, "main")), CollectItems(f.OpenClone(true).LogFiltered(ctx, filter, "main"))
	if !reflect.DeepEqual(actual, expected) {
		return fmt.Errorf("the lazy log has %d of %d commits", len(actual), len(expected))
	}
	return nil
}
