package graph

import (
	"context"
	"errors"
	"io/fs"
)

// Discard durably empties the index, before commits are removed from the store. Other processes then call Reload.
func (g *Graph) Discard(ctx context.Context) error {
	unlock, err := g.files.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	defer g.Reload()
	if err := g.files.fsys.Remove(g.files.getPath(logName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return g.files.fsys.SyncDirectory(g.files.directory)
}

// Reload replaces the index by that of the files, even if that is shorter.
func (g *Graph) Reload() {
	if g.current.Load() != nil {
		loaded, _ := g.files.readSnapshot(g.losses.ListGapDigests(), g.openSegment)
		g.current.Store(loaded)
	}
}
