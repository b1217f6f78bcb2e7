package lazy

import (
	"context"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
)

var _ graph.RemoteReader = (*Store)(nil)

// NeedsDownload implements graph.RemoteReader.
func (s *Store) NeedsDownload(hash object.Hash) bool {
	if !s.isProbablyLazy() {
		return false
	}
	found, err := s.Has(hash)
	return !found && err == nil
}

// PrefetchHistory implements graph.RemoteReader.
func (s *Store) PrefetchHistory(ctx context.Context, commits []object.Hash, minGeneration int64) {
	if ctx.Value(offlineKey{}) != nil {
		return
	}
	set, err := s.acquireDownloaders()
	if err != nil {
		return
	}
	defer s.releaseDownloaders(set)
	firstIndex := int(set.firstIndex.Load())
	for offset := range set.downloaders {
		set.getDownloader(ctx, (firstIndex+offset)%len(set.downloaders)).PrefetchHistory(ctx, commits, minGeneration)
	}
}
