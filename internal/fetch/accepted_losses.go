package fetch

import (
	"context"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/mirror"
)

// readLosses adds the accepted losses of sources to d.losses. It fails only if none of sources has supplied them.
func (d *Downloader) readLosses(ctx context.Context, sources []*source) (err error) {
	hasSucceeded := false
	for _, next := range sources {
		err = d.session.RunMonitored(ctx, next.Member, func(ctx context.Context, m *mirror.Member) error {
			entries, size, err := m.ReadLosses(ctx, next.lossListSize.Load())
			if err == nil {
				err = d.losses.Add(entries...)
			}
			if err == nil {
				next.lossListSize.Store(size)
			}
			return err
		})
		hasSucceeded = hasSucceeded || err == nil
	}
	if hasSucceeded {
		return nil
	}
	return err
}

// newGraph returns an empty graph that reads from d.
func (d *Downloader) newGraph() *graph.Graph { return graph.New(d).WithLosses(d.losses) }
