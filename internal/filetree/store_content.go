package filetree

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/value"
)

// ErrBatchFull is the result of ReadOptions.ReserveSpace for a file that a later import will take.
var ErrBatchFull = errors.New("it waits for a later batch")

// storeContent stores the first length bytes of content, unless they are the known value of the file.
func (r *fileReader) storeContent(ctx context.Context, info fs.FileInfo, content io.ReaderAt, length int64) (value.Ref, error) {
	target := r.target
	ref, isKnown, err := target.CompareWithKnown(ctx, r.knownValue, content, length)
	if err != nil || isKnown {
		return ref, err
	}
	err = r.reserveSpace(info, length)
	if skip, isSkipped := errors.AsType[*skipError](err); isSkipped && skip.cause == SkipNoSpace && !r.knownValue.IsZero() {
		// The store may have most of the chunks of an edited file.
		var newBytes int64
		if newBytes, err = target.MeasureNewBytes(pipeline.NewContextReader(ctx, io.NewSectionReader(content, 0, length))); err == nil {
			err = r.reserveSpace(info, newBytes)
		}
	}
	if err != nil {
		return value.Ref{}, err
	}
	return target.StoreContent(ctx, content, length)
}

// reserveSpace returns a skipError unless the import may store byteCount bytes of the file.
func (r *fileReader) reserveSpace(info fs.FileInfo, byteCount int64) error {
	if r.source.options.ReserveSpace == nil {
		return nil
	}
	switch err := r.source.options.ReserveSpace(r.path, byteCount, getChangeTime(info)); {
	case errors.Is(err, ErrBatchFull):
		return &skipError{SkipDeferred, err.Error()}
	case err != nil:
		return &skipError{SkipNoSpace, err.Error()}
	}
	return nil
}

// hashAndRestore is hashContent for length bytes at offset, which it also writes to checksum. It stores those of their objects
// that the remote has lost.
func (r *fileReader) hashAndRestore(ctx context.Context, offset, length int64, checksum io.Writer) value.Ref {
	content := io.TeeReader(io.NewSectionReader(r, offset, length), checksum)
	if r.target.Losses.IsEmpty() {
		return hashContent(ctx, content)
	}
	ref, hasLostObject := r.target.StoreLostObjects(pipeline.NewContextReader(ctx, content))
	r.hasLostObject = r.hasLostObject || hasLostObject
	return ref
}

// confirmStatDigest returns digest, or zero while the remote may lack a lost object of the file.
func (r *fileReader) confirmStatDigest(digest StatDigest) StatDigest {
	if isSent := r.source.options.IsLostFileSent; r.hasLostObject && (isSent == nil || !isSent(r.path)) {
		return StatDigest{}
	}
	return digest
}
