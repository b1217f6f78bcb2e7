package mergequeue_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestConflictedSyncReportsAnOfferThatMayStillArrive(t *testing.T) {
	for hasArrived, expectedStatus := range map[bool]bkv.PushStatus{false: bkv.PushUnknown, true: bkv.PushRefused} {
		t.Run(fmt.Sprint("arrived ", hasArrived), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				winner := r.CloneThrough(NewFastLink())
				SaveNewCommit(t, winner, "base")
				CommitKey(t, winner, "gain", "conflicting")
				var hasRaced, hasLostReply atomic.Bool
				raced := make(chan struct{})
				machine := r.WithLinks(NewFastLink())
				for index := range r.URLs {
					machine = machine.WithAppendHook(index, func(path string, data []byte) error {
						if strings.HasSuffix(path, ".data") {
							if !hasRaced.Swap(true) {
								ExpectPush(t, winner, bkv.PushSaved, nil)
								close(raced)
							}
							<-raced
						}
						entry := getBranchEntry(transport.Request{Path: path, Data: data})
						if index == 0 || entry == nil || !entry.Mergeable || hasLostReply.Swap(true) {
							return nil
						}
						if hasArrived {
							r.EditFiles(1, remote.LengthsPath, func(record []byte) []byte { return append(record, data...) })
						}
						return io.ErrUnexpectedEOF
					})
				}
				author := machine.OpenClone(false)
				CommitKey(t, author, "gain", "offered")
				result, err := author.Sync(t.Context(), bkv.SyncOptions{})
				if !errors.Is(err, bkv.ErrConflict) || result.Status != expectedStatus || !hasLostReply.Load() {
					t.Errorf("sync = %q, %v; expected a conflict with the status %q after a lost reply", result.Status, err, expectedStatus)
				}
			})
		})
	}
}
