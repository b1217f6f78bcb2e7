package commitlog

import (
	"bytes"
	"iter"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/codec"
)

// A frame is frameStart, the escaped body and its escaped digest, padding, and frameEnd. Neither delimiter occurs
// between the two, so a torn frame cannot extend into the next, and no text in a body can pass for a frame.
const (
	frameEscape = 0xFD
	frameStart  = 0xFE
	frameEnd    = 0xFF

	// escapedBytes are written as frameEscape and their 1-based index.
	escapedBytes = "\x00\xFD\xFE\xFF"
	paddingUnit  = "\xFD\x05"
)

// The first byte of a frame's body.
const (
	kindFirstCopy = 1 + iota
	kindSecondCopy
	kindReceipt
	kindConfirmation
)

// encodeFrame returns the frame of body, padded to at least minLength bytes.
func encodeFrame(body []byte, minLength int) []byte {
	digest := computeFrameDigest(body)
	frame := append(make([]byte, 0, max(minLength, len(body))+32), frameStart)
	for _, value := range slices.Concat(body, digest[:]) {
		if index := strings.IndexByte(escapedBytes, value); index >= 0 {
			frame = append(frame, frameEscape, byte(index+1))
		} else {
			frame = append(frame, value)
		}
	}
	for len(frame)+1 < minLength {
		frame = append(frame, paddingUnit...)
	}
	return append(frame, frameEnd)
}

// computeFrameDigest returns a digest of body without escaped bytes, so that its value cannot change a frame's length.
func computeFrameDigest(body []byte) Anchor { return toAnchor(codec.ComputeDigest(body)) }

// decodeFrame returns the body in the bytes between a frame's delimiters, or nil.
func decodeFrame(escaped []byte) []byte {
	for bytes.HasSuffix(escaped, []byte(paddingUnit)) {
		escaped = escaped[:len(escaped)-len(paddingUnit)]
	}
	body := make([]byte, 0, len(escaped))
	for index := 0; index < len(escaped); index++ {
		value := escaped[index]
		if value == frameEscape {
			if index++; index == len(escaped) || escaped[index] == 0 || int(escaped[index]) > len(escapedBytes) {
				return nil
			}
			value = escapedBytes[escaped[index]-1]
		}
		body = append(body, value)
	}
	length := len(body) - AnchorSize
	if length <= 0 || computeFrameDigest(body[:length]) != Anchor(body[length:]) {
		return nil
	}
	return body[:length]
}

// frame is a valid frame in the range [start, end) of the scanned bytes.
type frame struct {
	start, end int
	kind       byte
	fields     *codec.Decoder
}

func iterateFrames(data []byte) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		end := 0
		for piece := range bytes.SplitAfterSeq(data, []byte{frameEnd}) {
			end += len(piece)
			start := bytes.LastIndexByte(piece, frameStart)
			if start < 0 || piece[len(piece)-1] != frameEnd {
				continue
			}
			if body := decodeFrame(piece[start+1 : len(piece)-1]); body != nil &&
				!yield(frame{end - len(piece) + start, end, body[0], codec.NewDecoder(body[1:])}) {
				return
			}
		}
	}
}
