package remote

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
)

// maxUnindexedTableBytes bounds the object tables that an ObjectSet holds in memory: about 3 million entries.
const maxUnindexedTableBytes = 128 << 20

// ErrIndexBehind means that too many objects are missing from the object index to compare digests.
var ErrIndexBehind = errors.New("the object index is far behind the length record")

// ObjectSet is the set of a server's committed objects: its index, and the slices after the index's cursor.
type ObjectSet struct {
	server    *Server
	index     *objectindex.Index
	cursor    objectindex.Cursor
	unindexed []lengthlog.Slice
}

// OpenObjectSet reads no object table. The state must have been loaded.
func (s *Server) OpenObjectSet(ctx context.Context) (*ObjectSet, error) {
	index, err := s.OpenIndex(ctx)
	if err != nil {
		return nil, err
	}
	var (
		set        = &ObjectSet{server: s, index: index, cursor: index.GetCursor()}
		records    []lengthlog.Record
		selection  lengthlog.Selection
		tableBytes int64
	)
	err = s.ScanRecords(ctx, getPosition(set.cursor), -1, func(record *lengthlog.Record) error {
		records = append(records, *record)
		for _, slice := range record.Slices {
			selection.Packs, tableBytes = append(selection.Packs, slice.Pack), tableBytes+slice.TableLength
		}
		if tableBytes > maxUnindexedTableBytes {
			return ErrIndexBehind
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	state, err := s.Resolve(ctx, selection)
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

// GetIndexed returns the objects that the index covers.
func (o *ObjectSet) GetIndexed() objectindex.Set { return o.index.NewSet(o.cursor, nil) }

// ReadAll returns all of the objects.
func (o *ObjectSet) ReadAll(ctx context.Context) (objectindex.Set, error) {
	entries, err := o.server.ReadTables(ctx, o.unindexed)
	return o.index.NewSet(o.cursor, entries), err
}

// ReadUnindexedDigests returns, in order, a digest of the checksums of each table that the index does not
// cover. A push writes equal tables to both servers, unless one of them is behind.
func (o *ObjectSet) ReadUnindexedDigests(ctx context.Context) ([]lengthlog.ID, error) {
	digests, ranges := make([]lengthlog.ID, len(o.unindexed)), make([]fileRange, len(o.unindexed))
	for index, slice := range o.unindexed {
		length := pack.GetChecksumsLength(slice.TableLength)
		ranges[index] = fileRange{path: getIndexPath(slice.Pack), offset: slice.GetLengths().Index - length, length: length, index: index}
	}
	err := o.server.readRanges(ctx, ranges, 0, func(checksums fileRange, data []byte) error {
		digests[checksums.index] = lengthlog.ComputeDigest(data)
		return nil
	})
	slices.SortFunc(digests, lengthlog.ID.Compare)
	return digests, err
}
