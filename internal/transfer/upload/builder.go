package upload

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// windowPartCount parts are in flight at once, so that the link does not idle while one is synced.
	windowPartCount = 6
	// linkSize is about the length of a part's link in a header, and entrySize that of an object in a table.
	linkSize, entrySize = 48, 48
)

// content is what one slice holds.
type content struct {
	records []slice.Record
	parts   []slice.Address
	size    int
}

// sliceBuilder turns a stream of records into an upload: parts, of which several are in flight, and then the last slice.
type sliceBuilder struct {
	*Uploader
	upload *Upload
	// current has the records that are in no slice yet, and the parts that no slice links to yet.
	current  content
	inFlight []*write
	resumed  resumedParts
	// isSplit is set once the upload is known to need parts.
	isSplit bool
	// counter, if not nil, receives the size of each record, and no slice is written.
	counter *byteCounter
}

func (b *sliceBuilder) addRecord(ctx context.Context, record slice.Record) error {
	if b.counter != nil {
		return cmp.Or(b.counter.addBytes(int64(len(record.Data))), context.Cause(ctx))
	}
	sizeLimit := b.sizer.getPartSize(record.Kind == object.KindCommit)
	if !b.isSplit {
		sizeLimit = b.sizer.singleSize
	}
	if len(b.current.records) > 0 && b.current.size+len(record.Data) > sizeLimit {
		full := content{records: b.current.records, size: b.current.size}
		b.current.records, b.current.size = nil, 0
		if !b.isSplit {
			b.isSplit = true
			for _, earlier := range full.records {
				if err := b.addRecord(ctx, earlier); err != nil {
					return err
				}
			}
			return b.addRecord(ctx, record)
		} else if err := b.startPart(ctx, full); err != nil {
			return err
		}
	}
	b.current.records, b.current.size = append(b.current.records, record), b.current.size+len(record.Data)+entrySize
	return context.Cause(ctx)
}

// startPart starts the write of a part, once the queue has room for it.
func (b *sliceBuilder) startPart(ctx context.Context, part content) error {
	for len(b.inFlight) > 0 && countBytes(b.inFlight)+part.size > b.sizer.getQueueSize() {
		if err := b.finishOldestPart(ctx); err != nil {
			return err
		}
	}
	// Parts that start together also wait for their replies together, and the link then idles.
	if count := len(b.inFlight); count > 0 {
		if err := reliable.Sleep(ctx, time.Until(b.inFlight[count-1].startTime.Add(b.sizer.getInterval()))); err != nil {
			return err
		}
	}
	next, err := b.startWrite(slice.Header{}, part, true)
	if err == nil {
		b.inFlight, b.current.parts = append(b.inFlight, next), append(b.current.parts, next.written.Address)
	}
	return err
}

func countBytes(writes []*write) (byteCount int) {
	for _, next := range writes {
		byteCount += len(next.slice.Data)
	}
	return byteCount
}

func (b *sliceBuilder) finishOldestPart(ctx context.Context) error {
	oldest := b.inFlight[0]
	b.inFlight = slices.Delete(b.inFlight, 0, 1)
	err := b.waitForWrite(ctx, oldest)
	if err == nil {
		b.addPart(b.upload, oldest.written)
	}
	return err
}

// finish writes the last slice with the links and reuse paths of header, and returns it once all parts are written too.
func (b *sliceBuilder) finish(ctx context.Context, header slice.Header) (*WrittenSlice, error) {
	for {
		// Parts without records take over the links that would make the header too long. A lazy reader skips the parts without
		// commits, so only those may be reachable through another part.
		groupSize := max(b.Sizes.Part/linkSize, 2)
		groupable := slices.DeleteFunc(slices.Clone(b.current.parts), func(part slice.Address) bool { return part.CommitLength > 0 })
		if len(groupable) <= groupSize {
			break
		}
		b.current.parts = slices.DeleteFunc(b.current.parts, func(part slice.Address) bool { return part.CommitLength == 0 })
		for group := range slices.Chunk(groupable, groupSize) {
			if err := b.startPart(ctx, content{parts: group, size: len(group) * linkSize}); err != nil {
				return nil, err
			}
		}
	}
	last, err := b.startWrite(header, b.current, false)
	for err == nil && len(b.inFlight) > 0 {
		err = b.finishOldestPart(ctx)
	}
	if err != nil {
		return nil, err
	}
	return last.written, b.waitForWrite(ctx, last)
}

// resumedParts are the parts of interrupted uploads that a new one may use.
type resumedParts struct {
	parts []*WrittenSlice
	// indexes has the index in parts of each object, and bases the base of each that is a delta.
	indexes map[shortHash]int32
	bases   map[shortHash]object.Hash
	isUsed  []bool
}

// maxResumedCount bounds resumedParts.indexes. Further objects are sent again.
const maxResumedCount = 2 << 20

// addPart adds a part with the objects of entries.
func (r *resumedParts) addPart(part *WrittenSlice, entries []pack.Entry) {
	if r.indexes == nil {
		r.indexes, r.bases = map[shortHash]int32{}, map[shortHash]object.Hash{}
	}
	for _, entry := range entries {
		key := shortHash(entry.Hash[:])
		if _, found := r.indexes[key]; !found && len(r.indexes) < maxResumedCount {
			if r.indexes[key] = int32(len(r.parts)); !entry.Base.IsZero() {
				r.bases[key] = entry.Base
			}
		}
	}
	r.parts, r.isUsed = append(r.parts, part), append(r.isUsed, false)
}

// useResumed reports whether a resumed part has hash, standalone or as a delta of base. It then links to that part.
func (b *sliceBuilder) useResumed(hash, base object.Hash) bool {
	index, found := b.resumed.indexes[shortHash(hash[:])]
	if storedBase := b.resumed.bases[shortHash(hash[:])]; !found || !storedBase.IsZero() && storedBase != base {
		return false
	}
	if !b.resumed.isUsed[index] {
		b.resumed.isUsed[index], b.current.parts = true, append(b.current.parts, b.resumed.parts[index].Address)
		b.addPart(b.upload, b.resumed.parts[index])
	}
	return true
}
