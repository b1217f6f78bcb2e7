// Package catalog orders the slices of one server of a remote for its object index.
//
// Refs have separate records, so pushes have no common order. Maintenance gives them one in a derived file, the catalog.
// Each batch of it lists slices, and the offset that follows a batch is a cursor of package objectindex. A batch counts only if it
// names the preceding one that counts, so concurrent maintainers agree. Its Progress says where the remaining slices
// are: every slice that an accepted move reaches is in a batch, or is reachable from the last Progress through slices that are not.
// docs/format/catalog.md gives the bytes.
package catalog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

const (
	batchMagic = "bkvc"
	// A frame is the magic and the length of the body, the body, its length again, and its digest.
	frameHeaderSize  = len(batchMagic) + 4
	frameTrailerSize = 4 + codec.IDSize
	// maxBodySize has room for the links to the parts of an upload of several terabytes.
	maxBodySize = 64 << 20
)

// Batch is one append to the catalog.
type Batch struct {
	// Base is the end of the preceding batch. Nonce is random.
	Base   objectindex.Cursor
	Nonce  codec.ID
	Slices []slice.Address
	Progress
	// End is set by the functions that read a batch.
	End objectindex.Cursor
}

// Progress is the work that remains after a batch. The zero value is that of an empty catalog.
type Progress struct {
	// Cursors follow the notes that are in Refs, or were.
	replica.Cursors
	// Refs have moves that may be in no batch.
	Refs []ChangedRef
	// Links name slices that may be in no batch. Those of NewLinks are almost certainly in none, and those of Unreadable had no intact copy.
	Links, NewLinks, Unreadable []slice.Link
}

// ChangedRef is a record that has grown.
type ChangedRef struct {
	commitlog.RefID
	// BaseOffset is that of the first new entry, or 0 if it is unknown.
	BaseOffset int64
}

// Encode returns the frame of b.
func (b Batch) Encode() []byte {
	body := binary.BigEndian.AppendUint64(codec.AppendInt(nil, b.Base.Offset), b.Base.Token)
	body = codec.AppendInt(append(append(body, b.Nonce[:]...), b.Epoch[:]...), b.Generation)
	for _, cursor := range b.Feeds {
		body = append(append(codec.AppendInt(body, cursor.End), cursor.Nonce[:]...), cursor.TailDigest[:]...)
	}
	body = appendList(body, b.Slices, slice.AppendAddress)
	body = appendList(body, b.Refs, func(buffer []byte, ref ChangedRef) []byte {
		return codec.AppendInt(codec.AppendBool(append(buffer, ref.Digest[:]...), ref.IsTag), ref.BaseOffset)
	})
	for _, links := range [][]slice.Link{b.Links, b.NewLinks, b.Unreadable} {
		body = appendList(body, links, slice.AppendLink)
	}
	return encodeFrame(body)
}

func encodeFrame(body []byte) []byte {
	length, digest := binary.BigEndian.AppendUint32(nil, uint32(len(body))), codec.ComputeDigest(body)
	return slices.Concat([]byte(batchMagic), length, body, length, digest[:])
}

func appendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = codec.AppendInt(buffer, len(items))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

func readList[T any](decoder *codec.Decoder, readItem func(*codec.Decoder) T) (items []T) {
	for count := decoder.ReadCount(codec.IDSize); count > 0 && !decoder.HasFailed(); count-- {
		items = append(items, readItem(decoder))
	}
	return items
}

// getFrameSize returns the length of the frame that data starts with, or 0 if no frame has that header.
func getFrameSize(data []byte) int64 {
	if len(data) < frameHeaderSize || !bytes.HasPrefix(data, []byte(batchMagic)) || binary.BigEndian.Uint32(data[len(batchMagic):]) > maxBodySize {
		return 0
	}
	return int64(frameHeaderSize+frameTrailerSize) + int64(binary.BigEndian.Uint32(data[len(batchMagic):]))
}

// DecodeBatch decodes frame, which ends at endOffset of the catalog.
func DecodeBatch(frame []byte, endOffset int64) (b Batch, isValid bool) {
	if size := getFrameSize(frame); size == 0 || size != int64(len(frame)) {
		return Batch{}, false
	}
	body, trailer := frame[frameHeaderSize:len(frame)-frameTrailerSize], frame[len(frame)-frameTrailerSize:]
	if digest := codec.ComputeDigest(body); !bytes.Equal(trailer, slices.Concat(frame[len(batchMagic):frameHeaderSize], digest[:])) {
		return Batch{}, false
	}
	decoder := codec.NewDecoder(body)
	b.End = objectindex.Cursor{Offset: endOffset, Token: binary.BigEndian.Uint64(trailer[4:])}
	b.Base.Offset = decoder.ReadInt()
	token := decoder.ReadID()
	b.Base.Token, b.Nonce, b.Epoch, b.Generation = binary.BigEndian.Uint64(token[:]), decoder.ReadID(), decoder.ReadID(), decoder.ReadInt()
	for index := range b.Feeds {
		b.Feeds[index] = commitlog.Cursor{End: decoder.ReadInt(), Nonce: decoder.ReadID(), TailDigest: decoder.ReadID()}
	}
	b.Slices = readList(decoder, slice.ReadAddress)
	b.Refs = readList(decoder, func(decoder *codec.Decoder) ChangedRef {
		return ChangedRef{commitlog.RefID{Digest: decoder.ReadID(), IsTag: decoder.ReadBool()}, decoder.ReadInt()}
	})
	b.Links, b.NewLinks, b.Unreadable = readList(decoder, slice.ReadLink), readList(decoder, slice.ReadLink), readList(decoder, slice.ReadLink)
	return b, decoder.Finish("batch of the catalog") == nil
}
