package pack

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cuvela/bkv/internal/bucket"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

// An object table is a bucket run. Each entry is a hash and a record range: a big-endian uint64 that
// holds the record's offset above its length. A delta has a second entry: its base, with the same offset and length 0.
const (
	lengthBits     = 24
	tableEntrySize = object.HashSize + RangeSize

	// RangeSize is the length of an encoded record range.
	RangeSize = 8
	// MaxOffset is the largest offset of a record in an object table.
	MaxOffset = 1<<(64-lengthBits) - 1
)

// IsValidRange reports whether offset is at most MaxOffset and length at most MaxRecordSize.
func IsValidRange(offset int64, length int) bool {
	return uint64(offset) <= MaxOffset && uint(length) <= MaxRecordSize
}

// AppendRange appends a valid record range.
func AppendRange(buffer []byte, offset int64, length int) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(offset)<<lengthBits|uint64(length))
}

// DecodeRange returns the record range at the start of data.
func DecodeRange(data []byte) (offset int64, length int) {
	packed := binary.BigEndian.Uint64(data)
	return int64(packed >> lengthBits), int(packed & (1<<lengthBits - 1))
}

func getTableLayout() bucket.Layout {
	return bucket.Layout{KeySize: object.HashSize, PayloadSize: RangeSize, BucketSize: 64}
}

// Entry is the range of an object's record, relative to the data extent of its slice.
type Entry struct {
	Hash object.Hash
	// Base, if not zero, is the base of a delta record. A repair may put a standalone record in its place.
	Base   object.Hash
	Offset int64
	Length int
}

// SumLengths returns the total length of the records of entries.
func SumLengths(entries []Entry) (byteCount int64) {
	for _, entry := range entries {
		byteCount += int64(entry.Length)
	}
	return byteCount
}

// GetTableSize returns the length of an object table with entryCount entries.
func GetTableSize(entryCount int) int64 { return getTableLayout().GetRunSize(entryCount) }

// EncodeTable returns the object table of entries, which may be in any order. It panics if an
// offset exceeds MaxOffset or a length exceeds MaxRecordSize.
func EncodeTable(entries []Entry) []byte {
	encoded := make([]byte, 0, len(entries)*tableEntrySize)
	for _, entry := range entries {
		if !IsValidRange(entry.Offset, entry.Length) {
			panic(fmt.Sprintf("record range out of bounds: offset %d, length %d", entry.Offset, entry.Length))
		}
		encoded = append(encoded, entry.Hash[:]...)
		encoded = AppendRange(encoded, entry.Offset, entry.Length)
		if !entry.Base.IsZero() {
			encoded = AppendRange(append(encoded, entry.Base[:]...), entry.Offset, 0)
		}
	}
	// Encode fails only for unsorted entries.
	table, _ := bucket.Encode(getTableLayout(), bucket.Sort(getTableLayout(), encoded))
	return table
}

// DecodeTable verifies an object table and returns its entries in hash order.
func DecodeTable(data []byte) ([]Entry, error) {
	encoded, err := bucket.Decode(getTableLayout(), data)
	if err != nil {
		return nil, fmt.Errorf("decode object table: %w", err)
	}
	return appendEntries(make([]Entry, 0, len(encoded)/tableEntrySize), encoded)
}

// FindTable returns the range and the entries of the first intact object table in data. It returns no entries if there is none, or
// if data has so many false candidates that their checks would exceed a few passes.
func FindTable(data []byte) (start, end int, entries []Entry) {
	const suffixSize, maxPassCount = 9, 64 // a table ends with its entry count, a checksum and its number of bucket bits
	remainingSize := maxPassCount * int64(len(data))
	for end = suffixSize; end <= len(data) && remainingSize > 0; end++ {
		entryCount := int64(binary.LittleEndian.Uint32(data[end-suffixSize:]))
		if entryCount == 0 || entryCount*tableEntrySize > int64(end) ||
			int(data[end-1]) != bits.Len64(uint64(entryCount-1)/uint64(getTableLayout().BucketSize)) {
			continue
		}
		start = max(end-int(GetTableSize(int(entryCount))), 0)
		if entries, err := DecodeTable(data[start:end]); err == nil {
			return start, end, entries
		}
		remainingSize -= int64(end - start)
	}
	return 0, 0, nil
}

// SearchTable returns the entries for hashes in an object table of size bytes, in the order of
// hashes, by at most two rounds of range reads. A hash may be abbreviated. The entries may lack their Base.
func SearchTable(ctx context.Context, size int64, read bucket.ReadFunc, hashes []object.Hash) ([]Entry, error) {
	keys := make([][]byte, len(hashes))
	for i := range hashes {
		if keys[i] = hashes[i][:]; hashes[i].IsAbbreviated() {
			keys[i] = keys[i][:object.AbbreviationSize]
		}
	}
	matches, err := bucket.Search(ctx, getTableLayout(), size, read, keys)
	if err != nil {
		return nil, fmt.Errorf("search object table: %w", err)
	}
	return appendEntries(nil, slices.Concat(matches...))
}

func appendEntries(entries []Entry, encoded []byte) ([]Entry, error) {
	basesByOffset := map[int64]object.Hash{}
	for data := range slices.Chunk(encoded, tableEntrySize) {
		entry := Entry{Hash: object.Hash(data)}
		if entry.Offset, entry.Length = DecodeRange(data[object.HashSize:]); !IsValidRange(entry.Offset, entry.Length) {
			return nil, failure.Errorf(failure.ErrCorrupt, "object table gives object %s a length of %d bytes", entry.Hash, entry.Length)
		}
		if entry.Length == 0 {
			basesByOffset[entry.Offset] = entry.Hash
		} else {
			entries = append(entries, entry)
		}
	}
	for index := 0; len(basesByOffset) > 0 && index < len(entries); index++ {
		entries[index].Base = basesByOffset[entries[index].Offset]
	}
	return entries, nil
}
