package download

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

const (
	sliceIndexDirectory = remote.BucketsDirectory + "/slices"
	// storedIntervalCount is the number of checkpoint intervals of the record that are worth a run of the
	// slice index. A client that needs the index reads the rest for itself.
	storedIntervalCount = 12
	// maxUnindexedLength is the length of that rest above which LoadRecent fails.
	maxUnindexedLength = 16 * remote.ReadWindow
)

// SliceIndex finds a server's slices by their content. A slice has one of three kinds of key:
//
//   - The last slice of an upload is the closure slice of that upload's commits, which are in it or in its
//     parts. Its keys are the remote.GetCommitID of each. With its dependencies, it has their closures.
//   - A part has the key that ReadPartKeys returns.
//   - A replacement has the remote.GetSliceID of its original.
//
// It is an objectindex.Index whose locations are entries of the length record. Every result is read from
// such an entry, so a wrong index can only make a slice seem absent (I7).
type SliceIndex struct {
	server *remote.Server
	index  *objectindex.Index
	// recent has the slices that the entries between cursor and end name, oldest first.
	cursor objectindex.Cursor
	end    lengthlog.Position
	recent map[lengthlog.ID][]keyedSlice
}

// keyedSlice is a slice under one of its keys, with the entry that names it.
type keyedSlice struct {
	lengthlog.Slice
	key    lengthlog.ID
	record *lengthlog.Record
}

// encodeSliceLocator returns what a location has in place of a pack ID: the index of the slice in its
// entry, and the start of the entry's nonce.
func encodeSliceLocator(record *lengthlog.Record, sliceIndex int) (locator lengthlog.ID) {
	binary.BigEndian.PutUint32(locator[:], uint32(sliceIndex))
	copy(locator[4:], record.Nonce[:])
	return locator
}

// OpenSliceIndex opens the server's slice index. It needs no Load.
func OpenSliceIndex(ctx context.Context, server *remote.Server) (*SliceIndex, error) {
	index, err := objectindex.Open(ctx, immutableReader{server.Client}, sliceIndexDirectory, newCursorCheck(server))
	if err != nil {
		return nil, err
	}
	x := &SliceIndex{server: server, index: index}
	x.resetRecent()
	return x, nil
}

func (x *SliceIndex) resetRecent() {
	x.cursor = x.index.GetCursor()
	x.end = GetCursorPosition(x.cursor)
	x.recent = map[lengthlog.ID][]keyedSlice{}
}

// Extend stores one more run, and reports whether it has. It stores none if only a short part of the
// durable prefix is not indexed.
func (x *SliceIndex) Extend(ctx context.Context) (hasExtended bool, err error) {
	s := x.server
	gap, hasGap, err := x.index.FindGap(ctx)
	if err != nil {
		return false, err
	}
	from, endOffset := x.index.GetCursor(), s.GetDurableSummary().Position.Offset
	if hasGap && gap.From.Offset < endOffset {
		from, endOffset = gap.From, min(gap.EndOffset, endOffset)
	} else if endOffset-from.Offset < storedIntervalCount*s.GetSizes().CheckpointInterval {
		return false, nil
	}
	keyed, end, err := readKeyedSlices(ctx, s, GetCursorPosition(from), endOffset)
	if err != nil || end.Offset == from.Offset {
		return false, err
	}
	entries := make([]objectindex.Entry, len(keyed))
	for index, next := range keyed {
		length := min(next.record.After.Position.Offset-next.record.Start, pack.MaxRecordSize)
		locator := encodeSliceLocator(next.record, slices.Index(next.record.Slices, next.Slice))
		entries[index].Location = objectindex.Location{Pack: locator, Offset: next.record.Start, Length: int(length)}
		copy(entries[index].Hash[:], next.key[:])
	}
	if err := x.index.Add(ctx, from, newCursor(end), entries); err != nil {
		return false, err
	}
	if x.index.IsMergeDue() {
		err = x.index.MergeStep(ctx)
	}
	x.resetRecent()
	return true, err
}

// LoadRecent reads the slices between the index and endOffset into memory, for Find. It returns
// ErrIndexBehind if they are too many.
func (x *SliceIndex) LoadRecent(ctx context.Context, endOffset int64) (err error) {
	if endOffset-x.end.Offset > maxUnindexedLength {
		return ErrIndexBehind
	}
	x.end, err = scanKeyedSlices(ctx, x.server, x.end, endOffset, func(next keyedSlice) {
		x.recent[next.key] = append(x.recent[next.key], next)
	})
	return err
}

