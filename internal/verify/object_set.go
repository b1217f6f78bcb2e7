package verify

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// maxUnindexedTableBytes bounds the object tables that an ObjectSet holds in memory: about 3 million entries.
const maxUnindexedTableBytes = 128 << 20

// ObjectSet is the set of a server's committed objects: its index, and the slices after the index's cursor.
type ObjectSet struct {
	server    *remote.Server
	index     *objectindex.Index
	cursor    objectindex.Cursor
	unindexed []lengthlog.Slice
}

// openObjectSet reads no object table. The state must have been loaded.
func openObjectSet(ctx context.Context, server *remote.Server) (*ObjectSet, error) {
	index, err := download.OpenIndex(ctx, server)
	if err != nil {
		return nil, err
	}
	var (
		set        = &ObjectSet{server: server, index: index, cursor: index.GetCursor()}
		records    []lengthlog.Record
		selection  lengthlog.Selection
		tableBytes int64
	)
	err = server.ScanRecords(ctx, download.GetCursorPosition(set.cursor), -1, func(record *lengthlog.Record) error {
		records = append(records, *record)
		for _, slice := range record.Slices {
			selection.Packs, tableBytes = append(selection.Packs, slice.Pack), tableBytes+slice.TableLength
		}
		if tableBytes > maxUnindexedTableBytes {
			return download.ErrIndexBehind
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	state, err := server.Resolve(ctx, selection)
	if err != nil {
		return nil, err
	}
	isListed := map[lengthlog.Slice]bool{}
	for _, record := range records {
		for _, slice := range record.Slices {
			if !isListed[slice] && state.HasCommitted(&record) {
				isListed[slice], set.unindexed = true, append(set.unindexed, slice)
			}
		}
	}
	return set, nil
}

// getIndexed returns the objects that the index covers.
func (o *ObjectSet) getIndexed() objectindex.Set { return o.index.NewSet(o.cursor, nil) }

// readAll returns all of the objects.
func (o *ObjectSet) readAll(ctx context.Context) (objectindex.Set, error) {
	entries, err := download.ReadTables(ctx, o.server, o.unindexed)
	return o.index.NewSet(o.cursor, entries), err
}

// readUnindexedDigests returns, in order, a digest of the checksums of each table that the index does not
// cover. A push writes equal tables to both servers, unless one of them is behind.
func (o *ObjectSet) readUnindexedDigests(ctx context.Context) ([]lengthlog.ID, error) {
	digests, ranges := make([]lengthlog.ID, len(o.unindexed)), make([]remote.FileRange, len(o.unindexed))
	for index, slice := range o.unindexed {
		length := pack.GetChecksumsLength(slice.TableLength)
		ranges[index] = remote.FileRange{Path: remote.GetIndexPath(slice.Pack), Offset: slice.GetLengths().Index - length, Length: length, Index: index}
	}
	err := o.server.ReadRanges(ctx, ranges, 0, func(checksums remote.FileRange, data []byte) error {
		digests[checksums.Index] = lengthlog.ComputeDigest(data)
		return nil
	})
	slices.SortFunc(digests, lengthlog.ID.Compare)
	return digests, err
}
