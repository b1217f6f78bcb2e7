package jsonl

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"golang.org/x/text/transform"

	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/staging"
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

// minLookupSize is the smallest value that a lazy clone compares with the current one before storing
// it. For a smaller one, the lookup costs more than the copy.
const minLookupSize = 1 << 10

var byteOrderMark = []byte("\ufeff")

// utf16Orders holds the byte order that each encoding of byteOrderMark selects.
var utf16Orders = map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}

// Read parses input on all cores, stores the values in target, and yields the records in input
// order. It adds prefix to each key. A bad line ends the sequence with failure.ErrInvalid.
func Read(ctx context.Context, input io.Reader, target staging.Target, prefix string) iter.Seq2[Record, error] {
	parse := func(ctx context.Context, lines block) ([]Record, error) {
		return parseBlock(ctx, lines, target, prefix)
	}
	return pipeline.Flatten(pipeline.Map(ctx, splitBlocks(ctx, input, target, prefix), parse))
}

// strictReader keeps an error that only wraps io.EOF from passing as the end of the input.
type strictReader struct{ input io.Reader }

func (r strictReader) Read(buffer []byte) (int, error) {
	count, err := r.input.Read(buffer)
	if err != io.EOF && errors.Is(err, io.EOF) { //nolint:errorlint // only io.EOF itself ends an input
		err = fmt.Errorf("%s: %w", err.Error(), io.ErrUnexpectedEOF)
	}
	return count, err
}

// newTextReader returns input as UTF-8. A byte order mark selects UTF-16, which Windows PowerShell writes.
func newTextReader(input io.Reader) (*bufio.Reader, error) {
	reader := bufio.NewReaderSize(strictReader{input}, blockSize)
	start, err := reader.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if order := utf16Orders[string(start)]; order != nil {
		_, _ = reader.Discard(len(start)) // the bytes are buffered
		reader = bufio.NewReaderSize(transform.NewReader(reader, utf16Decoder{order: order}), blockSize)
	}
	return reader, nil
}

func splitBlocks(ctx context.Context, input io.Reader, target staging.Target, prefix string) iter.Seq2[block, error] {
	return func(yield func(block, error) bool) {
		reader, err := newTextReader(input)
		if err != nil {
			yield(block{}, err)
			return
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
				lines, err = readLongLine(ctx, reader, target, prefix, lineNumber)
				lineNumber++
			}
			if !yield(lines, err) || err != nil || isLast {
				return
			}
		}
	}
}

func parseBlock(ctx context.Context, lines block, target staging.Target, prefix string) ([]Record, error) {
	parser := &lineParser{prefix: prefix}
	records := make([]Record, 0, min(bytes.Count(lines.text, []byte("\n"))+1, len(lines.text)/32))
	var keys []byte
	var deferredValues []deferredValue
	lineNumber := lines.lineNumber - 1
	for line := range bytes.Lines(lines.text) {
		lineNumber++
		// Concatenated files have a byte order mark at the start of each.
		if line = bytes.TrimSpace(bytes.TrimPrefix(line, byteOrderMark)); len(line) == 0 {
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
		case target.IsLazy && len(content) >= minLookupSize:
			deferredValues = append(deferredValues, deferredValue{len(records), bytes.Clone(content)})
		default:
			if record.Value, err = value.WriteBytes(target.Objects, content); err != nil {
				return nil, err
			}
		}
		keys = append(keys, parser.key...)
		record.Key = keys[len(keys)-len(parser.key):]
		records = append(records, record)
	}
	return records, storeDeferredValues(ctx, target, records, deferredValues)
}

// deferredValue is a value that is stored after its key has been looked up.
type deferredValue struct {
	recordIndex int
	content     []byte
}

// storeDeferredValues sets the Value of the record of each of values.
func storeDeferredValues(ctx context.Context, target staging.Target, records []Record, values []deferredValue) error {
	keys := sliceutil.Map(values, func(deferred deferredValue) string { return string(records[deferred.recordIndex].Key) })
	knownValues, err := target.GetKnownValues(ctx, keys)
	if err != nil {
		return err
	}
	for index, deferred := range values {
		content := bytes.NewReader(deferred.content)
		ref, err := target.StoreUnlessKnown(ctx, knownValues[keys[index]], content, content.Size())
		if err != nil {
			return err
		}
		records[deferred.recordIndex].Value = ref
	}
	return nil
}
