package repair_test

import (
	"errors"
	"testing"

	"github.com/cuvela/bkv"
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
