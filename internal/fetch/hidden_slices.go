package fetch

import (
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// maxHiddenCheckCount bounds the objects that fetchHiddenSlices checks. The corrupt header is a finding in any case, which
// only a repair ends.
const maxHiddenCheckCount = 4096

// recordingStore lists the first objects that are added to a remote.Store.
type recordingStore struct {
	remote.Store
	mutex  sync.Mutex
	hashes []object.Hash
}

func (r *recordingStore) WriteRecord(hash object.Hash, record []byte) error {
	found, err := r.Has(hash)
	r.mutex.Lock()
	if !found && err == nil && len(r.hashes) < maxHiddenCheckCount {
		r.hashes = append(r.hashes, hash)
	}
	r.mutex.Unlock()
	return r.Store.WriteRecord(hash, record)
}

// fetchHiddenSlices fetches from peer, which is faster in bulk, the slices that a corrupt header of m hides. It lists the
// objects that m cannot supply by hash either, so that the next push writes them again. After a failure, the caller
// downloads by hash.
func fetchHiddenSlices(ctx context.Context, session *mirror.Session, m, peer *mirror.Member, refs serverRefs) {
	local, store := session.Local, &recordingStore{Store: session.Local.Store}
	local.Store = store
	_ = session.RunMonitored(ctx, peer, func(ctx context.Context, _ *mirror.Member) error {
		return download.FetchSlices(ctx, peer.Server, local, GetLinks(listNewRefs(session, refs[peer])))
	})
	if unreadable, err := ListUndecodable(ctx, m.Server, download.NewFinder(m.Server), store.hashes); err == nil && len(unreadable) > 0 {
		session.AddCorruptObjects(m, unreadable)
	}
}
