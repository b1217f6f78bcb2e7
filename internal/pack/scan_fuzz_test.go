package pack

import (
	"bytes"
	"testing"

	"github.com/cuvela/bkv/internal/object"
)

func FuzzScanRecords(f *testing.F) {
	f.Add(AppendRecord(AppendRecord(nil, object.KindBlob, []byte("1.25")), object.KindBlob, bytes.Repeat([]byte("1.25,"), 200)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var endOffset int64
		for entry := range ScanRecords(data) {
			if entry.Offset != endOffset || entry.Length <= 0 {
				t.Fatalf("entry %+v follows a record that ends at offset %d", entry, endOffset)
			}
			endOffset += int64(entry.Length)
			if _, _, err := VerifyRecord(data[entry.Offset:endOffset], entry.Hash); (err != nil) != entry.Hash.IsZero() {
				t.Errorf("VerifyRecord of entry %+v = %v", entry, err)
			}
		}
	})
}
