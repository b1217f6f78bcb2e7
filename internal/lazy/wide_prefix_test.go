package lazy_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// Over 10,000 commits write in the directory of the prefix, and they are less than a quarter of the history.
func TestLogOfAPrefixInsideABusyDirectoryNeedsNoHistory(t *testing.T) {
	t.Parallel()
	const writerCount, otherCount = 10_001, 31_000
	ctx, servers := t.Context(), startIndexedSingleServer(t)
	author := servers.CloneFrom()
	store := GetStore(author)
	CommitKey(t, author, "lab/match", "1")
	var commits [2]*object.Commit
	var head object.Hash
	for index := range commits {
		head = CommitKey(t, author, "lab/other", fmt.Sprint(index))
		commits[index] = MustReturn(object.ReadCommit(ctx, store, head))
	}
	var unrelated object.Hash
	for index := range otherCount + writerCount {
		commit := *commits[(1+max(index+1-otherCount, 0))%2]
		commit.Parents, commit.Generation = []object.Hash{head}, commits[1].Generation+int64(index)+1
		if head = MustReturn(store.Write(object.KindCommit, commit.Encode())); index == otherCount/2 {
			unrelated = head
		}
	}
	MustReturn(author.ResetTo(ctx, head.String(), bkv.ResetOptions{}))
	ExpectPush(t, author, bkv.PushSaved, nil)
	CommitKey(t, author, "lab/match", "2")
	ExpectPush(t, author, bkv.PushSaved, nil)
	MustReturn(author.PerformMaintenance(ctx, bkv.MaintenanceOptions{}))

	clone, filter := servers.OpenClone(true), bkv.LogFilter{Prefixes: []string{"lab/m"}}
	actual := CollectItems(clone.LogFiltered(ctx, filter, "main"))
	if expected := CollectItems(author.LogFiltered(ctx, filter, "main")); len(expected) != 2 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the lazy log has %d commits, and the full one %d; expected 2 equal ones", len(actual), len(expected))
	}
	if !GetStore(clone).NeedsDownload(unrelated) {
		t.Error("the clone has downloaded a commit that writes nothing in the directory")
	}
}
