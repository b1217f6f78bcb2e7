// Package filetree converts between a directory of files and keys with values. A key is a file's
// relative path with "/" as the separator.
package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// RepositoryDirectory is the name of the directory that holds a repository's own files. It is
// never imported from, nor exported to.
const RepositoryDirectory = ".bkv"

// filesPerTask is the number of files that one goroutine reads.
const filesPerTask = 16

// ReadOptions configures Read.
type ReadOptions struct {
	// Prefix is added to each key.
	Prefix string
	// ReportSkipped receives the relative path of each symbolic link, device, pipe and socket.
	ReportSkipped func(path string)
	// AddProgress receives the size of each file that was read, concurrently.
	AddProgress func(byteCount int64)
}

// Read stores the regular files under directory with writer, on all cores, and yields their entries
// in no particular order.
func Read(ctx context.Context, directory string, writer object.Writer, options ReadOptions) iter.Seq2[tree.Entry, error] {
	tasks := pipeline.Group(ListFiles(directory, options.ReportSkipped), filesPerTask, func(string) int64 { return 1 })
	return pipeline.Flatten(pipeline.Map(ctx, tasks, func(ctx context.Context, paths []string) ([]tree.Entry, error) {
		entries := make([]tree.Entry, len(paths))
		for index, path := range paths {
			key, fullPath := []byte(options.Prefix+path), filepath.Join(directory, path)
			if err := tree.ValidateKey(key); err != nil {
				return nil, fmt.Errorf("%w; rename the file %q", err, fullPath)
			}
			ref, err := storeFile(ctx, fullPath, writer)
			if err != nil {
				return nil, err
			}
			entries[index] = tree.Entry{Key: key, Value: ref}
			options.AddProgress(ref.Size)
		}
		return entries, nil
	}))
}

func storeFile(ctx context.Context, path string, writer object.Writer) (value.Ref, error) {
	file, err := os.Open(path)
	if err != nil {
		return value.Ref{}, failure.Errorf(failure.ErrInvalid, "%w", err)
	}
	defer file.Close()
	return value.Write(writer, pipeline.NewContextReader(ctx, file))
}

// ListFiles yields the relative paths of the regular files under directory, and passes those of
// other files to reportSkipped. It follows no symbolic link below directory.
func ListFiles(directory string, reportSkipped func(path string)) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		// Unlike fs.WalkDir, this neither sorts a directory nor holds all of its entries.
		var walkDirectory func(prefix string) bool
		walkDirectory = func(prefix string) bool {
			handle, err := os.Open(filepath.Join(directory, prefix))
			if err == nil {
				defer handle.Close()
			}
			for err == nil {
				var entries []os.DirEntry
				entries, err = handle.ReadDir(1024)
				for _, entry := range entries {
					switch path := prefix + entry.Name(); {
					case strings.EqualFold(entry.Name(), RepositoryDirectory):
					case entry.IsDir():
						if !walkDirectory(path + "/") {
							return false
						}
					case !entry.Type().IsRegular():
						reportSkipped(path)
					case !yield(path, nil):
						return false
					}
				}
			}
			if !errors.Is(err, io.EOF) {
				yield("", failure.Errorf(failure.ErrInvalid, "%w", err))
				return false
			}
			return true
		}
		walkDirectory("")
	}
}
