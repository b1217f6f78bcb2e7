package download

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
)

const (
	// A slice of up to smallSliceSize bytes is read whole, although its table is not needed, since that saves a round trip. In a
	// round of more than manySliceCount, so is one of up to mediumSliceSize, since neighbours then share requests.
	smallSliceSize  = 4 << 10
	mediumSliceSize = 256 << 10
	manySliceCount  = 32
	// maxMoveCount bounds the moves that one round of a bulk download reads ahead.
	maxMoveCount = 1 << 16
	// sampleCount is the number of entries of a part's table that decide whether an earlier fetch has stored the part.
	sampleCount    = 4
	tableEntrySize = object.HashSize + pack.RangeSize
)

// sliceFetch is one call of FetchSlices.
type sliceFetch struct {
	*Reader
	store   backend.Store
	flusher *flusher
}

// FetchSlices stores the objects of roots and of the slices that they link to, up to the commits of the clone's graph. It reads no
// table of a large slice, since a record gives its own hash. It skips a slice without an intact copy, so the closure check follows.
//
// It needs no stored progress to resume: the commits of a slice are stored last, and so show that the slice is. Of the parts of
// such a slice, it samples the tables.
func (d *Downloader) FetchSlices(ctx context.Context, roots []Target) error {
	r, _, err := d.start(ctx)
	if err != nil {
		return err
	}
	defer d.reportFindings(ctx, r)
	local := d.session.Config.Local
	f := &sliceFetch{Reader: r, store: local.Store, flusher: newFlusher(local.Store, r.session.Config.Environment.Now)}
	walk := Walk{IsNeeded: func(t Target) bool { return t.IsPart() || !local.Graph.ContainsPrefix(t.Commit[:]) }}
	walk.getKnownSequence = newSequenceFinder(d.session)
	walk.Add(roots...)
	defer walk.dropUnlinkedFindings(r)
	// The records of many slices are read together, beside the headers of the next ones.
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(2)
	var bodies []*Extent
	for err == nil && !walk.IsDone() {
		var round []Target
		if round, err = walk.takeWithEarlierMoves(groupContext, r, maxMoveCount); err == nil {
			bodies, err = f.readRound(groupContext, &walk, round, bodies)
		}
		if err == nil && (walk.IsDone() || len(bodies) >= maxRoundCount || sumExtentLengths(bodies) >= maxRoundSize) {
			full := bodies
			bodies = nil
			group.Go(func() error { return r.Read(groupContext, full) })
		}
	}
	if err = cmp.Or(group.Wait(), err); err != nil {
		_ = local.Store.Flush() // This only saves work for the next fetch.
	}
	return err
}

