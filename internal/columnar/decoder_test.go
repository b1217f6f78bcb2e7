package columnar

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
)

// buildFrame returns a frame whose bit stream consists of the unsigned integers in parts.
func buildFrame(layout, size int, literals string, parts ...[]int) []byte {
	e := encoderPool.Get().(*encoder)
	defer e.releaseCoder(&encoderPool, e)
	e.literals = []byte(literals)
	e.writer.reset()
	e.writer.writeCounts(slices.Concat(parts...)...)
	return e.finishFrame(layout, size)
}

// buildByteArray returns the frame of an array of size bytes, which are the sequence in parts.
func buildByteArray(size int, parts ...[]int) []byte {
	return buildFrame(layoutArray, size, "", []int{1, 1, 0, 0, size, 0}, slices.Concat(parts...))
}

func buildConstant(value int64) []int { return []int{methodConstant, int(encodeZigzag(value))} }

// buildSingleNumber returns the frame of "x=", the number 7 × 10^scale and a line break, if its one
// field has the right column and its one run the right code and length.
func buildSingleNumber(size int, column, code, runLength, scale int64) []byte {
	return buildFrame(layoutText, size, "|x=|\n", []int{1, 1, 0}, buildConstant(column), buildConstant(code),
		buildConstant(runLength), []int{int(encodeZigzag(scale)), 0, 0, 0}, buildConstant(7))
}

func TestMalformedFramesAreRefused(t *testing.T) {
	zero, one := buildConstant(0), buildConstant(1)
	nestSequences := func(depth int) []int { return slices.Repeat([]int{methodScaled, 0, 2}, depth) }

	// Each malformed frame differs from one of these in one respect.
	mustDecodeTo(t, buildSingleNumber(6, 0, fieldNew, 0, 2), []byte("x=700\n"))
	mustDecodeTo(t, buildByteArray(2, nestSequences(maxDepth), one), []byte{1, 1})
	mustDecodeTo(t, buildByteArray(MaxSize, nestSequences(workPerByte-1), zero), make([]byte, MaxSize))
	mustDecodeTo(t, buildByteArray(2, []int{methodSparse, 0, 1}, one, one), []byte{0, 1})
	mustDecodeTo(t, buildByteArray(2, []int{methodMatches, 1, 1}, one, one, one, one), []byte{1, 1})
	mustDecodeTo(t, buildByteArray(2, []int{methodDictionary, 1}, one, zero), []byte{1, 1})

	two := buildConstant(2)
	for name, frame := range map[string][]byte{
		"empty":                  nil,
		"unknown layout":         buildFrame(layoutNone, 2, "", []int{1, 1, 0, 0, 2, 0}, one),
		"unknown method":         buildByteArray(2, []int{methodPacked + 1, 0}),
		"packed beyond end":      buildByteArray(2, []int{methodPacked, 0, 8}),
		"packed too wide":        buildByteArray(2, []int{methodPacked, 0, maxWidth + 1}, make([]int, 2*(maxWidth+1))),
		"size above limit":       buildByteArray(MaxSize+1, zero),
		"literals above limit":   buildFrame(layoutArray, MaxSize, string(make([]byte, 8*MaxSize)), []int{1, 1, 0, 0}),
		"depth above limit":      buildByteArray(2, nestSequences(maxDepth+1), one),
		"work above limit":       buildByteArray(MaxSize, nestSequences(workPerByte), zero),
		"trailing byte":          append(buildByteArray(2, one), 0),
		"exception beyond end":   buildByteArray(2, []int{methodSparse, 0, 1}, two, one),
		"match beyond end":       buildByteArray(2, []int{methodMatches, 1, 1}, one, two, one, one),
		"match before start":     buildByteArray(2, []int{methodMatches, 1, 1}, one, one, two, one),
		"unknown entry":          buildByteArray(2, []int{methodDictionary, 1}, one, one),
		"unknown reference":      buildByteArray(2, []int{methodPredicted, 0, 0, 0, 0, 1, 1, 0, 0}, one),
		"field key in array":     buildByteArray(2, []int{methodGrouped, keyField, 0}, one),
		"text longer than size":  buildSingleNumber(5, 0, fieldNew, 0, 2),
		"text shorter than size": buildSingleNumber(7, 0, fieldNew, 0, 2),
		"unknown column":         buildSingleNumber(6, 1, fieldNew, 0, 2),
		"unknown field":          buildSingleNumber(6, 0, 2, 0, 2),
		"run without successor":  buildSingleNumber(6, 0, fieldNew, 1, 2),
		"too many digits":        buildSingleNumber(3+33, 0, fieldNew, 0, 32),
		"too long fraction":      buildSingleNumber(3+129, 0, fieldNew, 0, -128),
	} {
		if _, err := Decode(frame); !errors.Is(err, failure.ErrCorrupt) {
			t.Errorf("%s: Decode returned %v; expected ErrCorrupt", name, err)
		}
	}
}

// checkDecode requires either ErrCorrupt or a value of the size that frame states.
func checkDecode(t *testing.T, frame []byte) {
	value, err := Decode(frame)
	if errors.Is(err, failure.ErrCorrupt) {
		return
	}
	if size, _ := binary.Uvarint(frame[1:]); err != nil || len(value) != int(size) {
		t.Fatalf("Decode(%x) returned %d bytes, %v", frame, len(value), err)
	}
}

func TestDamagedFrames(t *testing.T) {
	for path, frame := range readGoldenFrames(t) {
		for index := range frame {
			if _, err := Decode(frame[:index]); !errors.Is(err, failure.ErrCorrupt) {
				t.Errorf("%s, truncated to %d bytes: Decode returned %v", path, index, err)
			}
			for bit := range 8 {
				damaged := bytes.Clone(frame)
				damaged[index] ^= 1 << bit
				checkDecode(t, damaged)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, frame := range readGoldenFrames(f) {
		f.Add(frame)
	}
	f.Fuzz(checkDecode)
}

// FuzzDecodeStreams mutates the literals without their zstd frame, and checks that a result does not
// depend on what the decoder's buffers held before.
func FuzzDecodeStreams(f *testing.F) {
	reused := decoderPool.Get().(*decoder)
	for _, frame := range readGoldenFrames(f) {
		value, err := reused.decodeFrame(frame)
		if err != nil {
			f.Fatal(err)
		}
		bitStream := reused.bits.buffer[:reused.bits.bitCount/8]
		f.Add(frame[0] == layoutArray, uint16(len(value)), bytes.Clone(reused.literals), bytes.Clone(bitStream))
	}
	f.Fuzz(func(t *testing.T, isArray bool, size uint16, literals, bitStream []byte) {
		expected, expectedErr := new(decoder).decodeStreams(convertBool(isArray), int(size), literals, bitStream)
		value, err := reused.decodeStreams(convertBool(isArray), int(size), literals, bitStream)
		if (err == nil) != (expectedErr == nil) || !bytes.Equal(value, expected) {
			t.Fatalf("a reused decoder returned %q, %v; a new one %q, %v", value, err, expected, expectedErr)
		}
	})
}
