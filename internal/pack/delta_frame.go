package pack

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/columnar"
)

// The frame of a delta is a zstd frame with the base as its dictionary, or a suffix frame: suffixFrameMarker, the length of
// a prefix of the base, and a columnar frame of the bytes that follow that prefix.
const (
	suffixFrameMarker = 0
	// A suffix frame is tried only if the zstd frame has compressed the suffix by less than maxSuffixRatio.
	maxSuffixRatio = 16
	// deltaWindowSize is twice the size of the largest blob, whose last byte can then refer to the first byte of its base.
	// It also bounds the result of a frame.
	deltaWindowSize = 512 << 10
)

// deltaEncoders holds *zstd.Encoder. They are used through the stream API, which creates no channel, since a channel
// cannot leave a testing/synctest bubble.
var deltaEncoders = sync.Pool{New: func() any {
	// NewWriter fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(deltaWindowSize), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true))
	return encoder
}}

// encodeDeltaFrame returns the shorter kind of frame, or nil if the encoder fails.
func encodeDeltaFrame(body, base []byte) []byte {
	frame := compressWithDictionary(body, base)
	prefixLength := 0
	for prefixLength < min(len(body), len(base)) && body[prefixLength] == base[prefixLength] {
		prefixLength++
	}
	suffix := body[prefixLength:]
	if min(prefixLength, len(suffix)) < minColumnarSize || len(suffix) > maxSuffixRatio*len(frame) {
		return frame
	}
	header := codec.AppendInt([]byte{suffixFrameMarker}, prefixLength)
	if encoded := columnar.Encode(suffix, len(frame)-len(header)); encoded != nil {
		return append(header, encoded...)
	}
	return frame
}

func decodeDeltaFrame(frame, base []byte) ([]byte, error) {
	decoder := codec.NewDecoder(frame)
	if decoder.ReadUint8() != suffixFrameMarker {
		return decompressWithDictionary(frame, base)
	}
	prefix := base[:decoder.ReadBounded(min(len(base), deltaWindowSize-columnar.MaxSize))]
	encoded := decoder.ReadRaw(decoder.Len())
	if err := decoder.Finish("suffix frame"); err != nil {
		return nil, err
	}
	suffix, err := columnar.Decode(encoded)
	return slices.Concat(prefix, suffix), err
}

// compressWithDictionary returns a zstd frame of body, or nil if the encoder fails.
func compressWithDictionary(body, dictionary []byte) []byte {
	encoder := deltaEncoders.Get().(*zstd.Encoder)
	defer deltaEncoders.Put(encoder)
	var frame bytes.Buffer
	if encoder.ResetWithOptions(&frame, zstd.WithEncoderDictRaw(0, dictionary)) != nil {
		return nil
	}
	if _, err := encoder.Write(body); err != nil || encoder.Close() != nil {
		return nil
	}
	return frame.Bytes()
}

func decompressWithDictionary(frame, base []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(deltaWindowSize),
		zstd.WithDecoderDictRaw(0, base))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(frame, make([]byte, 0, len(base)+len(base)/8))
}
