package commitlog

import (
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
)

// MarkSize is the length of an encoded Mark. It equals WitnessSize, so one file can have both.
const MarkSize = WitnessSize

// MarkFeature is the required feature that makes release 0.5 refuse a remote. Its collection and its return to service ignore marks.
const MarkFeature = "marks"

// HasMarkFeature reports whether s requires MarkFeature, so that no client of release 0.5 reads or writes the remote.
func (s Snapshot) HasMarkFeature() bool { return slices.Contains(s.RequiredFeatures, MarkFeature) }

// GetWitnessStride returns the bytes that a saved push appends to the witness file. With MarkFeature, its mark precedes its witness.
func (s Snapshot) GetWitnessStride() int64 {
	if s.HasMarkFeature() {
		return MarkSize + WitnessSize
	}
	return WitnessSize
}

// Mark says that Head was durable on Ref on every member. It has no epoch, offset or sequence, since a repair changes all three.
type Mark struct {
	Ref        RefID
	Head       object.Hash
	Generation int64
	// Previous abbreviates an ancestor of Head whose mark this one supersedes, or is zero.
	Previous codec.ID
	// IsRelease ends the marks of Ref and Head that precede it, or that end up to WitnessEnd in the witness file. A release has no Generation.
	IsRelease  bool
	WitnessEnd int64
	// IsAcceptance records that the loss of Head from Ref was accepted. Previous is then the ID of that acceptance. It ends no mark.
	IsAcceptance bool
}

// flagMark distinguishes a Mark from a Witness.
const (
	flagRelease    = 1 << 1
	flagAcceptance = 1 << 2
	flagMark       = 1 << 7
)

// NewMark returns the mark of move, which is a move of ref. Only a push is known to be a fast-forward.
func NewMark(ref RefID, move Move) Mark {
	mark := Mark{Ref: ref, Head: move.Head, Generation: move.Generation}
	if move.Kind == MovePush {
		mark.Previous = move.Previous
	}
	return mark
}

// NewAcceptance returns an acceptance of the loss of m.
func (m Mark) NewAcceptance(id codec.ID) Mark {
	return Mark{Ref: m.Ref, Head: m.Head, Previous: id, IsAcceptance: true}
}

// Encode returns the MarkSize bytes of m.
func (m Mark) Encode() []byte {
	buffer := codec.AppendBool(m.Ref.Digest[:], m.Ref.IsTag)
	if buffer[codec.IDSize] |= flagMark; m.IsRelease {
		buffer[codec.IDSize] |= flagRelease
		m.Generation = m.WitnessEnd
	}
	if m.IsAcceptance {
		buffer[codec.IDSize] |= flagAcceptance
	}
	return appendDigest(append(appendOffset(append(buffer, m.Head[:]...), m.Generation), m.Previous[:]...))
}

// EncodeMarks returns the concatenated encodings of marks.
func EncodeMarks(marks []Mark) (data []byte) {
	for _, mark := range marks {
		data = append(data, mark.Encode()...)
	}
	return data
}

// IterateMarks yields the valid marks of data, each after its offset there.
func IterateMarks(data []byte) iter.Seq2[int, Mark] {
	return iterateFixed(data, MarkSize, func(fields *codec.Decoder) (m Mark, isMark bool) {
		m.Ref.Digest = fields.ReadID()
		flags := fields.ReadUint8()
		m.Ref.IsTag, m.IsRelease, m.IsAcceptance = flags&flagTag != 0, flags&flagRelease != 0, flags&flagAcceptance != 0
		fields.ReadInto(m.Head[:])
		if m.Generation, m.Previous = readOffset(fields), fields.ReadID(); m.IsRelease {
			m.Generation, m.WitnessEnd = 0, m.Generation
		}
		return m, flags&flagMark != 0
	})
}
