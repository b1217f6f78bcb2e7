package lazy

import (
	"context"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/keyindex"
	"github.com/cuvela/bkv/internal/object"
)

var (
	_ graph.RemoteReader   = (*Store)(nil)
	_ graph.AncestryReader = (*Store)(nil)
)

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
	s.visitDownloaders(ctx, func(downloader backend.Downloader) { downloader.PrefetchHistory(ctx, commits, minGeneration) })
}

// QueryAncestry implements graph.AncestryReader.
func (s *Store) QueryAncestry(ctx context.Context, query func(ancestry.Pair) error) (isAnswered bool) {
	s.visitDownloaders(ctx, func(downloader backend.Downloader) {
		if remote, hasIndexes := downloader.(graph.AncestryReader); hasIndexes && !isAnswered {
			isAnswered = remote.QueryAncestry(ctx, query)
		}
	})
	return isAnswered
}

// QueryKeys reports whether a call of query with the key index of a server, of which it may make several, has succeeded.
func (s *Store) QueryKeys(ctx context.Context, query func(context.Context, *keyindex.Index) error) (isAnswered bool) {
	s.visitDownloaders(ctx, func(downloader backend.Downloader) {
		if remote, hasIndexes := downloader.(keyindex.Remote); hasIndexes && !isAnswered {
			isAnswered = remote.QueryKeys(ctx, query)
		}
	})
	return isAnswered
}

// visitDownloaders calls visit for each remote, unless that cannot be opened or ctx forbids downloads.
func (s *Store) visitDownloaders(ctx context.Context, visit func(backend.Downloader)) {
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
		visit(set.getDownloader(ctx, (firstIndex+offset)%len(set.downloaders)))
	}
}
