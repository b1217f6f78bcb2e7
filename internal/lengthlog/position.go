// Package lengthlog implements a server's committed-length record: an append-only log whose replay
// gives each pack's committed lengths and each ref's head. It does no I/O.
//
// Replay has two layers. Replay turns bytes into Records and keeps the Summary, which every client
// needs. Tables applies Records to refs and packs, of which a client loads only those that it needs
// from a Checkpoint. Both are pure functions of the record's bytes.
package lengthlog

import (
	"bytes"
	"cmp"
	"encoding/hex"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
)

// ID is a random or hashed identifier: a pack ID, a push ID, a nonce or a short digest.
type ID [8]byte

// IsZero reports whether id is the zero value, which identifies nothing.
func (id ID) IsZero() bool { return id == ID{} }

// Compare orders IDs by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText encodes id as hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText decodes the output of MarshalText.
func (id *ID) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(id) {
		return failure.Errorf(failure.ErrCorrupt, "%q is not an ID of %d hexadecimal digits", text, 2*len(id))
	}
	*id = ID(decoded)
	return nil
}

// AnchorSize is the number of bytes before a Position's offset that MatchesAnchor needs.
const AnchorSize = 5

// Position identifies a prefix of the record that ends with a valid frame. The zero value is the
// empty prefix.
type Position struct {
	Epoch  int64
	Offset int64
	// Hash is the running hash of the prefix's entries.
	Hash [4]byte
	// Anchor is the last frame's final bytes, so that one small read can confirm an old position.
	Anchor [AnchorSize - 1]byte
}

// Compare orders positions by epoch, then offset.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Offset, other.Offset))
}

// SelectLater returns the later of two positions.
func SelectLater(first, second Position) Position {
	if second.Compare(first) > 0 {
		return second
	}
	return first
}

// MatchesAnchor reports whether data, read from AnchorSize bytes before p.Offset, begins with the
// end of p's last frame.
func (p Position) MatchesAnchor(data []byte) bool {
	return bytes.HasPrefix(data, append(p.Anchor[:], frameEnd))
}

func (p Position) append(buffer []byte) []byte {
	buffer = codec.AppendInt(buffer, p.Offset)
	if p.Offset == 0 {
		return buffer
	}
	buffer = codec.AppendInt(buffer, p.Epoch)
	return append(append(buffer, p.Hash[:]...), p.Anchor[:]...)
}

func readPosition(decoder *codec.Decoder) (p Position) {
	if p.Offset = decoder.ReadInt(); p.Offset == 0 {
		return p
	}
	if p.Offset < AnchorSize {
		decoder.Fail()
	}
	p.Epoch = decoder.ReadInt()
	decoder.ReadInto(p.Hash[:])
	decoder.ReadInto(p.Anchor[:])
	return p
}
