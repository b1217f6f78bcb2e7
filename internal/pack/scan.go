package pack

import (
	"iter"

	"github.com/cuvela/bkv/internal/object"
)

// ScanRecords yields the records at the start of data, up to one that cannot be delimited. A record
// that cannot be decoded has a zero hash.
func ScanRecords(data []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for offset := 0; offset < len(data); {
			record, _, err := SplitRecord(data[offset:])
			if err != nil {
				return
			}
			entry := Entry{Offset: int64(offset), Length: len(record)}
			if kind, body, err := DecodeRecord(record); err == nil {
				entry.Hash = object.ComputeHash(kind, body)
			}
			if offset += len(record); !yield(entry) {
				return
			}
		}
	}
}
