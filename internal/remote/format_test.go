package remote

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// listTestFormats returns the format of one server in version 1, in version 2, and after an upgrade.
func listTestFormats() []Format {
	original := NewFormat(1, lengthlog.ID{1, 2, 3}, 1, 2)
	upgraded := original.WithVersion(2)
	upgraded.FirstEpoch = 300
	return []Format{original, original.WithVersion(2), upgraded}
}

func TestFormatFilesKeepTheirBytesAndTheServerID(t *testing.T) {
	const identity = `"repository":"0102030000000000","index":1,"count":2,"server":"1be7f33b92eb76a3"`
	expected := []string{
		`{"bkv_format":1,` + identity + `}`,
		`{"bkv_format":2,` + identity + `,"first_epoch":"0000000000000001","checksum":"5162d94e9bbd703f","required_features":[]}`,
		`{"bkv_format":2,` + identity + `,"first_epoch":"000000000000012c","checksum":"35bf7a073fe6b586","required_features":[]}`,
	}
	for index, format := range listTestFormats() {
		if encoded := string(encodeFormat(format)); encoded != expected[index]+"\n" {
			t.Errorf("encodeFormat(%v) = %s, expected %s", format, encoded, expected[index])
		}
		if decoded, err := decodeFormat([]byte(expected[index])); decoded != format {
			t.Errorf("decodeFormat(%s) = %v, %v; expected %v", expected[index], decoded, err, format)
		}
	}
}

func TestBitRotInTheFormatFileIsCorruptionEvenIfItRaisesTheVersion(t *testing.T) {
	for _, format := range listTestFormats() {
		for _, version := range []int{format.Version, LatestVersion + 1} {
			file := newFormatFile(format)
			file.Version = version
			original := file.encode()
			for bitIndex := range 8 * len(original) {
				data := slices.Clone(original)
				data[bitIndex/8] ^= 1 << (bitIndex % 8)
				if decoded, err := decodeFormat(data); !errors.Is(err, errCorruptFormat) && decoded != format {
					t.Errorf("decodeFormat(%q) = %v, %v; expected errCorruptFormat", data, decoded, err)
				}
			}
		}
	}
}

func TestNewerFormatIsRejectedAndIsNoCorruption(t *testing.T) {
	extended := newFormatFile(listTestFormats()[1])
	extended.RequiredFeatures = []string{"deltas"}
	for _, data := range [][]byte{extended.encode(), []byte(`{"bkv_format":3}`), []byte(`{"bkv_format":3,"server":[1]}`)} {
		_, err := decodeFormat(data)
		if !errors.Is(err, transport.ErrRejected) || IsLoss(err) || !strings.HasSuffix(err.Error(), "upgrade bkv") {
			t.Errorf("decodeFormat(%q) returned %v, expected ErrRejected", data, err)
		}
	}
}
