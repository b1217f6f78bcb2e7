// Package remotepath holds the argument rules that every transport shares.
package remotepath

import (
	"context"
	"crypto/rand"
	"io/fs"
	"path"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// MaxLength is the longest path, in bytes.
	MaxLength = 4096

	temporaryPrefix = ".bkv-tmp-"
)

// Validate returns transport.ErrRejected unless name is "." or a clean, relative, slash-separated
// UTF-8 path without NUL or backslash.
func Validate(name string) error {
	if len(name) > MaxLength {
		return failure.Errorf(transport.ErrRejected, "path has %d bytes; the limit is %d", len(name), MaxLength)
	}
	if !fs.ValidPath(name) || strings.ContainsAny(name, "\x00\\") {
		return failure.Errorf(transport.ErrRejected, "invalid path %q: expected a clean relative path", name)
	}
	return nil
}

// ValidateRange returns transport.ErrRejected if offset or length is negative.
func ValidateRange(offset, length int64) error {
	if offset < 0 || length < 0 {
		return failure.Errorf(transport.ErrRejected, "invalid range: offset %d and length %d must not be negative", offset, length)
	}
	return nil
}

// NewTemporary returns a unique path in the directory of name, for the new content of a replace.
func NewTemporary(name string) string {
	return path.Join(path.Dir(name), temporaryPrefix+rand.Text())
}

type showsTemporaryKey struct{}

// WithTemporaryFiles returns a context in which a List of a local or SFTP directory includes temporary files.
func WithTemporaryFiles(ctx context.Context) context.Context {
	return context.WithValue(ctx, showsTemporaryKey{}, true)
}

// ShowsTemporaryFiles reports whether ctx is from WithTemporaryFiles.
func ShowsTemporaryFiles(ctx context.Context) bool { return ctx.Value(showsTemporaryKey{}) != nil }

// IsTemporary reports whether a directory entry was named by NewTemporary. Listings omit such
// entries, and they do not prevent the deletion of their directory.
func IsTemporary(entryName string) bool {
	return strings.HasPrefix(entryName, temporaryPrefix)
}
