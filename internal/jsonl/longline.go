package jsonl

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/value"
)

// maxEnvelopeSize limits the part of a line that lies outside its value.
const maxEnvelopeSize = 1 << 20

// readLongLine consumes a line that may not fit in memory. It stores the line's value in target, and
// returns the rest of the line for the ordinary parser.
func readLongLine(ctx context.Context, reader *bufio.Reader, target staging.Target, prefix string,
	lineNumber int) (block, error) {
	if target.IsLazy {
		return spoolLongLine(ctx, reader, target, prefix, lineNumber)
	}
	var ref value.Ref
	line, err := splitLongLine(ctx, reader, lineNumber, func(content io.Reader) (err error) {
		ref, err = value.Write(target.Objects, content)
		return err
	})
	line.streamed = ref
	return line, err
}

// spoolLongLine consumes a long line for a lazy clone, which must know the key before it stores the value.
// The key may follow the value, so the value is first copied to a temporary file.
func spoolLongLine(ctx context.Context, reader *bufio.Reader, target staging.Target, prefix string,
	lineNumber int) (block, error) {
	spool, err := staging.CreateTemporaryFile(target.StoreDirectory)
	if err != nil {
		return block{}, err
	}
	defer spool.Close()
	var size int64
	line, err := splitLongLine(ctx, reader, lineNumber, func(content io.Reader) (err error) {
		// The base64 decoder returns less than 1 KiB at a time. The wrapper hides the file's unbuffered ReadFrom.
		buffered := bufio.NewWriterSize(struct{ io.Writer }{spool}, blockSize)
		size, err = buffered.ReadFrom(content)
		return cmp.Or(err, buffered.Flush())
	})
	if err != nil {
		return line, err
	}
	// The envelope has an empty value, so parsing it stores nothing of the content.
	records, err := parseBlock(ctx, line, target, prefix)
	if err != nil || len(records) == 0 || records[0].Key == nil {
		return line, err
	}
	key := string(records[0].Key)
	knownValues, err := target.GetKnownValues(ctx, []string{key})
	if err != nil {
		return line, err
	}
	line.streamed, err = target.StoreUnlessKnown(ctx, knownValues[key], spool, size)
	return line, err
}

// splitLongLine consumes a line, streams its value to readValue, and returns it with an empty value.
func splitLongLine(ctx context.Context, reader *bufio.Reader, lineNumber int,
	readValue func(io.Reader) error) (block, error) {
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
			err = readValue(content)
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
