package download

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// CheckedSlice is the content of a slice, checked against its object table.
type CheckedSlice struct {
	lengthlog.Slice
	// Records are in file order. The Record of an object that is corrupt or missing is nil. Without
	// IsListed, they are only the records that decode, and some may have been altered.
	Records []ObjectRecord
	// HasTable is set if the table is intact, and IsListed if Records has all of the slice's objects.
	HasTable, IsListed bool
	// IsShort is set if the data file ends before the slice does.
	IsShort bool
}

// ListCorrupt returns the hashes of the objects in Records that are corrupt or missing.
func (c *CheckedSlice) ListCorrupt() (hashes []object.Hash) {
	for _, next := range c.Records {
		if next.Record == nil {
			hashes = append(hashes, next.Hash)
		}
	}
	return hashes
}

// IsIntact reports whether the table and every record are intact.
func (c *CheckedSlice) IsIntact() bool { return c.HasTable && len(c.ListCorrupt()) == 0 }

// CheckSlices hashes every record of selected, and calls visit concurrently with the index and the
// content of each slice. It holds all of their tables in memory. It is safe for concurrent use.
func CheckSlices(
	ctx context.Context, server *remote.Server, selected []lengthlog.Slice, visit func(int, *CheckedSlice) error,
) error {
	tables := make([]remote.Table, len(selected))
	err := server.VisitTables(ctx, selected, remote.MaxIndexGap, func(index int, table remote.Table, integrity remote.Integrity) error {
		if integrity == remote.Intact {
			table.Data = nil // only a corrupt table's bytes are needed
		}
		slices.SortFunc(table.Entries, func(a, b pack.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
		tables[index] = table
		return nil
	})
	if err != nil {
		return err
	}
	read := remote.VerifiedRead[*CheckedSlice]{MaxGap: maxObjectGap}
	for index, slice := range selected {
		read.Ranges = append(read.Ranges, remote.GetDataRange(slice, slice.DataLength, index))
	}
	read.Decode = func(extent remote.FileRange, data []byte) (*CheckedSlice, bool) {
		server.RecordHashed(len(data))
		checked := checkExtent(selected[extent.Index], tables[extent.Index], data)
		return checked, checked.IsListed && len(checked.ListCorrupt()) == 0
	}
	read.Visit = func(extent remote.FileRange, checked *CheckedSlice, _ remote.Integrity) error {
		return visit(extent.Index, checked)
	}
	return read.Run(ctx, server)
}

// checkExtent checks data, the extent of slice, against table, whose entries are in file order.
func checkExtent(slice lengthlog.Slice, table remote.Table, data []byte) *CheckedSlice {
	size := int64(len(data))
	checked := &CheckedSlice{Slice: slice, HasTable: table.Entries != nil, IsShort: size < slice.DataLength}
	for _, entry := range table.Entries {
		record := data[min(entry.Offset, size):min(entry.Offset+int64(entry.Length), size)]
		if hash, base := pack.IdentifyRecord(record); hash.IsZero() || hash != entry.Hash || (pack.IsDelta(record) && base != entry.Base) {
			record = nil
		}
		checked.Records = append(checked.Records, ObjectRecord{entry.Hash, entry.Base, record})
	}
	if !checked.HasTable {
		records := decodeRecords(data)
		for _, entry := range records.entries {
			checked.Records = append(checked.Records, ObjectRecord{entry.Hash, entry.Base, records.getRecord(entry)})
		}
	}
	checked.IsListed = checked.HasTable || checked.matchesCorruptTable(table.StoredTable)
	return checked
}

// matchesCorruptTable reports whether stored, a corrupt table, still shows that Records are all of the
// slice's objects. It encodes the table of Records, and compares that with the digest in the header. Format 1 has no such
// digest, so there either the entries or the checksums of stored must be equal.
func (c *CheckedSlice) matchesCorruptTable(stored remote.StoredTable) bool {
	entries := make([]pack.Entry, len(c.Records))
	var offset int64
	for index, next := range c.Records {
		entries[index] = pack.Entry{Hash: next.Hash, Base: next.Base, Offset: offset, Length: len(next.Record)}
		offset += int64(len(next.Record))
	}
	table := pack.EncodeTable(entries)
	if !stored.ExpectedDigest.IsZero() {
		return lengthlog.ComputeDigest(table) == stored.ExpectedDigest
	}
	if offset != c.DataLength || len(table) != len(stored.Data) {
		return false
	}
	checksumOffset := len(entries) * (object.HashSize + pack.RangeSize)
	return bytes.Equal(table[:checksumOffset], stored.Data[:checksumOffset]) ||
		bytes.Equal(table[checksumOffset:], stored.Data[checksumOffset:])
}
