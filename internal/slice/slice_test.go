package slice

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/reuse"
)

func generateSlice(t testing.TB, seed uint64) (*Slice, Header, []Record) {
	random := rand.New(rand.NewPCG(seed, 0))
	var records []Record
	for index := range random.IntN(6) {
		kind, data := object.Kind(1+random.IntN(4)), bytes.Repeat([]byte{byte(index)}, 1+random.IntN(40))
		records = append(records, Record{Hash: object.ComputeHash(kind, data), Kind: kind, Data: data})
	}
	header := Header{Nonce: codec.ID{1, byte(seed)}, ReusePaths: map[codec.ID]reuse.Path{{2}: {{3}, {4}}}, LinkedCommits: [][]byte{{5}, {6, 7}}, Links: []Link{
		{Address: Address{Pack: codec.ID{5}, Offset: 6, Length: 700, HeaderLength: 8, CommitLength: 9}, Commit: codec.ID{1}, Ref: codec.ID{2}, Sequence: 3},
		{Address: Address{Length: 100}, Commit: codec.ID{7}},
	}}
	encoded, err := Encode(header, records)
	if err != nil {
		t.Fatal(err)
	}
	encoded.SetLocation(codec.ID{9}, random.Int64N(MaxOffset))
	return encoded, header, records
}

func TestDecodeReturnsTheEncodedRecordsWithCommitsFirst(t *testing.T) {
	for seed := range uint64(200) {
		encoded, expected, expectedRecords := generateSlice(t, seed)
		address, isValid := DecodeMarker(encoded.Data)
		if !isValid || address != encoded.Address || !bytes.HasSuffix(encoded.Data, EncodeTrailer(address)) {
			t.Fatalf("seed %d: the marker has %v, expected %v", seed, address, encoded.Address)
		}
		header, entries, records, err := Decode(address, encoded.Data)
		if err != nil || len(entries) != len(expectedRecords) {
			t.Fatalf("seed %d: decoded %d of %d records: %v", seed, len(entries), len(expectedRecords), err)
		}
		if !reflect.DeepEqual(header.Links, expected.Links) || !reflect.DeepEqual(header.ReusePaths, expected.ReusePaths) ||
			!reflect.DeepEqual(header.LinkedCommits, expected.LinkedCommits) {
			t.Fatalf("seed %d: header %+v, expected %+v", seed, header, expected)
		}
		recordsByHash := map[object.Hash]Record{}
		for _, record := range expectedRecords {
			recordsByHash[record.Hash] = record
		}
		for _, entry := range entries {
			record := recordsByHash[entry.Hash]
			if !bytes.Equal(records[entry.Offset:][:entry.Length], record.Data) || (entry.Offset < address.CommitLength) != (record.Kind == object.KindCommit) {
				t.Fatalf("seed %d: entry %+v does not locate record %+v", seed, entry, record)
			}
		}
		index := encoded.EncodeIndex()
		if _, err := header.DecodeTable(index[address.GetRecordsOffset():]); err != nil {
			t.Fatalf("seed %d: the table of the index: %v", seed, err)
		}
	}
}

func TestEveryCorruptByteOutsideTheRecordsIsDetected(t *testing.T) {
	encoded, _, _ := generateSlice(t, 3)
	address := encoded.Address
	tableOffset := address.Length - TrailerSize - encoded.TableLength
	for offset := range address.Length - TrailerSize {
		data := bytes.Clone(encoded.Data)
		data[offset] ^= 1
		_, isMarkerValid := DecodeMarker(data)
		_, _, _, err := Decode(address, data)
		isCovered := offset >= MarkerSize && (offset < address.GetRecordsOffset() || offset >= tableOffset)
		if isMarkerValid != (offset >= MarkerSize) || errors.Is(err, failure.ErrCorrupt) != isCovered {
			t.Errorf("corruption at offset %d: marker is valid: %v, error: %v", offset, isMarkerValid, err)
		}
	}
}

// A hostile server can choose the digests too, so the fuzzer gets an address that matches its header.
func FuzzDecode(f *testing.F) {
	encoded, _, _ := generateSlice(f, 3)
	f.Add(encoded.Data, uint16(encoded.Address.HeaderLength), uint16(encoded.Address.CommitLength))
	f.Fuzz(func(t *testing.T, data []byte, headerLength, commitLength uint16) {
		if address, isValid := DecodeMarker(data); isValid && !bytes.HasPrefix(data, EncodeMarker(address)) {
			t.Fatalf("DecodeMarker accepted another encoding of %v", address)
		}
		address := Address{Length: int64(len(data)), HeaderLength: int64(headerLength), CommitLength: int64(commitLength)}
		if address.GetRecordsOffset() <= address.Length {
			address.Digest = codec.ComputeDigest(data[MarkerSize:address.GetRecordsOffset()])
		}
		if _, _, _, err := Decode(address, data); err != nil && !errors.Is(err, failure.ErrCorrupt) {
			t.Fatalf("error %v is not failure.ErrCorrupt", err)
		}
	})
}
