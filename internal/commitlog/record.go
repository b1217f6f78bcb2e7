// Package commitlog encodes the append-only files of a remote, and decides which entries count. It does no I/O.
//
// A record is a sequence of appends, each of which ends with an anchor. An entry names its base: the end of an
// acknowledged append of its author, who has read the record up to there. By the window rule, an entry is accepted
// if it starts less than WindowSize bytes after its base, and the base's anchor is there. No entry is shorter than
// that, so the author of an accepted entry has seen every earlier one. This is a compare-and-swap whose outcome depends
// on no other writer's bytes. docs/format/remote.md gives the formats.
package commitlog

import (
	"bytes"
	"cmp"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
)

const (
	// WindowSize is the length of the range in which an entry must start, and the least length of an entry's frame.
	WindowSize = 192
	// AnchorSize is the length of an Anchor.
	AnchorSize = codec.IDSize
	// LookbehindSize is how many bytes before an entry an Extent needs to decide it.
	LookbehindSize = WindowSize + AnchorSize
	// MaxFrameSize keeps both frames of an entry within one SFTP write. A server carries on after a failed write, so
	// the second frame could otherwise arrive without the first, and seem to start earlier than it does.
	MaxFrameSize = 15 << 10
	// MaxAppendSize is the length of the longest append to a record.
	MaxAppendSize = 2*MaxFrameSize + AnchorSize
)

// Anchor is the end of an append. It has no zero byte and no delimiter of a frame.
type Anchor [AnchorSize]byte

// GetAnchor returns the anchor of the append with the given random nonce. An entry contains its nonce, so the two must differ.
func GetAnchor(nonce codec.ID) Anchor { return toAnchor(codec.ComputeDigest(nonce[:])) }

func toAnchor(digest codec.ID) (anchor Anchor) {
	for index, value := range digest {
		anchor[index] = 1 + value%(frameEscape-1)
	}
	return anchor
}

// Matches reports whether data starts with a, except for at most one corrupt byte.
func (a Anchor) Matches(data []byte) bool {
	matchCount := 0
	for index := range min(len(data), AnchorSize) {
		if data[index] == a[index] {
			matchCount++
		}
	}
	return len(data) >= AnchorSize && matchCount >= AnchorSize-1
}

// Position is the end of an append to a record. The zero value is no position.
type Position struct {
	Offset int64
	Anchor Anchor
}

// IsZero reports whether p is no position.
func (p Position) IsZero() bool { return p.Offset == 0 }

// AppendPosition appends the encoding of p.
func AppendPosition(buffer []byte, p Position) []byte {
	if buffer = codec.AppendInt(buffer, p.Offset); p.IsZero() {
		return buffer
	}
	return append(buffer, p.Anchor[:]...)
}

// ReadPosition decodes the result of AppendPosition.
func ReadPosition(decoder *codec.Decoder) (p Position) {
	if p.Offset = decoder.ReadInt(); p.Offset >= AnchorSize {
		decoder.ReadInto(p.Anchor[:])
	} else if !p.IsZero() {
		decoder.Fail()
	}
	return p
}

func appendAnchor(buffer []byte, nonce codec.ID) []byte {
	anchor := GetAnchor(nonce)
	return append(buffer, anchor[:]...)
}

// EncodeBarrier returns an append whose only purpose is to give its author a base.
func EncodeBarrier(nonce codec.ID) []byte { return appendAnchor(nil, nonce) }

// EncodeFence returns an append that also makes every entry with an earlier base void.
func EncodeFence(nonce codec.ID) []byte {
	return appendAnchor(bytes.Clone(fencePadding), nonce)
}

// EncodeEntry returns the append of an entry: two frames of equal length, and the anchor. nonce is new in every attempt.
func EncodeEntry(nonce codec.ID, base Position, payload []byte) ([]byte, error) {
	body := append(AppendPosition(append([]byte{kindFirstCopy}, nonce[:]...), base), payload...)
	first := encodeFrame(body, WindowSize)
	if len(first) > MaxFrameSize || base.IsZero() {
		return nil, failure.Errorf(failure.ErrInvalid, "an entry has %d bytes and base %d; it needs a base, and at most %d bytes",
			len(first), base.Offset, MaxFrameSize)
	}
	body[0] = kindSecondCopy
	return appendAnchor(append(first, encodeFrame(body, WindowSize)...), nonce), nil
}

// EncodeReceipt returns an append which states that the entry with entryNonce had arrived by unixTime.
func EncodeReceipt(nonce, entryNonce codec.ID, unixTime int64) []byte {
	return appendAnchor(encodeFrame(codec.AppendInt(append([]byte{kindReceipt}, entryNonce[:]...), unixTime), 0), nonce)
}

// EncodeConfirmation returns an append which states that the push of the entry with entryNonce has been saved. It is also a receipt.
func EncodeConfirmation(nonce, entryNonce codec.ID, unixTime int64) []byte {
	return appendAnchor(encodeFrame(codec.AppendInt(append([]byte{kindConfirmation}, entryNonce[:]...), unixTime), 0), nonce)
}

