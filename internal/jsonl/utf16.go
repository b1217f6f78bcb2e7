package jsonl

import (
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// utf16Decoder converts UTF-16 to UTF-8. An unpaired surrogate or a last odd byte becomes invalid UTF-8, so that its line
// is refused. The decoders of golang.org/x/text substitute U+FFFD, which can make two keys equal.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

// Transform implements transform.Transformer.
func (d utf16Decoder) Transform(destination, source []byte, atEOF bool) (writtenCount, readCount int, err error) {
	const unitSize, invalidByte = 2, 0xff
	for readCount < len(source) {
		rest := source[readCount:]
		character, size, isComplete := rune(-1), min(len(rest), unitSize), len(rest) >= unitSize
		if isComplete {
			character = rune(d.order.Uint16(rest))
		}
		if utf16.IsSurrogate(character) {
			if isComplete = len(rest) >= 2*unitSize; isComplete {
				if pair := utf16.DecodeRune(character, rune(d.order.Uint16(rest[unitSize:]))); pair != utf8.RuneError {
					character, size = pair, 2*unitSize
				}
			}
		}
		switch {
		case !isComplete && !atEOF:
			return writtenCount, readCount, transform.ErrShortSrc
		case len(destination)-writtenCount < utf8.UTFMax:
			return writtenCount, readCount, transform.ErrShortDst
		case utf8.ValidRune(character):
			writtenCount += utf8.EncodeRune(destination[writtenCount:], character)
		default:
			destination[writtenCount] = invalidByte
			writtenCount++
		}
		readCount += size
	}
	return writtenCount, readCount, nil
}
