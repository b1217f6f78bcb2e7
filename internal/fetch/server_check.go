package fetch

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// ListUndecodable returns those of targets that a client without any object cannot decode from the records that finder
// locates on server.
func ListUndecodable(
	ctx context.Context, server *remote.Server, finder *download.Finder, targets []object.Hash,
) (undecodable []object.Hash, err error) {
	member := &mirror.Member{Server: server}
	downloader := Downloader{
		session: &mirror.Session{Members: []*mirror.Member{member}}, sources: []*source{{Member: member, finder: finder}}, isQuiet: true,
	}
	for batch := range slices.Chunk(targets, checkBatchCount) {
		overlay := NewOverlay(nil)
		downloader.cache = overlay
		prefetchErr := downloader.Prefetch(ctx, batch)
		absent, err := ListAbsent(overlay, batch)
		overlay.Close()
		if prefetchErr != nil && !remote.IsUnavailable(prefetchErr) {
			return nil, prefetchErr
		} else if err != nil {
			return nil, err
		}
		undecodable = append(undecodable, absent...)
	}
	return undecodable, nil
}
