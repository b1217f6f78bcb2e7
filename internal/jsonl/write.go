package jsonl

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
)

// maxTextSize is the largest value that is written as text. Larger ones are streamed as base64,
// because whether a value is UTF-8 is known only at its end.
const maxTextSize = 16 << 20

// encodedGroup is the output for a group of entries, unless its one entry is too large to be
// buffered with many others.
type encodedGroup struct {
	entries    []tree.Entry
	text       []byte
	isDeferred bool
}

// Write writes one line for each entry to output, and returns their number. It reports the size of
// the values that it has written to addProgress. The line of an entry without a value has "error".
func Write(ctx context.Context, output io.Writer, reader *segment.Reader, entries iter.Seq2[tree.Entry, error], addProgress func(byteCount int64)) (keyCount int64, err error) {
	groups := tree.MapValues(ctx, reader, entries, func(ctx context.Context, group []tree.Entry) (encodedGroup, error) {
		if group[0].Value.Size > tree.GroupSize {
			return encodedGroup{entries: group, isDeferred: true}, nil
		}
		text, err := encodeLines(ctx, reader, group)
		return encodedGroup{entries: group, text: text}, err
	})
	for group, err := range groups {
		if err == nil {
			err = writeGroup(ctx, output, reader, group)
		}
		if err != nil {
			return keyCount, err
		}
		var byteCount int64
		for _, entry := range group.entries {
			byteCount += entry.Value.Size
		}
		keyCount += int64(len(group.entries))
		addProgress(byteCount)
	}
	return keyCount, nil
}

func writeGroup(ctx context.Context, output io.Writer, reader *segment.Reader, group encodedGroup) (err error) {
	if group.entries[0].Value.Size > maxTextSize {
		return streamLine(ctx, output, reader, group.entries[0])
	}
	if group.isDeferred {
		if group.text, err = encodeLines(ctx, reader, group.entries); err != nil {
			return err
		}
	}
	_, err = output.Write(group.text)
	return err
}

func encodeLines(ctx context.Context, reader *segment.Reader, entries []tree.Entry) ([]byte, error) {
	var size int64
	for _, entry := range entries {
		size += int64(len(entry.Key)) + entry.Value.Size*9/8 + 32
	}
	text := make([]byte, 0, size)
	for _, entry := range entries {
		var err error
		if text, err = appendKey(text, entry.Key); err != nil {
			return nil, err
		}
		if entry.Value.IsZero() {
			text = append(text, `,"error":"not found"}`+"\n"...)
			continue
		}
		content, err := reader.ReadAll(ctx, entry.Value, maxTextSize)
		if err != nil {
			return nil, fmt.Errorf("read key %q: %w", entry.Key, err)
		}
		if utf8.Valid(content) {
			text, _ = jsontext.AppendQuote(append(text, `,"value":`...), content) // fails only for invalid UTF-8
		} else {
			text = append(base64.StdEncoding.AppendEncode(append(text, `,"value_base64":"`...), content), '"')
		}
		text = append(text, "}\n"...)
	}
	return text, nil
}

func appendKey(text, key []byte) ([]byte, error) {
	return jsontext.AppendQuote(append(text, `{"key":`...), key)
}

func streamLine(ctx context.Context, output io.Writer, reader *segment.Reader, entry tree.Entry) error {
	start, err := appendKey(nil, entry.Key)
	if err != nil {
		return err
	}
	// A bufio.Writer keeps its first error, which Flush returns.
	buffered := bufio.NewWriterSize(output, tree.GroupSize)
	_, _ = buffered.Write(append(start, `,"value_base64":"`...))
	encoder := base64.NewEncoder(base64.StdEncoding, buffered)
	copyErr := reader.Copy(ctx, encoder, entry.Value)
	_ = encoder.Close()
	if copyErr != nil { // The line stays valid JSON, and Read refuses its last member.
		_, _ = buffered.WriteString(`","error":"the value is incomplete"}` + "\n")
		return errors.Join(fmt.Errorf("export key %q: %w", entry.Key, copyErr), buffered.Flush())
	}
	_, _ = buffered.WriteString("\"}\n")
	return buffered.Flush()
}
