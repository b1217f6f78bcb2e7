package repair_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestClonesContinueAfterABackupIsRestoredOnTheOtherMachine(t *testing.T) {
	for _, command := range []string{"fetch", "repair", "push"} {
		t.Run(command, func(t *testing.T) {
			ctx, servers := t.Context(), StartOnHTTP(t, 2)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			backup := servers.BackUp(1)
			SaveNewCommit(t, lab, "second")
			servers.ReplaceDisk(0, backup)
			servers.ReplaceDisk(1, "")
			ExpectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)

			switch lab = reopenClone(servers, lab); command {
			case "fetch":
				MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
			case "repair":
				ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
			case "push":
				CommitKey(t, lab, "key", "value")
				if _, err := lab.Push(ctx, bkv.PushOptions{}); !errors.Is(err, bkv.ErrInvalid) && !errors.Is(err, bkv.ErrUnreachable) {
					t.Fatalf("the first push = %v, expected it to report the other servers", err)
				}
				ExpectPush(t, lab, bkv.PushSaved, nil)
			}
			servers.ExpectIntact(lab)
			SaveNewCommit(t, lab, "later")
		})
	}
}

func TestKnownIssueExchangedServersWithOneNewURLAreRefused(t *testing.T) {
	ctx, servers := t.Context(), StartOnHTTP(t, 2)
	lab, operator := servers.CloneFrom(), createEmptyClone(servers)
	SaveNewCommit(t, lab, "first")
	servers.ReplaceDisk(0, servers.BackUp(1))
	urls := []string{servers.URLs[0], t.TempDir()}
	MustSucceed(operator.SetRemoteURLs(ctx, bkv.DefaultRemote, urls...))
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	syncWithURLs := func(urls ...string) error {
		MustSucceed(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, urls...))
		_, err := lab.Sync(ctx, bkv.SyncOptions{})
		return err
	}

	failure := syncWithURLs(urls...)
	if err := syncWithURLs(urls[1]); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("the sync with only the new URL = %v, expected ErrPartial", err)
	}
	MustSucceed(syncWithURLs(urls...))
	knownissue.ExpectFailure(t, "YP1", "are not the two servers of one pair", failure)
}
