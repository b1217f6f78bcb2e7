package bkv

import (
	"errors"
	"testing"
)

func TestLazyPushSucceedsIfTheDeferredHistoryOfAnotherBranchIsCorrupt(t *testing.T) {
	servers := startTestRemote(t, 1)
	ctx, author := t.Context(), servers.cloneFrom()
	mustSucceed(switchTo(ctx, author, "topic"))
	commits := pushLongHistory(t, author)
	lazy := servers.cloneLazily()
	for _, path := range servers.globFiles(0, "packs/*") {
		editFile(path, func(data []byte) []byte { return make([]byte, len(data)) })
	}
	if err := lazy.objects.EnsureHistory(ctx, commits[len(commits)-1]); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("ensureHistory = %v, expected ErrCorrupt", err)
	}

	commitKeys(t, lazy, "root", 0, 1)
	expectPush(t, lazy, PushSaved, nil)
}
