package download

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// ObjectRecord is the verified record of an object.
type ObjectRecord struct {
	Hash   object.Hash
	Record []byte
}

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

// ListProblems describes what is not intact.
func (c *CheckedSlice) ListProblems() (problems []remote.Problem) {
	if !c.HasTable {
		path := remote.GetIndexPath(c.Pack)
		message := fmt.Sprintf("the object table at offset %d of %s is corrupt", c.GetTableOffset(), path)
		return []remote.Problem{{Path: path, Message: message}}
	}
	path := remote.GetDataPath(c.Pack)
	for _, hash := range c.ListCorrupt() {
		message := fmt.Sprintf("object %s in the slice at offset %d of %s is corrupt", hash, c.DataOffset, path)
		problems = append(problems, remote.Problem{Path: path, Object: hash, Message: message})
	}
	return problems
}

// NewHeaderProblem describes the corrupt header of slice.
func NewHeaderProblem(slice lengthlog.Slice) remote.Problem {
	path := remote.GetIndexPath(slice.Pack)
	return remote.Problem{Path: path, Message: fmt.Sprintf("the slice header at offset %d of %s is corrupt", slice.IndexOffset, path)}
}

// NewEntryProblem describes a slice that is needed, and that no entry commits.
func NewEntryProblem(slice lengthlog.Slice) remote.Problem {
	message := fmt.Sprintf("no entry commits the slice at offset %d of %s", slice.DataOffset, remote.GetDataPath(slice.Pack))
	return remote.Problem{Path: remote.LengthsPath, Message: message}
}

// CheckSlices hashes every record of selected, and calls visit concurrently with the index and the
// content of each slice. It holds all of their tables in memory. It is safe for concurrent use.
func CheckSlices(
	ctx context.Context, server *remote.Server, selected []lengthlog.Slice, visit func(int, *CheckedSlice) error,
) error {
	tables := make([][]pack.Entry, len(selected))
	ranges := make([]remote.FileRange, len(selected))
	for index, slice := range selected {
		ranges[index] = remote.GetIndexRange(slice, index)
	}
	err := server.ReadRanges(ctx, ranges, maxHeaderGap, func(table remote.FileRange, data []byte) (err error) {
		tables[table.Index], err = server.DecodeOrReadTable(ctx, selected[table.Index], data)
		return err
	})
	if err != nil {
		return err
	}
	for index, slice := range selected {
		ranges[index] = remote.GetDataRange(slice, slice.DataLength, index)
	}
	return server.ReadRanges(ctx, ranges, maxObjectGap, func(extent remote.FileRange, data []byte) error {
		checked, err := checkExtent(ctx, server, selected[extent.Index], tables[extent.Index], data)
		if err != nil {
			return err
		}
		return visit(extent.Index, checked)
	})
}

// checkExtent checks data, the extent of slice, against entries, which is nil for a corrupt table.
func checkExtent(ctx context.Context, server *remote.Server, slice lengthlog.Slice, entries []pack.Entry, data []byte,
) (*CheckedSlice, error) {
	server.RecordHashed(len(data))
	if !coversExtent(slice, entries) {
		entries = nil
	}
	if checked := checkRecordHashes(slice, entries, data); checked.IsIntact() {
		return checked, nil
	}
	if err := server.CheckRequiredFeatures(ctx); err != nil {
		return nil, err
	}
	// A corrupt reply is not a corrupt file.
	data, err := server.Client.ReadImmutable(ctx, remote.GetDataPath(slice.Pack), slice.DataOffset, slice.DataLength)
	if err := remote.IgnoreAbsence(err); err != nil {
		return nil, err
	}
	server.RecordHashed(len(data))
	checked := checkRecordHashes(slice, entries, data)
	if checked.HasTable {
		return checked, nil
	}
	table, err := server.ReadTable(ctx, slice)
	checked.IsListed = checked.MatchesCorruptTable(table)
	return checked, err
}

func checkRecordHashes(slice lengthlog.Slice, entries []pack.Entry, data []byte) *CheckedSlice {
	size := int64(len(data))
	checked := &CheckedSlice{Slice: slice, HasTable: entries != nil, IsListed: entries != nil, IsShort: size < slice.DataLength}
	if !checked.HasTable {
		entries = slices.DeleteFunc(slices.Collect(pack.ScanRecords(data)), func(entry pack.Entry) bool { return entry.Hash.IsZero() })
	}
	slices.SortFunc(entries, func(a, b pack.Entry) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, entry := range entries {
		record := data[min(entry.Offset, size):min(entry.Offset+int64(entry.Length), size)]
		if _, _, err := pack.VerifyRecord(record, entry.Hash); err != nil {
			record = nil
		}
		checked.Records = append(checked.Records, ObjectRecord{entry.Hash, record})
	}
	return checked
}

// coversExtent reports whether entries have the total length of the extent of slice. A valid table may be that of
// another slice, since an append to an index file that has lost its end can replace one.
func coversExtent(slice lengthlog.Slice, entries []pack.Entry) bool {
	var listedLength int64
	for _, entry := range entries {
		listedLength += int64(entry.Length)
	}
	return listedLength == slice.DataLength
}

// MatchesCorruptTable reports whether stored, a corrupt table, still shows that Records are all of the
// slice's objects: by the digest in the header or, without one, by its entries or their checksums.
func (c *CheckedSlice) MatchesCorruptTable(stored remote.StoredTable) bool {
	entries := make([]pack.Entry, len(c.Records))
	var offset int64
	for index, next := range c.Records {
		entries[index] = pack.Entry{Hash: next.Hash, Offset: offset, Length: len(next.Record)}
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
