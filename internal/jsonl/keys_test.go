package jsonl

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/cuvela/bkv/internal/failure"
)

func readKeyBatches(input io.Reader, terminator byte) (batches [][]string, err error) {
	for batch, err := range ReadKeys(input, terminator) {
		if err != nil {
			return batches, err
		}
		batches = append(batches, batch)
	}
	return batches, nil
}

func TestReadKeysAcceptsFilesAsSaved(t *testing.T) {
	expected := []string{"é", " a b"}
	utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("é\r\n a b\r\n")
	for _, input := range []string{"é\n a b\n", "é\n a b", "\ufeffé\r\n \r\n a b\r\n", utf16Text} {
		batches, err := readKeyBatches(strings.NewReader(input), '\n')
		if err != nil || !slices.Equal(slices.Concat(batches...), expected) {
			t.Errorf("%q: got %q, %v; expected %q", input, batches, err, expected)
		}
	}
}

func TestReadKeysWithNullTerminatorKeepsEveryByte(t *testing.T) {
	expected := []string{"\ufeffa\nb\r", "c"}
	batches, err := readKeyBatches(strings.NewReader(strings.Join(expected, "\x00")), 0)
	if err != nil || !slices.Equal(slices.Concat(batches...), expected) {
		t.Errorf("got %q, %v; expected %q", batches, err, expected)
	}
}

func TestReadKeysEndsBatchBeforeItReadsAgain(t *testing.T) {
	batches, err := readKeyBatches(io.MultiReader(strings.NewReader("a\nb\nc"), strings.NewReader("d\n")), '\n')
	if expected := [][]string{{"a", "b"}, {"cd"}}; err != nil || !slices.EqualFunc(batches, expected, slices.Equal) {
		t.Errorf("got %q, %v; expected %q", batches, err, expected)
	}
}

func TestReadKeysNamesBadLine(t *testing.T) {
	for _, line := range []string{"caf\xe9", "a\x00", strings.Repeat("k", 2*blockSize)} {
		batches, err := readKeyBatches(strings.NewReader("a\n\n"+line+"\nb\n"), '\n')
		if !errors.Is(err, failure.ErrInvalid) || !strings.HasPrefix(err.Error(), "line 3: ") || len(batches) != 1 {
			t.Errorf("%.20q: got %q, %v; expected one key, and ErrInvalid for line 3", line, batches, err)
		}
	}
}
