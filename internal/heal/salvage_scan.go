package heal

import (
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
)

// These functions find the records of a slice whose table is lost. records is a result of readRemains for address.

// scanRemains returns the commits, and the records that follow them. The bytes of the damaged table can look like further records.
// Only a commit among those would do harm, since the salvage reads the history of each.
func scanRemains(address slice.Address, records []byte) []pack.Entry {
	entries := scanCommits(address, records)
	for entry := range pack.ScanRecords(records[min(int64(len(records)), address.CommitLength):]) {
		if entry.Offset += address.CommitLength; pack.GetRecordKind(records[entry.Offset:]) != object.KindCommit {
			entries = append(entries, entry)
		}
	}
	return entries
}

// scanCommits returns the well-formed commits in records. A corrupt length hides the start of the next one, so it tries each offset.
func scanCommits(address slice.Address, records []byte) (entries []pack.Entry) {
	records = records[:min(int64(len(records)), address.CommitLength)]
	for offset := 0; offset < len(records); offset++ {
		record, _, err := pack.SplitRecord(records[offset:])
		if err != nil || object.Kind(record[0]) != object.KindCommit {
			continue
		}
		if _, body, err := pack.DecodeRecord(record); err == nil {
			if _, err = object.DecodeCommit(body); err == nil {
				entries = append(entries, pack.Entry{Hash: object.ComputeHash(object.KindCommit, body), Offset: int64(offset), Length: len(record)})
				offset += len(record) - 1
			}
		}
	}
	return entries
}

// selectNamedCommits returns those commits of entries whose hash is in any of remains: in what is left of a child, or of the table. The hash of
// a corrupt record is nowhere, so they are intact.
func selectNamedCommits(address slice.Address, entries []pack.Entry, remains [][]byte) (named []object.Hash) {
	isPending := map[object.Hash]bool{}
	for _, entry := range entries {
		if entry.Offset < address.CommitLength {
			isPending[entry.Hash] = true
		}
	}
	for _, data := range remains {
		for ; len(data) >= object.HashSize && len(isPending) > 0; data = data[1:] {
			if hash := object.Hash(data); isPending[hash] {
				delete(isPending, hash)
				named = append(named, hash)
			}
		}
	}
	return named
}
