package jsonl

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"golang.org/x/text/encoding/unicode"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// describeRecord returns "KEY=VALUE", "-KEY" or "commit MESSAGE".
func describeRecord(objects object.Reader, record Record) (string, error) {
	if record.Key == nil {
		return "commit " + record.Message, nil
	}
	if record.Value.IsZero() {
		return "-" + string(record.Key), nil
	}
	content, err := value.ReadAll(context.Background(), objects, record.Value, 1<<30)
	return string(record.Key) + "=" + string(content), err
}

func readRecords(input io.Reader) (records []string, err error) {
	objects := &object.Memory{}
	for record, err := range Read(context.Background(), input, staging.Target{Objects: objects}, "") {
		if err != nil {
			return nil, err
		}
		description, err := describeRecord(objects, record)
		if err != nil {
			return nil, err
		}
		records = append(records, description)
	}
	return records, nil
}

func TestReadAcceptsFilesAsSaved(t *testing.T) {
	const plain = `{"key": "é", "value": "1\n"}
{"value_base64": "AP8=", "key": "b", "value": null, "delete": false}
{"key": "empty", "value": ""}
{"key": "c", "delete": true}
{"commit": "first"}
`
	expected := []string{"é=1\n", "b=\x00\xff", "empty=", "-c", "commit first"}
	encodeUTF16 := func(order unicode.Endianness) string {
		text, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(plain)
		return text
	}
	for name, input := range map[string]string{
		"plain":            plain,
		"BOM":              "\ufeff" + plain,
		"concatenated BOM": strings.ReplaceAll(plain, "\n", "\n\ufeff"),
		"CRLF":             strings.ReplaceAll(plain, "\n", "\r\n"),
		"blank lines":      "\n" + strings.ReplaceAll(plain, "\n", " \n\t\n"),
		"no final newline": strings.TrimSpace(plain),
		"escaped":          strings.ReplaceAll(strings.ReplaceAll(plain, "é", `\u00e9`), `"key"`, `"\u006bey"`),
		"UTF-16LE":         encodeUTF16(unicode.LittleEndian),
		"UTF-16BE":         encodeUTF16(unicode.BigEndian),
	} {
		if actual, err := readRecords(iotest.OneByteReader(strings.NewReader(input))); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: got %q, %v, expected %q", name, actual, err, expected)
		}
	}
}

func TestReadNamesBadLine(t *testing.T) {
	const goodLineCount = 30000 // more than one block
	good, long := strings.Repeat(`{"key":"a","value":"1"}`+"\n", goodLineCount), strings.Repeat("A", 2*blockSize)
	for _, line := range []string{
		`oops`, `[]`, `{}`, `{"key":"a"}`, `{"value":"1"}`, `{"key":"","value":"1"}`, `{"key":"\u0000","value":"1"}`,
		`{"key":"a","value":1}`, `{"key":"a","value":null}`, `{"key":"a","value":{"b":1}}`, `{"key":"a","vaule":"1"}`,
		`{"key":"a","value":"1","delete":true}`, `{"key":"a","value":"1","commit":"c"}`, `{"key":"a","delete":"true"}`,
		`{"key":"a","key":"b","value":"1"}`, `{"key":"a","value":"\ud800"}`, "{\"key\":\"a\",\"value\":\"\xe9\"}",
		`{"key":"a","value_base64":"*"}`, `{"key":"a","value":"1"},`, `{"key":"a","value":"1"`,
		`{"key":"` + long + `","value":"1"}`, `{"key":"a","value":"` + long, `{"key":"a","value":"` + long + `\x"}`,
		`{"key":"a","value_base64":"` + long + `A"}`, `{"key":"a","value_base64":"` + long + `****"}`, long + long,
	} {
		_, err := readRecords(strings.NewReader(good + line + "\nalso bad\n"))
		if !errors.Is(err, failure.ErrInvalid) || !strings.Contains(err.Error(), fmt.Sprintf("line %d: ", goodLineCount+1)) {
			t.Errorf("%.60q: error is %.200v, expected ErrInvalid with the line's number", line, err)
		}
	}
}

