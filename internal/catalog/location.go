package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// GetLocation returns the location of the record of entry, which is in the table of the slice at address.
func GetLocation(address slice.Address, entry pack.Entry) objectindex.Location {
	location := GetMarkerLocation(address)
	location.Offset, location.Length = address.GetRecordsOffset()+entry.Offset, entry.Length
	return location
}

// GetMarkerLocation returns the location of the marker of the slice at address.
func GetMarkerLocation(address slice.Address) objectindex.Location {
	offset, digest := address.Offset, address.Digest
	return objectindex.Location{
		Pack: address.Pack, Length: slice.MarkerSize,
		Slice: [7]byte{byte(offset >> 16), byte(offset >> 8), byte(offset), digest[0], digest[1], digest[2], digest[3]},
	}
}

// GetPartialAddress returns as much of the address of location's slice as a read needs.
func GetPartialAddress(location objectindex.Location) slice.Address {
	address := slice.Address{Pack: location.Pack, Offset: int64(location.Slice[0])<<16 | int64(location.Slice[1])<<8 | int64(location.Slice[2])}
	copy(address.Digest[:], location.Slice[3:])
	return address
}

// GetSliceEntry returns the entry which shows that the index has the objects of the slice at address. Its key is the slice's digest.
func GetSliceEntry(address slice.Address) objectindex.Entry {
	entry := objectindex.Entry{Location: GetMarkerLocation(address)}
	copy(entry.Hash[:], address.Digest[:])
	return entry
}

// FindIndexed reports, for each of addresses, whether index has that slice. A gap of the index may hide one.
func FindIndexed(ctx context.Context, index *objectindex.Index, addresses []slice.Address) (isIndexed []bool, err error) {
	keys := sliceutil.Map(addresses, func(address slice.Address) object.Hash { return GetSliceEntry(address).Hash })
	locations, err := index.LookupAny(ctx, index.GetCursor(), keys)
	if _, hasGap := errors.AsType[*objectindex.IncompleteError](err); err != nil && !hasGap {
		return nil, err
	}
	for position, address := range addresses {
		isIndexed = append(isIndexed, slices.Contains(locations[position], GetMarkerLocation(address)))
	}
	return isIndexed, nil
}
