package segment

import (
	"bytes"
	"context"
	"io"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// Reader presents each segmented key of one tree as if it had its whole content as one value. It is safe for concurrent use.
type Reader struct {
	object.Reader
	root object.Hash
	// keysByContent maps the hash of each content that Resolve has returned, which addresses no stored object, to its key.
	keysByContent sync.Map
}

// NewReader returns the Reader of the tree root.
func NewReader(objects object.Reader, root object.Hash) *Reader {
	return &Reader{Reader: objects, root: root}
}

// Resolve returns the Ref of the content of entry. That differs from entry.Value only for a segmented key, and only r can read it then.
func (r *Reader) Resolve(ctx context.Context, entry tree.Entry) (value.Ref, error) {
	if hasSegments, err := r.hasSegments(ctx, entry); !hasSegments {
		return entry.Value, err
	}
	manifest, err := value.ReadAll(ctx, r.Reader, entry.Value, ManifestSize)
	content, isManifest := DecodeManifest(manifest)
	if !isManifest {
		return entry.Value, err
	}
	r.keysByContent.Store(content.Hash, string(entry.Key))
	return content, err
}

// hasSegments reports whether entry has the size of a manifest, and a segment.
func (r *Reader) hasSegments(ctx context.Context, entry tree.Entry) (bool, error) {
	if entry.Value.Size != ManifestSize {
		return false, nil
	}
	return tree.HasPrefix(ctx, r.Reader, r.root, GetPrefix(string(entry.Key)))
}

// IsJoined reports whether ref is a result of Resolve for a segmented key.
func (r *Reader) IsJoined(ref value.Ref) bool {
	_, isJoined := r.keysByContent.Load(ref.Hash)
	return isJoined
}

// OmitSegments yields those of entries that are no segments.
func OmitSegments(entries iter.Seq2[tree.Entry, error]) iter.Seq2[tree.Entry, error] {
	return pipeline.Filter(entries, func(entry tree.Entry) bool { return !IsKey(entry.Key) })
}

// ResolveEach yields entries with the results of Resolve as their values.
func (r *Reader) ResolveEach(ctx context.Context, entries iter.Seq2[tree.Entry, error]) iter.Seq2[tree.Entry, error] {
	return func(yield func(tree.Entry, error) bool) {
		for entry, err := range entries {
			if err == nil {
				entry.Value, err = r.Resolve(ctx, entry)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

// Prefetch implements object.Reader. It omits the contents of segmented keys.
func (r *Reader) Prefetch(ctx context.Context, hashes []object.Hash) error {
	return r.Reader.Prefetch(ctx, slices.DeleteFunc(slices.Clone(hashes), func(hash object.Hash) bool { return r.IsJoined(value.Ref{Hash: hash}) }))
}

// Copy is value.Copy for a result of Resolve. If the segments do not have the content of their manifest, it fails after writing them.
func (r *Reader) Copy(ctx context.Context, output io.Writer, ref value.Ref) error {
	key, isJoined := r.keysByContent.Load(ref.Hash)
	if !isJoined {
		return value.Copy(ctx, output, r.Reader, ref)
	}
	content, input := io.Pipe()
	var copying errgroup.Group
	copying.Go(func() error {
		err := r.copySegments(ctx, io.MultiWriter(output, input), key.(string), ref.Size)
		input.CloseWithError(err)
		return err
	})
	actual, _ := value.Write(object.Hasher{}, content) // it fails only with the error of copySegments
	if err := copying.Wait(); err != nil || actual == ref {
		return err
	}
	return failure.Errorf(failure.ErrCorrupt, "the segments of key %q do not have the content of its manifest, as after a merge that "+
		"resolved them differently; read an earlier revision, or import the file again with --append-only", key)
}

// copySegments writes the segments of key that start before size. Each ends at the next one, or at size: a merge can combine
// a long segment of one side with a truncation within it by the other.
func (r *Reader) copySegments(ctx context.Context, output io.Writer, key string, size int64) error {
	var previous tree.Entry
	copyPrevious := func(end int64) error {
		if previous.Key == nil {
			return nil
		}
		return value.Copy(ctx, &prefixWriter{output, end - getOffset(previous.Key)}, r.Reader, previous.Value)
	}
	segments := pipeline.Filter(tree.Scan(ctx, r.Reader, r.root, []byte(GetPrefix(key))), func(entry tree.Entry) bool {
		return bytes.Equal(entry.Key, GetKey(key, getOffset(entry.Key))) && getOffset(entry.Key) < size
	})
	keepGroup := func(_ context.Context, group []tree.Entry) ([]tree.Entry, error) { return group, nil }
	for entry, err := range pipeline.Flatten(tree.MapValues(ctx, r.Reader, segments, keepGroup)) {
		if err == nil {
			err = copyPrevious(getOffset(entry.Key))
		}
		if err != nil {
			return err
		}
		previous = entry
	}
	return copyPrevious(size)
}

// prefixWriter passes the first remainingSize bytes to output, and discards the rest.
type prefixWriter struct {
	output        io.Writer
	remainingSize int64
}

func (w *prefixWriter) Write(data []byte) (int, error) {
	prefix := data[:min(int64(len(data)), w.remainingSize)]
	w.remainingSize -= int64(len(prefix))
	_, err := w.output.Write(prefix)
	return len(data), err
}

// ReadAll is value.ReadAll for a result of Resolve.
func (r *Reader) ReadAll(ctx context.Context, ref value.Ref, limit int64) ([]byte, error) {
	if !r.IsJoined(ref) || ref.Size > limit { // value.ReadAll reports the limit
		return value.ReadAll(ctx, r.Reader, ref, limit)
	}
	var content bytes.Buffer
	if err := r.Copy(ctx, &content, ref); err != nil {
		return nil, err
	}
	return content.Bytes(), nil
}
