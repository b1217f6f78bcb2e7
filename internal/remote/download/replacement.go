package download

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// A replacement is a slice with the objects of a corrupt one, its original. Links keep leading to the
// original, so nothing that depends on it is written again. A client finds the replacement's objects
// by hash like any others, or all at once through a pointer file, which is derived data.

const maxPointerSize = 128

// getPointerPath returns the pointer file of the slice whose data extent ends where extent does.
func getPointerPath(extent remote.FileRange) string {
	return fmt.Sprintf("%s/replacement-%s", remote.BucketsDirectory, lengthlog.ComputeDigest(fmt.Appendf(nil, "%s %d", extent.Path, extent.GetEnd())))
}

// WritePointer leads the readers of original to its committed replacement.
func WritePointer(ctx context.Context, server *remote.Server, original, replacement lengthlog.Slice) error {
	return server.ReplaceDerivedFile(ctx, getPointerPath(remote.GetDataRange(original, 0, 0)), replacement.Append(nil))
}

// readReplacements stores the records of the replacements of corrupt extents, as readExtents would.
// It returns the extents that have no intact one.
func readReplacements(ctx context.Context, server *remote.Server, corrupt []remote.FileRange, store recordFunc,
	onComplete func(remote.FileRange) error,
) ([]remote.FileRange, error) {
	remaining, indexes := slices.Clone(corrupt), make([]int, len(corrupt))
	for index := range indexes {
		indexes[index] = index
	}
	err := remote.ForEach(ctx, indexes, func(ctx context.Context, index int) error {
		pointer, err := server.Client.Read(ctx, getPointerPath(corrupt[index]), 0, maxPointerSize)
		decoder := codec.NewDecoder(pointer)
		replacement := lengthlog.ReadSlice(decoder)
		if err != nil || decoder.Finish("replacement pointer") != nil {
			return remote.IgnoreAbsence(err)
		}
		data, err := server.Client.ReadImmutable(ctx, remote.GetDataPath(replacement.Pack), replacement.DataOffset, replacement.DataLength)
		if err != nil {
			return remote.IgnoreAbsence(err)
		}
		recordCount, isIntact, err := storeRecords(data, store)
		if err != nil || !isIntact || int64(len(data)) != replacement.DataLength {
			return err
		}
		server.RecordReceived(recordCount, replacement.DataLength)
		remaining[index] = remote.FileRange{}
		if onComplete == nil {
			return nil
		}
		return onComplete(corrupt[index])
	})
	return slices.DeleteFunc(remaining, func(extent remote.FileRange) bool { return extent.Path == "" }), err
}
