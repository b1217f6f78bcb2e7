package upload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// copyBatch writes the slices of one call of WriteCopies. A header holds the offsets of the slices that
// it links to, so all data extents are appended first, and then all headers at predicted offsets.
type copyBatch struct {
	upload  *upload
	copies  []SliceCopy
	written []lengthlog.Slice
	// commitLengths and tables belong to the elements of written.
	commitLengths []int64
	tables        [][]byte
}

// convertRecords replaces the columnar records of the copies, unless the upload is in format 2.
func (b *copyBatch) convertRecords() (err error) {
	if b.upload.isFormat2 {
		return nil
	}
	for copyIndex := range b.copies {
		records := slices.Clone(b.copies[copyIndex].Records)
		dataLength := 0
		for index, original := range records {
			records[index].Base = object.Hash{}
			if records[index].Record, err = pack.ConvertToPlain(original.Record); err != nil {
				return err
			}
			dataLength += len(records[index].Record)
			if dataLength > lengthlog.MaxDataLength {
				return failure.Errorf(failure.ErrInvalid,
					"a slice would exceed the limit of %d bytes in format 1; run `bkv remote upgrade`", lengthlog.MaxDataLength)
			}
		}
		b.copies[copyIndex].Records = records
	}
	return nil
}

// writeData appends the data extents. It regroups, and splits, those that are too large for the link.
func (b *copyBatch) writeData(ctx context.Context) error {
	b.commitLengths = make([]int64, len(b.copies))
	b.tables = make([][]byte, len(b.copies))
	for {
		var unsent []int
		for index := range b.copies {
			if !b.written[index].Pack.IsZero() {
				continue
			}
			unsent = append(unsent, index)
			if err := b.splitIfTooLarge(ctx, &b.copies[index]); err != nil {
				return err
			}
		}
		if err := b.sendCopies(ctx, unsent); !errors.Is(err, errTooLarge) {
			return err
		}
	}
}

// getSplittableSize returns the size of the records that splitIfTooLarge can move to parts.
func (c *SliceCopy) getSplittableSize() (size int) {
	if c.OnSplit == nil {
		return 0
	}
	lastSize := 0
	for _, next := range c.Records {
		if !isCommitRecord(next) {
			size += lastSize
			lastSize = len(next.Record)
		}
	}
	return size
}

func isCommitRecord(record download.ObjectRecord) bool {
	return pack.GetRecordKind(record.Record) == object.KindCommit
}

