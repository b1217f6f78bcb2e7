package download

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func FuzzPackIndex(f *testing.F) {
	record := slice.Record{Hash: object.Hash{1}, Kind: object.KindBlob, Data: pack.AppendPlainRecord(nil, object.KindBlob, []byte("value"))}
	encoded, err := slice.Encode(slice.Header{}, []slice.Record{record})
	MustSucceed(f, err)
	encoded.SetLocation(codec.ID{1}, 0)
	intact := encoded.EncodeIndex()
	f.Add(intact[:len(intact)-1])
	f.Add(encoded.Data)
	f.Fuzz(func(t *testing.T, torn []byte) {
		tables := decodePackIndex(slices.Concat(intact, torn, intact))
		if len(tables) < 2 || tables[len(tables)-1].Address != encoded.Address || tables[0].Entries[0].Hash != record.Hash {
			t.Errorf("%d tables are found around the bytes %x, expected two", len(tables), torn)
		}
	})
}
