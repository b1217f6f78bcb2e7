package sim

import (
	"bytes"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
)

func TestAuditorAcceptsOnlyBitRotThatChangesNoObject(t *testing.T) {
	var records []slice.Record
	for _, body := range [][]byte{[]byte("short"), bytes.Repeat([]byte("a compressible row\n"), 100)} {
		records = append(records, slice.Record{Hash: object.ComputeHash(object.KindBlob, body), Kind: object.KindBlob, Data: pack.AppendRecord(nil, object.KindBlob, body)})
	}
	encoded, err := slice.Encode(slice.Header{}, records)
	if err != nil {
		t.Fatal(err)
	}
	encoded.SetLocation(codec.ID{1}, 0)
	address, data := encoded.Address, encoded.Data
	_, entries, _, err := slice.Decode(address, data)
	if err != nil {
		t.Fatal(err)
	}
	sent, harmlessCount := &sentSlice{data: data, entries: entries}, 0
	for bit := range 8 * len(data) {
		stored := bytes.Clone(data)
		if stored[bit/8] ^= 1 << (bit % 8); !sent.matchesBytes(address, 0, stored) {
			continue
		}
		if harmlessCount++; slice.Verify(address, stored) != nil {
			t.Errorf("the auditor accepts a flip of bit %d, which a client rejects", bit)
		}
	}
	if harmlessCount == 0 {
		t.Error("the auditor accepts no flip, expected those of the unused bits of a zstd frame")
	}
}
