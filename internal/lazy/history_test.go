package lazy_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestLazyPushSucceedsIfTheDeferredHistoryOfAnotherBranchIsCorrupt(t *testing.T) {
	servers := StartOnHTTP(t, 1)
	ctx, author := t.Context(), servers.CloneFrom()
	MustSucceed(SwitchTo(ctx, author, "topic"))
	commits := PushLongHistory(t, author)
	lazy := servers.CloneLazily()
	for _, path := range servers.GlobFiles(0, "packs/*") {
		EditFile(path, func(data []byte) []byte { return make([]byte, len(data)) })
	}
	if err := GetStore(lazy).EnsureHistory(ctx, commits[len(commits)-1]); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("EnsureHistory = %v, expected ErrCorrupt", err)
	}

	CommitKeys(t, lazy, "root", 0, 1)
	ExpectPush(t, lazy, bkv.PushSaved, nil)
}
