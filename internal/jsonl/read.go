package jsonl

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"iter"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/value"
)

// blockSize is the amount of input that one goroutine parses. Longer lines are streamed.
const blockSize = 512 << 10

// block is a number of whole lines.
type block struct {
	text       []byte
	lineNumber int // of the first line
	// streamed, if not zero, is the value of a single long line, which text holds as an empty string.
	streamed value.Ref
}

// Read parses input on all cores, stores the values with writer, and yields the records in input
// order. It adds prefix to each key. A bad line ends the sequence with failure.ErrInvalid.
func Read(ctx context.Context, input io.Reader, writer object.Writer, prefix string) iter.Seq2[Record, error] {
	return pipeline.Flatten(pipeline.Map(ctx, splitBlocks(ctx, input, writer), func(_ context.Context, lines block) ([]Record, error) {
		return parseBlock(lines, writer, prefix)
	}))
}

func splitBlocks(ctx context.Context, input io.Reader, writer object.Writer) iter.Seq2[block, error] {
	return func(yield func(block, error) bool) {
		// A byte order mark selects UTF-16, which Windows PowerShell writes, or is dropped.
		reader := bufio.NewReaderSize(input, blockSize)
		if start, err := reader.Peek(2); err != nil && !errors.Is(err, io.EOF) {
			yield(block{}, err)
			return
		} else if string(start) == "\xff\xfe" || string(start) == "\xfe\xff" {
			reader = bufio.NewReaderSize(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), blockSize)
		}
		for lineNumber := 1; ; {
			text, err := reader.Peek(blockSize)
			isLast := errors.Is(err, io.EOF)
			if err != nil && !isLast {
				yield(block{}, err)
				return
			}
			if !isLast {
				text = text[:bytes.LastIndexByte(text, '\n')+1]
			}
			lines := block{text: bytes.Clone(text), lineNumber: lineNumber}
			if len(text) > 0 || isLast {
				lineNumber += bytes.Count(text, []byte("\n"))
				_, err = reader.Discard(len(text))
			} else {
				lines, err = readLongLine(ctx, reader, writer, lineNumber)
				lineNumber++
			}
			if !yield(lines, err) || err != nil || isLast {
				return
			}
		}
	}
}

func parseBlock(lines block, writer object.Writer, prefix string) ([]Record, error) {
	parser := &lineParser{prefix: prefix}
	records := make([]Record, 0, min(bytes.Count(lines.text, []byte("\n"))+1, len(lines.text)/32))
	var keys []byte
	lineNumber := lines.lineNumber - 1
	for line := range bytes.Lines(lines.text) {
		lineNumber++
		// Concatenated files have a byte order mark at the start of each.
		if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff"))); len(line) == 0 {
			continue
		}
		content, err := parser.parseLine(line)
		if err != nil {
			return nil, newLineError(lineNumber, err)
		}
		var record Record
		switch {
		case parser.members == memberCommit:
			records = append(records, Record{Message: string(parser.text)})
			continue
		case parser.members&memberDelete != 0:
		case lines.streamed != value.Ref{}:
			record.Value = lines.streamed
		default:
			if record.Value, err = value.WriteBytes(writer, content); err != nil {
				return nil, err
			}
		}
		keys = append(keys, parser.key...)
		record.Key = keys[len(keys)-len(parser.key):]
		records = append(records, record)
	}
	return records, nil
}
