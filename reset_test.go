package bkv_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestResetRefusesACommitThatAPushHasSent(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	rival := servers.CloneFrom()
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab, "partial")
	servers.Servers[0].IsDown.Store(false)
	if _, err := lab.ResetTo(ctx, "HEAD~1", bkv.ResetOptions{}); !errors.Is(err, bkv.ErrInvalid) {
		t.Errorf("the reset after a partial push returned %v, expected ErrInvalid", err)
	}

	// A push that reaches no server sends nothing.
	CommitKey(t, rival, "offline", "1")
	GetOptions(rival).Remote.RetryTimeout = 10 * time.Millisecond
	for _, server := range servers.Servers {
		server.IsDown.Store(true)
	}
	if _, err := rival.Push(ctx, bkv.PushOptions{}); !errors.Is(err, bkv.ErrUnreachable) {
		t.Fatalf("the push returned %v, expected ErrUnreachable", err)
	}
	MustReturn(rival.ResetTo(ctx, "HEAD~1", bkv.ResetOptions{}))
}

// The second version of the table is first stored as a delta of the version with the secret.
func TestNoObjectOfADroppedCommitReachesAServer(t *testing.T) {
	for _, keepsChanges := range []bool{false, true} {
		t.Run(fmt.Sprint("keepsChanges=", keepsChanges), func(t *testing.T) {
			ctx, servers := t.Context(), StartLocal(t, 2)
			lab := servers.CloneFrom()
			SaveNewCommit(t, lab, "base")
			table := rand.Text()
			for range 2000 {
				table += "\n" + rand.Text()
			}
			dropped := []bkv.Hash{CommitKey(t, lab, "table", table+"password")}
			dropped = append(dropped, MustReturn(MustReturn(lab.OpenSnapshot(ctx, "HEAD")).Stat(ctx, "table")).Hash, CommitKey(t, lab, "table", table))
			MustReturn(lab.ResetTo(ctx, "HEAD~2", bkv.ResetOptions{KeepChanges: keepsChanges}))
			CommitKey(t, lab, "table", table)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			for _, stored := range slices.Concat(servers.ListRecords(0), servers.ListRecords(1)) {
				if slices.Contains(dropped, stored.Hash) {
					t.Errorf("a server has the dropped object %s", stored.Hash)
				}
			}
			if ReadAllValues(t, servers.CloneFrom(), "HEAD")["table"] != table {
				t.Error("a new clone has another table")
			}
		})
	}
}

func TestPullOfMainIntoALabsCloneDownloadsNoValue(t *testing.T) {
	const valueSize = 1 << 20
	ctx, servers := t.Context(), StartLocal(t, 2)
	analyst, content := servers.CloneFrom(), make([]byte, valueSize)
	rand.Read(content)
	CommitKey(t, analyst, "lab/2/run", string(content))
	ExpectPush(t, analyst, bkv.PushSaved, nil)
	for branch, isLazy := range map[string]bool{"lab/1": true, "m*": false} {
		lab, cloned, err := bkv.Clone(ctx, servers.Roots, t.TempDir(), bkv.CloneOptions{Branches: []string{branch}})
		MustSucceed(err)
		defer lab.Close()
		CommitKey(t, lab, "lab/1/run", "1")
		byteCount := cloned.DataBytes + MustReturn(lab.Pull(ctx, bkv.PullOptions{Branch: "main"})).DataBytes
		if isLazy {
			byteCount += MustReturn(lab.Sync(ctx, bkv.SyncOptions{})).DataBytes
		}
		if isLazy != (byteCount < valueSize/10) || string(MustReturn(lab.Get(ctx, "HEAD", "lab/2/run"))) != string(content) {
			t.Errorf("the clone of %s has downloaded %d bytes, or lacks the value", branch, byteCount)
		}
	}
}

func TestResetRefusesACommitOfARemovedRemote(t *testing.T) {
	ctx, servers := t.Context(), StartLocal(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	SaveNewCommit(t, lab, "saved")
	for range 2 { // the second removal must keep the heads of the first
		MustSucceed(lab.RemoveRemote(ctx, bkv.DefaultRemote))
		MustSucceed(lab.AddRemote(ctx, bkv.DefaultRemote, servers.URLs...))
		if _, err := lab.ResetTo(ctx, "HEAD~1", bkv.ResetOptions{}); !errors.Is(err, bkv.ErrInvalid) {
			t.Fatalf("the reset of a saved commit returned %v, expected ErrInvalid", err)
		}
	}
	CommitKey(t, lab, "local", "1")
	MustReturn(lab.ResetTo(ctx, "HEAD~1", bkv.ResetOptions{}))
}
