package fetch

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
)

func (d *Downloader) getReader() objectcache.Reader {
	return objectcache.Reader{Cache: d.cache, Losses: d.losses, Source: d}
}

// Read implements object.Reader.
func (d *Downloader) Read(ctx context.Context, hash object.Hash) (object.Kind, []byte, error) {
	return d.getReader().Read(ctx, hash)
}

// Prefetch implements object.Reader.
func (d *Downloader) Prefetch(ctx context.Context, hashes []object.Hash) error {
	return d.getReader().Prefetch(ctx, hashes)
}

// ListCopyDownloaders implements objectcache.Source.
func (d *Downloader) ListCopyDownloaders() (downloaders []objectcache.CopyDownloader) {
	for _, next := range d.sortSources(nil) {
		downloaders = append(downloaders, func(ctx context.Context, hashes []object.Hash, store objectcache.StoreFunc) ([]object.Hash, error) {
			err := d.session.RunMonitored(ctx, next.Member, func(ctx context.Context, _ *mirror.Member) (err error) {
				hashes, _, err = next.finder.Download(ctx, hashes, nil, store)
				return err
			})
			if err != nil {
				err = fmt.Errorf("%s: %w", next.URL, err)
			}
			return hashes, err
		})
	}
	return downloaders
}

func getLocal(session *mirror.Session) backend.Local {
	return backend.Local{Store: session.Local.Store, Graph: session.Local.Graph, IsLazy: session.Local.IsLazy}
}

func completeClosures(ctx context.Context, session *mirror.Session, heads []object.Hash, downloader *Downloader) error {
	return downloader.getReader().CompleteClosures(ctx, getLocal(session), heads)
}
