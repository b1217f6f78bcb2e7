package filetree

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/pipeline"
)

// DeleteObsolete deletes the regular files that selectObsolete returns, and the directories that this
// leaves empty, and returns the number of files. selectObsolete receives, concurrently and in batches,
// the relative paths that start with one of prefixes and contain no reserved name.
func (d *Destination) DeleteObsolete(ctx context.Context, prefixes []string,
	selectObsolete func(ctx context.Context, paths []string) ([]string, error)) (int64, error) {
	mayContainFiles := func(directory string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool {
			return strings.HasPrefix(directory, prefix) || strings.HasPrefix(prefix, directory)
		})
	}
	candidates := pipeline.Filter(d.listFiles(mayContainFiles), func(filePath string) bool {
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(filePath, prefix) }
		return slices.ContainsFunc(prefixes, hasPrefix) && !isReservedName(path.Base(filePath))
	})
	batches := pipeline.Group(candidates, filesPerLookup, pipeline.CountOne)
	return d.deleteFiles(ctx, pipeline.Flatten(pipeline.Map(ctx, batches, selectObsolete)), d.removeWithEmptyAncestors)
}

func (d *Destination) removeWithEmptyAncestors(filePath string) error {
	if err := d.root.Remove(filePath); err != nil {
		return err
	}
	// Remove fails at the first directory that is not empty.
	directory := path.Dir(filePath)
	for directory != "." && d.root.Remove(directory) == nil {
		directory = path.Dir(directory)
	}
	return nil
}

// deleteFiles durably deletes paths with remove, and returns the number of those that existed.
func (d *Destination) deleteFiles(ctx context.Context, paths iter.Seq2[string, error],
	remove func(path string) error) (deletedCount int64, err error) {
	const filesPerSync = 1 << 16
	for batch, err := range pipeline.Group(paths, filesPerSync, pipeline.CountOne) {
		if err != nil {
			return deletedCount, err
		}
		for _, filePath := range batch {
			if err := remove(filePath); err == nil {
				deletedCount++
			} else if !errors.Is(err, fs.ErrNotExist) {
				return deletedCount, err
			}
		}
		if err := d.syncAncestors(ctx, batch); err != nil {
			return deletedCount, err
		}
	}
	return deletedCount, nil
}

// listFiles yields the relative paths of the regular files and temporary directories of d. It enters the
// directories for whose paths, which end in "/", shouldEnter returns true, unless they are reserved or
// access is denied.
func (d *Destination) listFiles(shouldEnter func(directory string) bool) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := filepath.WalkDir(d.directory, func(fullPath string, entry fs.DirEntry, err error) error {
			entryPath := strings.TrimPrefix(filepath.ToSlash(fullPath[len(d.directory):]), "/")
			switch {
			case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
				return nil
			case err != nil || entryPath == "":
				return err
			case entry.IsDir() && strings.HasPrefix(entry.Name(), temporaryPrefix) && !yield(entryPath, nil):
				return fs.SkipAll
			case entry.IsDir() && (isReservedName(entry.Name()) || !shouldEnter(entryPath+"/")):
				return fs.SkipDir
			case entry.Type().IsRegular() && !yield(entryPath, nil):
				return fs.SkipAll
			}
			return nil
		})
		if err != nil {
			yield("", err)
		}
	}
}
