package fetch_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestLazyReadUsesAServerThatHasReturned(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 2)
	author := servers.CloneFrom()
	for _, prefix := range []string{"old", "middle"} {
		CommitRandomValues(t, author, prefix, 1, 30_000)
		ExpectPush(t, author, bkv.PushSaved, nil)
	}
	reader := servers.CloneLazily()
	servers.Servers[1].Close()
	for _, prefix := range []string{"outage1", "outage2"} {
		CommitRandomValues(t, author, prefix, 1, 3000)
		ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	}
	if _, err := reader.Pull(ctx, bkv.PullOptions{}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("pull = %v, expected ErrPartial", err)
	}
	servers.RestartServer(1)
	ExpectPush(t, author, bkv.PushSaved, nil)
	MustReturn(reader.Pull(ctx, bkv.PullOptions{}))

	servers.Servers[0].Close()
	if _, err := reader.Get(ctx, "main", "old/0"); err != nil {
		t.Errorf("lazy read = %v, although server 1 is running and has the value", err)
	}
}

func TestUnfinishedCloneIsOnTheRequestedBranch(t *testing.T) {
	directory := t.TempDir()
	var checkCount atomic.Int64
	servers := StartWithSmallPacks(t, 1).WithReadHook(0, func(string) error {
		unfinished := MustReturn(bkv.Open(directory, bkv.Options{}))
		if branch := MustReturn(unfinished.GetCurrentBranch()); branch.Name != "lab/9" {
			t.Errorf("the unfinished clone is on branch %s, expected lab/9", branch.Name)
		}
		checkCount.Add(1)
		return unfinished.Close()
	})
	clone, _, err := bkv.Clone(t.Context(), servers.URLs, directory, bkv.CloneOptions{Options: servers.Options, Branches: []string{"lab/9"}})
	MustSucceed(err)
	MustSucceed(clone.Close())
	if checkCount.Load() == 0 {
		t.Error("the clone sent no read")
	}
}
