package closure

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// backwardCost is the number of later groups that a lookup reads for each earlier one.
const backwardCost = 4

// ObjectList is the set of the objects in Hashes and in the tables of Unread, which are slices of Server.
type ObjectList struct {
	Hashes []object.Hash
	Server *remote.Server
	Unread []lengthlog.Slice
	// GroupIndex is the group of Unread in which the last lookup found the most objects.
	GroupIndex int
}

// addSlice adds the objects of slice, whose table is read unless tables has it.
func (l *ObjectList) addSlice(slice lengthlog.Slice, tables map[lengthlog.Slice][]object.Hash) {
	if hashes, isRead := tables[slice]; isRead {
		l.Hashes = append(l.Hashes, hashes...)
	} else {
		l.Unread = append(l.Unread, slice)
	}
}

// selectUnlisted removes from needed the objects that l has.
//
// An upload stores its objects in the order of a walk, except for those that it has stored shortly before. So the
// search moves outwards from l.GroupIndex.
func (l *ObjectList) selectUnlisted(ctx context.Context, needed []Gap) ([]Gap, error) {
	isUnlisted := make(map[object.Hash]bool, len(needed))
	for _, next := range needed {
		isUnlisted[next.Hash] = true
	}
	for _, hash := range l.Hashes {
		delete(isUnlisted, hash)
	}
	groups, startIndex := SplitByTableSize(l.Unread, int64(l.Server.GetSizes().Part)), l.GroupIndex
	indexes := make([]int, len(groups))
	for index := range indexes {
		indexes[index] = index
	}
	getDistance := func(index int) int { return max(index-startIndex, backwardCost*(startIndex-index)) }
	slices.SortStableFunc(indexes, func(a, b int) int { return getDistance(a) - getDistance(b) })
	for maxFoundCount := 0; len(indexes) > 0 && len(isUnlisted) > 0; indexes = indexes[1:] {
		entries, err := download.ReadTables(ctx, l.Server, groups[indexes[0]])
		if err != nil {
			return nil, err
		}
		countBefore := len(isUnlisted)
		for _, entry := range entries {
			delete(isUnlisted, entry.Hash)
		}
		if foundCount := countBefore - len(isUnlisted); foundCount > maxFoundCount {
			maxFoundCount, l.GroupIndex = foundCount, indexes[0]
		}
	}
	return slices.DeleteFunc(needed, func(next Gap) bool { return !isUnlisted[next.Hash] }), nil
}

// ListHashes returns the hash of each of records.
func ListHashes(records []download.ObjectRecord) []object.Hash {
	hashes := make([]object.Hash, len(records))
	for index, next := range records {
		hashes[index] = next.Hash
	}
	return hashes
}

func sumTableLengths(selected []lengthlog.Slice) (byteCount int64) {
	for _, slice := range selected {
		byteCount += slice.TableLength
	}
	return byteCount
}

// SplitByTableSize splits selected into groups whose tables have groupSize bytes on average.
func SplitByTableSize(selected []lengthlog.Slice, groupSize int64) [][]lengthlog.Slice {
	groupLength := int64(len(selected)) * groupSize / max(sumTableLengths(selected), groupSize)
	return slices.Collect(slices.Chunk(selected, max(int(groupLength), 1)))
}
