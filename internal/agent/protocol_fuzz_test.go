package agent

import (
	"bufio"
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/cuvela/bkv/internal/transport"
)

// The content of the frames must not depend on how the socket splits them into reads.
func FuzzFrameReader(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x02{}\x00\x00\x00\x00\x00\x00\x00\x05dat"))
	readContent := func(source io.Reader) ([]byte, error) {
		return io.ReadAll(&frameReader{source: bufio.NewReader(source), onSignal: func(transport.Signal) {}})
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, expectedErr := readContent(bytes.NewReader(data))
		content, err := readContent(iotest.OneByteReader(bytes.NewReader(data)))
		if !bytes.Equal(content, expected) || (err == nil) != (expectedErr == nil) || len(content) > len(data) {
			t.Errorf("one-byte reads of %x return %x, %v; expected %x, %v", data, content, err, expected, expectedErr)
		}
	})
}
