package value

import (
	"context"
	"sort"

	"github.com/cuvela/bkv/internal/object"
)

// maxPairedCount bounds the chunks of a value that PairBlobs considers, to those of about its first 25 GB.
const maxPairedCount = 1 << 18

// BlobPair is a blob of a value, and the blob at the same position in an earlier version of that value.
type BlobPair struct{ Old, New Ref }

// PairBlobs returns a pair for each blob of newValue that oldValue lacks. It reads no blob.
func PairBlobs(ctx context.Context, reader object.Reader, oldValue, newValue Ref) (pairs []BlobPair, err error) {
	oldBlobs, err := listBlobs(ctx, reader, oldValue)
	if err != nil {
		return nil, err
	}
	newBlobs, err := listBlobs(ctx, reader, newValue)
	if err != nil {
		return nil, err
	}
	oldEnds, endsByHash := make([]int64, len(oldBlobs)), map[object.Hash]int64{}
	var offset int64
	for index, blob := range oldBlobs {
		offset += blob.Size
		oldEnds[index], endsByHash[blob.Hash] = offset, offset
	}
	// oldOffset is the position in oldValue that corresponds to the start of blob. Each shared blob corrects it.
	var oldOffset int64
	for _, blob := range newBlobs {
		if end, isShared := endsByHash[blob.Hash]; isShared {
			oldOffset = end
			continue
		}
		index := sort.Search(len(oldBlobs)-1, func(index int) bool { return oldEnds[index] > oldOffset+blob.Size/2 })
		pairs = append(pairs, BlobPair{oldBlobs[index], blob})
		oldOffset += blob.Size
	}
	return pairs, nil
}

func listBlobs(ctx context.Context, reader object.Reader, ref Ref) (blobs []Ref, err error) {
	if ref.GetKind() == object.KindBlob {
		return []Ref{ref}, nil
	}
	for blob, err := range listChunks(ctx, reader, ref) {
		if err != nil || len(blobs) == maxPairedCount {
			return blobs, err
		}
		blobs = append(blobs, blob)
	}
	return blobs, nil
}
