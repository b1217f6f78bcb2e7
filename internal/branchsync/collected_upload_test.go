package branchsync_test

import (
	"context"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tracking"
	"github.com/cuvela/bkv/internal/transport"
)

// rejectAppendsUntil returns server with a transport that rejects each append to a record until isCollected is set. The barrier of a lazy
// fetch would otherwise make a provisional head durable.
func rejectAppendsUntil(server *Remote, isCollected *atomic.Bool) *Remote {
	return server.WithAppendHook(0, func(path string, _ []byte) error {
		if !isCollected.Load() && strings.Contains(path, "/heads/") {
			return transport.ErrRejected
		}
		return nil
	})
}

// startWithProvisionalHead returns a lazy clone with an unsaved commit, and a server that shows the entry of a killed push. Once that
// clone has fetched the entry, or with interruptsFetch has read it, its next read follows a power loss that removes the entry, and a
// collection that deletes its upload.
func startWithProvisionalHead(t *testing.T, interruptsFetch bool) (server *Remote, lab *bkv.Repository, isCollected *atomic.Bool) {
	server, isCollected = StartLocal(t, 1), &atomic.Bool{}
	operator := server.CloneFrom()
	SaveNewCommit(t, operator, "saved")
	recordPath := server.GetRecordPath(0, "heads/main")

	var provisionalHead bkv.Hash
	var collection sync.Once
	var savedRecord []byte
	lab = rejectAppendsUntil(server, isCollected).WithReadHook(0, func(path string) error {
		if provisionalHead.IsZero() {
			return nil
		} else if head, _, _ := GetStore(lab).Local.GetRef(tracking.GetPrefix("origin") + "main"); head == provisionalHead || interruptsFetch && strings.HasSuffix(path, ".data") {
			collection.Do(func() {
				EditFile(recordPath, func([]byte) []byte { return savedRecord })
				freedBytes := MustReturn(operator.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{IncludeRetained: true}))
				isCollected.Store(freedBytes >= UnsavedValueSize)
			})
		}
		return nil
	}).OpenClone(true)
	CommitKey(t, lab, "result", "1")

	pushContext, kill := context.WithCancel(t.Context())
	defer kill()
	writer := server.WithAppendHook(0, func(path string, data []byte) error {
		if pushContext.Err() == nil && IsEntryAppend(path, data) {
			savedRecord = MustReturn(os.ReadFile(recordPath))
			EditFile(recordPath, func(record []byte) []byte { return append(record, data...) })
			kill()
		}
		if pushContext.Err() != nil {
			return transport.ErrRejected
		}
		return nil
	}).OpenClone(false)
	commit := CommitRandomValues(t, writer, "unsaved", 4, UnsavedValueSize)
	if result, _ := writer.Push(pushContext, bkv.PushOptions{}); result.Status == bkv.PushSaved {
		t.Fatal("the killed push is saved")
	}
	provisionalHead = commit
	return server, lab, isCollected
}

// The merge misses an object, and the next fetch finds that the head was never durable.
func TestLazyCloneSavesItsCommitAfterTheUploadOfItsFetchedHeadIsCollected(t *testing.T) {
	expectSyncAfterCollection(t, false)
}

func TestFetchRestartsAfterTheUploadOfAProvisionalHeadIsCollected(t *testing.T) {
	expectSyncAfterCollection(t, true)
}

func expectSyncAfterCollection(t *testing.T, interruptsFetch bool) {
	server, lab, isCollected := startWithProvisionalHead(t, interruptsFetch)
	result, err := lab.Sync(t.Context(), bkv.SyncOptions{})
	if err != nil || result.Status != bkv.PushSaved || !isCollected.Load() {
		t.Fatalf("the sync = %q, %v, with isCollected = %t; expected a saved commit after a collection", result.Status, err, isCollected.Load())
	}
	CommitKey(t, lab, "later", "2")
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	reader := server.CloneFrom()
	ExpectValue(t, reader, "main", "result", "1")
	ExpectValue(t, reader, "main", "later", "2")
	server.ExpectIntact(reader)
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	ExpectValue(t, server.CloneFrom(), "main", "result", "1")
}

// The fetch cannot write its barrier. The clone's branch moves to the provisional head, and only then is that upload collected.
func TestLazyCloneSavesACommitOnACollectedHeadThatItCouldNotSync(t *testing.T) {
	for _, command := range []string{"pull", "merge", "merge after the power loss"} {
		t.Run(command, func(t *testing.T) { expectSyncOnCollectedHead(t, command) })
	}
}

func expectSyncOnCollectedHead(t *testing.T, command string) {
	server := StartLocal(t, 1)
	operator := server.CloneFrom()
	SaveNewCommit(t, operator, "saved")
	var isCollected atomic.Bool
	lab, recordPath := rejectAppendsUntil(server, &isCollected).OpenClone(true), server.GetRecordPath(0, "heads/main")
	var savedRecord []byte
	var appendsEntry atomic.Bool
	writer := server.WithAppendHook(0, func(path string, data []byte) error {
		if !IsEntryAppend(path, data) {
			return nil
		} else if !appendsEntry.Load() {
			return transport.ErrRejected
		}
		savedRecord = MustReturn(os.ReadFile(recordPath))
		EditFile(recordPath, func(record []byte) []byte { return append(record, data...) })
		return transport.ErrRejected
	}).OpenClone(false)
	for _, prefix := range []string{"linked", "unsaved"} { // The second upload links to the first, which no move names.
		appendsEntry.Store(prefix == "unsaved")
		CommitRandomValues(t, writer, prefix, 4, UnsavedValueSize)
		ExpectPush(t, writer, bkv.PushUnknown, transport.ErrRejected)
	}
	losePower := func() { EditFile(recordPath, func([]byte) []byte { return savedRecord }) }
	if command == "pull" {
		MustReturn(lab.Pull(t.Context(), bkv.PullOptions{Branch: "main"}))
	} else {
		MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
		if command != "merge" {
			losePower()
		}
		MustReturn(lab.Merge(t.Context(), []string{"origin/main"}, bkv.MergeOptions{}))
	}
	CommitKey(t, lab, "result", "1")
	losePower()
	MustReturn(operator.CollectRemoteGarbage(t.Context(), bkv.RemoteGCOptions{IncludeRetained: true}))
	isCollected.Store(true)
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
	server.ExpectIntact(server.CloneFrom())
	ExpectValue(t, server.CloneFrom(), "main", "result", "1")
}
