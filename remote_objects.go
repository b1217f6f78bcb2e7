package bkv

import (
	"context"

	"github.com/cuvela/bkv/internal/object"
)

// RemoteOptions configures the methods that contact servers.
type RemoteOptions struct{}

// newObjectAccess returns the reader and writer that all of the repository's objects go through.
func (r *Repository) newObjectAccess() object.ReadWriter { return r.store }

// isLazy reports whether objects may be absent because they are downloaded on demand.
func (r *Repository) isLazy() bool { return false }

// ensureHistory makes the ancestors of commits readable.
func (r *Repository) ensureHistory(context.Context, ...Hash) error { return nil }

// indexCommits adds durable commits to the commit graph. The graph is derived data, so a failure
// only slows later queries.
func (r *Repository) indexCommits(ctx context.Context, heads ...Hash) { _ = r.graph.Add(ctx, heads...) }

// closeRemotes closes the connections to servers.
func (r *Repository) closeRemotes() error { return nil }
