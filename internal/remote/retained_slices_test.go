package remote

import (
	"bytes"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/pack"
)

// The last byte of the marker can read as the start of the header's first integer.
func TestHeaderOfFormat1IsFoundAfterAnyMarker(t *testing.T) {
	header := Header{CommitLength: 100, Depth: 3, Dependencies: []Link{{Slice: lengthlog.Slice{Pack: lengthlog.ID{1}}, Commit: lengthlog.ID{2}}}}
	entries := []pack.Entry{{Length: 50_000}, {Offset: 50_000, Length: 100}}
	for lastByte := range 256 {
		prefix := append(bytes.Repeat([]byte{0x7f}, 30), byte(lastByte))
		if offset := findHeader(append(prefix, header.Encode()...), lengthlog.ID{3}, entries); offset != len(prefix) {
			t.Errorf("after the byte %#x, the offset is %d, expected %d", lastByte, offset, len(prefix))
		}
	}
}

func TestHeaderOfARootCommitIsFoundAfterAnyMarker(t *testing.T) {
	header := Header{CommitLength: 200}
	entries := []pack.Entry{{Length: 50_000}, {Offset: 50_000, Length: 200}}
	for lastByte := range 256 {
		prefix := append(bytes.Repeat([]byte{0x7f}, 30), byte(lastByte))
		if offset := findHeader(append(prefix, header.Encode()...), lengthlog.ID{3}, entries); offset != len(prefix) {
			t.Fatalf("after the byte %#x, the offset is %d, expected %d", lastByte, offset, len(prefix))
		}
	}
}