// Find returns the slices with each of keys, newest first, as far as LoadRecent has read. It leaves out
// those whose entries had no effect because of a seal in tables.
func (x *SliceIndex) Find(ctx context.Context, keys []lengthlog.ID, tables lengthlog.Tables,
) (map[lengthlog.ID][]lengthlog.Slice, error) {
	isSelected := make(map[lengthlog.ID]bool, len(keys))
	keys = slices.DeleteFunc(slices.Clone(keys), func(key lengthlog.ID) (isRepeated bool) {
		isRepeated, isSelected[key] = isSelected[key], true
		return isRepeated
	})
	keyed, gap, err := x.lookUpStored(ctx, keys)
	if err == nil && gap != nil {
		_, err = scanKeyedSlices(ctx, x.server, GetCursorPosition(gap.From), gap.EndOffset, func(next keyedSlice) {
			if isSelected[next.key] {
				keyed = append(keyed, next)
			}
		})
	}
	for _, key := range keys {
		keyed = append(keyed, x.recent[key]...)
	}
	slices.SortStableFunc(keyed, func(a, b keyedSlice) int { return cmp.Compare(b.record.End, a.record.End) })
	found := map[lengthlog.ID][]lengthlog.Slice{}
	for _, next := range keyed {
		if tables.HasCommitted(next.record) && !slices.Contains(found[next.key], next.Slice) {
			found[next.key] = append(found[next.key], next.Slice)
		}
	}
	return found, err
}

// lookUpStored returns the slices that the stored runs have for keys, and any interval that they lack.
func (x *SliceIndex) lookUpStored(ctx context.Context, keys []lengthlog.ID,
) (keyed []keyedSlice, gap *objectindex.IncompleteError, err error) {
	hashes := make([]object.Hash, len(keys))
	for index, key := range keys {
		copy(hashes[index][:], key[:])
	}
	locations, err := x.index.Lookup(ctx, x.cursor, hashes)
	if err != nil && !errors.As(err, &gap) {
		return nil, nil, err
	}
	records, err := readEntries(ctx, x.server, slices.Concat(locations...))
	for index, key := range keys {
		for _, location := range locations[index] {
			record := records[location.Offset]
			if record == nil {
				continue
			}
			if sliceIndex := binary.BigEndian.Uint32(location.Pack[:]); sliceIndex < uint32(len(record.Slices)) &&
				encodeSliceLocator(record, int(sliceIndex)) == location.Pack {
				keyed = append(keyed, keyedSlice{record.Slices[sliceIndex], key, record})
			}
		}
	}
	return keyed, gap, err
}

// readEntries returns, by offset, the entries at locations that are still intact.
func readEntries(ctx context.Context, server *remote.Server, locations []objectindex.Location,
) (map[int64]*lengthlog.Record, error) {
	ranges := map[remote.FileRange]bool{}
	for _, location := range locations {
		ranges[remote.FileRange{Path: remote.LengthsPath, Offset: location.Offset, Length: int64(location.Length)}] = true
	}
	records := map[int64]*lengthlog.Record{}
	var mutex sync.Mutex
	decode := func(frames remote.FileRange, data []byte) (err error) {
		if bytes.IndexByte(data, 0) >= 0 { // only the reply may be corrupt
			data, err = server.ReadLengths(ctx, frames.Offset, frames.Length)
		}
		replay := lengthlog.Replay{Base: lengthlog.Summary{Position: lengthlog.Position{Offset: frames.Offset}}}
		replay.Feed(data)
		if len(replay.Records) > 0 {
			// Only an entry of the then current epoch is indexed, which this replay cannot know.
			record := &replay.Records[0]
			record.Void, record.After.Position.Epoch = false, record.Epoch
			mutex.Lock()
			defer mutex.Unlock()
			records[frames.Offset] = record
		}
		return err
	}
	return records, server.ReadRanges(ctx, slices.Collect(maps.Keys(ranges)), maxHeaderGap, decode)
}

// scanKeyedSlices visits the slices that the entries between from and endOffset name, and returns the
// position after those entries.
func scanKeyedSlices(
	ctx context.Context, server *remote.Server, from lengthlog.Position, endOffset int64, visit func(keyedSlice),
) (lengthlog.Position, error) {
	for {
		keyed, end, err := readKeyedSlices(ctx, server, from, endOffset)
		if err != nil || end == from {
			return from, err
		}
		for _, next := range keyed {
			visit(next)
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
	var named []lengthlog.Slice
	var namingRecords []*lengthlog.Record
	for index := range records {
		if record := &records[index]; !record.Void {
			named = append(named, record.Slices...)
			namingRecords = append(namingRecords, slices.Repeat([]*lengthlog.Record{record}, len(record.Slices))...)
		}
	}
	infos, err := ReadSliceInfos(ctx, server, named)
	if err != nil {
		return nil, from, err
	}
	var parts []lengthlog.Slice
	var partRecords []*lengthlog.Record
	for index, info := range infos {
		record := namingRecords[index]
		switch {
		case info.Header == nil:
		case info.Header.IsReplacement():
			keyed = append(keyed, keyedSlice{info.Slice, remote.GetSliceID(info.Header.Skips[0].Slice), record})
		case info.isClosureSlice(record.Updates):
			for _, commit := range info.ListHeldCommits(record.Updates) {
				keyed = append(keyed, keyedSlice{info.Slice, remote.GetCommitID(commit), record})
			}
		case len(info.Header.Dependencies) == 0:
			parts = append(parts, info.Slice)
			partRecords = append(partRecords, record)
		}
	}
	partKeys, err := ReadPartKeys(ctx, server, parts)
	for index, key := range partKeys {
		if !key.IsZero() {
			keyed = append(keyed, keyedSlice{parts[index], key, partRecords[index]})
		}
	}
	return keyed, records[len(records)-1].After.Position, err
}
