package graph

import (
	"context"
	"errors"
	"io/fs"
)

// Discard durably empties the index, before commits are removed from the store. Other processes then call Unload.
func (g *Graph) Discard(ctx context.Context) error {
	unlock, err := g.files.acquireLock(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	defer g.Unload()
	if err := g.files.fsys.Remove(g.files.getPath(logName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return g.files.fsys.SyncDirectory(g.files.directory)
}

// Unload makes the next query read the files again.
func (g *Graph) Unload() { g.current.Store(nil) }
