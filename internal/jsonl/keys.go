package jsonl

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"

	"github.com/cuvela/bkv/internal/tree"
)

// ReadKeys yields the keys of input, each of which ends with terminator, in batches. A batch ends
// where reading further could block, so that a caller can wait for one reply before it sends more keys.
// If terminator is a newline, the text may be in any form that Read accepts. Blank lines are ignored,
// and an invalid key is failure.ErrInvalid.
func ReadKeys(input io.Reader, terminator byte) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		reader, err := newTextReader(input)
		keys := keyReader{reader: reader, terminator: terminator}
		for err == nil {
			var batch []string
			batch, err = keys.readBatch()
			if len(batch) > 0 && !yield(batch, nil) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(nil, err)
		}
	}
}

type keyReader struct {
	reader     *bufio.Reader
	terminator byte
	lineNumber int
}

// readBatch reads one line, and the other complete lines in the buffer. It returns the keys before an error too.
func (r *keyReader) readBatch() (keys []string, err error) {
	for {
		// A line that fills the buffer fails the validation of its length.
		key, readErr := r.reader.ReadSlice(r.terminator)
		if readErr != nil && !errors.Is(readErr, io.EOF) && !errors.Is(readErr, bufio.ErrBufferFull) {
			return keys, readErr
		}
		r.lineNumber++
		key = bytes.TrimSuffix(key, []byte{r.terminator})
		if r.terminator == '\n' {
			key = trimTextLine(key)
		}
		if len(key) > 0 {
			if err := tree.ValidateKey(key); err != nil {
				return keys, newLineError(r.lineNumber, err)
			}
			keys = append(keys, string(key))
		}
		buffered, _ := r.reader.Peek(r.reader.Buffered())
		if readErr != nil || bytes.IndexByte(buffered, r.terminator) < 0 {
			return keys, readErr
		}
	}
}

// trimTextLine returns the key on line, or nothing for a blank line. Spaces beside a key are part of it.
func trimTextLine(line []byte) []byte {
	line = bytes.TrimPrefix(line, byteOrderMark)
	if len(bytes.TrimSpace(line)) == 0 {
		return nil
	}
	return bytes.TrimRight(line, "\r")
}
