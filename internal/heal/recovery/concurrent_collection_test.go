package recovery_test

import (
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// A collection reads the unsynced entry of a killed push. Before it reads the upload, a power loss removes that entry, and another
// collection deletes the upload.
func TestCollectionRestartsAfterAnotherDeletesAProvisionalUpload(t *testing.T) {
	ctx, server, options := t.Context(), StartLocal(t, 1), bkv.RemoteGCOptions{IncludeRetained: true}
	operator := server.CloneFrom()
	SaveNewCommit(t, operator, "saved")
	recordPath := server.GetRecordPath(0, "heads/main")

	var savedRecord []byte
	var collection sync.Once
	var freedBytes int64
	collector := server.WithReadHook(0, func(path string) error {
		if savedRecord != nil && strings.HasSuffix(path, ".data") {
			collection.Do(func() {
				EditFile(recordPath, func([]byte) []byte { return savedRecord })
				freedBytes = MustReturn(operator.CollectRemoteGarbage(ctx, options))
			})
		}
		return nil
	}).OpenClone(false)

	var entryAppend sync.Once
	writer := server.WithAppendHook(0, func(path string, data []byte) error {
		if !IsEntryAppend(path, data) {
			return nil
		}
		entryAppend.Do(func() {
			savedRecord = MustReturn(os.ReadFile(recordPath))
			EditFile(recordPath, func(record []byte) []byte { return append(record, data...) })
		})
		return transport.ErrRejected
	}).OpenClone(false)
	CommitRandomValues(t, writer, "unsaved", 4, UnsavedValueSize)
	if result, _ := writer.Push(ctx, bkv.PushOptions{}); result.Status == bkv.PushSaved {
		t.Fatal("the rejected push is saved")
	}

	_, err := collector.CollectRemoteGarbage(ctx, options)
	if freedBytes < UnsavedValueSize {
		t.Fatalf("freedBytes = %d, expected at least %d", freedBytes, UnsavedValueSize)
	}
	if err != nil {
		t.Errorf("the collection has returned %v, expected nil", err)
	}
	MustReturn(collector.CollectRemoteGarbage(ctx, options))
	server.ExpectIntact(operator)
}
