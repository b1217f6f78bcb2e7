package pack

import (
	"bytes"
	"context"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

const (
	// MaxDeltaDepth is the length of the longest chain of deltas that a writer knowingly creates.
	MaxDeltaDepth = 32
	// MinDeltaTargetSize is the length of the shortest standalone record for which a delta is tried.
	MinDeltaTargetSize = 256
	// maxChainSizeFactor bounds the total length of the frames of a chain, in units of the standalone record of its blob.
	maxChainSizeFactor = 4
)

// Delta is a decoded delta record: the blob Target, compressed with the blob Base as its dictionary. Only ApplyDeltas can
// prove Target; the record's checksum detects corruption without the base.
type Delta struct {
	Target, Base object.Hash
	// EarlierBases are the bases that Base needs in turn, nearest first, as results of object.Hash.Abbreviate. They are
	// hints, with which a reader requests a whole chain at once.
	EarlierBases []object.Hash
	// earlierSize is the total length of the frames of the deltas that Base needs.
	earlierSize int
	frame       []byte
}

// Blob is a blob's hash and body.
type Blob struct {
	Hash object.Hash
	Body []byte
}

// EncodeDelta returns a delta record that it has decoded to target. baseRecord is the delta record of base, or nil, and
// standaloneSize the length of the standalone record of target. The result is nil if it would not be shorter than that,
// including its entry in an object table, or if its chain would exceed the limits or contain target.
func EncodeDelta(target, base Blob, baseRecord []byte, standaloneSize int) []byte {
	delta := Delta{Target: target.Hash, Base: base.Hash}
	if previous, err := DecodeDelta(baseRecord); err == nil {
		delta.EarlierBases = append([]object.Hash{previous.Base.Abbreviate()}, previous.EarlierBases...)
		delta.earlierSize = previous.earlierSize + len(previous.frame)
	}
	maxFrameSize := maxChainSizeFactor*standaloneSize - delta.earlierSize
	if len(delta.EarlierBases) >= MaxDeltaDepth || maxFrameSize <= 0 || slices.Contains(delta.EarlierBases, target.Hash.Abbreviate()) {
		return nil
	}
	if delta.frame = encodeDeltaFrame(target.Body, base.Body); len(delta.frame) > maxFrameSize {
		return nil
	}
	record := delta.encodeRecord()
	if len(record)+tableEntrySize >= standaloneSize {
		return nil
	}
	if decoded, err := decodeDeltaFrame(delta.frame, base.Body); err != nil || !bytes.Equal(decoded, target.Body) {
		return nil
	}
	return record
}

func (d Delta) encodeRecord() []byte {
	payload := codec.AppendInt(slices.Concat(d.Target[:], d.Base[:]), len(d.EarlierBases))
	for _, hash := range d.EarlierBases {
		payload = append(payload, hash[:object.AbbreviationSize]...)
	}
	return sealDeltaPayload(append(codec.AppendInt(payload, d.earlierSize), d.frame...))
}

// sealDeltaPayload returns the delta record that holds payload and its checksum.
func sealDeltaPayload(payload []byte) []byte {
	return codec.AppendBytes([]byte{deltaTag}, binary.BigEndian.AppendUint32(payload, crc32.ChecksumIEEE(payload)))
}

// IsDelta reports whether record has the tag of a delta record.
func IsDelta(record []byte) bool { return len(record) > 0 && record[0] == deltaTag }

var errCorruptDelta = failure.Errorf(failure.ErrCorrupt, "delta record fails its checksum")

// DecodeDelta parses a delta record and verifies its checksum. The result aliases record.
func DecodeDelta(record []byte) (delta Delta, err error) {
	decoder := codec.NewDecoder(record)
	tag, payload := readPayload(decoder)
	length := len(payload) - crc32.Size
	if tag != deltaTag || length < 0 || decoder.Len() > 0 || crc32.ChecksumIEEE(payload[:length]) != binary.BigEndian.Uint32(payload[length:]) {
		return Delta{}, errCorruptDelta
	}
	decoder = codec.NewDecoder(payload[:length])
	decoder.ReadInto(delta.Target[:])
	decoder.ReadInto(delta.Base[:])
	delta.EarlierBases = make([]object.Hash, decoder.ReadBounded(MaxDeltaDepth-1))
	for index := range delta.EarlierBases {
		decoder.ReadInto(delta.EarlierBases[index][:object.AbbreviationSize])
	}
	delta.earlierSize = decoder.ReadBounded(object.MaxSize)
	delta.frame = decoder.ReadRaw(max(decoder.Len(), 1))
	if delta.Target.IsAbbreviated() || delta.Base.IsAbbreviated() {
		decoder.Fail()
	}
	if err := decoder.Finish("delta record"); err != nil {
		return Delta{}, err
	}
	return delta, nil
}

// GetDeltaBase returns the Base of an intact delta record, and zero for any other record.
func GetDeltaBase(record []byte) object.Hash {
	if !IsDelta(record) {
		return object.Hash{}
	}
	delta, _ := DecodeDelta(record)
	return delta.Base
}

// ApplyDeltas returns the body of the Target of the first delta of chain, verified against that hash. Each further delta
// gives the base of the one before it, and base is the body of the Base of the last.
func ApplyDeltas(base []byte, chain ...Delta) (body []byte, err error) {
	body = base
	for index := len(chain) - 1; index >= 0 && err == nil; index-- {
		body, err = decodeDeltaFrame(chain[index].frame, body)
	}
	if err != nil || object.ComputeHash(object.KindBlob, body) != chain[0].Target {
		return nil, failure.Errorf(failure.ErrCorrupt, "the delta of object %s does not match its hash", chain[0].Target)
	}
	return body, nil
}

// VerifyDelta returns an error unless record decodes to the blob expected, with its base from reader.
func VerifyDelta(ctx context.Context, reader object.Reader, record []byte, expected object.Hash) error {
	delta, err := DecodeDelta(record)
	if err != nil {
		return err
	}
	base, err := object.ReadBody(ctx, reader, delta.Base, object.KindBlob)
	if err != nil {
		return err
	}
	delta.Target = expected
	_, err = ApplyDeltas(base, delta)
	return err
}
