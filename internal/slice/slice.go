package slice

import (
	"bytes"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// Record is the pack record of one object.
type Record struct {
	Hash object.Hash
	Kind object.Kind
	// Base is the base of a delta record, and otherwise zero.
	Base object.Hash
	Data []byte
}

// Slice is an encoded slice with its address.
type Slice struct {
	Address Address
	Data    []byte
	// TableLength is that of the header.
	TableLength int64
}

// Encode returns the slice with records, and with the nonce, links and reuse paths of header. The caller then
// chooses its location with SetLocation.
func Encode(header Header, records []Record) (*Slice, error) {
	header.CommitLength, header.NodeLength, header.BlobLength, header.DeltaDigests = 0, 0, 0, nil
	entries, sorted := make([]pack.Entry, 0, len(records)), make([][]byte, 0, len(records))
	for _, section := range []struct {
		length *int64
		kind   object.Kind
	}{
		{&header.CommitLength, object.KindCommit}, {&header.NodeLength, object.KindNode},
		{&header.NodeLength, object.KindChunkList}, {&header.BlobLength, object.KindBlob},
	} {
		for _, record := range records {
			if record.Kind == section.kind {
				entries = append(entries, pack.Entry{Hash: record.Hash, Base: record.Base, Offset: header.GetRecordsLength(), Length: len(record.Data)})
				sorted = append(sorted, record.Data)
				*section.length += int64(len(record.Data))
				if !record.Base.IsZero() {
					header.DeltaDigests = append(header.DeltaDigests, codec.ComputeDigest(record.Data))
				}
			}
		}
		if section.kind == object.KindCommit {
			header.CommitDigest = codec.ComputeDigest(slices.Concat(sorted...))
		}
	}
	if len(entries) != len(records) {
		return nil, failure.Errorf(failure.ErrInvalid, "%d records of a slice have no valid kind", len(records)-len(entries))
	}
	slices.SortFunc(header.DeltaDigests, compareIDs)
	table := pack.EncodeTable(entries)
	header.TableLength, header.TableDigest = int64(len(table)), codec.ComputeDigest(table)
	encoded := header.encode()
	data := slices.Concat(slices.Concat([][]byte{make([]byte, MarkerSize), encoded}, sorted, [][]byte{table, make([]byte, TrailerSize)})...)
	if len(data) > MaxLength {
		return nil, failure.Errorf(failure.ErrInvalid, "a slice of %d bytes exceeds the limit of %d", len(data), MaxLength)
	}
	address := Address{Length: int64(len(data)), HeaderLength: int64(len(encoded)), CommitLength: header.CommitLength, Digest: codec.ComputeDigest(encoded)}
	return &Slice{Address: address, Data: data, TableLength: header.TableLength}, nil
}

// SetLocation sets the pack and offset of s, and rewrites its marker and trailer. No request may be reading s.Data.
func (s *Slice) SetLocation(packID codec.ID, offset int64) {
	s.Address.Pack, s.Address.Offset = packID, offset
	copy(s.Data, EncodeMarker(s.Address))
	copy(s.Data[len(s.Data)-TrailerSize:], EncodeTrailer(s.Address))
}

// EncodeIndex returns what a pack's index file holds for s: the marker, the header and the table.
func (s *Slice) EncodeIndex() []byte {
	tableEnd := s.Address.Length - TrailerSize
	return slices.Concat(s.Data[:s.Address.GetRecordsOffset()], s.Data[tableEnd-s.TableLength:tableEnd])
}

// DecodeTable verifies the object table of the slice with header h. The entries are in hash order, and lie within the records.
func (h *Header) DecodeTable(table []byte) ([]pack.Entry, error) {
	if codec.ComputeDigest(table) != h.TableDigest {
		return nil, failure.Errorf(failure.ErrCorrupt, "the object table does not match its digest %s", h.TableDigest)
	}
	entries, err := pack.DecodeTable(table)
	for _, entry := range entries {
		if entry.Offset+int64(entry.Length) > h.GetRecordsLength() {
			return nil, failure.Errorf(failure.ErrCorrupt, "the record of object %s exceeds its slice", entry.Hash)
		}
	}
	return entries, err
}

// Decode verifies the header and the table of the whole slice data. It does not hash the records, in which the
// entries are ranges.
func Decode(address Address, data []byte) (header *Header, entries []pack.Entry, records []byte, err error) {
	if int64(len(data)) != address.Length {
		return nil, nil, nil, failure.Errorf(failure.ErrCorrupt, "%s has %d of its %d bytes", address, len(data), address.Length)
	}
	if header, err = DecodeHeader(address, data); err != nil {
		return nil, nil, nil, err
	}
	sections := data[address.GetRecordsOffset() : address.Length-TrailerSize]
	entries, err = header.DecodeTable(sections[header.GetRecordsLength():])
	return header, entries, sections[:header.GetRecordsLength()], err
}

// Verify checks every byte of the slice data: a record against its hash, and a delta against its digest.
func Verify(address Address, data []byte) error {
	header, entries, records, err := Decode(address, data)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(data, EncodeMarker(address)) || !bytes.HasSuffix(data, EncodeTrailer(address)) || pack.SumLengths(entries) != header.GetRecordsLength() {
		return failure.Errorf(failure.ErrCorrupt, "%s has a wrong marker, trailer or length", address)
	}
	for _, entry := range entries {
		if !header.MatchesEntry(entry, records[entry.Offset:][:entry.Length]) {
			return failure.Errorf(failure.ErrCorrupt, "the record of object %s in %s is corrupt", entry.Hash, address)
		}
	}
	return nil
}