// Entry is an intact entry of a record.
type Entry struct {
	// Start is the offset of its first frame. End is that of its append, unless another one has split it.
	Start, End int64
	Nonce      codec.ID
	Base       Position
	Payload    []byte
	// IsConfirmed is set if a confirmation of the entry has been read.
	IsConfirmed bool
}

// Extent is a range of a file's bytes.
type Extent struct {
	Offset int64
	Data   []byte
	// UnreadableEnd is the offset after the last byte that the server could not read, and for which Data has a zero, or 0.
	UnreadableEnd int64
}

// GetEnd returns the offset that follows e.
func (e Extent) GetEnd() int64 { return e.Offset + int64(len(e.Data)) }

// HasPosition reports whether e includes the anchor of position.
func (e Extent) HasPosition(position Position) bool {
	start := position.Offset - AnchorSize - e.Offset
	return start >= 0 && start <= int64(len(e.Data)) && position.Anchor.Matches(e.Data[start:])
}

// FindAppend returns the end of the append with nonce. It is zero if e lacks the anchor, which another append may have split.
func (e Extent) FindAppend(nonce codec.ID) Position {
	anchor := GetAnchor(nonce)
	if index := bytes.Index(e.Data, anchor[:]); index >= 0 {
		return Position{e.Offset + int64(index) + AnchorSize, anchor}
	}
	return Position{}
}

// Contents is what an Extent of a record holds. Entries are in the order of the record.
type Contents struct {
	Accepted []Entry
	// Orphans are entries whose base the record lacks. Each proves that acknowledged bytes were lost.
	Orphans []Entry
	// ArrivalTimes has the earliest time among the receipts of each entry, by its nonce.
	ArrivalTimes map[codec.ID]int64
	// IsConfirmed has the nonce of each entry that has a confirmation.
	IsConfirmed map[codec.ID]bool
	// HasUndecided is set if Decode has omitted an entry.
	HasUndecided bool
}

// Decode applies the window rule. It omits an entry whose base's anchor precedes e, which cannot happen to one that
// starts LookbehindSize bytes into e.
func (e Extent) Decode() (contents Contents) {
	contents.ArrivalTimes, contents.IsConfirmed = map[codec.ID]int64{}, map[codec.ID]bool{}
	isDecided := map[codec.ID]bool{}
	for next := range iterateFrames(e.Data) {
		if next.kind == kindReceipt || next.kind == kindConfirmation {
			if nonce, unixTime := next.fields.ReadID(), next.fields.ReadInt(); !next.fields.HasFailed() {
				contents.ArrivalTimes[nonce] = min(cmp.Or(contents.ArrivalTimes[nonce], unixTime), unixTime)
				contents.IsConfirmed[nonce] = contents.IsConfirmed[nonce] || next.kind == kindConfirmation
			}
			continue
		}
		entry := Entry{Start: e.Offset + int64(next.start), Nonce: next.fields.ReadID(), Base: ReadPosition(next.fields)}
		entry.Payload = next.fields.ReadRaw(next.fields.Len())
		length := int64(next.end - next.start)
		if next.kind > kindSecondCopy || next.fields.HasFailed() || length < WindowSize || isDecided[entry.Nonce] {
			continue
		}
		isDecided[entry.Nonce] = true
		if next.kind == kindSecondCopy {
			// Other appends between the two frames make this too high, and never too low.
			entry.Start -= length
		}
		entry.End = entry.Start + 2*length + AnchorSize
		switch {
		case entry.Start >= entry.Base.Offset+WindowSize:
		case entry.Start < entry.Base.Offset:
			contents.Orphans = append(contents.Orphans, entry)
		case entry.Base.Offset-AnchorSize < e.Offset:
			contents.HasUndecided = true
		case e.HasPosition(entry.Base):
			contents.Accepted = append(contents.Accepted, entry)
		default:
			contents.Orphans = append(contents.Orphans, entry)
		}
	}
	for index, entry := range contents.Accepted {
		contents.Accepted[index].IsConfirmed = contents.IsConfirmed[entry.Nonce]
	}
	return contents
}

// MayCutEntry reports whether an entry that starts before offset may be undecidable in e, because e ends before its second frame does.
func (e Extent) MayCutEntry(offset int64) bool {
	return bytes.Count(e.Data[min(max(offset-e.Offset, 0), int64(len(e.Data))):], []byte{frameEnd}) < 2
}

// CountInvalidBytes returns how many bytes of e from offset on belong to no valid frame, no fence, and no anchor after a frame.
func (e Extent) CountInvalidBytes(offset int64) int {
	data := e.Data[min(max(offset-e.Offset, 0), int64(len(e.Data))):]
	count := len(data) - bytes.Count(data, fencePadding)*(WindowSize+AnchorSize)
	for next := range iterateFrames(data) {
		if count -= next.end - next.start; next.kind != kindFirstCopy {
			count -= AnchorSize
		}
	}
	return max(count, 0)
}

var fencePadding = bytes.Repeat([]byte{' '}, WindowSize)
