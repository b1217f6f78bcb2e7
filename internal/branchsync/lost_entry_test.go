package branchsync_test

import (
	"errors"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestConflictedSyncReportsAnEntryThatAReaderHasSeen(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		r.Options.Remote.RetryTimeout = time.Hour
		rival := r.CloneThrough(NewFastLink())
		CommitKey(t, rival, "gain", "1.00")
		ExpectPush(t, rival, bkv.PushSaved, nil)
		reader := r.CloneThrough(NewFastLink())
		CommitKey(t, rival, "gain", "2.00")

		var isSyncing, hasLostEntry atomic.Bool
		restarted := make(chan struct{})
		lab := r.WithLinks(NewFastLink()).WithAppendHook(0, func(path string, data []byte) error {
			if !IsEntryAppend(path, data) || !isSyncing.Load() || len(data) < 200 { // a barrier is shorter
				return nil
			} else if hasLostEntry.Swap(true) {
				<-restarted
				return nil
			}
			defer close(restarted)
			lengthsPath := filepath.Join(r.Roots[0], path)
			EditFile(lengthsPath, func(content []byte) []byte { return append(content, data...) })
			MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"main"}}))            // a pattern finds only the entries that have a note
			EditFile(lengthsPath, func(content []byte) []byte { return content[:len(content)-len(data)] }) // the power loss
			ExpectPush(t, rival, bkv.PushSaved, nil)
			return io.ErrUnexpectedEOF
		}).OpenClone(false)
		commit := CommitKey(t, lab, "gain", "9.99")
		isSyncing.Store(true)
		result, err := lab.Sync(t.Context(), bkv.SyncOptions{})
		if !errors.Is(err, bkv.ErrConflict) {
			t.Fatalf("the sync = %v, expected a conflict", err)
		}

		MustReturn(reader.Fetch(t.Context(), bkv.FetchOptions{}))
		isPublished := slices.Contains(slices.Collect(maps.Values(r.ReadHeads(1))), commit)
		if !isPublished || result.Status != bkv.PushUnknown || !strings.Contains(err.Error(), " may ") {
			t.Errorf("the sync = %q, %v, with isPublished = %t; expected an unknown status of a published commit", result.Status, err, isPublished)
		}
	})
}
