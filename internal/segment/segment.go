// Package segment stores a growing file as immutable values, so that an append changes no earlier one.
//
// The key of such a file holds a manifest: the size and hash of the whole content. Each segment has the key
// KEY/.bkv/OFFSET, which no file can have. A manifest depends only on the content, so it can be compared, recorded and
// merged like any value. A key is segmented if its value is a manifest and it has a segment.
package segment

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"strconv"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

const (
	// ManifestSize is the size of every manifest.
	ManifestSize = int64(len(sizeLabel) + numberWidth + len(hashLabel) + 2*len(object.Hash{}) + len("\n"))

	sizeLabel, hashLabel = "bkv segments 1\nsize ", "\nhash "
	keyInfix             = "/.bkv/"
	// numberWidth makes the order of the keys that of the offsets.
	numberWidth = 20
)

// EncodeManifest returns the manifest of the file whose bytes would have the Ref content as one value.
func EncodeManifest(content value.Ref) []byte {
	return fmt.Appendf(nil, "%s%0*d%s%s\n", sizeLabel, numberWidth, content.Size, hashLabel, content.Hash)
}

// DecodeManifest is the inverse of EncodeManifest.
func DecodeManifest(data []byte) (content value.Ref, isManifest bool) {
	if int64(len(data)) != ManifestSize {
		return content, false
	}
	// A field that does not parse is encoded differently below.
	content.Size, _ = strconv.ParseInt(string(data[len(sizeLabel):][:numberWidth]), 10, 64)
	_, _ = hex.Decode(content.Hash[:], data[len(sizeLabel)+numberWidth+len(hashLabel):len(data)-1])
	return content, content.Size > 0 && bytes.Equal(data, EncodeManifest(content))
}

// GetManifestRef returns the Ref of the manifest of content.
func GetManifestRef(content value.Ref) value.Ref {
	return value.Ref{Hash: object.ComputeHash(object.KindBlob, EncodeManifest(content)), Size: ManifestSize}
}

// AreEquivalent reports whether two values are equal, or one is the manifest of the other.
func AreEquivalent(first, second value.Ref) bool {
	return first == second || (first.Size == ManifestSize && first == GetManifestRef(second)) ||
		(second.Size == ManifestSize && second == GetManifestRef(first))
}

// GetPrefix returns the prefix of the keys of the segments of key.
func GetPrefix(key string) string { return key + keyInfix }

// GetKey returns the key of the segment of key that starts at offset.
func GetKey(key string, offset int64) []byte {
	return fmt.Appendf(nil, "%s%0*d", GetPrefix(key), numberWidth, offset)
}

// getOffset is the inverse of GetKey. It is not negative, whatever segmentKey is.
func getOffset(segmentKey []byte) int64 {
	offset, _ := strconv.ParseInt(string(segmentKey[max(0, len(segmentKey)-numberWidth):]), 10, 64)
	return max(0, offset)
}

// IsKey reports whether key has the form of a segment's.
func IsKey(key []byte) bool {
	start := len(key) - numberWidth
	return start > len(keyInfix) && bytes.HasSuffix(key[:start], []byte(keyInfix)) && len(bytes.TrimLeft(key[start:], "0123456789")) == 0
}

// CheckUserKey returns ErrInvalid for the key of a segment, which changes only together with its manifest.
func CheckUserKey(key string) error {
	if owner, isSegment := CutKey(key); isSegment {
		return failure.Errorf(failure.ErrInvalid, "key %q is reserved for a segment of the append-only key %q; name that key instead", key, owner)
	}
	return nil
}

// CutKey returns the key to which the segment with the key segmentKey belongs.
func CutKey(segmentKey string) (key string, isSegment bool) {
	if !IsKey([]byte(segmentKey)) {
		return "", false
	}
	return segmentKey[:len(segmentKey)-numberWidth-len(keyInfix)], true
}

// IsSelected reports whether prefix, with which key starts, selects key. A segment is selected only together with its manifest.
func IsSelected(key []byte, prefix string) bool {
	return !IsKey(key) || len(key)-numberWidth-len(keyInfix) >= len(prefix)
}

// Scan is tree.Scan of the keys for which IsSelected is true.
func Scan(ctx context.Context, reader object.Reader, root object.Hash, prefix string) iter.Seq2[tree.Entry, error] {
	return pipeline.Filter(tree.Scan(ctx, reader, root, []byte(prefix)), func(entry tree.Entry) bool { return IsSelected(entry.Key, prefix) })
}

// Replace passes to addEdit the edits that give key the segments that it has in the tree source, in place of those in the tree current.
func Replace(ctx context.Context, reader object.Reader, current, source object.Hash, key string, addEdit func(tree.Entry) error) error {
	for change, err := range tree.Diff(ctx, reader, current, source, []byte(GetPrefix(key))) {
		if err == nil && IsKey(change.Key) {
			err = addEdit(tree.Entry{Key: change.Key, Value: change.New})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
