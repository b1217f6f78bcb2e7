package download

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
)

// Table is the header and the object table of a slice.
type Table struct {
	Address slice.Address
	// Header is nil if it has no intact copy.
	Header *slice.Header
	// HasEntries is set if Entries are those of an intact table. Otherwise they may omit objects, and have hashes of corrupt records.
	Entries    []pack.Entry
	HasEntries bool
}

func (t *Table) getOffset() int64 { return t.Address.GetRecordsOffset() + t.Header.GetRecordsLength() }

func (t *Table) decodeEntries(data []byte) (err error) {
	t.Entries, err = t.Header.DecodeTable(data)
	t.HasEntries = err == nil
	return err
}

// ReadHeaders returns a Table for each of addresses. Only that of a small slice has its entries.
func (r *Reader) ReadHeaders(ctx context.Context, addresses []slice.Address) ([]*Table, error) {
	tables, extents := make([]*Table, len(addresses)), make([]*Extent, len(addresses))
	for index, address := range addresses {
		t := &Table{Address: address}
		tables[index], extents[index] = t, &Extent{Address: address, Length: address.GetRecordsOffset(), Consume: func(data []byte) error {
			header, err := slice.DecodeHeader(address, data)
			if err != nil {
				return err
			}
			if t.Header = header; int64(len(data)) == address.Length {
				_ = t.decodeEntries(data[t.getOffset():][:header.TableLength]) // ReadEntries tries the other copies.
			}
			return nil
		}}
		if address.Length <= smallSliceSize {
			extents[index].Length = address.Length
		}
	}
	err := r.Read(ctx, extents)
	for index, extent := range extents {
		if err == nil && !extent.IsRead && (extent.attempts[0].corruption != nil || extent.attempts[1].corruption != nil) {
			err = r.readIndexCopy(ctx, tables[index])
		}
	}
	return tables, err
}

// readIndexCopy completes t, whose header is corrupt in every copy of its slice, from the index file of its pack.
func (r *Reader) readIndexCopy(ctx context.Context, t *Table) (err error) {
	for _, s := range r.servers {
		if t.Header != nil || err != nil {
			break
		}
		err = r.run(ctx, s, func(ctx context.Context) error {
			data, err := s.member.Files.GetPacks().ReadIndex(ctx, t.Address.Pack)
			for _, copied := range decodePackIndex(data) {
				if copied.Address == t.Address {
					*t = *copied
				}
			}
			return err
		})
	}
	return err
}

// ReadEntries completes those of tables that have a header. Where no copy of a table is intact, the records give some entries.
func (r *Reader) ReadEntries(ctx context.Context, tables []*Table) error {
	var extents []*Extent
	for _, t := range tables {
		if t.Header != nil && !t.HasEntries {
			extents = append(extents, &Extent{Address: t.Address, Offset: t.getOffset(), Length: t.Header.TableLength, Consume: t.decodeEntries})
		}
	}
	if err := r.Read(ctx, extents); err != nil {
		return err
	}
	extents = nil
	for _, t := range tables {
		if t.Header != nil && !t.HasEntries {
			extents = append(extents, &Extent{Address: t.Address, Offset: t.Address.GetRecordsOffset(), Length: t.Header.GetRecordsLength(), Consume: t.scanRecords})
		}
	}
	return r.Read(ctx, extents)
}

// scanRecords adds the records that decode to t.Entries. A corrupt record can decode too, so it asks for every other copy.
func (t *Table) scanRecords(data []byte) error {
	return cmp.Or(visitRecords(data, func(entry pack.Entry, _ []byte) error {
		t.Entries = append(t.Entries, entry)
		return nil
	}), errRejectedCopy)
}

// searchEntries returns the entries of hashes by range reads of t, whose header is known. It reads all of t if that fails.
func (r *Reader) searchEntries(ctx context.Context, t *Table, hashes []object.Hash) ([]pack.Entry, error) {
	read := func(ctx context.Context, offset, length int64) (result []byte, _ error) {
		err := r.Read(ctx, []*Extent{{Address: t.Address, Offset: t.getOffset() + offset, Length: min(length, t.Header.TableLength-offset), Consume: func(data []byte) error {
			result = data
			return nil
		}}})
		return result, err
	}
	entries, err := pack.SearchTable(ctx, t.Header.TableLength, read, hashes)
	if errors.Is(err, failure.ErrCorrupt) {
		err = r.ReadEntries(ctx, []*Table{t})
		entries = t.Entries
	}
	return entries, err
}

// decodePackIndex returns the intact tables in the index file of a pack, which may have torn or missing appends.
func decodePackIndex(data []byte) (tables []*Table) {
	magic := slice.EncodeMarker(slice.Address{})[:4]
	for start := bytes.Index(data, magic); start >= 0; start = bytes.Index(data, magic) {
		data = data[start:]
		address, isValid := slice.DecodeMarker(data)
		t, length := &Table{Address: address}, int64(1)
		if isValid {
			if header, err := slice.DecodeHeader(address, data); err == nil {
				t.Header = header
				if end := address.GetRecordsOffset() + header.TableLength; end <= int64(len(data)) && t.decodeEntries(data[address.GetRecordsOffset():end]) == nil {
					tables, length = append(tables, t), end
				}
			}
		}
		data = data[length:]
	}
	return tables
}
