// Package columnar is a lossless codec for values that consist mostly of numbers: tables in text
// form, JSON, and binary arrays. docs/format/columnar.md specifies its frames.
//
// The encoder splits a value into columns of integers (text_parse.go, array_detect.go), and plans
// for each column a tree of reversible transforms (plan.go) whose leaves are Rice codes (rice.go).
// Only the encoder uses floating point, to choose parameters, so equal values may give different
// frames on different machines. Every frame decodes to the same bytes on all of them.
//
// Short loops are marked go:noinline where their callers would make them spill registers.
//
// The exported functions are safe for concurrent use.
package columnar

import (
	"bytes"
	"sync"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvela/bkv/internal/codec"
)

// MaxSize is the length of the longest value that a frame can hold, which is that of the longest blob.
const MaxSize = 256 << 10

// minSize is the length of the shortest value for which encoding is attempted.
const minSize = 256

// The first field of a frame is its layout.
const (
	layoutText = iota
	layoutArray
	// layoutNone is never stored.
	layoutNone
)

// encoder holds the buffers of one Encode call.
type encoder struct {
	// The decoder verifies each frame. Sharing its table saves a short process many page faults.
	decoder
	parser       textParser
	columnTokens []token
	writer       bitWriter
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

// decompressor is created at startup, since a channel that a testing/synctest bubble has created cannot be used outside
// it. The default concurrency of 4 keeps that cheap. NewReader fails only for invalid options.
var decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*MaxSize))

// Encode returns a frame that is shorter than sizeLimit and that it has decoded to value, or nil if
// it finds none. Callers pass the size of their alternative encoding as sizeLimit.
func Encode(value []byte, sizeLimit int) []byte {
	e := encoderPool.Get().(*encoder)
	defer e.releaseCoder(&encoderPool, e)
	frame := e.encodeFrame(value, sizeLimit)
	if frame == nil || len(frame) >= sizeLimit {
		return nil
	}
	decoded, err := e.decodeFrame(frame)
	if err != nil || !bytes.Equal(decoded, value) {
		return nil
	}
	return frame
}

// Decode returns the value in frame, which is untrusted. A malformed frame gives
// failure.ErrCorrupt. A frame has no checksum, so a corrupt one may also give a different value.
func Decode(frame []byte) ([]byte, error) {
	d := decoderPool.Get().(*decoder)
	defer d.releaseCoder(&decoderPool, d)
	value, err := d.decodeFrame(frame)
	return bytes.Clone(value), err
}

// encodeFrame returns an unverified frame, or nil if value has no numeric structure.
func (e *encoder) encodeFrame(value []byte, sizeLimit int) []byte {
	if len(value) < minSize || len(value) > MaxSize {
		return nil
	}
	e.literals = e.literals[:0]
	e.writer.reset()

	layout := chooseLayout(value)
	isEncoded := layout == layoutText && e.encodeText(value) || layout == layoutArray && e.encodeArray(value, sizeLimit)
	if !isEncoded {
		return nil
	}
	return e.finishFrame(layout, len(value))
}

// finishFrame joins the literals and the bit stream of a value of size bytes.
func (e *encoder) finishFrame(layout, size int) []byte {
	frame := codec.AppendInt([]byte{byte(layout)}, size)
	frame = codec.AppendBytes(frame, codec.Compress(e.literals))
	return append(frame, e.writer.getBytes()...)
}

// chooseLayout returns, from a sample of value, the only layout that is worth trying.
func chooseLayout(value []byte) int {
	const windowCount, windowSize = 32, 8
	var controlCount, digitCount int
	for index := range windowCount {
		for _, character := range value[getSampleOffset(index, len(value)-windowSize):][:windowSize] {
			class := characterClasses[character]
			controlCount += int(class & classControl / classControl)
			digitCount += int(class & classDigit / classDigit)
		}
	}
	if controlCount > 2 {
		return layoutArray
	}
	if digitCount >= windowCount*windowSize/20 {
		return layoutText
	}
	// Samples of 8 bits need not include control characters, but are seldom valid UTF-8 either.
	if window := value[len(value)/2:][:minSize/2]; len(bytes.ToValidUTF8(window, nil)) < len(window)-4*utf8.UTFMax {
		return layoutArray
	}
	return layoutNone
}
