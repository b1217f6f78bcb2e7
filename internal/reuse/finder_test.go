package reuse_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/reuse"
)

type countingStore struct {
	reuse.Store
	readCount atomic.Int64
}

func (s *countingStore) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	s.readCount.Add(1)
	return s.Store.Read(ctx, hash)
}

// An import of many commits stores values before the parents of their commits.
func TestLongUploadStopsTreatingEarlyStoredValuesAsOld(t *testing.T) {
	t.Parallel()
	const commitCount, size, maxReadCount = 100, 20_000, 80
	lab := startRemote(t, 1).CloneFrom()
	for revision := range commitCount {
		MustReturn(GetStore(lab).Write(object.KindBlob, []byte(GetRevision(size, revision))))
	}
	store := &countingStore{Store: GetStore(lab).Local}
	finder := reuse.NewFinder(store, GetStore(lab))
	for revision := range commitCount {
		store.readCount.Store(0)
		commit := CommitKey(t, lab, "log", GetRevision(size, revision))
		_, _, err := finder.FindPath(t.Context(), commit, func(object.Hash) bool { return false })
		MustSucceed(err)
	}
	if count := store.readCount.Load(); count > maxReadCount {
		t.Errorf("the search for the last value has read %d objects, expected at most %d", count, maxReadCount)
	}
}
