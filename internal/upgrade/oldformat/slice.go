package oldformat

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/reuse"
	"github.com/cuvela/bkv/internal/slice"
)

// Link names a slice with the closure of the commit whose hash starts with Commit.
type Link struct {
	Slice
	Commit codec.ID
}

// Header has the fields of a slice's header that format 3 keeps or needs.
type Header struct {
	// Dependencies, transitively, hold the rest of the closure. Parts are the other slices of a large upload.
	Dependencies []Link
	Parts        []Slice
	ReusePaths   map[codec.ID]reuse.Path
	// Original is the corrupt slice of which this one is a replacement, or zero.
	Original Slice
	// tableDigest is zero in format 1.
	tableDigest codec.ID
}

// decodeHeader returns nil if data is no valid header. It ignores the copy of commit records at the end.
func decodeHeader(data []byte) *Header {
	fields, isFormat2 := bytes.CutPrefix(data, []byte("\x80\x00"))
	header, decoder := &Header{}, codec.NewDecoder(fields)
	if isFormat2 {
		header.tableDigest = decoder.ReadID()
	}
	decoder.ReadInt() // the length of the commit records
	depth := decoder.ReadInt()
	var link Link
	for _, isSkipList := range []bool{false, true} {
		count := decoder.ReadBounded(min(decoder.Len(), maxHeaderLength/minSliceSize))
		for range count {
			switch link = readLink(decoder, link, isFormat2); {
			case !isSkipList && link.Commit.IsZero():
				header.Parts = append(header.Parts, link.Slice)
			case !isSkipList:
				header.Dependencies = append(header.Dependencies, link)
			case depth == 0 && count == 1 && len(header.Parts)+len(header.Dependencies) == 0:
				header.Original = link.Slice
			}
		}
	}
	if isFormat2 {
		header.ReusePaths = readReusePaths(decoder)
	}
	if decoder.HasFailed() {
		return nil
	}
	return header
}

// readLink reads the link after previous. Format 2 stores only its differences.
func readLink(decoder *codec.Decoder, previous Link, isFormat2 bool) Link {
	const repeatsCommit, repeatsPack, repeatsSlice = 2, 4, 8
	if !isFormat2 {
		link := Link{readSlice(decoder), decoder.ReadID()}
		_, _ = decoder.ReadBool(), decoder.ReadInt() // whether the slice has commits, and its depth
		return link
	}
	link, flags := previous, decoder.ReadBounded(15)
	if decoder.ReadInt(); flags&repeatsCommit == 0 { // the depth is skipped
		link.Commit = decoder.ReadID()
	}
	if flags&repeatsSlice != 0 {
		return link
	} else if flags&repeatsPack == 0 {
		link.Pack = decoder.ReadID()
	}
	link.Slice = readSliceInPack(decoder, link.Pack)
	link.IndexOffset, link.DataOffset = link.IndexOffset^previous.IndexOffset, link.DataOffset^previous.DataOffset
	return link
}

func readReusePaths(decoder *codec.Decoder) (paths map[codec.ID]reuse.Path) {
	remainingLength := reuse.MaxTotalPathLength
	for range decoder.ReadCount(object.HashSize) {
		commit, path := decoder.ReadID(), make(reuse.Path, decoder.ReadBounded(remainingLength))
		for index := range path {
			decoder.ReadInto(path[index][:])
		}
		if paths == nil {
			paths = map[codec.ID]reuse.Path{}
		}
		paths[commit], remainingLength = path, remainingLength-len(path)
	}
	return paths
}

// Content is what is intact of a slice.
type Content struct {
	// Header is nil if it is corrupt.
	Header *Header
	// Records has every object of the slice in file order, and is nil if they cannot be listed. Data is nil unless the record has been
	// read and is intact.
	Records []slice.Record
}

// decodeContent verifies the header and table in index, and the records in extent unless that is nil.
func decodeContent(source Slice, index, extent []byte) (content Content) {
	headerLength := min(source.HeaderLength, int64(len(index)))
	table := index[headerLength:]
	var tableDigest codec.ID
	if header := index[:headerLength]; codec.ComputeDigest(header) == source.HeaderDigest {
		if content.Header = decodeHeader(header); content.Header != nil {
			tableDigest = content.Header.tableDigest
		}
	}
	entries, err := pack.DecodeTable(table)
	// An append to an index file that has lost its end can put another slice's valid table at the same offset.
	if err != nil || pack.SumLengths(entries) != source.DataLength || !tableDigest.IsZero() && codec.ComputeDigest(table) != tableDigest {
		if entries = slices.Collect(pack.ScanRecords(extent)); pack.SumLengths(entries) != source.DataLength || !matchesCorruptTable(entries, table, tableDigest) {
			return content
		}
	}
	slices.SortFunc(entries, func(a, b pack.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
	content.Records = make([]slice.Record, len(entries))
	for position, entry := range entries {
		content.Records[position].Hash = entry.Hash
		if end := entry.Offset + int64(entry.Length); end <= int64(len(extent)) {
			data := extent[entry.Offset:end:end]
			if hash, base := pack.IdentifyRecord(data); !hash.IsZero() && hash == entry.Hash && (!pack.IsDelta(data) || base == entry.Base) {
				content.Records[position] = slice.Record{Hash: hash, Kind: pack.GetRecordKind(data), Base: pack.GetDeltaBase(data), Data: data}
			}
		}
	}
	return content
}

// matchesCorruptTable reports whether entries are those of the table that was written. Format 1 has no digest, so there either the
// entries or the checksums of stored must be intact.
func matchesCorruptTable(entries []pack.Entry, stored []byte, digest codec.ID) bool {
	table := pack.EncodeTable(slices.Clone(entries))
	if !digest.IsZero() {
		return codec.ComputeDigest(table) == digest
	}
	offset := len(entries) * (object.HashSize + pack.RangeSize)
	return len(table) == len(stored) && (bytes.Equal(table[:offset], stored[:offset]) || bytes.Equal(table[offset:], stored[offset:]))
}
