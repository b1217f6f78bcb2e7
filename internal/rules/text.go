package rules

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// textEncoding is the byte order mark of a text. Without one, the bytes are used as they are, so any
// superset of ASCII works.
type textEncoding string

const (
	markUTF8    textEncoding = "\xef\xbb\xbf"
	markUTF16LE textEncoding = "\xff\xfe"
	markUTF16BE textEncoding = "\xfe\xff"
)

func (e textEncoding) getCodec() encoding.Encoding {
	switch e {
	case markUTF16LE:
		return unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)
	case markUTF16BE:
		return unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)
	}
	return encoding.Nop
}

func (e textEncoding) encodeText(text string) ([]byte, error) {
	encoded, err := e.getCodec().NewEncoder().String(text)
	return append([]byte(e), encoded...), err
}

func decodeText(data []byte) (text string, mark textEncoding, err error) {
	for _, candidate := range []textEncoding{markUTF8, markUTF16LE, markUTF16BE} {
		if bytes.HasPrefix(data, []byte(candidate)) {
			mark = candidate
		}
	}
	text = string(data[len(mark):])
	if mark == markUTF16LE || mark == markUTF16BE {
		// Decoding replaces malformed code units, which must not pass as unchanged text.
		text, _ = mark.getCodec().NewDecoder().String(text)
		if encoded, _ := mark.encodeText(text); !bytes.Equal(encoded, data) {
			return "", mark, errors.New("the value is malformed UTF-16")
		}
	}
	if strings.IndexByte(text, 0) >= 0 {
		return "", mark, errors.New("the value contains a NUL byte, so it is not text, " +
			"or is UTF-16 without a byte order mark, or UTF-32; save it as UTF-8")
	}
	return text, mark, nil
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}

// decodeVersions returns the three texts, and the encoding of their merge.
func decodeVersions(inputs versions[[]byte]) (texts versions[string], merged textEncoding, err error) {
	var marks versions[textEncoding]
	var isUnicode, isLegacy versions[bool]
	for index, data := range inputs {
		if texts[index], marks[index], err = decodeText(data); err != nil {
			return texts, "", versionError{err, index}
		}
		isLegacy[index] = !utf8.ValidString(texts[index])
		isUnicode[index] = !isLegacy[index] && (marks[index] != "" || !isASCII(texts[index]))
	}
	firstUnicode, firstLegacy := slices.Index(isUnicode[:], true), slices.Index(isLegacy[:], true)
	if firstUnicode >= 0 && firstLegacy >= 0 {
		err := errors.New("the versions use different character encodings; save all of them as UTF-8")
		return texts, "", versionError{err, max(firstUnicode, firstLegacy)}
	}
	return texts, mergeStyle(marks), nil
}

func decodePair(oldData, newData []byte) (oldText, newText string, _ error) {
	oldText, _, oldErr := decodeText(oldData)
	newText, _, newErr := decodeText(newData)
	return oldText, newText, cmp.Or(oldErr, newErr)
}

// cutLine splits text after its first line terminator, which is LF, CRLF or CR, or empty at the end.
func cutLine(text string) (line, terminator, rest string) {
	end := strings.IndexAny(text, "\r\n")
	if end < 0 {
		return text, "", ""
	}
	next := end + 1
	if strings.HasPrefix(text[end:], "\r\n") {
		next++
	}
	return text[:end], text[end:next], text[next:]
}

// lineStyle is how a text ends its lines.
type lineStyle struct {
	terminator      string // of the first line; empty if it has none
	hasFinalNewline bool
}

func hasFinalNewline(text string) bool {
	return strings.HasSuffix(text, "\n") || strings.HasSuffix(text, "\r")
}

// mergeLineStyles never returns an empty terminator.
func mergeLineStyles(styles versions[lineStyle]) lineStyle {
	terminators := mapVersions(styles, func(style lineStyle) string { return cmp.Or(style.terminator, styles[baseIndex].terminator) })
	finalNewlines := mapVersions(styles, func(style lineStyle) bool { return style.hasFinalNewline })
	return lineStyle{cmp.Or(mergeStyle(terminators), "\n"), mergeStyle(finalNewlines)}
}

// lineWriter joins lines in a merged style.
type lineWriter struct {
	style   lineStyle
	output  strings.Builder
	pending string // terminator of the last line
}

// writeLine writes a line from a text in style source. A terminator that is an exception in that
// text is kept, unless the style changes.
func (w *lineWriter) writeLine(line, terminator string, source lineStyle) {
	w.output.WriteString(w.pending)
	w.output.WriteString(line)
	w.pending = terminator
	if terminator == "" || source.terminator != w.style.terminator {
		w.pending = w.style.terminator
	}
}

// writeText calls writeLine for each line of text.
func (w *lineWriter) writeText(text string, source lineStyle) {
	for text != "" {
		line, terminator, rest := cutLine(text)
		w.writeLine(line, terminator, source)
		text = rest
	}
}

func (w *lineWriter) finishText() string {
	if w.style.hasFinalNewline {
		w.output.WriteString(w.pending)
	}
	return w.output.String()
}
