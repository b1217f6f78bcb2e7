package jsonl

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// maxEnvelopeSize limits the part of a line that lies outside its value.
const maxEnvelopeSize = 1 << 20

// readLongLine consumes a line that may not fit in memory. It streams the line's value to writer,
// and returns the rest of the line for the ordinary parser.
func readLongLine(ctx context.Context, reader *bufio.Reader, writer object.Writer, lineNumber int) (block, error) {
	line := block{lineNumber: lineNumber}
	var lastString []byte // the text of the string before the current position
	for len(line.text) <= maxEnvelopeSize {
		character, err := reader.ReadByte()
		if character == '\n' || errors.Is(err, io.EOF) {
			return line, nil
		} else if err != nil {
			return line, err
		}
		if character != '"' {
			line.text = append(line.text, character)
			continue
		}
		var content io.Reader = &stringReader{ctx: ctx, reader: reader, lineNumber: lineNumber}
		member := 0
		if bytes.HasSuffix(bytes.TrimSpace(line.text), []byte(":")) {
			member = findMember(lastString)
		}
		if member == memberBase64 {
			content = base64.NewDecoder(base64.StdEncoding, content)
		}
		if member == memberValue || member == memberBase64 {
			lastString = nil
			line.streamed, err = value.Write(writer, content)
		} else {
			lastString, err = io.ReadAll(io.LimitReader(content, maxEnvelopeSize))
		}
		if _, isCorrupt := errors.AsType[base64.CorruptInputError](err); isCorrupt || (member == memberBase64 && errors.Is(err, io.ErrUnexpectedEOF)) {
			return line, newLineError(lineNumber, errors.New(`"value_base64" is not standard base64 with padding`))
		} else if err != nil {
			return line, err
		}
		// Only a string that was cut at the limit can be invalid, and the loop then ends.
		line.text, _ = jsontext.AppendQuote(line.text, lastString)
	}
	return line, newLineError(lineNumber, fmt.Errorf("more than %d bytes lie outside the value; write one JSON object per line, ended by LF or CRLF", maxEnvelopeSize))
}

// stringReader yields the text of a JSON string whose opening quote has been consumed.
type stringReader struct {
	ctx        context.Context
	reader     *bufio.Reader
	lineNumber int
	quoted     []byte
	text       bytes.Buffer
	isClosed   bool
}

func (s *stringReader) Read(destination []byte) (int, error) {
	for s.text.Len() == 0 && !s.isClosed {
		if err := s.decodePiece(); err != nil {
			return 0, err
		}
	}
	return s.text.Read(destination)
}

// decodePiece unquotes the next piece of the string, which ends between two characters.
func (s *stringReader) decodePiece() error {
	const pieceSize, surrogatePairSize = 32 << 10, len(`\ud83d\ude00`)
	window, err := s.reader.Peek(pieceSize + surrogatePairSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if len(window) == 0 {
		return newLineError(s.lineNumber, errors.New("the input ends inside a string"))
	}
	end := 0
	for end < len(window) && window[end] != '"' && (end < pieceSize || !utf8.RuneStart(window[end])) {
		end += getEscapeLength(window[end:])
	}
	end = min(end, len(window))
	s.quoted = append(append(append(s.quoted[:0], '"'), window[:end]...), '"')
	if s.isClosed = end < len(window) && window[end] == '"'; s.isClosed {
		end++
	}
	text, err := jsontext.AppendUnquote(s.text.AvailableBuffer(), s.quoted)
	if err != nil {
		return newLineError(s.lineNumber, fmt.Errorf("invalid JSON string: %w", errors.Unwrap(err)))
	}
	s.text.Write(text)
	if _, err := s.reader.Discard(end); err != nil {
		return err
	}
	return s.ctx.Err()
}

// getEscapeLength returns the length of the escape sequence or surrogate pair that text starts with,
// or 1 if it starts with neither.
func getEscapeLength(text []byte) int {
	switch {
	case text[0] != '\\':
		return 1
	case len(text) < 4 || text[1] != 'u':
		return 2
	case text[2]|0x20 == 'd' && bytes.IndexByte([]byte("89abAB"), text[3]) >= 0:
		return 12
	}
	return 6
}
