package lazy_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// An earlier command has left the upload on the first server only, where no move names it.
func TestLazyCloneCanPushAfterPullingAnUploadOfAnEarlierCommand(t *testing.T) {
	for _, course := range []string{"refused push", "offer"} {
		t.Run(course, func(t *testing.T) {
			ctx, pair := t.Context(), StartLocal(t, 2)
			other := pair.OpenClone(false)
			SaveNewCommit(t, other, "saved")
			var isArmed atomic.Bool
			writer := pair.WithAppendHook(1, func(path string, _ []byte) error {
				if strings.HasSuffix(path, ".data") && isArmed.Load() {
					return transport.ErrNoSpace
				}
				return nil
			}).OpenClone(false)
			lazy := pair.OpenClone(true)
			head := backend.Head{Name: "heads/main", Commit: CommitRandomValues(t, writer, "unsaved", 4, UnsavedValueSize)}
			isArmed.Store(true)
			SaveNewCommit(t, other, "rival")
			if course == "offer" {
				session := MustReturn(OpenBackend(writer, "origin"))
				defer session.Close()
				branchSync := session.BeginSync(head.Name, nil)
				defer branchSync.Close()
				if _, err := branchSync.Push(ctx, backend.PushRequest{Heads: []backend.Head{head}, MayOffer: true}); !errors.Is(err, bkv.ErrRefused) {
					t.Fatalf("the offer returned %v, expected ErrRefused", err)
				}
			} else {
				ExpectPush(t, writer, bkv.PushRefused, bkv.ErrRefused)
			}
			isArmed.Store(false)

			pair.Servers[1].IsDown.Store(true)
			if _, err := writer.Sync(ctx, bkv.SyncOptions{}); !errors.Is(err, bkv.ErrPartial) {
				t.Fatalf("sync = %v, expected ErrPartial", err)
			}
			MustReturn(lazy.Pull(ctx, bkv.PullOptions{}))
			CommitKeys(t, lazy, "result", 0, 1)
			pair.Servers[1].IsDown.Store(false)
			pair.ReplaceDisk(0, "")
			ExpectRepair(t, pair.OpenClone(true), bkv.RepairOptions{}, nil)
			if _, err := lazy.Sync(ctx, bkv.SyncOptions{}); err != nil {
				t.Fatalf("the lazy clone's sync = %v", err)
			}
		})
	}
}
