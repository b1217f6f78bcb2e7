package download

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

func TestHeaderOfFormat2RejectsTheTableAndRecordsOfAnotherSlice(t *testing.T) {
	var tables [2][]byte
	var records [2]ObjectRecord
	for index := range records {
		body := []byte{byte(index)}
		records[index] = ObjectRecord{Hash: object.ComputeHash(object.KindBlob, body), Record: pack.AppendRecord(nil, object.KindBlob, body)}
		tables[index] = pack.EncodeTable([]pack.Entry{{Hash: records[index].Hash, Length: len(records[index].Record)}})
	}
	for _, isFormat2 := range []bool{false, true} {
		header := &remote.Header{}
		header.BindTable(tables[0], isFormat2, false)
		encoded := header.Encode()
		slice := lengthlog.Slice{
			HeaderDigest: lengthlog.ComputeDigest(encoded), HeaderLength: int64(len(encoded)),
			TableLength: int64(len(tables[0])), DataLength: int64(len(records[0].Record)),
		}
		for index, table := range tables {
			stored := remote.ExtractTable(slice, slices.Concat(encoded, table))
			checked := &CheckedSlice{Slice: slice, Records: records[index : index+1]}
			expected := index == 0 || !isFormat2
			if (stored.DecodeEntries() != nil) != expected || checked.matchesCorruptTable(stored) != expected {
				t.Errorf("with isFormat2 = %t, the acceptance of table %d is not %t", isFormat2, index, expected)
			}
		}
	}
}
