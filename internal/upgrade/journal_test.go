package upgrade

import (
	"bytes"
	"encoding/base64"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/slice"
)

func FuzzDecodeJournalLine(f *testing.F) {
	batch := []converted{{codec.ID{1}, slice.Address{Pack: codec.ID{2}, Length: 100}, true, []commitInfo{{codec.ID{3}, 4}}}}
	line := bytes.Trim(encodeJournalLine(batch), "\n")
	if decoded := decodeJournalLine(line); !reflect.DeepEqual(decoded, batch) || decodeJournalLine(line[:len(line)-4]) != nil {
		f.Fatalf("the line decodes to %v, expected %v, and nothing if it is torn", decoded, batch)
	}
	data, _ := base64.RawStdEncoding.AppendDecode(nil, line)
	f.Add(data[codec.IDSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		digest := codec.ComputeDigest(body)
		line := base64.RawStdEncoding.AppendEncode(nil, slices.Concat(digest[:], body))
		if batch := decodeJournalLine(line); batch != nil && !bytes.Equal(bytes.Trim(encodeJournalLine(batch), "\n"), line) {
			t.Errorf("%q decodes to %v, which has another encoding", line, batch)
		}
	})
}
