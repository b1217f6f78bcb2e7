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
}

// GetIndexRange returns the range of a slice's header and table.
func GetIndexRange(slice lengthlog.Slice, index int) FileRange {
	length := slice.HeaderLength + slice.TableLength
	return FileRange{Path: GetIndexPath(slice.Pack), Offset: slice.IndexOffset, Length: length, Index: index}
}

// ExtractTable returns the table in data, which is the content of GetIndexRange.
func ExtractTable(slice lengthlog.Slice, data []byte) StoredTable {
	headerLength := min(slice.HeaderLength, int64(len(data)))
	table := StoredTable{Data: data[headerLength:]}
	if header, err := DecodeHeader(slice, data[:headerLength]); err == nil {
		table.ExpectedDigest = header.TableDigest
	}
	return table
}

// ReadTable reads the header and the table of slice.
func (s *Server) ReadTable(ctx context.Context, slice lengthlog.Slice) (StoredTable, error) {
	whole := GetIndexRange(slice, 0)
	data, err := s.Client.ReadImmutable(ctx, whole.Path, whole.Offset, whole.Length)
	return ExtractTable(slice, data), IgnoreAbsence(err)
}

// DecodeEntries returns the entries in hash order, or nil if the table is corrupt or is that of another slice.
func (t StoredTable) DecodeEntries() []pack.Entry {
	if !t.ExpectedDigest.IsZero() && lengthlog.ComputeDigest(t.Data) != t.ExpectedDigest {
		return nil
	}
	entries, _ := pack.DecodeTable(t.Data)
	return entries
}

// DecodeOrReadTable returns the entries in data, the content of GetIndexRange. A corrupt reply is not a corrupt
// file, so it reads the table again before it returns nil.
func (s *Server) DecodeOrReadTable(ctx context.Context, slice lengthlog.Slice, data []byte) ([]pack.Entry, error) {
	if entries := ExtractTable(slice, data).DecodeEntries(); entries != nil {
		return entries, nil
	}
	table, err := s.ReadTable(ctx, slice)
	return table.DecodeEntries(), err
}
