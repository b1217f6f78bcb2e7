package filetree

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/value"
)

// hashFile returns the Ref that the content of a file has as a value, or zero if it cannot be read.
func hashFile(ctx context.Context, open openFunction, name string) value.Ref {
	file, err := openForReading(ctx, open, name)
	if err != nil {
		return value.Ref{}
	}
	defer file.Close()
	return hashContent(ctx, file)
}

// hashContent returns the Ref that content has as a value, or zero if it cannot be read.
func hashContent(ctx context.Context, content io.Reader) value.Ref {
	ref, _ := value.Write(object.Hasher{}, pipeline.NewContextReader(ctx, content))
	return ref
}

// hasVersion reports whether the entry of parent that info describes is a regular file with the bytes of version.
func hasVersion(ctx context.Context, parent *os.Root, info fs.FileInfo, version value.Ref) bool {
	return mayHaveVersion(info, version) && segment.AreEquivalent(hashFile(ctx, parent.OpenFile, info.Name()), version)
}

// mayHaveVersion reports whether the type and size of a file permit version, which may be a manifest.
func mayHaveVersion(info fs.FileInfo, version value.Ref) bool {
	return !version.IsZero() && info.Mode().IsRegular() && (info.Size() == version.Size || version.Size == segment.ManifestSize)
}

// checkVersion returns the reason to keep the entry of parent that info describes, unless it has the bytes of version.
func checkVersion(ctx context.Context, parent *os.Root, info fs.FileInfo, version value.Ref) error {
	switch {
	case version.IsZero():
		return ErrUnrecorded
	case hasVersion(ctx, parent, info, version):
		return nil
	}
	return cmp.Or(ctx.Err(), ErrEdited)
}

// HasContent reports whether relativePath is a regular file under directory with the bytes of expected.
func HasContent(ctx context.Context, directory, relativePath string, expected value.Ref) bool {
	if expected.IsZero() || checkNames(relativePath) != "" {
		return false
	}
	filePath := filepath.Join(directory, relativePath)
	info, err := os.Lstat(filePath)
	return err == nil && mayHaveVersion(info, expected) && segment.AreEquivalent(hashFile(ctx, os.OpenFile, filePath), expected)
}

// IsAbsent reports whether relativePath is known to name nothing under directory, or a subdirectory.
func IsAbsent(directory, relativePath string) bool {
	info, err := os.Lstat(filepath.Join(directory, relativePath))
	return (err == nil && info.IsDir()) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
