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
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	sliceIndexDirectory = remote.BucketsDirectory + "/slices"
	// storedIntervalCount is the length of the unindexed end of the record, in checkpoint intervals, from which Extend
	// stores a run. LoadRecent reads a shorter end into memory.
	storedIntervalCount = 12
	// maxUnindexedLength is the length in bytes of the unindexed end above which LoadRecent fails.
	maxUnindexedLength = 16 * remote.ReadWindow
)

// SliceIndex finds a server's slices by their content. A slice has one of three kinds of key:
//
//   - The last slice of an upload is the closure slice of the upload's commits: with its dependencies, it has their
//     closures. Its keys are the remote.GetCommitID of each of those commits.
//   - A part has the key that ReadPartKeys returns.
//   - A replacement has the remote.GetSliceID of its original.
//
// It is an objectindex.Index whose locations are entries of the length record. Every result is read from
// such an entry, so a wrong index can only make a slice seem absent (I7b).
type SliceIndex struct {
	server *remote.Server
	index  *objectindex.Index
	// cursor is the end of the stored runs. recent has, by key, the slices of the entries between cursor and end.
	cursor objectindex.Cursor
	end    lengthlog.Position
	recent map[lengthlog.ID][]keyedSlice
	// hasRetriedUnreadable is set if recent also has the keys of the slices with unreadableKey.
	hasRetriedUnreadable bool
	// partKeys caches the results of ReadPartKeys for the parts in recent.
	partKeys map[lengthlog.Slice]lengthlog.ID
}

// encodeSliceLocator returns the value that this index stores in Location.Pack: the index of the slice in its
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
	x.recent, x.partKeys = map[lengthlog.ID][]keyedSlice{}, map[lengthlog.Slice]lengthlog.ID{}
	x.hasRetriedUnreadable = false
}

func (x *SliceIndex) addRecent(keyed []keyedSlice) {
	for _, next := range keyed {
		x.recent[next.key] = append(x.recent[next.key], next)
		x.hasRetriedUnreadable = x.hasRetriedUnreadable && next.key != unreadableKey
	}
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
	if keyed, err = resolvePartKeys(ctx, s, keyed); err != nil {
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
// ErrIndexBehind if they are too many. Find returns the parts among them only after LoadRecentParts.
func (x *SliceIndex) LoadRecent(ctx context.Context, endOffset int64) error {
	if endOffset-x.end.Offset > maxUnindexedLength {
		return ErrIndexBehind
	}
	return x.loadUnindexed(ctx, endOffset)
}

// loadUnindexed is LoadRecent without its limit.
func (x *SliceIndex) loadUnindexed(ctx context.Context, endOffset int64) (err error) {
	x.end, err = scanKeyedSlices(ctx, x.server, x.end, endOffset, func(keyed []keyedSlice) error {
		x.addRecent(keyed)
		return nil
	})
	return err
}

// LoadRecentParts is LoadRecent, and also reads the object table of each part among those slices.
func (x *SliceIndex) LoadRecentParts(ctx context.Context, endOffset int64) error {
	if err := x.LoadRecent(ctx, endOffset); err != nil {
		return err
	}
	parts, err := resolvePartKeys(ctx, x.server, x.recent[pendingPartKey])
	if err != nil {
		return err
	}
	delete(x.recent, pendingPartKey)
	x.addRecent(parts)
	maps.Copy(x.partKeys, getKeysByPart(parts))
	return nil
}

// ReadPartKeys returns the key of each of parts, which is the digest of its object table. Parts with equal keys list
// the same objects, also on different servers. The key of a corrupt table is zero.
func (x *SliceIndex) ReadPartKeys(ctx context.Context, parts []lengthlog.Slice) ([]lengthlog.ID, error) {
	var uncached []keyedSlice
	for _, part := range parts {
		if x.partKeys[part].IsZero() {
			uncached = append(uncached, keyedSlice{Slice: part, key: pendingPartKey})
		}
	}
	resolved, err := resolvePartKeys(ctx, x.server, uncached)
	newKeys := getKeysByPart(resolved)
	keys := make([]lengthlog.ID, len(parts))
	for index, part := range parts {
		keys[index] = cmp.Or(x.partKeys[part], newKeys[part])
	}
	return keys, err
}

// getKeysByPart returns the key of each of parts whose table was readable.
func getKeysByPart(parts []keyedSlice) map[lengthlog.Slice]lengthlog.ID {
	keys := map[lengthlog.Slice]lengthlog.ID{}
	for _, part := range parts {
		if part.key != unreadableKey {
			keys[part.Slice] = part.key
		}
	}
	return keys
}

// Find returns the slices with each of keys, newest first, among the entries that are indexed or that LoadRecent has
// read. It omits the slices of entries that a seal in tables has voided.
func (x *SliceIndex) Find(ctx context.Context, keys []lengthlog.ID, tables lengthlog.Tables,
) (map[lengthlog.ID][]lengthlog.Slice, error) {
	if !x.hasRetriedUnreadable {
		keys = append(slices.Clone(keys), unreadableKey)
	}
	keys = sliceutil.RemoveDuplicates(slices.Clone(keys))
	keyed, err := x.findIndexed(ctx, keys)
	if err == nil && !x.hasRetriedUnreadable {
		err = x.retryUnreadable(ctx, keyed)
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
	delete(found, unreadableKey)
	return found, err
}

// retryUnreadable reads the slices with unreadableKey in indexed and in recent again, and adds their keys to recent.
func (x *SliceIndex) retryUnreadable(ctx context.Context, indexed []keyedSlice) error {
	isReadable := func(next keyedSlice) bool { return next.key != unreadableKey }
	keyed, err := readKeys(ctx, x.server, slices.DeleteFunc(slices.Concat(indexed, x.recent[unreadableKey]), isReadable))
	if err == nil {
		keyed, err = resolvePartKeys(ctx, x.server, keyed)
	}
	if err != nil {
		return err
	}
	x.addRecent(slices.DeleteFunc(keyed, func(next keyedSlice) bool { return !isReadable(next) }))
	x.hasRetriedUnreadable = true
	return nil
}

// findIndexed returns the slices with keys that the entries before the cursor name.
func (x *SliceIndex) findIndexed(ctx context.Context, keys []lengthlog.ID) ([]keyedSlice, error) {
	keyed, gap, err := x.lookUpStored(ctx, keys)
	if err != nil || gap == nil {
		return keyed, err
	}
	isSelected := make(map[lengthlog.ID]bool, len(keys))
	for _, key := range keys {
		isSelected[key] = true
	}
	_, err = scanKeyedSlices(ctx, x.server, GetCursorPosition(gap.From), gap.EndOffset, func(scanned []keyedSlice) error {
		scanned, err := resolvePartKeys(ctx, x.server, scanned)
		keyed = append(keyed, slices.DeleteFunc(scanned, func(next keyedSlice) bool { return !isSelected[next.key] })...)
		return err
	})
	return keyed, err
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
	return records, server.ReadRanges(ctx, slices.Collect(maps.Keys(ranges)), remote.MaxIndexGap, decode)
}
