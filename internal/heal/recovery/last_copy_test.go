package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// loseRecordOfLab saves a push of the branch "lab", which reader fetches lazily, and then one of operator. Every server loses the record of "lab".
func loseRecordOfLab(t *testing.T, servers *Remote, startsEpoch bool) (reader, operator *bkv.Repository) {
	author, other := servers.CloneFrom(), servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), author, "lab"))
	CommitKey(t, author, "result", "last copy")
	ExpectPush(t, author, bkv.PushSaved, nil)
	reader = servers.CloneLazily()
	if startsEpoch { // No witness of the current epochs then names the record, and the other server has been intact.
		for index := range servers.Roots {
			servers.ReplaceDisk(index, t.TempDir())
			expectRepair(t, other, bkv.RepairOptions{Admit: true}, nil)
		}
	}
	SaveNewCommit(t, other, "other")
	for index := range servers.Roots {
		MustSucceed(os.Remove(servers.GetRecordPath(index, "heads/lab")))
	}
	return reader, other
}

func TestCollectionKeepsTheUploadOfALostRecord(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		t.Run(fmt.Sprint(serverCount, " servers"), func(t *testing.T) {
			ctx, servers := t.Context(), startRemote(t, serverCount)
			reader, operator := loseRecordOfLab(t, servers, false)
			if freedBytes, err := operator.CollectRemoteGarbage(ctx, bkv.RemoteGCOptions{}); freedBytes != 0 || !errors.Is(err, bkv.ErrCorrupt) {
				t.Fatalf("CollectRemoteGarbage = %d, %v; expected 0 and ErrCorrupt", freedBytes, err)
			}
			expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
			if freedBytes := MustReturn(operator.CollectRemoteGarbage(ctx, bkv.RemoteGCOptions{})); freedBytes != 0 {
				t.Fatalf("CollectRemoteGarbage after the repair has freed %d bytes, expected 0", freedBytes)
			}
			if MustReturn(operator.CollectRemoteGarbage(ctx, bkv.RemoteGCOptions{IncludeRetained: true, DryRun: true})) == 0 {
				t.Error("CollectRemoteGarbage with IncludeRetained would free nothing")
			}
			expectRepair(t, reader, bkv.RepairOptions{}, nil)
			ExpectValue(t, servers.CloneFrom(), "origin/lab", "result", "last copy")
		})
	}
}

func TestCollectionKeepsTheUploadOfARecordFromAnEarlierEpoch(t *testing.T) {
	servers := startRemote(t, 2)
	reader, _ := loseRecordOfLab(t, servers, true)
	operator := MustReturn(bkv.Init(t.TempDir(), servers.Options))
	defer operator.Close()
	MustSucceed(operator.AddRemote(t.Context(), "origin", servers.URLs...))
	MustReturn(operator.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{}))
	expectRepair(t, reader, bkv.RepairOptions{}, nil)
	ExpectValue(t, servers.CloneFrom(), "origin/lab", "result", "last copy")
}

func TestAdmissionAfterARestoreInPlaceRefusesTheLostDates(t *testing.T) {
	t.Parallel()
	for serverCount := 1; serverCount <= 2; serverCount++ {
		synctest.Test(t, func(t *testing.T) {
			servers := newRemote(t, serverCount)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "first")
			operator, restoreBackups := servers.CloneFrom(), servers.TakeBackups()
			time.Sleep(time.Minute)
			SaveNewCommit(t, lab, "lost")
			revision := fmt.Sprintf("origin/main@{%s}", time.Now().Add(time.Minute).Format(time.RFC3339))
			time.Sleep(2 * time.Minute)
			restoreBackups()
			expectRepair(t, operator, bkv.RepairOptions{Admit: true}, nil)
			if head, err := operator.Resolve(t.Context(), revision); !errors.Is(err, bkv.ErrInvalid) {
				t.Errorf("%s = %s, %v; expected ErrInvalid", revision, head, err)
			}
		})
	}
}
