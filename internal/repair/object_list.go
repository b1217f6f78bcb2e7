package repair

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// maxTableReadSize is the number of table bytes after which a lookup reads no further table at once.
const maxTableReadSize = 2 << 20

// objectList is the set of the objects in hashes and in the tables of unread, which are slices of server.
type objectList struct {
	hashes []object.Hash
	server *remote.Server
	unread []lengthlog.Slice
}

// addSlice adds the objects of slice, whose table is read unless tables has it.
func (l *objectList) addSlice(slice lengthlog.Slice, tables map[lengthlog.Slice][]object.Hash) {
	if hashes, isRead := tables[slice]; isRead {
		l.hashes = append(l.hashes, hashes...)
	} else {
		l.unread = append(l.unread, slice)
	}
}

// selectUnlisted removes from needed the objects that l has.
//
// An upload stores its objects in the order of a walk. So the tables that have none of needed move to the end of
// l.unread, and the calls of one walk together read each table about three times.
func (l *objectList) selectUnlisted(ctx context.Context, needed []gap) ([]gap, error) {
	isUnlisted := make(map[object.Hash]bool, len(needed))
	for _, next := range needed {
		isUnlisted[next.hash] = true
	}
	for _, hash := range l.hashes {
		delete(isUnlisted, hash)
	}
	var matching, others []lengthlog.Slice
	for len(l.unread) > 0 && len(isUnlisted) > 0 {
		count := 0
		for byteCount := int64(0); count < len(l.unread) && byteCount < maxTableReadSize; count++ {
			byteCount += l.unread[count].TableLength
		}
		entries, err := l.server.ReadTables(ctx, l.unread[:count])
		if err != nil {
			return nil, err
		}
		countBefore := len(isUnlisted)
		for _, entry := range entries {
			delete(isUnlisted, entry.Hash)
		}
		if len(isUnlisted) < countBefore {
			matching = append(matching, l.unread[:count]...)
		} else {
			others = append(others, l.unread[:count]...)
		}
		l.unread = l.unread[count:]
	}
	l.unread = slices.Concat(matching, l.unread, others)
	return slices.DeleteFunc(needed, func(next gap) bool { return !isUnlisted[next.hash] }), nil
}

func listHashes(records []remote.ObjectRecord) []object.Hash {
	hashes := make([]object.Hash, len(records))
	for index, next := range records {
		hashes[index] = next.Hash
	}
	return hashes
}
