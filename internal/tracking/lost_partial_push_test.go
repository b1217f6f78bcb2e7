package tracking_test

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestLostPartialPushReturnsWithItsTag(t *testing.T) {
	for _, cloneName := range []string{"author", "reader"} {
		for _, variant := range []string{"fetch", "sync", "repair", "later push", "failed recovery", "stale server", "reused name"} {
			t.Run(cloneName+", "+variant, func(t *testing.T) { checkLostPartialPush(t, cloneName == "author", variant) })
		}
	}
}

func checkLostPartialPush(t *testing.T, isAuthor bool, variant string) {
	t.Parallel()
	pair, ctx := NewLocal(t, 2), t.Context()
	pair.AnnouncesReplacements = true
	operator := pair.CloneFrom()
	SaveNewCommit(t, operator, "base")
	backup := pair.BackUp(0)
	clone := pair.WithAppendHook(1, func(path string, data []byte) error {
		if IsEntryAppend(path, data) {
			return transport.ErrNoSpace
		}
		return nil
	}).CloneFrom()
	// A full disk makes a step due, which would complete the push once the hook has gone.
	skipUpkeep := func(string, string, time.Duration) error { return nil }
	GetOptions(clone).Remote.StartUpkeep = skipUpkeep
	tagged := CommitKey(t, clone, "gain", "1.02")
	MustReturn(clone.CreateTag(ctx, "v1", "HEAD"))
	head := PushPartially(t, clone, "data")
	if variant == "later push" {
		head = PushPartially(t, clone, "later")
	}
	GetOptions(clone).Remote = pair.Options.Remote
	GetOptions(clone).Remote.StartUpkeep = skipUpkeep // That step would also push the tag back, concurrently with the command under test.
	if !isAuthor {
		clone = pair.CloneFrom()
	}
	pair.ReplaceDisk(0, backup)
	if variant == "stale server" {
		MustReturn(clone.Fetch(ctx, bkv.FetchOptions{}))
		if tag, hasTag := pair.ReadHeads(1)["tags/v1"]; hasTag && pair.ReadHeads(0)["tags/v1"] != tag {
			t.Error("the second server has a tag that the first has not decided")
		}
	}
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)

	switch variant {
	case "sync":
		MustReturn(clone.Sync(ctx, bkv.SyncOptions{}))
	case "repair":
		ExpectRepair(t, clone, bkv.RepairOptions{}, nil)
	case "failed recovery":
		pair.SetWriteError(&transport.ErrNoSpace)
		MustReturn(clone.Fetch(ctx, bkv.FetchOptions{}))
		pair.SetWriteError(nil)
		MustReturn(clone.Fetch(ctx, bkv.FetchOptions{}))
	case "reused name":
		tagged = PushTag(t, operator, "other", nil)
		MustReturn(clone.Sync(ctx, bkv.SyncOptions{}))
	default:
		MustReturn(clone.Fetch(ctx, bkv.FetchOptions{}))
	}
	for index := range pair.URLs {
		if heads := pair.ReadHeads(index); len(heads) != 2 || heads["heads/main"] != head || heads["tags/v1"] != tagged {
			t.Errorf("server %d has %v, expected main at %s and v1 at %s", index, heads, head, tagged)
		}
	}
}
