package filetree

import (
	"context"
	"iter"
	"os"
	"path/filepath"

	"github.com/cuvela/bkv/internal/value"
)

// ListedFile is a regular file that Source.List has found.
type ListedFile struct {
	// Path is relative to the Source's directory.
	Path, Key string
}

// List yields the files that Read would open, and reports the other entries as Read does. It stores nothing.
func (s *Source) List(ctx context.Context) iter.Seq2[ListedFile, error] {
	return func(yield func(ListedFile, error) bool) {
		for file, err := range s.listFiles(ctx) {
			if !yield(ListedFile{file.path, file.key}, err) {
				return
			}
		}
	}
}

// StatFile returns the current size and StatDigest of file.
func (s *Source) StatFile(file ListedFile) (size int64, _ StatDigest, _ error) {
	info, err := os.Lstat(filepath.Join(s.directory, file.Path))
	if err != nil {
		return 0, StatDigest{}, err
	}
	return info.Size(), getStatDigest(info), nil
}

// HasContent reports whether file has the bytes of expected.
func (s *Source) HasContent(ctx context.Context, file ListedFile, expected value.Ref) bool {
	return HasContent(ctx, s.directory, file.Path, expected)
}
