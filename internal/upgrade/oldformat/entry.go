// Package oldformat decodes the server files of remote formats 1 and 2, and the state that releases 0.1 to 0.4 have stored in a clone.
// It is read-only, and serves the upgrade alone. docs/format.md specifies the files.
package oldformat

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/refname"
)

// Kind is the type of an entry in the length record.
type Kind uint8

// The kinds of entry.
const (
	KindBarrier Kind = 1 + iota
	KindCommit
	KindSeal
	KindStale
	KindPeerStale
	KindEpoch
	KindRestored
)

const (
	frameEscape, frameStart, frameEnd = 0xFD, 0xFE, 0xFF
	// escapedBytes are written as frameEscape and their 1-based index.
	escapedBytes = "\x00\xFD\xFE\xFF"
	maxFrameSize = 4 << 20

	maxHeaderLength, maxTableLength, maxDataLength = 16 << 20, 64 << 20, 64 << 20
	// minSliceSize is the length of the shortest encoded Slice.
	minSliceSize = 21
)

// Position identifies a prefix of the length record that ends with a valid frame. The zero value is the empty prefix.
type Position struct {
	Epoch, Offset int64
	// Hash is the running hash of the entries, and Anchor the bytes before the delimiter of the last frame.
	Hash, Anchor [4]byte
}

func (p Position) isBefore(other Position) bool {
	return p.Epoch < other.Epoch || p.Epoch == other.Epoch && p.Offset < other.Offset
}

// Slice locates a header and an object table in a pack's index file, and an extent of records in its data file.
type Slice struct {
	Pack, HeaderDigest                     codec.ID
	IndexOffset, HeaderLength, TableLength int64
	DataOffset, DataLength                 int64
}

// GetSize returns the total length of the header, the table and the extent.
func (s Slice) GetSize() int64 { return s.HeaderLength + s.TableLength + s.DataLength }

// GetDataPath returns the path of the file with the extent.
func (s Slice) GetDataPath() string { return fmt.Sprintf("%s/%s.data", PacksDirectory, s.Pack) }

// GetIndexPath returns the path of the file with the header and the table.
func (s Slice) GetIndexPath() string { return fmt.Sprintf("%s/%s.index", PacksDirectory, s.Pack) }

// Append appends the encoding of s.
func (s Slice) Append(buffer []byte) []byte {
	buffer = append(append(buffer, s.Pack[:]...), s.HeaderDigest[:]...)
	for _, field := range [...]int64{s.IndexOffset, s.HeaderLength, s.TableLength, s.DataOffset, s.DataLength} {
		buffer = codec.AppendInt(buffer, field)
	}
	return buffer
}

func readSlice(decoder *codec.Decoder) Slice { return readSliceInPack(decoder, decoder.ReadID()) }

func readSliceInPack(decoder *codec.Decoder, pack codec.ID) Slice {
	return Slice{
		Pack: pack, HeaderDigest: decoder.ReadID(), IndexOffset: decoder.ReadInt(), HeaderLength: int64(decoder.ReadBounded(maxHeaderLength)),
		TableLength: int64(decoder.ReadBounded(maxTableLength)), DataOffset: decoder.ReadInt(), DataLength: int64(decoder.ReadBounded(maxDataLength)),
	}
}

// Update moves the ref Name to Head if the nonce of the entry that last set it is Expected.
type Update struct {
	Name     string
	Expected codec.ID
	Head     object.Hash
	// Slice, with its transitive dependencies, holds the closure of Head.
	Slice Slice
}

// Entry is one statement in the length record. Which fields it has depends on Kind.
type Entry struct {
	Kind  Kind
	Nonce codec.ID
	Epoch int64
	// Durable and Peer are the author's last durable positions on this server and on the other.
	Durable, Peer Position

	Push codec.ID
	// Time is in Unix seconds on the author's clock.
	Time    int64
	Author  string
	Slices  []Slice
	Updates []Update

	Packs     []codec.ID
	PeerEpoch int64
	Mark      codec.ID
}

