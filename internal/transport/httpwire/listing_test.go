package httpwire

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

func TestListingRoundTripIsCompact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var entries []transport.FileInfo
	for range 500 {
		id := fmt.Sprintf("%016x", random.Uint64())
		for _, suffix := range []string{".data", ".index"} {
			entries = append(entries, transport.FileInfo{Name: id + suffix, Size: random.Int64N(1 << 26),
				IsDir: random.IntN(2) == 0, ModTime: time.UnixMilli(1.8e12 + random.Int64N(1e8))})
		}
	}
	data := EncodeListing(entries)
	decoded, err := DecodeListing(data)
	if err != nil || !slices.Equal(decoded, entries) {
		t.Fatalf("decoded %d entries, %v; expected the %d that were encoded", len(decoded), err, len(entries))
	}
	if len(data) > 24*len(entries) {
		t.Errorf("%d bytes for %d entries, expected at most 24 each", len(data), len(entries))
	}
}

func TestMalformedListings(t *testing.T) {
	for _, data := range []string{"\x00", "\x01\x00\x00\x00", "\x00\x05\x00\x00a", "\x00\x02\x00\x00..", "\x00\x03\x00\x00a/b", "\x00\x01\x00\x00a\x01\x00\x00\x00"} {
		if entries, err := DecodeListing([]byte(data)); err == nil {
			t.Errorf("DecodeListing(%q) = %v, expected an error", data, entries)
		}
	}
}

func FuzzDecodeListing(f *testing.F) {
	f.Add(EncodeListing([]transport.FileInfo{{Name: "a", Size: 1}, {Name: "ab", IsDir: true}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := DecodeListing(data)
		if err != nil {
			return
		}
		if again, err := DecodeListing(EncodeListing(slices.Clone(entries))); err != nil || !slices.Equal(again, entries) {
			t.Errorf("round trip = %v, %v; expected %v", again, err, entries)
		}
	})
}
