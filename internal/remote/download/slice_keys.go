package download

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

var (
	// unreadableKey is the key of a slice whose real keys are unknown because of a read error. Find reads it again.
	unreadableKey = lengthlog.ComputeDigest([]byte("unreadable"))
	// pendingPartKey is the key of a part until its table is read. It is never stored.
	pendingPartKey = lengthlog.ComputeDigest([]byte("pending part"))
)

// keyedSlice is a slice under one of its keys, with the entry that names it.
type keyedSlice struct {
	lengthlog.Slice
	key    lengthlog.ID
	record *lengthlog.Record
}

// scanKeyedSlices visits the slices that the entries between from and endOffset name, and returns the
// position after those entries.
func scanKeyedSlices(
	ctx context.Context, server *remote.Server, from lengthlog.Position, endOffset int64, visit func([]keyedSlice) error,
) (lengthlog.Position, error) {
	for {
		keyed, end, err := readKeyedSlices(ctx, server, from, endOffset)
		if err != nil || end == from {
			return from, err
		}
		if err := visit(keyed); err != nil {
			return from, err
		}
		from = end
	}
}

// readKeyedSlices returns the slices that one window of entries names, and the position after the window.
func readKeyedSlices(ctx context.Context, server *remote.Server, from lengthlog.Position, endOffset int64,
) (keyed []keyedSlice, end lengthlog.Position, err error) {
	records, err := server.ReadRecordWindow(ctx, lengthlog.Summary{Position: from}, endOffset, remote.ReadWindow)
	if err != nil || len(records) == 0 {
		return nil, from, err
	}
	var named []keyedSlice
	for index := range records {
		if record := &records[index]; !record.Void {
			for _, slice := range record.Slices {
				named = append(named, keyedSlice{Slice: slice, record: record})
			}
		}
	}
	keyed, err = readKeys(ctx, server, named)
	return keyed, records[len(records)-1].After.Position, err
}

// readKeys returns one keyedSlice for each key of each of named. A part gets pendingPartKey.
func readKeys(ctx context.Context, server *remote.Server, named []keyedSlice) (keyed []keyedSlice, err error) {
	selected := make([]lengthlog.Slice, len(named))
	for index, next := range named {
		selected[index] = next.Slice
	}
	infos, err := ReadSliceInfos(ctx, server, selected)
	if err != nil {
		return nil, err
	}
	for index, info := range infos {
		record := named[index].record
		if info.hadReadError {
			keyed = append(keyed, keyedSlice{info.Slice, unreadableKey, record})
		}
		switch {
		case info.Header == nil:
		case info.Header.IsReplacement():
			keyed = append(keyed, keyedSlice{info.Slice, remote.GetSliceID(info.Header.Skips[0].Slice), record})
		case info.isClosureSlice(record.Updates):
			for _, commit := range info.ListHeldCommits(record.Updates) {
				keyed = append(keyed, keyedSlice{info.Slice, remote.GetCommitID(commit), record})
			}
		case len(info.Header.Dependencies) == 0:
			keyed = append(keyed, keyedSlice{info.Slice, pendingPartKey, record})
		}
	}
	return keyed, nil
}

// resolvePartKeys returns a copy of keyed in which each pendingPartKey is replaced by the digest of the part's table,
// or by unreadableKey. It omits a part whose table is corrupt.
func resolvePartKeys(ctx context.Context, server *remote.Server, keyed []keyedSlice) ([]keyedSlice, error) {
	resolved := slices.Clone(keyed)
	var parts []lengthlog.Slice
	var keys []*lengthlog.ID
	for index, next := range resolved {
		if next.key == pendingPartKey {
			parts = append(parts, next.Slice)
			keys = append(keys, &resolved[index].key)
		}
	}
	err := server.VisitTables(ctx, parts, remote.MaxRangeGap, func(index int, table remote.Table, integrity remote.Integrity) error {
		switch integrity {
		case remote.Intact:
			*keys[index] = lengthlog.ComputeDigest(pack.EncodeTable(table.Entries))
		case remote.Unreadable:
			*keys[index] = unreadableKey
		case remote.Corrupt:
		}
		return nil
	})
	return slices.DeleteFunc(resolved, func(next keyedSlice) bool { return next.key == pendingPartKey }), err
}
