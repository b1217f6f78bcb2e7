package sim

import (
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// countReuse adds to the coverage each commit among entries, the table of slice, that has a reuse path.
func (w *world) countReuse(slice lengthlog.Slice, encodedHeader []byte, entries []pack.Entry) {
	header, err := remote.DecodeHeader(slice, encodedHeader)
	w.require(err == nil, "format: %v", err)
	for _, entry := range entries {
		if path := header.ReusePaths[remote.GetCommitID(entry.Hash)]; path != nil {
			w.countEvent("reuse: " + w.classifyMove(entry.Hash, path) + " value omitted")
		}
	}
}

// decodeRelativeLinks returns the slices of the first list of links in a header of format 2.
func decodeRelativeLinks(decoder *codec.Decoder) (linked []lengthlog.Slice) {
	const repeatsCommit, repeatsPack, repeatsSlice = 2, 4, 8
	var slice lengthlog.Slice
	for range decoder.ReadCount(1) {
		flags := decoder.ReadInt()
		decoder.ReadInt() // depth
		if flags&repeatsCommit == 0 {
			decoder.ReadRaw(len(lengthlog.ID{}))
		}
		if flags&(repeatsPack|repeatsSlice) == 0 {
			decoder.ReadInto(slice.Pack[:])
		}
		if flags&repeatsSlice == 0 {
			decoder.ReadInto(slice.HeaderDigest[:])
			slice.IndexOffset ^= decoder.ReadInt()
			slice.HeaderLength, slice.TableLength = decoder.ReadInt(), decoder.ReadInt()
			slice.DataOffset ^= decoder.ReadInt()
			slice.DataLength = decoder.ReadInt()
		}
		linked = append(linked, slice)
	}
	return linked
}
