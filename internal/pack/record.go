// Package pack defines the two parts of a pack, locally and on a server: the records of its data
// file, and the object tables of its index file.
package pack

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/columnar"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// A record is one stored object:
//
//	tag      1 byte: the object's kind, plus the flag of the payload's encoding
//	length   varint: the payload's length
//	payload  the body, its zstd frame, the columnar frame of a blob, or a Delta
//
// A standalone record is one that is not a delta. A plain record is not columnar either.
const (
	zstdFlag     = 0x80
	columnarFlag = 0x40
	columnarTag  = byte(object.KindBlob) | columnarFlag
	deltaTag     = columnarTag | zstdFlag
)

// MaxRecordSize is the length of the longest valid record.
const MaxRecordSize = object.MaxSize + 5

// minCompressedSize and minColumnarSize are the shortest bodies for which zstd and the columnar codec are tried.
const (
	minCompressedSize = 256
	minColumnarSize   = 1024
)

var getDecoder = sync.OnceValue(func() *zstd.Decoder {
	// NewReader fails only for invalid options.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(object.MaxSize))
	return decoder
})

// AppendRecord appends the shortest record that it finds for an object whose body is at most object.MaxSize
// bytes. That is never longer than the plain record.
func AppendRecord(buffer []byte, kind object.Kind, body []byte) []byte {
	tag, payload := encodePlainPayload(kind, body)
	if kind == object.KindBlob && len(body) >= minColumnarSize && (len(payload) < len(body) || !hasUniformBytes(body)) {
		if frame := columnar.Encode(body, len(payload)); frame != nil {
			tag, payload = columnarTag, frame
		}
	}
	return codec.AppendBytes(append(buffer, tag), payload)
}

// AppendPlainRecord is AppendRecord without the columnar encoding.
func AppendPlainRecord(buffer []byte, kind object.Kind, body []byte) []byte {
	tag, payload := encodePlainPayload(kind, body)
	return codec.AppendBytes(append(buffer, tag), payload)
}

// encodePlainPayload compresses only blobs: the other kinds consist mostly of hashes.
func encodePlainPayload(kind object.Kind, body []byte) (tag byte, payload []byte) {
	if kind == object.KindBlob && len(body) >= minCompressedSize {
		if frame := codec.Compress(body); len(frame) < len(body) {
			return byte(kind) | zstdFlag, frame
		}
	}
	return byte(kind), body
}

// hasUniformBytes reports whether the minColumnarSize bytes in the middle of body pass a chi-squared test for a
// uniform distribution, as compressed or encrypted data does. An array of floats fails it even if zstd gains nothing.
func hasUniformBytes(body []byte) bool {
	const (
		expectedCount = minColumnarSize / 256
		maxStatistic  = 350 // four standard deviations above the mean of 255
	)
	var counts [256]int32
	for _, value := range body[(len(body)-minColumnarSize)/2:][:minColumnarSize] {
		counts[value]++
	}
	var squareSum int32
	for _, count := range counts {
		squareSum += (count - expectedCount) * (count - expectedCount)
	}
	return squareSum <= maxStatistic*expectedCount
}

// IsColumnar reports whether record, which is not empty, has the columnar encoding.
func IsColumnar(record []byte) bool { return record[0] == columnarTag }

// SplitRecord returns the record at the start of data, and the bytes after it.
func SplitRecord(data []byte) (record, rest []byte, err error) {
	decoder := codec.NewDecoder(data)
	readPayload(decoder)
	if decoder.HasFailed() {
		return nil, nil, decoder.Finish("record")
	}
	length := len(data) - decoder.Len()
	return data[:length:length], data[length:], nil
}

func readPayload(decoder *codec.Decoder) (tag byte, payload []byte) {
	tag = decoder.ReadUint8()
	payload = decoder.ReadRaw(decoder.ReadBounded(object.MaxSize))
	if tag != columnarTag && tag != deltaTag && !object.Kind(tag&^zstdFlag).IsValid() {
		decoder.Fail()
	}
	return tag, payload
}

// GetRecordKind returns the kind of a record that SplitRecord or DecodeRecord accepted.
func GetRecordKind(record []byte) object.Kind {
	return object.Kind(record[0] &^ (zstdFlag | columnarFlag))
}

// DecodeRecord returns the object in a standalone record. The body may alias record.
func DecodeRecord(record []byte) (object.Kind, []byte, error) {
	decoder := codec.NewDecoder(record)
	tag, body := readPayload(decoder)
	err := decoder.Finish("record")
	switch {
	case err != nil:
		return 0, nil, err
	case tag == deltaTag:
		return 0, nil, failure.Errorf(failure.ErrCorrupt, "found a delta record, expected a standalone one")
	case tag == columnarTag:
		body, err = columnar.Decode(body)
	case tag&zstdFlag != 0:
		body, err = getDecoder().DecodeAll(body, nil)
	}
	if err != nil {
		return 0, nil, failure.Errorf(failure.ErrCorrupt, "decompress record: %w", err)
	}
	return GetRecordKind(record), body, nil
}

// VerifyRecord is DecodeRecord for a record that must hold the object expected.
func VerifyRecord(record []byte, expected object.Hash) (object.Kind, []byte, error) {
	kind, body, err := DecodeRecord(record)
	if err != nil || object.ComputeHash(kind, body) != expected {
		return 0, nil, failure.Errorf(failure.ErrCorrupt, "object %s does not match its hash", expected)
	}
	return kind, body, nil
}

// IdentifyRecord returns the hash of the object in record, or zero if record cannot be decoded. For a delta, it returns the
// unverified Target, and the Base.
func IdentifyRecord(record []byte) (hash, base object.Hash) {
	if IsDelta(record) {
		delta, _ := DecodeDelta(record)
		return delta.Target, delta.Base
	}
	if kind, body, err := DecodeRecord(record); err == nil {
		hash = object.ComputeHash(kind, body)
	}
	return hash, base
}

// CopyRecord writes the object in record to writer.
func CopyRecord(writer object.Writer, record []byte) error {
	kind, body, err := DecodeRecord(record)
	if err == nil {
		_, err = writer.Write(kind, body)
	}
	return err
}
