package pack

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
)

func generateTableEntries(entryCount int) []Entry {
	entries := make([]Entry, entryCount)
	for i := range entries {
		entries[i] = Entry{Hash: object.ComputeHash(object.KindBlob, fmt.Append(nil, i)), Offset: MaxOffset - int64(i), Length: MaxRecordSize - i}
	}
	return entries
}

func TestTableRoundTrip(t *testing.T) {
	for _, entryCount := range []int{0, 5, 64, 65, 200_000} {
		entries := generateTableEntries(entryCount)
		table := EncodeTable(entries)
		if size := int64(len(table)); size != GetTableSize(entryCount) || size > int64(9+entryCount*161/4) {
			t.Errorf("table of %d entries has %d bytes", entryCount, size)
		}

		expected, hashes := entries[:min(entryCount, 3)], []object.Hash{{1}}
		for _, entry := range expected {
			hashes = append(hashes, entry.Hash)
		}
		read := func(_ context.Context, offset, length int64) ([]byte, error) { return table[offset:][:length], nil }
		if found, err := SearchTable(t.Context(), int64(len(table)), read, hashes); err != nil || !slices.Equal(found, expected) {
			t.Errorf("SearchTable = %v, %v, expected %v", found, err, expected)
		}

		slices.SortFunc(entries, func(a, b Entry) int { return a.Hash.Compare(b.Hash) })
		if decoded, err := DecodeTable(table); err != nil || !slices.Equal(decoded, entries) {
			t.Errorf("table of %d entries does not round-trip, error %v", entryCount, err)
		}
	}
}

func FuzzDecodeTable(f *testing.F) {
	f.Add(EncodeTable(generateTableEntries(5)))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := DecodeTable(data)
		if (err != nil && !errors.Is(err, failure.ErrCorrupt)) || len(entries)*tableEntrySize > len(data) {
			t.Fatalf("DecodeTable of %d bytes returned %d entries, error %v", len(data), len(entries), err)
		}
	})
}
