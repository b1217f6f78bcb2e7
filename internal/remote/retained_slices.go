package remote

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

const (
	// maxRetainedIndexSize bounds the bytes of one index file that ListRetainedSlices searches.
	maxRetainedIndexSize = 256 << 20
	// maxAbortedSize bounds the remains of aborted appends that it skips before an extent.
	maxAbortedSize = 16 << 20
	// maxSearchedHeaderSize bounds a header of format 1 that follows such remains.
	maxSearchedHeaderSize = 4 << 10
)

// ListRetainedSlices returns the slices that it finds beyond the lengths in packs, in each retained pack or, on a stale server,
// in any. No entry names them, so a caller must verify their content.
func (s *Server) ListRetainedSlices(ctx context.Context, packs map[lengthlog.ID]lengthlog.Pack) (found []lengthlog.Slice, err error) {
	packInfos, _, err := s.ListPackFiles(ctx, true)
	if err != nil {
		return nil, err
	}
	for _, packInfo := range packInfos {
		if packInfo.isRetained || (s.IsStale() && !packs[packInfo.Pack].Covers(packInfo.Sizes)) {
			if found, err = s.appendRetainedSlices(ctx, found, packInfo.Pack, packs[packInfo.Pack].Lengths); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

// appendRetainedSlices appends to found the slices of the pack id that follow committed.
func (s *Server) appendRetainedSlices(ctx context.Context, found []lengthlog.Slice, id lengthlog.ID, committed lengthlog.Lengths,
) ([]lengthlog.Slice, error) {
	index, err := s.readRetainedRange(ctx, GetIndexPath(id), committed.Index, maxRetainedIndexSize)
	for offsets := committed; err == nil; {
		start, end, entries := pack.FindTable(index)
		if len(entries) == 0 {
			break
		}
		headerStart := findHeader(index[:start], lengthlog.ComputeDigest(index[start:end]), entries)
		slice := lengthlog.Slice{
			Pack: id, HeaderDigest: lengthlog.ComputeDigest(index[headerStart:start]), IndexOffset: offsets.Index + int64(headerStart),
			HeaderLength: int64(start - headerStart), TableLength: int64(end - start), DataLength: pack.SumLengths(entries),
		}
		isWithinLimits := slice.HeaderLength <= lengthlog.MaxHeaderLength && slice.TableLength <= lengthlog.MaxTableLength &&
			slice.DataLength <= lengthlog.MaxDataLength
		if isWithinLimits {
			slice.DataOffset, err = s.findExtent(ctx, id, offsets.Data+MarkerSize, entries)
		}
		if slice.DataOffset > 0 {
			offsets.Data = slice.GetLengths().Data
			if isWholeHeader(slice, index[headerStart:start], entries) {
				found = append(found, slice)
			}
		}
		index, offsets.Index = index[end:], offsets.Index+int64(end)
	}
	return found, err
}

// findHeader returns the offset of the header with which data ends, or len(data). The remains of aborted appends may precede it.
func findHeader(data []byte, tableDigest lengthlog.ID, entries []pack.Entry) int {
	if offset := bytes.LastIndex(data, append([]byte(format2Prefix), tableDigest[:]...)); offset >= 0 {
		return offset
	}
	dataLength := pack.SumLengths(entries)
	getSlice := func(offset int) lengthlog.Slice {
		return lengthlog.Slice{HeaderDigest: lengthlog.ComputeDigest(data[offset:]), DataLength: dataLength}
	}
	if len(data) > MarkerSize && isWholeHeader(getSlice(MarkerSize), data[MarkerSize:], entries) {
		return MarkerSize
	}
	// The search runs backwards, since bytes of the marker can read as further fields. A mere suffix has no dependency,
	// so a header without one, as that of a root commit, counts only if there is no other.
	rootOffset := len(data)
	for offset := len(data) - 1; offset > max(MarkerSize, len(data)-maxSearchedHeaderSize); offset-- {
		slice := getSlice(offset)
		header, err := DecodeHeader(slice, data[offset:])
		if err != nil || header.CommitLength == 0 || !isWholeHeader(slice, data[offset:], entries) {
			continue
		}
		if len(header.Dependencies) > 0 {
			return offset
		} else if rootOffset == len(data) {
			rootOffset = offset
		}
	}
	return rootOffset
}

// isWholeHeader reports whether data is a header of slice, whose table has entries, without further bytes.
func isWholeHeader(slice lengthlog.Slice, data []byte, entries []pack.Entry) bool {
	header, err := DecodeHeader(slice, data)
	if err != nil {
		return false
	}
	for rest := header.Commits; len(rest) > 0; {
		var record []byte
		if record, rest, err = pack.SplitRecord(rest); err != nil || pack.GetRecordKind(record) != object.KindCommit {
			return false
		}
	}
	// A preceding byte can extend the encoding of CommitLength.
	isFirstCommit := func(entry pack.Entry) bool { return entry.Offset == slice.DataLength-header.CommitLength }
	return header.CommitLength == 0 || slices.ContainsFunc(entries, isFirstCommit)
}

// findExtent returns the first offset from minOffset on at which the pack id has the first and the last of entries, or 0.
func (s *Server) findExtent(ctx context.Context, id lengthlog.ID, minOffset int64, entries []pack.Entry) (int64, error) {
	slices.SortFunc(entries, func(a, b pack.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, abortedSize := range []int64{0, maxAbortedSize} {
		data, err := s.readRetainedRange(ctx, GetDataPath(id), minOffset, abortedSize+pack.SumLengths(entries))
		if err != nil {
			return 0, err
		}
		for start := range data {
			if hasRecord(data[start:], entries[0]) && hasRecord(data[start:], entries[len(entries)-1]) {
				return minOffset + int64(start), nil
			}
		}
	}
	return 0, nil
}

func hasRecord(extent []byte, entry pack.Entry) bool {
	if entry.Offset+int64(entry.Length) > int64(len(extent)) {
		return false
	}
	record, _, _ := pack.SplitRecord(extent[entry.Offset:])
	if len(record) != entry.Length {
		return false
	}
	hash, _ := pack.IdentifyRecord(record)
	return hash == entry.Hash
}

// readRetainedRange is ReadPackFile in requests of bounded size. An absent file is empty.
func (s *Server) readRetainedRange(ctx context.Context, path string, offset, length int64) (data []byte, err error) {
	for int64(len(data)) < length {
		chunkLength := min(retainedChunkSize, length-int64(len(data)))
		chunk, _, err := s.ReadPackFile(ctx, path, offset+int64(len(data)), chunkLength)
		if data = append(data, chunk...); err != nil || int64(len(chunk)) < chunkLength {
			return data, IgnoreAbsence(err)
		}
	}
	return data, nil
}
