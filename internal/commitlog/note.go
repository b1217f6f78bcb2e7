package commitlog

import (
	"bytes"
	"encoding/binary"
	"iter"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
)

const (
	// FeedCount is the number of change feeds of a server.
	FeedCount = 16
	// NoteSize and WitnessSize are fixed, so that the length of invalid bytes shows whether they could hold one.
	NoteSize    = 32
	WitnessSize = 64

	offsetSize = 7
)

// RefID identifies the record of a ref.
type RefID struct {
	// Digest is that of the full name.
	Digest codec.ID
	IsTag  bool
}

// GetRefID returns the RefID of a full name.
func GetRefID(name string) RefID {
	return RefID{codec.ComputeDigest([]byte(name)), strings.HasPrefix(name, "tags/")}
}

// GetFeed returns the index of the feed that has the notes of r.
func (r RefID) GetFeed() int { return int(r.Digest[0] >> 4) }

// Compare orders branches before tags, and each by digest.
func (r RefID) Compare(other RefID) int {
	return bytes.Compare(append(codec.AppendBool(nil, r.IsTag), r.Digest[:]...), append(codec.AppendBool(nil, other.IsTag), other.Digest[:]...))
}

// Note says that the record of Ref may have grown. The first note of a feed has a zero Ref.
type Note struct {
	Ref RefID
	// IsAcknowledged is set if the entry was acknowledged and accepted before the note was sent.
	IsAcknowledged bool
	// BaseOffset is that of the entry.
	BaseOffset int64
	// Nonce is new in every append, so that no other bytes can replace a cursor's note unnoticed.
	Nonce codec.ID
}

const (
	flagTag = 1 << iota
	flagAcknowledged
)

// Encode returns the NoteSize bytes of n.
func (n Note) Encode() []byte {
	buffer := codec.AppendBool(n.Ref.Digest[:], n.Ref.IsTag)
	if n.IsAcknowledged {
		buffer[codec.IDSize] |= flagAcknowledged
	}
	return appendDigest(append(appendOffset(buffer, n.BaseOffset), n.Nonce[:]...))
}

// IterateNotes yields the valid notes of data, each after its offset there.
func IterateNotes(data []byte) iter.Seq2[int, Note] {
	return iterateFixed(data, NoteSize, func(fields *codec.Decoder) (n Note, isNote bool) {
		n.Ref.Digest = fields.ReadID()
		flags := fields.ReadUint8()
		n.Ref.IsTag, n.IsAcknowledged = flags&flagTag != 0, flags&flagAcknowledged != 0
		n.BaseOffset, n.Nonce = readOffset(fields), fields.ReadID()
		return n, true
	})
}

// Witness says that a push to Ref was saved. Its arrays are in commit order, and a single server uses their first elements.
type Witness struct {
	Ref    RefID
	Epochs [2]codec.ID
	// Positions are the ends of the push's acknowledged entries.
	Positions [2]Position
}

// Encode returns the WitnessSize bytes of w.
func (w Witness) Encode() []byte {
	buffer := codec.AppendBool(w.Ref.Digest[:], w.Ref.IsTag)
	for index, position := range w.Positions {
		buffer = append(appendOffset(append(buffer, w.Epochs[index][:]...), position.Offset), position.Anchor[:]...)
	}
	return appendDigest(append(buffer, 0))
}

// IterateWitnesses yields the valid witnesses of data, each after its offset there.
func IterateWitnesses(data []byte) iter.Seq2[int, Witness] {
	return iterateFixed(data, WitnessSize, func(fields *codec.Decoder) (w Witness, isWitness bool) {
		digest, flags := fields.ReadID(), fields.ReadUint8()
		w.Ref = RefID{digest, flags&flagTag != 0}
		for index := range w.Positions {
			w.Epochs[index], w.Positions[index].Offset = fields.ReadID(), readOffset(fields)
			fields.ReadInto(w.Positions[index].Anchor[:])
		}
		return w, flags&flagMark == 0
	})
}

func appendOffset(buffer []byte, offset int64) []byte {
	return append(buffer, binary.LittleEndian.AppendUint64(nil, uint64(offset))[:offsetSize]...)
}

func readOffset(fields *codec.Decoder) int64 {
	var encoded [8]byte
	fields.ReadInto(encoded[:offsetSize])
	return int64(binary.LittleEndian.Uint64(encoded[:]))
}

func appendDigest(fields []byte) []byte {
	digest := codec.ComputeDigest(fields)
	return append(fields, digest[:]...)
}

// iterateFixed finds the items of size bytes that end with their digest. A torn item shifts the later ones, so it tries every offset.
// It omits an item that decode rejects.
func iterateFixed[T any](data []byte, size int, decode func(*codec.Decoder) (T, bool)) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for start := 0; start+size <= len(data); {
			fields := data[start : start+size-codec.IDSize]
			if codec.ComputeDigest(fields) != codec.ID(data[start+len(fields):]) {
				start++
				continue
			}
			if item, isSelected := decode(codec.NewDecoder(fields)); isSelected && !yield(start, item) {
				return
			}
			start += size
		}
	}
}

// Cursor is a reader's position in one feed. The zero value is none.
type Cursor struct {
	// End and Nonce are those of the last valid note, and TailDigest is the digest of the bytes after it.
	End               int64
	Nonce, TailDigest codec.ID
}

// FindCursor returns the cursor at the end of e, which extends to the end of a feed. It is zero if e has no valid note.
func (e Extent) FindCursor() (cursor Cursor) {
	for start, note := range IterateNotes(e.Data) {
		cursor.End, cursor.Nonce = e.Offset+int64(start)+NoteSize, note.Nonce
	}
	if cursor.End > 0 {
		cursor.TailDigest = codec.ComputeDigest(e.Data[cursor.End-e.Offset:])
	}
	return cursor
}

// ReadNotes returns the notes that follow c. data is the feed from the start of c's note to its end. Unless isComplete is
// set, a note may have been lost, and the reader must list the records.
func (c Cursor) ReadNotes(data []byte) (notes []Note, isComplete bool) {
	end := 0
	for start, note := range IterateNotes(data) {
		if start != end || (start == 0 && note.Nonce != c.Nonce) {
			return nil, false
		}
		if end += NoteSize; start > 0 {
			notes = append(notes, note)
		}
	}
	// A shorter tail may be a note in transit. An unchanged one has caused its listing already.
	tail := data[end:]
	return notes, end > 0 && (len(tail) < NoteSize || (end == NoteSize && codec.ComputeDigest(tail) == c.TailDigest))
}
