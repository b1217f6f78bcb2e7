package pack

import "iter"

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
			entry.Hash, entry.Base = IdentifyRecord(record)
			if offset += len(record); !yield(entry) {
				return
			}
		}
	}
}