// splitIfTooLarge writes the first records of a slice that is too large as parts. Its commits stay in it.
func (b *copyBatch) splitIfTooLarge(ctx context.Context, slice *SliceCopy) error {
	if !b.upload.sizer.isTooLarge(slice.getSplittableSize()) {
		return nil
	}
	var commits, others []download.ObjectRecord
	for _, next := range slice.Records {
		if isCommitRecord(next) {
			commits = append(commits, next)
		} else {
			others = append(others, next)
		}
	}
	chain := &chainWriter{upload: b.upload, isSplit: true}
	parts, err := chain.writeParts(ctx, func(context.Context, *chainWriter) error {
		for _, next := range others {
			if err := addFunc(chain.add).addRecord(next.Hash, next.Record); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	slice.Records = append(others[len(others)-len(chain.content.entries):], commits...)
	slice.OnSplit(parts)
	return nil
}

// sendCopies appends the extents of the copies at indexes, several in each append of about the size of a part.
func (b *copyBatch) sendCopies(ctx context.Context, indexes []int) error {
	group, groupContext := errgroup.WithContext(ctx)
	for len(indexes) > 0 {
		slot, err := b.upload.acquireSlot(groupContext)
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		var data []byte
		count := 0
		for ; count < len(indexes) && len(data) < b.upload.sizer.getInterruptionLimit(); count++ {
			data = b.appendExtent(data, indexes[count])
		}
		members := indexes[:count]
		indexes = indexes[count:]
		group.Go(func() error {
			defer b.upload.releaseSlot(slot)
			return b.sendExtents(groupContext, b.upload.getWriter(slot, false), data, members)
		})
	}
	return group.Wait()
}

// appendExtent appends room for a marker, and the extent of the slice at index, to data.
func (b *copyBatch) appendExtent(data []byte, index int) []byte {
	data = append(data, make([]byte, remote.MarkerSize)...)
	start := len(data)
	var entries []pack.Entry
	appendRecords := func(isCommit bool) {
		for _, next := range b.copies[index].Records {
			if isCommitRecord(next) == isCommit {
				entries = append(entries, pack.Entry{Hash: next.Hash, Base: next.Base, Offset: int64(len(data) - start), Length: len(next.Record)})
				data = append(data, next.Record...)
			}
		}
	}
	appendRecords(false)
	commitStart := len(data)
	appendRecords(true)
	b.commitLengths[index] = int64(len(data) - commitStart)
	b.tables[index] = pack.EncodeTable(entries)
	b.written[index] = lengthlog.Slice{DataOffset: int64(start), DataLength: int64(len(data) - start)}
	return data
}

// sendExtents appends data, which holds the copies at indexes, and makes their offsets absolute.
func (b *copyBatch) sendExtents(ctx context.Context, writer *packWriter, data []byte, indexes []int) error {
	s := b.upload.server
	writer.hasUnverified = true
	last := indexes[len(indexes)-1]
	isTooLarge := func(int) bool {
		sizer := &b.upload.sizer
		earlierSize := int(b.written[last].DataOffset) - remote.MarkerSize
		return sizer.isTooLarge(earlierSize) || sizer.isTooLarge(b.copies[last].getSplittableSize())
	}
	result, err := writer.appendData(ctx, data, appendPolicy{isTooLarge: isTooLarge})
	if err != nil {
		return err
	}
	start := result.offset - remote.MarkerSize
	writer.verified.Data = start + int64(len(data))
	for _, index := range indexes {
		slice := &b.written[index]
		slice.Pack = writer.id
		slice.DataOffset += start
		s.RecordSent(len(b.copies[index].Records), slice.DataLength)
		s.ReportProgress(slice.DataLength, slice.DataLength)
	}
	return nil
}

// writeIndexes appends the headers and tables of all slices. If an append lands at another offset than
// predicted, the links to its slices are wrong, so all are appended again.
func (b *copyBatch) writeIndexes(ctx context.Context) error {
	s := b.upload.server
	var wasContinued atomic.Bool
	for backoff := s.Client.StartBackoff(); ; {
		buffers := b.encodeIndexes()
		policy := appendPolicy{continuesAtOnce: wasContinued.Load()}
		var isDisplaced atomic.Bool
		err := remote.ForEach(ctx, b.upload.writers, func(ctx context.Context, writer *packWriter) error {
			buffer := buffers[writer.id]
			result, err := writer.appendIndex(ctx, buffer, policy)
			if err != nil {
				return err
			}
			start := result.offset - remote.MarkerSize
			wasContinued.CompareAndSwap(false, result.isContinued)
			isDisplaced.CompareAndSwap(false, start != writer.verified.Index)
			writer.verified.Index = start + int64(len(buffer))
			return nil
		})
		if err != nil {
			return err
		}
		if !isDisplaced.Load() {
			break
		}
		if err := backoff.Wait(ctx, errDisplaced); err != nil {
			return err
		}
	}
	for _, writer := range b.upload.writers {
		writer.hasUnverified = false
	}
	return nil
}

// encodeIndexes completes written, and returns the next append to the index file of each pack.
func (b *copyBatch) encodeIndexes() map[lengthlog.ID][]byte {
	starts := map[lengthlog.ID]int64{}
	buffers := map[lengthlog.ID][]byte{}
	for _, writer := range b.upload.writers {
		starts[writer.id] = writer.verified.Index
		buffers[writer.id] = make([]byte, remote.MarkerSize)
	}
	for index, next := range b.copies {
		header := &remote.Header{}
		if next.GetHeader != nil {
			header = next.GetHeader(b.written[:index])
		}
		isPart := next.Commit.IsZero() && len(header.Dependencies)+len(header.Skips) == 0
		header.BindTable(b.tables[index], b.upload.isFormat2, isPart)
		header.CommitLength = b.commitLengths[index]
		encoded := header.Encode()
		slice := &b.written[index]
		slice.HeaderDigest = lengthlog.ComputeDigest(encoded)
		slice.IndexOffset = starts[slice.Pack] + int64(len(buffers[slice.Pack]))
		slice.HeaderLength = int64(len(encoded))
		slice.TableLength = int64(len(b.tables[index]))
		buffers[slice.Pack] = append(append(buffers[slice.Pack], encoded...), b.tables[index]...)
	}
	return buffers
}