// readRound stores the small slices of round, adds its links to walk, and appends the extents of the other slices' records to bodies.
func (f *sliceFetch) readRound(ctx context.Context, walk *Walk, round []Target, bodies []*Extent) (_ []*Extent, err error) {
	wholeSize := int64(smallSliceSize)
	if len(round) > manySliceCount {
		wholeSize = mediumSliceSize
	}
	prefixes, extents := make([]*prefix, len(round)), make([]*Extent, len(round))
	for index := range round {
		target := &round[index]
		if !target.Head.IsZero() {
			if target.isResumed, err = f.store.Has(target.Head); err != nil {
				return nil, err
			}
		}
		isWhole := target.Address.Length <= wholeSize && !target.isResumed
		extents[index] = &Extent{Address: target.Address, Length: getPrefixLength(target.Address), Consume: func(data []byte) (err error) {
			next, err := decodePrefix(target.Address, data)
			if next != nil {
				next.commits, prefixes[index] = cloneRecords(next.commits), next
			}
			if err == nil && isWhole {
				return f.storeSlice(next, data[getPrefixLength(target.Address):][:next.NodeLength+next.BlobLength])
			}
			return err
		}}
		if isWhole {
			extents[index].Length = target.Address.Length
		}
	}
	var urgent []*Extent
	if slices.ContainsFunc(round, func(t Target) bool {
		return t.IsPart() && smallSliceSize < t.Address.Length && t.Address.Length <= wholeSize
	}) {
		urgent = slices.DeleteFunc(slices.Clone(bodies), func(e *Extent) bool { return !e.isUrgent })
		bodies = slices.DeleteFunc(bodies, func(e *Extent) bool { return e.isUrgent })
	}
	if err := f.Read(ctx, slices.Concat(urgent, extents)); err != nil {
		return nil, err
	}
	var samples []*Extent
	isStored := make([]bool, len(round))
	for index, target := range round {
		isStored[index] = prefixes[index] == nil || extents[index].Length == target.Address.Length || (target.isResumed && !target.IsPart())
		if !isStored[index] && target.isResumed && prefixes[index].TableLength > tableEntrySize {
			samples = append(samples, f.newSample(target.Address, prefixes[index].Header, &isStored[index]))
		}
	}
	if err := f.Read(ctx, samples); err != nil {
		return nil, err
	}
	for index, target := range round {
		next := prefixes[index]
		if next != nil {
			walk.Add(next.listLinks(target)...)
		}
		if isStored[index] {
			continue
		}
		if length := next.NodeLength + next.BlobLength; length > 0 {
			consume := func(data []byte) error { return f.storeSlice(next, data) }
			// A later fetch looks for stored parts only if it has the head of their upload.
			isUrgent := !target.IsPart() && slices.ContainsFunc(next.Links, slice.Link.IsPart)
			bodies = append(bodies, &Extent{Address: target.Address, Offset: getPrefixLength(target.Address), Length: length, Consume: consume, isUrgent: isUrgent})
		} else if err := f.storeSlice(next, nil); err != nil {
			return nil, err
		}
	}
	return bodies, nil
}

// newSample returns an extent that sets isStored if the store has the first objects of a table. The table is in hash order, so
// those are random ones. A wrong result only makes the closure check download the others.
func (f *sliceFetch) newSample(address slice.Address, header *slice.Header, isStored *bool) *Extent {
	length := min(sampleCount, header.TableLength/tableEntrySize) * tableEntrySize
	return &Extent{Address: address, Offset: address.GetRecordsOffset() + header.GetRecordsLength(), Length: length, Consume: func(data []byte) error {
		*isStored = true
		for entry := range slices.Chunk(data, tableEntrySize) {
			found, _ := f.store.Has(object.Hash(entry))
			_, recordLength := pack.DecodeRange(entry[object.HashSize:])
			*isStored = *isStored && (found || recordLength == 0 || f.store.ReadDelta(object.Hash(entry)) != nil)
		}
		return nil
	}}
}

// storeSlice stores body, the records of nodes and blobs, and then the commits.
func (f *sliceFetch) storeSlice(next *prefix, body []byte) error {
	count := len(next.commits)
	err := visitRecords(body, func(entry pack.Entry, record []byte) error {
		count++
		return f.store.WriteRecord(entry.Hash, record)
	})
	if err == nil {
		err = storeRecords(next.commits, f.store.WriteRecord)
	}
	if err != nil {
		return err
	}
	f.session.RecordReceived(count, next.GetRecordsLength())
	return f.flusher.recordStored(next.GetRecordsLength())
}

// visitRecords visits those records of data that decode, and then returns failure.ErrCorrupt if there are other bytes. Each record is
// identified by the hash of its content, so an altered one that still decodes is an object to which nothing refers.
func visitRecords(data []byte, visit func(entry pack.Entry, record []byte) error) error {
	size := 0
	for entry := range pack.ScanRecords(data) {
		if entry.Hash.IsZero() {
			continue
		} else if err := visit(entry, data[entry.Offset:][:entry.Length]); err != nil {
			return localError{err}
		}
		size += entry.Length
	}
	if size != len(data) {
		return failure.Errorf(failure.ErrCorrupt, "%d bytes of records cannot be decoded", len(data)-size)
	}
	return nil
}

func storeRecords(records []slice.Record, store func(object.Hash, []byte) error) error {
	for _, record := range records {
		if err := store(record.Hash, record.Data); err != nil {
			return localError{err}
		}
	}
	return nil
}
