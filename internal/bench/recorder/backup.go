package recorder

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/failure"
)

// copyFiles copies the files under root to backup in random order, spread over duration. Like a
// backup program, it skips those that are created or deleted meanwhile.
func (c *client) copyFiles(ctx context.Context, root, backup string, duration time.Duration) error {
	var paths []string
	err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return failure.Ignore(err, fs.ErrNotExist)
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(backup, path), 0o777)
		}
		paths = append(paths, path)
		return nil
	})
	if err != nil {
		return err
	}
	for _, index := range c.random.Perm(len(paths)) {
		content, err := os.ReadFile(filepath.Join(root, paths[index]))
		if err == nil {
			err = os.WriteFile(filepath.Join(backup, paths[index]), content, 0o666)
		}
		if err := errors.Join(failure.Ignore(err, fs.ErrNotExist), bench.Sleep(ctx, duration/time.Duration(len(paths)))); err != nil {
			return err
		}
	}
	return nil
}

// replaceDirectory moves backup to root. An absent backup gives an empty directory.
func replaceDirectory(ctx context.Context, root, backup string) error {
	discarded := root + ".discarded"
	if err := errors.Join(os.MkdirAll(backup, 0o777), os.Rename(root, discarded), os.Rename(backup, root)); err != nil {
		return err
	}
	// An SFTP process can still be applying a request of a connection that has been reset.
	return bench.WaitUntil(ctx, setupTimeout, func() error { return os.RemoveAll(discarded) })
}
