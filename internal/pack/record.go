// Package pack defines the two parts of a pack, locally and on a server: the records of its data
// file, and the object tables of its index file.
package pack

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// A record is one stored object:
//
//	tag      1 byte: the object's kind, plus compressedFlag if the payload is a zstd frame
//	length   varint: the payload's length
//	payload  the body, or its zstd frame
const compressedFlag = 0x80

// MaxRecordSize is the length of the longest valid record.
const MaxRecordSize = object.MaxSize + 5

// minCompressedSize is the shortest body for which compression is attempted.
const minCompressedSize = 256

var getEncoder = sync.OnceValue(func() *zstd.Encoder {
	// NewWriter fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true),
		zstd.WithAllLitEntropyCompression(true)) // numeric text has few matches, and only entropy coding shrinks it
	return encoder
})

var getDecoder = sync.OnceValue(func() *zstd.Decoder {
	// NewReader fails only for invalid options.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(object.MaxSize))
	return decoder
})

// AppendRecord appends the record of an object whose body is at most object.MaxSize bytes. Only
// blobs are compressed: the other kinds consist mostly of hashes.
func AppendRecord(buffer []byte, kind object.Kind, body []byte) []byte {
	if kind == object.KindBlob && len(body) >= minCompressedSize {
		if frame := getEncoder().EncodeAll(body, nil); len(frame) < len(body) {
			return codec.AppendBytes(append(buffer, byte(kind)|compressedFlag), frame)
		}
	}
	return codec.AppendBytes(append(buffer, byte(kind)), body)
}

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
	if !object.Kind(tag &^ compressedFlag).IsValid() {
		decoder.Fail()
	}
	return tag, payload
}

// GetRecordKind returns the kind of a record that SplitRecord or DecodeRecord accepted.
func GetRecordKind(record []byte) object.Kind { return object.Kind(record[0] &^ compressedFlag) }

// DecodeRecord returns the object in record. The body may alias record.
func DecodeRecord(record []byte) (object.Kind, []byte, error) {
	decoder := codec.NewDecoder(record)
	tag, body := readPayload(decoder)
	if err := decoder.Finish("record"); err != nil {
		return 0, nil, err
	}
	if tag&compressedFlag != 0 {
		var err error
		if body, err = getDecoder().DecodeAll(body, nil); err != nil {
			return 0, nil, failure.Errorf(failure.ErrCorrupt, "decompress record: %w", err)
		}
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

// CopyRecord writes the object in record to writer.
func CopyRecord(writer object.Writer, record []byte) error {
	kind, body, err := DecodeRecord(record)
	if err == nil {
		_, err = writer.Write(kind, body)
	}
	return err
}
