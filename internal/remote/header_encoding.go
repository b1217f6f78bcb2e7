package remote

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/reuse"
)

// format2Prefix starts a header with a table digest. No header of format 1 starts with it, as it is not the
// shortest form of an int.
const format2Prefix = "\x80\x00"

// Encode returns the stored form of h, which is that of format 2 if it has a TableDigest.
func (h *Header) Encode() []byte {
	if h.TableDigest.IsZero() {
		return h.encodeFormat1()
	}
	return h.encodeFormat2()
}

// DecodeHeader verifies and parses the header of slice.
func DecodeHeader(slice lengthlog.Slice, data []byte) (*Header, error) {
	if lengthlog.ComputeDigest(data) != slice.HeaderDigest {
		return nil, NewCorruptHeaderError(slice)
	}
	header := &Header{}
	fields, isFormat2 := bytes.CutPrefix(data, []byte(format2Prefix))
	decoder := codec.NewDecoder(fields)
	if isFormat2 {
		header.readFormat2(decoder)
	} else {
		header.readFormat1(decoder)
	}
	if decoder.Finish("slice header") != nil || header.CommitLength > slice.DataLength {
		return nil, NewCorruptHeaderError(slice)
	}
	return header, nil
}

func (h *Header) encodeFormat1() []byte {
	buffer := codec.AppendInt(codec.AppendInt(nil, h.CommitLength), h.Depth)
	for _, links := range [][]Link{h.Dependencies, h.Skips} {
		buffer = codec.AppendInt(buffer, len(links))
		for _, link := range links {
			buffer = append(link.Append(buffer), link.Commit[:]...)
			buffer = codec.AppendInt(codec.AppendBool(buffer, link.HasCommits), link.Depth)
		}
	}
	if len(h.Commits) > 0 {
		buffer = append(codec.AppendInt(buffer, h.Span), h.Commits...)
	}
	return buffer
}

func (h *Header) readFormat1(decoder *codec.Decoder) {
	h.CommitLength, h.Depth = decoder.ReadInt(), decoder.ReadInt()
	for _, links := range []*[]Link{&h.Dependencies, &h.Skips} {
		*links = make([]Link, decoder.ReadCount(lengthlog.MinSliceSize))
		for index := range *links {
			link := &(*links)[index]
			link.Slice = lengthlog.ReadSlice(decoder)
			decoder.ReadInto(link.Commit[:])
			link.HasCommits, link.Depth = decoder.ReadBool(), decoder.ReadInt()
		}
	}
	if decoder.Len() > 0 {
		h.Span = int64(decoder.ReadBounded(maxSpan))
		h.Commits = decoder.ReadRaw(max(decoder.Len(), 1))
	}
}

func (h *Header) encodeFormat2() []byte {
	buffer := append([]byte(format2Prefix), h.TableDigest[:]...)
	buffer = codec.AppendInt(codec.AppendInt(buffer, h.CommitLength), h.Depth)
	var previous Link
	for _, links := range [][]Link{h.Dependencies, h.Skips} {
		buffer = codec.AppendInt(buffer, len(links))
		for _, link := range links {
			buffer = appendRelativeLink(buffer, link, previous)
			previous = link
		}
		previous.Depth = h.Depth
	}
	buffer = appendReusePaths(buffer, h.ReusePaths)
	if len(h.Commits) > 0 {
		buffer = appendCommitChain(codec.AppendInt(buffer, h.Span), h.Commits)
	}
	return buffer
}

func (h *Header) readFormat2(decoder *codec.Decoder) {
	decoder.ReadInto(h.TableDigest[:])
	if h.TableDigest.IsZero() {
		decoder.Fail()
	}
	h.CommitLength, h.Depth = decoder.ReadInt(), decoder.ReadInt()
	var previous Link
	for _, links := range []*[]Link{&h.Dependencies, &h.Skips} {
		*links = make([]Link, decoder.ReadBounded(min(decoder.Len(), maxLinkCount)))
		for index := range *links {
			previous = readRelativeLink(decoder, previous)
			(*links)[index] = previous
		}
		previous.Depth = h.Depth
	}
	h.ReusePaths = readReusePaths(decoder)
	if decoder.Len() > 0 {
		h.Span = int64(decoder.ReadBounded(maxSpan))
		h.Commits = readCommitChain(decoder)
	}
}

