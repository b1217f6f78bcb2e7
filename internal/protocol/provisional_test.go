package protocol_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// startWithProvisionalHead returns a pair whose last entries have no sign of an fsync, and a clone that has fetched them. The clone
// cannot write while isReadOnly is set, and appendCount counts its appends to records.
func startWithProvisionalHead(t *testing.T) (reader *bkv.Repository, isReadOnly *atomic.Bool, appendCount *atomic.Int64) {
	servers, isReadOnly, appendCount := StartLocal(t, 2), &atomic.Bool{}, &atomic.Int64{}
	author := servers.WithAppendHook(1, func(path string, data []byte) error {
		if !strings.Contains(path, "/feeds/") {
			return nil
		}
		return transport.ErrRejected // the push ends between its last entry and that entry's note
	}).OpenClone(false)
	CommitRandomValues(t, author, "provisional", 4, UnsavedValueSize)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	reader = servers.WithAppendHook(1, func(path string, _ []byte) error {
		if isReadOnly.Load() {
			return transport.ErrRejected
		} else if strings.Contains(path, "/heads/") {
			appendCount.Add(1)
		}
		return nil
	}).OpenClone(false)
	MustReturn(reader.Pull(t.Context(), bkv.PullOptions{Branch: "main"}))
	return reader, isReadOnly, appendCount
}

func TestRepeatedStatusSyncsAProvisionalEntryOnce(t *testing.T) {
	reader, _, appendCount := startWithProvisionalHead(t)
	for range 3 {
		MustReturn(reader.GetRemoteStatus(t.Context(), ""))
	}
	if count := appendCount.Load(); count != 2 {
		t.Errorf("appendCount is %d, expected one barrier and one receipt", count)
	}
}

func TestGCFreesNoValueOfAProvisionalEntryThatItCannotSync(t *testing.T) {
	reader, isReadOnly, _ := startWithProvisionalHead(t)
	isReadOnly.Store(true)
	if result, err := reader.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}); !errors.Is(err, bkv.ErrUnreachable) || errors.Is(err, bkv.ErrRefused) || result.EvictedCount > 0 {
		t.Errorf("gc has evicted %d objects and returned %v, expected none and ErrUnreachable", result.EvictedCount, err)
	}
	isReadOnly.Store(false)
	if result := MustReturn(reader.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1})); result.EvictedCount == 0 {
		t.Error("gc has evicted nothing, although it can sync the entry")
	}
}
