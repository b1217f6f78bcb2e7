package jsonl

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

func TestInvalidUTF16IsRefusedByLine(t *testing.T) {
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		// encodeInput replaces the "?" of text with units.
		encodeInput := func(text string, units ...uint16) []byte {
			before, after, _ := strings.Cut("\ufeff"+text, "?")
			data, _ := binary.Append(nil, order, slices.Concat(utf16.Encode([]rune(before)), units, utf16.Encode([]rune(after))))
			return data
		}
		const firstLine = `{"key":"a","value":""}` + "\n"
		records, err := readRecords(iotest.OneByteReader(bytes.NewReader(encodeInput(`{"key":"?","value":"1"}`, 0xd83d, 0xde00, 0xfffd))))
		if expected := []string{"\U0001f600\ufffd=1"}; err != nil || !slices.Equal(records, expected) {
			t.Errorf("Read = %q, %v; expected %q", records, err, expected)
		}
		for _, input := range [][]byte{
			encodeInput(firstLine+`{"key":"?","value":""}`, 0xdce4),
			encodeInput(firstLine+`{"key":"b","value":"?"}`, 0xd83d),
			encodeInput(firstLine+`{"key":"b","value":"?"}`, 0xde00, 0xd83d),
			encodeInput(firstLine+`{"key":"b","value":"`+strings.Repeat("x", blockSize)+`?"}`, 0xd83d),
			encodeInput(firstLine+"?", 0xd83d),
			append(encodeInput(firstLine), 0),
		} {
			if _, err := readRecords(bytes.NewReader(input)); !errors.Is(err, failure.ErrInvalid) || !strings.Contains(err.Error(), "line 2:") {
				t.Errorf("Read of %.120q = %v, expected ErrInvalid for line 2", input, err)
			}
		}
	}
}

func TestLineOfUnreadableValueIsValidJSONWithError(t *testing.T) {
	content := io.LimitReader(rand.NewChaCha8([32]byte{}), maxTextSize+1)
	objects := &object.Memory{}
	ref, err := value.Write(objects, content)
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	_, err = Write(t.Context(), &output, segment.NewReader(&object.Memory{}, tree.EmptyRoot), pipeline.IterateSlice([]tree.Entry{{Key: []byte("a"), Value: ref}}), func(int64) {})
	var line struct{ Key, Error string }
	if err == nil || json.Unmarshal(output.Bytes(), &line) != nil || line.Key != "a" || line.Error == "" {
		t.Errorf("Write = %v and wrote %q, expected an error and a line that has one", err, output.Bytes())
	}
	if _, err := readRecords(&output); !errors.Is(err, failure.ErrInvalid) {
		t.Errorf("Read = %v, expected it to refuse that line", err)
	}
}