// maxLinkCount is more than a header of format 1 can hold.
const maxLinkCount = lengthlog.MaxHeaderLength / lengthlog.MinSliceSize

// The flags that begin a link of format 2. The last three omit fields that equal those of the previous link.
const (
	linkHasCommits = 1 << iota
	linkRepeatsCommit
	linkRepeatsPack
	linkRepeatsSlice
	allLinkFlags = 1<<iota - 1
)

// appendRelativeLink appends link as its difference from previous. The XOR of two close numbers is small.
func appendRelativeLink(buffer []byte, link, previous Link) []byte {
	flagsIndex := len(buffer)
	buffer = codec.AppendInt(codec.AppendBool(buffer, link.HasCommits), link.Depth^previous.Depth)
	if link.Commit == previous.Commit {
		buffer[flagsIndex] |= linkRepeatsCommit
	} else {
		buffer = append(buffer, link.Commit[:]...)
	}
	switch {
	case link.Slice == previous.Slice:
		buffer[flagsIndex] |= linkRepeatsSlice
		return buffer
	case link.Pack == previous.Pack:
		buffer[flagsIndex] |= linkRepeatsPack
	default:
		buffer = append(buffer, link.Pack[:]...)
	}
	buffer = append(buffer, link.HeaderDigest[:]...)
	for _, field := range [...]int64{
		link.IndexOffset ^ previous.IndexOffset, link.HeaderLength, link.TableLength,
		link.DataOffset ^ previous.DataOffset, link.DataLength,
	} {
		buffer = codec.AppendInt(buffer, field)
	}
	return buffer
}

func readRelativeLink(decoder *codec.Decoder, previous Link) Link {
	link, flags := previous, decoder.ReadBounded(allLinkFlags)
	link.HasCommits = flags&linkHasCommits != 0
	link.Depth ^= decoder.ReadInt()
	if flags&linkRepeatsCommit == 0 {
		decoder.ReadInto(link.Commit[:])
	}
	if flags&linkRepeatsSlice != 0 {
		return link
	}
	if flags&linkRepeatsPack == 0 {
		decoder.ReadInto(link.Pack[:])
	}
	decoder.ReadInto(link.HeaderDigest[:])
	link.IndexOffset ^= decoder.ReadInt()
	link.HeaderLength = int64(decoder.ReadBounded(lengthlog.MaxHeaderLength))
	link.TableLength = int64(decoder.ReadBounded(lengthlog.MaxTableLength))
	link.DataOffset ^= decoder.ReadInt()
	link.DataLength = int64(decoder.ReadBounded(lengthlog.MaxDataLength))
	return link
}

func appendReusePaths(buffer []byte, paths ReusePaths) []byte {
	buffer = codec.AppendInt(buffer, len(paths))
	compareIDs := func(a, b lengthlog.ID) int { return bytes.Compare(a[:], b[:]) }
	for _, commit := range slices.SortedFunc(maps.Keys(paths), compareIDs) {
		buffer = codec.AppendInt(append(buffer, commit[:]...), len(paths[commit]))
		for _, hash := range paths[commit] {
			buffer = append(buffer, hash[:]...)
		}
	}
	return buffer
}

func readReusePaths(decoder *codec.Decoder) ReusePaths {
	pathCount := decoder.ReadCount(object.HashSize)
	if pathCount == 0 {
		return nil
	}
	paths, remainingLength := ReusePaths{}, reuse.MaxTotalPathLength
	for range pathCount {
		var commit lengthlog.ID
		decoder.ReadInto(commit[:])
		path := make(reuse.Path, decoder.ReadBounded(remainingLength))
		for index := range path {
			decoder.ReadInto(path[index][:])
		}
		paths[commit] = path
		remainingLength -= len(path)
	}
	return paths
}
