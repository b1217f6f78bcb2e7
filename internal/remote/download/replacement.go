package download

import (
	"context"
	"fmt"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// A replacement is a slice with intact copies of all objects of a corrupt slice, its original. Links still name the
// original, so no slice that depends on it is rewritten. A Finder locates the replacement's objects through the object
// index. A bulk read locates the replacement through a pointer file, which is derived data (I7b).

const maxPointerSize = 128

// getPointerPath returns the pointer file of the slice whose data extent ends where extent does.
func getPointerPath(extent remote.FileRange) string {
	return fmt.Sprintf("%s/replacement-%s", remote.BucketsDirectory, lengthlog.ComputeDigest(fmt.Appendf(nil, "%s %d", extent.Path, extent.GetEnd())))
}

// WritePointer writes the pointer file of original. replacement must be committed.
func WritePointer(ctx context.Context, server *remote.Server, original, replacement lengthlog.Slice) error {
	return server.ReplaceDerivedFile(ctx, getPointerPath(remote.GetDataRange(original, 0, 0)), replacement.Append(nil))
}

// readReplacement returns the records of the replacement of the slice that ends with extent, or nil if it has no
// intact replacement.
func readReplacement(ctx context.Context, server *remote.Server, extent remote.FileRange) (*recordList, error) {
	pointer, err := server.Client.ReadReplaceable(ctx, getPointerPath(extent), 0, maxPointerSize)
	decoder := codec.NewDecoder(pointer)
	replacement := lengthlog.ReadSlice(decoder)
	if err != nil || decoder.Finish("replacement pointer") != nil {
		return nil, remote.IgnoreAbsence(err)
	}
	records, integrity, err := readExtent(ctx, server, remote.GetDataRange(replacement, replacement.DataLength, 0))
	if err != nil || integrity != remote.Intact {
		return nil, err
	}
	return &records, nil
}