func TestReadReportsInputError(t *testing.T) {
	inputErr := errors.New("input failed")
	for _, start := range []string{"", `{"key":"a","value":"1"}` + "\n", `{"key":"a","value":"` + strings.Repeat("x", 2*blockSize)} {
		if _, err := readRecords(io.MultiReader(strings.NewReader(start), iotest.ErrReader(inputErr))); !errors.Is(err, inputErr) {
			t.Errorf("after %d bytes: error is %v, expected the input's", len(start), err)
		}
	}
}

func TestLongLineSplitsNoEscape(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var text, quoted strings.Builder
	for quoted.Len() < 8*blockSize {
		character := []rune("a\"\\\né€😀")[random.IntN(7)]
		text.WriteRune(character)
		if literal, _ := json.Marshal(string(character)); random.IntN(2) == 0 {
			quoted.Write(literal[1 : len(literal)-1])
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&quoted, `\u%04X`, unit)
		}
	}
	actual, err := readRecords(strings.NewReader(`{"value" : "` + quoted.String() + `", "key": "value"}` + "\r\n" + `{"commit": "c"}`))
	if err != nil || !slices.Equal(actual, []string{"value=" + text.String(), "commit c"}) {
		t.Fatalf("got %d records and %v, expected the long value and a commit", len(actual), err)
	}
}

func TestWriteThenRead(t *testing.T) {
	objects, source := &object.Memory{}, rand.NewChaCha8([32]byte{})
	var entries []tree.Entry
	var expected []string
	for index, size := range []int{0, 1, 100, 300 << 10, 1 << 20, 3, maxTextSize + 1, 5} {
		binary := make([]byte, size)
		_, _ = source.Read(binary)
		for _, content := range [][]byte{binary, bytes.Repeat([]byte("\"\x00é"), min(size, 1<<20)/4)} {
			ref, err := value.WriteBytes(objects, content)
			if err != nil {
				t.Fatal(err)
			}
			key := fmt.Sprintf("\"<\n%d.%d", index, len(entries))
			entries, expected = append(entries, tree.Entry{Key: []byte(key), Value: ref}), append(expected, key+"="+string(content))
		}
	}
	var output bytes.Buffer
	keyCount, err := Write(t.Context(), &output, segment.NewReader(objects, tree.EmptyRoot), func(yield func(tree.Entry, error) bool) {
		for index := 0; index < len(entries) && yield(entries[index], nil); index++ {
		}
	}, func(int64) {})
	if err != nil || keyCount != int64(len(entries)) {
		t.Fatalf("Write = %d, %v, expected %d keys", keyCount, err, len(entries))
	}
	if actual, err := readRecords(&output); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("read back %d records and %v, which differ from the %d written", len(actual), err, len(expected))
	}
}

// FuzzLongLineAgreesWithParser checks that streaming a line never changes what it means.
func FuzzLongLineAgreesWithParser(f *testing.F) {
	for _, line := range []string{`{"key":"a","value":"\ud83d\ude00"}`, `{"value_base64":"AP8=","key":"value"}`, `{"commit":"\""}`, `{"key":"a\`} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		line, _, _ = bytes.Cut(line, []byte("\n"))
		target := staging.Target{Objects: &object.Memory{}, Root: tree.EmptyRoot, StoreDirectory: t.TempDir()}
		expected, expectedErr := parseBlock(t.Context(), block{text: line}, target, "")
		for _, target.IsLazy = range []bool{false, true} {
			var actual []Record
			reader := bufio.NewReaderSize(bytes.NewReader(line), blockSize)
			streamed, err := readLongLine(t.Context(), reader, target, "", 0)
			if err == nil {
				actual, err = parseBlock(t.Context(), streamed, target, "")
			}
			if (err == nil) != (expectedErr == nil) || fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Fatalf("streaming gives %v, %v; parsing gives %v, %v", actual, err, expected, expectedErr)
			}
		}
	})
}
