package filetree

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

var errNoCompleteLine = &skipError{SkipTooRecent, "it is being written, and has no complete line yet"}

// isAppendOnly reports whether a pattern of ReadOptions.AppendOnly matches the file, or a directory above it.
func (r *fileReader) isAppendOnly() bool {
	for entryPath, isDirectory := range listPathEntries(r.path) {
		if r.source.appendOnly.findMatch(entryPath, isDirectory) != "" {
			return true
		}
	}
	return false
}

// readSegments stores a file that is declared append-only, up to its last complete line if it is unfinished. It keeps the
// segments in the target's tree with which the file starts, and stores the rest as one new segment. So a rotated or
// truncated file replaces the segments that it no longer has.
func (r *fileReader) readSegments(ctx context.Context, info fs.FileInfo) (File, error) {
	if err := tree.ValidateKey(segment.GetKey(r.key, 0)); err != nil {
		return File{}, &skipError{SkipInvalidName, fmt.Sprintf("the keys of its segments are invalid: %v", err)}
	}
	file := r.describeFile(info, value.Ref{})
	file.IsAppendOnly = true
	statDigest := r.getReliableStatDigest(info)
	// The times of a growing file always change, so only equal checksums show that both passes have read the same bytes.
	firstChecksum, secondChecksum := xxhash.New(), xxhash.New()
	keptLength, obsolete, err := r.matchSegments(ctx, info.Size(), firstChecksum)
	if err != nil {
		return File{}, err
	}
	file.SegmentEdits = obsolete
	length := info.Size()
	if r.isTooRecent(info) || getRemainingStablePeriod(info) > 0 || r.isPausedInLine(info) {
		if length, err = r.findCompleteLength(info.Size()); err != nil {
			return File{}, err
		}
		if length = max(length, keptLength); length == 0 && info.Size() > 0 {
			return File{}, errNoCompleteLine
		}
	}
	objects := r.target.Objects
	if length > keptLength {
		if err := r.reserveSpace(info, length-keptLength); err != nil {
			return File{}, err
		}
		if !r.target.Losses.IsEmpty() {
			r.hashAndRestore(ctx, keptLength, length-keptLength, io.Discard)
		}
		appended := io.TeeReader(io.NewSectionReader(r, keptLength, length-keptLength), firstChecksum)
		ref, err := value.Write(objects, pipeline.NewContextReader(ctx, appended))
		if err != nil {
			return File{}, err
		}
		file.SegmentEdits = append(file.SegmentEdits, tree.Entry{Key: segment.GetKey(r.key, keptLength), Value: ref})
	}
	content := hashContent(ctx, io.TeeReader(io.NewSectionReader(r, 0, length), secondChecksum))
	if content.IsZero() || content.Size != length || firstChecksum.Sum64() != secondChecksum.Sum64() {
		return File{}, cmp.Or[error](ctx.Err(), errChanging)
	}
	var manifest []byte // an empty file has no segment, and so is an ordinary value
	if length > 0 {
		manifest = segment.EncodeManifest(content)
	}
	if file.Value, err = value.WriteBytes(objects, manifest); err != nil {
		return File{}, err
	}
	r.hasLostObject = r.hasLostObject || r.target.Losses.IsLost(file.Value.Hash)
	if file.ImportedSize = length; length == info.Size() {
		file.StatDigest = r.confirmStatDigest(statDigest)
	}
	file.IsGrowing = length < info.Size()
	if (len(obsolete) > 0 || keptLength == 0) && r.source.options.FindsLineChanges {
		file.LineChange, err = r.findLineChange(ctx, info.Size())
	}
	return file, err
}

// matchSegments returns the length of the stored segments with which the first size bytes of the file start, and adds
// those bytes to checksum. obsolete holds the deletions of the other segments.
func (r *fileReader) matchSegments(ctx context.Context, size int64, checksum *xxhash.Digest) (length int64, obsolete []tree.Entry, _ error) {
	target := r.target
	for entry, err := range tree.Scan(ctx, target.Objects, target.Root, []byte(segment.GetPrefix(r.key))) {
		if err != nil {
			return 0, nil, err
		}
		extended := *checksum
		if len(obsolete) == 0 && entry.Value.Size > 0 && entry.Value.Size <= size-length && bytes.Equal(entry.Key, segment.GetKey(r.key, length)) &&
			!target.Losses.IsLost(entry.Value.Hash) &&
			r.hashAndRestore(ctx, length, entry.Value.Size, &extended) == entry.Value {
			length, *checksum = length+entry.Value.Size, extended
		} else if segment.IsKey(entry.Key) {
			obsolete = append(obsolete, tree.Entry{Key: entry.Key})
		}
	}
	return length, obsolete, nil
}
