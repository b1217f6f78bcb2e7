package closure

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// maxTableReadSize is the number of table bytes after which a lookup reads no further table at once.
const maxTableReadSize = 2 << 20

// ObjectList is the set of the objects in hashes and in the tables of unread, which are slices of server.
type ObjectList struct {
	Hashes []object.Hash
	Server *remote.Server
	Unread []lengthlog.Slice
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
// An upload stores its objects in the order of a walk. So the tables that have none of needed move to the end of
// l.unread, and the calls of one walk together read each table about three times.
func (l *ObjectList) selectUnlisted(ctx context.Context, needed []Gap) ([]Gap, error) {
	isUnlisted := make(map[object.Hash]bool, len(needed))
	for _, next := range needed {
		isUnlisted[next.Hash] = true
	}
	for _, hash := range l.Hashes {
		delete(isUnlisted, hash)
	}
	var matching, others []lengthlog.Slice
	for len(l.Unread) > 0 && len(isUnlisted) > 0 {
		count := 0
		for byteCount := int64(0); count < len(l.Unread) && byteCount < maxTableReadSize; count++ {
			byteCount += l.Unread[count].TableLength
		}
		entries, err := download.ReadTables(ctx, l.Server, l.Unread[:count])
		if err != nil {
			return nil, err
		}
		countBefore := len(isUnlisted)
		for _, entry := range entries {
			delete(isUnlisted, entry.Hash)
		}
		if len(isUnlisted) < countBefore {
			matching = append(matching, l.Unread[:count]...)
		} else {
			others = append(others, l.Unread[:count]...)
		}
		l.Unread = l.Unread[count:]
	}
	l.Unread = slices.Concat(matching, l.Unread, others)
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
