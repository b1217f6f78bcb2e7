package fetch_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// The earlier bases of a delta are abbreviated hashes. They are optional, so none counts as missing after the failure.
func TestDownloadReturnsTheErrorOfARequestIfNoRequiredObjectIsMissing(t *testing.T) {
	servers := StartLocal(t, 1)
	source := servers.CloneFrom()
	SaveNewCommit(t, source, "key")
	var isFailing atomic.Bool
	clone := servers.WithReadHook(0, func(string) error {
		if isFailing.Load() {
			return transport.ErrRejected
		}
		return nil
	}).CloneLazily()
	session := MustReturn(OpenSession(clone, ""))
	defer session.Close()
	isFailing.Store(true)
	base := object.ComputeHash(object.KindBlob, []byte("base")).Abbreviate()
	err := fetch.NewDownloader(session, session.Local.Store).Prefetch(t.Context(), []object.Hash{base})
	if !errors.Is(err, transport.ErrRejected) {
		t.Errorf("Prefetch = %v, expected %v", err, transport.ErrRejected)
	}
}
