package remote

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

func mustEncodeFormat(t *testing.T, format Format) []byte {
	t.Helper()
	data, err := json.Marshal(format)
	if err != nil {
		t.Fatal(err)
	}
	return append(data, '\n')
}

func TestBitRotInTheVersionAndAnotherFieldIsCorruption(t *testing.T) {
	format := NewFormat(lengthlog.ID{1, 2, 3}, 1, 2)
	format.Version ^= 2
	original := mustEncodeFormat(t, format)
	for bitIndex := range 8 * len(original) {
		data := slices.Clone(original)
		data[bitIndex/8] ^= 1 << (bitIndex % 8)
		if decoded, err := decodeFormat(data); !errors.Is(err, errCorruptFormat) && decoded != NewFormat(format.Repository, 1, 2) {
			t.Errorf("decodeFormat(%q) = %v, %v; expected errDamagedFormat", data, decoded, err)
		}
	}
}

func TestNewerFormatIsRejectedAndIsNoCorruption(t *testing.T) {
	newer := NewFormat(lengthlog.ID{1, 2, 3}, 1, 2)
	newer.Version++
	newer.Server = newer.computeDigest()
	for _, data := range [][]byte{mustEncodeFormat(t, newer), []byte(`{"bkv_format":2}`), []byte(`{"bkv_format":2,"server":[1]}`)} {
		if _, err := decodeFormat(data); !errors.Is(err, transport.ErrRejected) {
			t.Errorf("decodeFormat(%q) returned %v, expected ErrRejected", data, err)
		}
	}
}
