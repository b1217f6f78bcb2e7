package closure

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// backwardCost is the number of later groups that a lookup reads for each earlier one.
const backwardCost = 4

// Entry is an object that a table lists, and the base of its delta or zero.
type Entry struct{ Hash, Base object.Hash }

// ObjectList is the set of the objects in Entries and in the tables of Unread, which are slices of Server.
type ObjectList struct {
	Entries []Entry
	Server  *remote.Server
	Unread  []lengthlog.Slice
	// GroupIndex is the group of Unread in which the last lookup found the most objects.
	GroupIndex int
}

// addSlice adds the objects of slice, whose table is read unless tables has it.
func (l *ObjectList) addSlice(slice lengthlog.Slice, tables map[lengthlog.Slice][]Entry) {
	if entries, isRead := tables[slice]; isRead {
		l.Entries = append(l.Entries, entries...)
	} else {
		l.Unread = append(l.Unread, slice)
	}
}

// selectUnlisted removes from needed the objects that l has.
//
// An upload stores its objects in the order of a walk, except for those that it has stored shortly before. So the
// search moves outwards from l.GroupIndex.
func (l *ObjectList) selectUnlisted(ctx context.Context, needed []Gap) ([]Gap, error) {
	unlisted := newGapSet(needed)
	for _, entry := range l.Entries {
		unlisted.removeSatisfied(entry)
	}
	groups, startIndex := SplitByTableSize(l.Unread, int64(l.Server.GetSizes().Part)), l.GroupIndex
	indexes := make([]int, len(groups))
	for index := range indexes {
		indexes[index] = index
	}
	getDistance := func(index int) int { return max(index-startIndex, backwardCost*(startIndex-index)) }
	slices.SortStableFunc(indexes, func(a, b int) int { return getDistance(a) - getDistance(b) })
	for maxFoundCount := 0; len(indexes) > 0 && unlisted.count > 0; indexes = indexes[1:] {
		countBefore := unlisted.count
		err := download.VisitTableEntries(ctx, l.Server, groups[indexes[0]], func(entry pack.Entry) {
			unlisted.removeSatisfied(Entry{entry.Hash, entry.Base})
		})
		if err != nil {
			return nil, err
		}
		if foundCount := countBefore - unlisted.count; foundCount > maxFoundCount {
			maxFoundCount, l.GroupIndex = foundCount, indexes[0]
		}
	}
	return unlisted.listRemaining(), nil
}

// ListEntries returns the Entry of each of records.
func ListEntries(records []download.ObjectRecord) []Entry {
	entries := make([]Entry, len(records))
	for index, next := range records {
		entries[index] = Entry{next.Hash, next.Base}
	}
	return entries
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
