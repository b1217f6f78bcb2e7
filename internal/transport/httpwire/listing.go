package httpwire

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

const (
	// maxNameLength bounds the expansion of front-coded names. NTFS allows 765 bytes of UTF-8.
	maxNameLength = 1024
	// maxPrefixLength and maxEntryCount bound the memory of a decoded listing.
	maxPrefixLength = 127
	maxEntryCount   = 1 << 23
)

// EncodeListing sorts entries by name and encodes them. Names are front-coded, and times are
// differences in milliseconds.
func EncodeListing(entries []transport.FileInfo) []byte {
	slices.SortFunc(entries, func(a, b transport.FileInfo) int { return strings.Compare(a.Name, b.Name) })
	data := make([]byte, 0, 32*len(entries))
	previousName, previousTime := "", int64(0)
	for _, entry := range entries {
		prefixLength := 0
		for prefixLength < min(len(previousName), len(entry.Name), maxPrefixLength) && previousName[prefixLength] == entry.Name[prefixLength] {
			prefixLength++
		}
		sizeAndType := uint64(entry.Size) << 1
		if entry.IsDir {
			sizeAndType |= 1
		}
		data = binary.AppendUvarint(data, uint64(prefixLength))
		data = binary.AppendUvarint(data, uint64(len(entry.Name)-prefixLength))
		data = binary.AppendUvarint(data, sizeAndType)
		data = binary.AppendVarint(data, entry.ModTime.UnixMilli()-previousTime)
		data = append(data, entry.Name[prefixLength:]...)
		previousName, previousTime = entry.Name, entry.ModTime.UnixMilli()
	}
	return data
}

// DecodeListing is the inverse of EncodeListing. No returned name contains a slash or is "..".
func DecodeListing(data []byte) ([]transport.FileInfo, error) {
	var entries []transport.FileInfo
	name, milliseconds := "", int64(0)
	for len(data) > 0 {
		var fields [4]uint64
		for fieldIndex := range fields {
			value, byteCount := binary.Uvarint(data)
			if byteCount <= 0 {
				return nil, errors.New("malformed listing: invalid integer")
			}
			fields[fieldIndex], data = value, data[byteCount:]
		}
		prefixLength, suffixLength, sizeAndType, zigzagTime := fields[0], fields[1], fields[2], fields[3]
		if prefixLength > uint64(min(len(name), maxPrefixLength)) || suffixLength > uint64(min(len(data), maxNameLength)) {
			return nil, errors.New("malformed listing: name length out of range")
		}
		previousName := name
		name, data = name[:prefixLength]+string(data[:suffixLength]), data[suffixLength:]
		if strings.Contains(name, "/") || name == "." || name == ".." || len(entries) > 0 && name <= previousName {
			return nil, errors.New("malformed listing: invalid or unsorted name")
		}
		if len(entries) == maxEntryCount {
			return nil, errors.New("listing has more than 8,388,608 entries")
		}
		milliseconds += int64(zigzagTime>>1) ^ -int64(zigzagTime&1)
		entries = append(entries, transport.FileInfo{
			Name: name, Size: int64(sizeAndType >> 1), IsDir: sizeAndType&1 == 1, ModTime: time.UnixMilli(milliseconds),
		})
	}
	return entries, nil
}
