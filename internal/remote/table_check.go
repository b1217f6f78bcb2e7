package remote

import (
	"context"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/pack"
)

// StoredTable is an object table as it was read, together with its slice's header.
type StoredTable struct {
	Data []byte
	// ExpectedDigest is zero if the header is of format 1, or is corrupt.
	ExpectedDigest lengthlog.ID
	// dataLength is the length of the slice's extent.
	dataLength int64
}

// GetIndexRange returns the range of a slice's header and table.
func GetIndexRange(slice lengthlog.Slice, index int) FileRange {
	length := slice.HeaderLength + slice.TableLength
	return FileRange{Path: GetIndexPath(slice.Pack), Offset: slice.IndexOffset, Length: length, Index: index}
}

// ExtractTable returns the table in data, which is the content of GetIndexRange.
func ExtractTable(slice lengthlog.Slice, data []byte) StoredTable {
	headerLength := min(slice.HeaderLength, int64(len(data)))
	table := StoredTable{Data: data[headerLength:], dataLength: slice.DataLength}
	if header, err := DecodeHeader(slice, data[:headerLength]); err == nil {
		table.ExpectedDigest = header.TableDigest
	}
	return table
}

// DecodeEntries returns the entries in hash order, or nil if the table is corrupt or is that of another slice. An
// append to an index file that has lost its end can put another slice's valid table at the same offset.
func (t StoredTable) DecodeEntries() []pack.Entry {
	if !t.ExpectedDigest.IsZero() && lengthlog.ComputeDigest(t.Data) != t.ExpectedDigest {
		return nil
	}
	entries, err := pack.DecodeTable(t.Data)
	if err != nil || pack.SumLengths(entries) != t.dataLength {
		return nil
	}
	return entries
}

// Table is a result of VisitTables.
type Table struct {
	StoredTable
	// Entries is the result of DecodeEntries.
	Entries []pack.Entry
}

// VisitTables calls visit concurrently with the index and the object table of each of selected. maxGap is
// VerifiedRead.MaxGap. It is safe for concurrent use.
func (s *Server) VisitTables(
	ctx context.Context, selected []lengthlog.Slice, maxGap int64, visit func(int, Table, Integrity) error,
) error {
	read := VerifiedRead[Table]{
		MaxGap: maxGap,
		Decode: func(r FileRange, data []byte) (Table, bool) {
			stored := ExtractTable(selected[r.Index], data)
			table := Table{stored, stored.DecodeEntries()}
			return table, table.Entries != nil
		},
		Visit: func(r FileRange, table Table, integrity Integrity) error { return visit(r.Index, table, integrity) },
	}
	for index, slice := range selected {
		read.Ranges = append(read.Ranges, GetIndexRange(slice, index))
	}
	return read.Run(ctx, s)
}
