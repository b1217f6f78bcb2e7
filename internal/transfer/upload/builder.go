package upload

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
)

const (
	// windowPartCount parts are in flight at once, so that the link does not idle while one is synced.
	windowPartCount = 4
	// linkSize is about the length of a part's link in a header, and entrySize that of an object in a table.
	linkSize, entrySize = 48, 48
)

// content is what one slice holds.
type content struct {
	records []slice.Record
	parts   []slice.Address
	size    int
}

func (c *content) addRecord(record slice.Record) {
	c.records, c.size = append(c.records, record), c.size+len(record.Data)+entrySize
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
}

// getSizeLimit returns the size of records that one slice should not exceed.
func (b *sliceBuilder) getSizeLimit() int {
	if b.isSplit {
		return b.sizer.getPartSize()
	}
	return b.sizer.getSingleSize()
}

func (b *sliceBuilder) addRecord(ctx context.Context, record slice.Record) error {
	if len(b.current.records) > 0 && b.current.size+len(record.Data) > b.getSizeLimit() {
		records := b.current.records
		b.current.records, b.current.size = nil, 0
		if !b.isSplit {
			b.isSplit = true
			return b.addRecords(ctx, append(records, record))
		}
		if err := b.startPart(ctx, newContent(records)); err != nil {
			return err
		}
	}
	b.current.addRecord(record)
	return context.Cause(ctx)
}

func newContent(records []slice.Record) (c content) {
	for _, record := range records {
		c.addRecord(record)
	}
	return c
}

func (b *sliceBuilder) addRecords(ctx context.Context, records []slice.Record) error {
	for _, record := range records {
		if err := b.addRecord(ctx, record); err != nil {
			return err
		}
	}
	return nil
}

// startPart starts the write of a part, once the window has room for it.
func (b *sliceBuilder) startPart(ctx context.Context, part content) error {
	for len(b.inFlight) > 0 && b.countBytesInFlight()+part.size > windowPartCount*b.sizer.getPartSize() {
		if err := b.finishOldestPart(ctx); err != nil {
			return err
		}
	}
	next, err := b.startWrite(slice.Header{}, part, true)
	if err == nil {
		b.inFlight = append(b.inFlight, next)
	}
	return err
}

func (b *sliceBuilder) countBytesInFlight() (byteCount int) {
	for _, next := range b.inFlight {
		byteCount += next.size
	}
	return byteCount
}

// finishOldestPart waits for a part. If that is too large for the link, its content is added again.
func (b *sliceBuilder) finishOldestPart(ctx context.Context) error {
	oldest := b.inFlight[0]
	b.inFlight = slices.Delete(b.inFlight, 0, 1)
	switch err := b.waitForWrite(ctx, oldest); {
	case errors.Is(err, errTooLarge):
		b.current.parts = append(b.current.parts, oldest.parts...)
		return b.addRecords(ctx, oldest.records)
	case err != nil:
		return err
	}
	b.current.parts = append(b.current.parts, oldest.written.Address)
	b.addSlice(b.upload, oldest.written)
	return nil
}

// finish writes the last slice with the links and reuse paths of header.
func (b *sliceBuilder) finish(ctx context.Context, header slice.Header) error {
	for {
		// A lazy reader skips the parts without commits, so only those may be reachable through another part.
		hasCommits := func(part slice.Address) bool { return part.CommitLength > 0 }
		groupable := slices.DeleteFunc(slices.Clone(b.current.parts), hasCommits)
		groupSize := max(b.getSizeLimit()/linkSize, 2)
		var err error
		switch {
		case len(b.inFlight) > 0:
			err = b.finishOldestPart(ctx)
		case len(groupable) > groupSize:
			b.current.parts = slices.DeleteFunc(b.current.parts, func(part slice.Address) bool { return !hasCommits(part) })
			for group := range slices.Chunk(groupable, groupSize) {
				if err == nil {
					err = b.startPart(ctx, content{parts: group, size: len(group) * linkSize})
				}
			}
		default:
			if err = b.writeLastSlice(ctx, header); !errors.Is(err, errTooLarge) {
				return err
			}
			records := b.current.records
			b.current.records, b.current.size, b.isSplit = nil, 0, true
			err = b.addRecords(ctx, records)
		}
		if err != nil {
			return err
		}
	}
}

func (b *sliceBuilder) writeLastSlice(ctx context.Context, header slice.Header) error {
	last, err := b.startWrite(header, b.current, false)
	if err == nil {
		err = b.waitForWrite(ctx, last)
	}
	if err == nil {
		b.addSlice(b.upload, last.written)
	}
	return err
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
		b.addSlice(b.upload, b.resumed.parts[index])
	}
	return true
}