func readPosition(decoder *codec.Decoder) (p Position) {
	if p.Offset = decoder.ReadInt(); p.Offset == 0 {
		return p
	} else if p.Offset <= int64(len(p.Anchor)) {
		decoder.Fail()
	}
	p.Epoch = decoder.ReadInt()
	decoder.ReadInto(p.Hash[:])
	decoder.ReadInto(p.Anchor[:])
	return p
}

func decodeEntry(payload []byte) (entry Entry, isValid bool) {
	decoder := codec.NewDecoder(payload)
	if entry.Kind, entry.Nonce = Kind(decoder.ReadUint8()), decoder.ReadID(); entry.Kind != KindBarrier {
		entry.Epoch, entry.Durable, entry.Peer = decoder.ReadInt(), readPosition(decoder), readPosition(decoder)
	}
	switch entry.Kind {
	case KindBarrier, KindStale, KindEpoch:
	case KindCommit:
		entry.readCommit(decoder)
	case KindSeal:
		for range decoder.ReadCount(codec.IDSize) {
			entry.Packs = append(entry.Packs, decoder.ReadID())
		}
	case KindPeerStale:
		entry.PeerEpoch = decoder.ReadInt()
	case KindRestored:
		entry.Mark = decoder.ReadID()
	default:
		decoder.Fail()
	}
	return entry, !entry.Nonce.IsZero() && decoder.Finish("entry") == nil
}

func (e *Entry) readCommit(decoder *codec.Decoder) {
	e.Push, e.Time, e.Author = decoder.ReadID(), decoder.ReadInt(), string(decoder.ReadBytes())
	decoder.ReadBool() // whether the heads of a refused entry are offers
	for range decoder.ReadCount(minSliceSize) {
		e.Slices = append(e.Slices, readSlice(decoder))
	}
	for range decoder.ReadCount(object.HashSize) {
		update := Update{Name: string(decoder.ReadBytes()), Expected: decoder.ReadID()}
		namespace, shortName, _ := strings.Cut(update.Name, "/")
		if namespace+"/" != backend.BranchPrefix && !backend.IsTag(update.Name) || refname.Validate(shortName) != nil {
			decoder.Fail()
		}
		decoder.ReadInto(update.Head[:])
		if index := decoder.ReadBounded(len(e.Slices)); index > 0 {
			update.Slice = e.Slices[index-1]
		} else {
			update.Slice = readSlice(decoder)
		}
		e.Updates = append(e.Updates, update)
	}
}

// EncodeFrames returns the append of an entry with payload, which is its frame twice.
func EncodeFrames(payload []byte) []byte {
	checksum, frame := codec.ComputeDigest(payload), []byte{frameStart}
	for _, value := range slices.Concat(payload, checksum[:]) {
		if index := strings.IndexByte(escapedBytes, value); index >= 0 {
			frame = append(frame, frameEscape, byte(index+1))
		} else {
			frame = append(frame, value)
		}
	}
	return bytes.Repeat(append(frame, frameEnd), 2)
}

// decodeFrame returns the payload of frame, which includes its delimiters.
func decodeFrame(frame []byte) (payload []byte, checksum codec.ID, isValid bool) {
	if len(frame) < 2 || len(frame) > maxFrameSize || frame[0] != frameStart {
		return nil, checksum, false
	}
	payload = make([]byte, 0, len(frame))
	for index := 1; index < len(frame)-1; index++ {
		value := frame[index]
		if value == frameEscape {
			if index++; frame[index] == 0 || int(frame[index]) > len(escapedBytes) {
				return nil, checksum, false
			}
			value = escapedBytes[frame[index]-1]
		}
		payload = append(payload, value)
	}
	length := len(payload) - len(checksum)
	if length < 0 {
		return nil, checksum, false
	}
	checksum = codec.ID(payload[length:])
	return payload[:length], checksum, codec.ComputeDigest(payload[:length]) == checksum
}
