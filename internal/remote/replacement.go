package remote

import (
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// A replacement is a slice with the objects of a corrupt one, its original. Links keep leading to the
// original, so nothing that depends on it is written again. A client finds the replacement's objects
// by hash like any others, or all at once through a pointer file, which is derived data.

const maxPointerSize = 128

// NewReplacementHeader returns the header of a replacement of original.
func NewReplacementHeader(original lengthlog.Slice) *Header {
	return &Header{Skips: []Link{{Slice: original}}}
}

// IsReplacement reports whether h is a result of NewReplacementHeader. No other header has a skip link at
// depth 0.
func (h *Header) IsReplacement() bool {
	return h.Depth == 0 && len(h.Skips) == 1 && len(h.Dependencies) == 0
}

// getPointerPath returns the pointer file of the slice whose data extent ends where extent does.
func getPointerPath(extent fileRange) string {
	return fmt.Sprintf("%s/replacement-%s", bucketsDirectory, lengthlog.ComputeDigest(fmt.Appendf(nil, "%s %d", extent.path, extent.getEnd())))
}

// WritePointer leads the readers of original to its committed replacement.
func (s *Server) WritePointer(ctx context.Context, original, replacement lengthlog.Slice) error {
	return s.replaceDerivedFile(ctx, getPointerPath(getDataRange(original, 0, 0)), replacement.Append(nil))
}

// readReplacements stores the records of the replacements of damaged extents, as readExtents would.
// It returns the extents that have no intact one.
func (s *Server) readReplacements(ctx context.Context, damaged []fileRange, store recordFunc,
	onComplete func(fileRange) error,
) ([]fileRange, error) {
	remaining, indexes := slices.Clone(damaged), make([]int, len(damaged))
	for index := range indexes {
		indexes[index] = index
	}
	err := forEach(ctx, indexes, func(ctx context.Context, index int) error {
		pointer, err := s.Client.Read(ctx, getPointerPath(damaged[index]), 0, maxPointerSize)
		decoder := codec.NewDecoder(pointer)
		replacement := lengthlog.ReadSlice(decoder)
		if err != nil || decoder.Finish("replacement pointer") != nil {
			return ignoreAbsence(err)
		}
		data, err := s.Client.ReadImmutable(ctx, getDataPath(replacement.Pack), replacement.DataOffset, replacement.DataLength)
		if err != nil {
			return ignoreAbsence(err)
		}
		recordCount, isIntact, err := storeRecords(data, store)
		if err != nil || !isIntact || int64(len(data)) != replacement.DataLength {
			return err
		}
		s.noteReceived(recordCount, replacement.DataLength)
		remaining[index] = fileRange{}
		if onComplete == nil {
			return nil
		}
		return onComplete(damaged[index])
	})
	return slices.DeleteFunc(remaining, func(extent fileRange) bool { return extent.path == "" }), err
}
