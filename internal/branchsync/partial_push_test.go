package branchsync_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestSyncThatHasMovedTheBranchOnOneServerIsPartialIfItsMergeFails(t *testing.T) {
	for name, expectedErr := range map[string]error{"conflict": bkv.ErrConflict, "fast-forward only": bkv.ErrInvalid} {
		t.Run(name, func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				// The colleague moves the branch on the second server just before the owner's entry arrives there.
				var colleague *bkv.Repository
				var isArmed, hasRaced atomic.Bool
				raced := make(chan struct{})
				owner := r.WithLinks(NewFastLink()).WithAppendHook(1, func(path string, data []byte) error {
					if isArmed.Load() && IsEntryAppend(path, data) {
						if !hasRaced.Swap(true) {
							ExpectPush(t, colleague, bkv.PushPartial, bkv.ErrPartial)
							close(raced)
						}
						<-raced
					}
					return nil
				}).OpenClone(false)
				PushCommits(t, owner, "base", 2, 1)
				isDown := false
				colleague = r.WithLinks(NewFastLink()).WithRequestErrors(0, func(transport.Request) error {
					if isDown {
						return transport.ErrRejected
					}
					return nil
				}).OpenClone(false)
				isDown = true
				CommitKey(t, colleague, "gain", "2")
				isArmed.Store(true)

				commit := CommitKey(t, owner, "gain", "9")
				options := bkv.SyncOptions{Merge: bkv.MergeOptions{FastForwardOnly: errors.Is(expectedErr, bkv.ErrInvalid)}}
				result, err := owner.Sync(t.Context(), options)
				r.ExpectHeads(0, map[string]bkv.Hash{"main": commit})
				if result.Status != bkv.PushPartial || !errors.Is(err, bkv.ErrPartial) || errors.Is(err, bkv.ErrInvalid) ||
					errors.Is(err, bkv.ErrConflict) != errors.Is(expectedErr, bkv.ErrConflict) {
					t.Errorf("the first sync = %q, %v; expected ErrPartial, with ErrConflict after a conflict", result.Status, err)
				}
				if _, err := owner.Sync(t.Context(), options); !errors.Is(err, expectedErr) {
					t.Errorf("the second sync = %v, expected %v", err, expectedErr)
				}
			})
		})
	}
}
