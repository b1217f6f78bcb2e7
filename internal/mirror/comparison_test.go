package mirror_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRestoredServerIsNoticedAndMarked(t *testing.T) {
	remote := StartOnHTTP(t, 2)
	lab := remote.CloneFrom()
	CommitRandomValues(t, lab, "old", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	path := filepath.Join(remote.Roots[0], "lengths")
	backup := MustReturn(os.ReadFile(path))
	saved := CommitRandomValues(t, lab, "new", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	MustSucceed(os.WriteFile(path, backup, 0o644))

	// A new client learns of the loss from the other server's record.
	if head := MustReturn(remote.CloneFrom().Resolve(t.Context(), "main")); head != saved {
		t.Errorf("head = %s, expected %s", head, saved)
	}
	if _, err := bkv.ListRemote(t.Context(), remote.URLs[:1], remote.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("listing the restored server alone gave %v, expected ErrCorrupt", err)
	}
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
}

func TestRestoredServerIsNoticedWhileTheOtherIsDown(t *testing.T) {
	for restoredIndex := range 2 {
		t.Run(fmt.Sprint("server ", restoredIndex), func(t *testing.T) {
			servers := StartLocal(t, 2)
			servers.Options.Remote.RetryTimeout = time.Second // the wait for the server that is down
			ctx, author := t.Context(), servers.OpenClone(false)
			SaveNewCommit(t, author, "old")
			restoreBackups := servers.TakeBackups()
			saved := SaveNewCommit(t, author, "new")
			readers := []*bkv.Repository{servers.OpenClone(false), servers.OpenClone(true)}
			servers.Servers[1-restoredIndex].IsDown.Store(true)
			for _, reader := range readers {
				restoreBackups(restoredIndex)
				if _, err := reader.ListRemote(ctx, ""); !errors.Is(err, bkv.ErrCorrupt) {
					t.Errorf("listing gave %v, expected ErrCorrupt", err)
				}
				if _, err := reader.Fetch(ctx, bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
					t.Errorf("fetch gave %v, expected ErrCorrupt", err)
				}
				ExpectRevision(t, reader, "origin/main", saved)
			}
		})
	}
}

func TestPartialReadReturnsItsResultAndTheCause(t *testing.T) {
	servers := StartLocal(t, 2)
	saved := SaveNewCommit(t, servers.OpenClone(false), "saved")
	servers.Options.Remote.AllowPartial = false
	servers.Servers[0].IsDown.Store(true)
	clone, _, err := bkv.Clone(t.Context(), servers.Roots, "/partial", bkv.CloneOptions{Options: servers.Options})
	partial, isPartial := errors.AsType[*bkv.PartialError](err)
	if !isPartial || !errors.Is(err, bkv.ErrPartial) || errors.Is(err, bkv.ErrUnreachable) {
		t.Fatalf("clone gave %v, expected only ErrPartial", err)
	}
	defer clone.Close()
	if partial.CompletedURL != servers.Roots[1] || !errors.Is(partial.Causes[servers.Roots[0]], bkv.ErrUnreachable) {
		t.Errorf("completed on %s with causes %v, expected the first server unreachable",
			partial.CompletedURL, partial.Causes)
	}
	ExpectRevision(t, clone, "main", saved)
}

func TestServerThatHasLostDataIsStillCompared(t *testing.T) {
	servers := StartLocal(t, 2)
	servers.Options.Remote.AllowPartial = false
	ctx, author := t.Context(), servers.OpenClone(false)
	SaveNewCommit(t, author, "first")
	restoreOldBackups := servers.TakeBackups()
	SaveNewCommit(t, author, "second")
	restoreNewBackups := servers.TakeBackups()
	saved := SaveNewCommit(t, author, "third")

	restoreNewBackups(1)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial) // which sets the stale flag
	ExpectRevision(t, servers.OpenClone(false), "main", saved)

	restoreFlagged := servers.TakeBackups()
	servers.ReplaceDisk(1, "")
	if _, err := bkv.ListRemote(ctx, servers.Roots, servers.Options.Remote); !errors.Is(err, bkv.ErrPartial) {
		t.Errorf("listing with an empty server gave %v, expected ErrPartial", err)
	}

	// Only the stale server's record shows that the other server has lost data too.
	restoreFlagged(1)
	restoreOldBackups(0)
	if _, err := bkv.ListRemote(ctx, servers.Roots, servers.Options.Remote); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("listing with two restored servers gave %v, expected ErrCorrupt", err)
	}
}
