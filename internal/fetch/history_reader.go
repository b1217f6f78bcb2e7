package fetch

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote/download"
)

var _ graph.RemoteReader = (*Downloader)(nil)

// NeedsDownload implements graph.RemoteReader.
func (d *Downloader) NeedsDownload(hash object.Hash) bool {
	found, err := d.cache.Has(hash)
	return !found && err == nil
}

// PrefetchHistory implements graph.RemoteReader.
func (d *Downloader) PrefetchHistory(ctx context.Context, commits []object.Hash, minGeneration int64) {
	indexed := d.session.Local.Graph
	if indexed == nil {
		indexed = graph.New(d.cache)
	}
	for _, next := range d.sortSources(nil) {
		commits = slices.DeleteFunc(slices.Clone(commits), func(commit object.Hash) bool { return !d.NeedsDownload(commit) })
		if len(commits) == 0 {
			return
		}
		_ = d.session.RunMonitored(ctx, next.Member, func(ctx context.Context, m *mirror.Member) error {
			return download.FetchAncestors(ctx, m.Server, indexed, commits, minGeneration, d.cache.WriteRecord)
		})
	}
}
