package remote

import (
	"cmp"
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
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

// writeData appends the data extents, several in each append of about the size of a part.
func (b *copyBatch) writeData(ctx context.Context) error {
	b.commitLengths = make([]int64, len(b.copies))
	b.tables = make([][]byte, len(b.copies))
	group, groupContext := errgroup.WithContext(ctx)
	for next := 0; next < len(b.copies); {
		lane, err := b.upload.acquireLane(groupContext)
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		first := next
		var data []byte
		for ; next < len(b.copies) && len(data) < b.upload.server.environment.Sizes.Part; next++ {
			data = b.appendExtent(data, next)
		}
		end := next
		group.Go(func() error {
			defer b.upload.releaseLane(lane)
			return b.sendExtents(groupContext, b.upload.getWriter(lane, false), data, first, end)
		})
	}
	return group.Wait()
}

// appendExtent appends room for a marker, and the extent of the slice at index, to data.
func (b *copyBatch) appendExtent(data []byte, index int) []byte {
	data = append(data, make([]byte, markerSize)...)
	start := len(data)
	var entries []pack.Entry
	appendRecords := func(isCommit bool) {
		for _, next := range b.copies[index].Records {
			if (pack.GetRecordKind(next.Record) == object.KindCommit) == isCommit {
				entries = append(entries, pack.Entry{Hash: next.Hash, Offset: int64(len(data) - start), Length: len(next.Record)})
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

// sendExtents appends data, which holds the slices from first up to end, and makes their offsets absolute.
func (b *copyBatch) sendExtents(ctx context.Context, writer *packWriter, data []byte, first, end int) error {
	s := b.upload.server
	writer.hasUnproved = true
	offset, err := s.appendProved(ctx, getDataPath(writer.id), writer.committed.Data, writer.proved.Data, data)
	if err != nil {
		return err
	}
	start := offset - markerSize
	writer.proved.Data = start + int64(len(data))
	for index := first; index < end; index++ {
		slice := &b.written[index]
		slice.Pack = writer.id
		slice.DataOffset += start
		s.objectCount.Add(int64(len(b.copies[index].Records)))
		s.dataBytes.Add(slice.DataLength)
		s.ReportProgress(slice.DataLength)
	}
	return nil
}

// writeIndexes appends the headers and tables of all slices. If an append lands at another offset than
// predicted, the links to its slices are wrong, so all are appended again.
func (b *copyBatch) writeIndexes(ctx context.Context) error {
	s := b.upload.server
	for backoff := s.Client.StartBackoff(); ; {
		buffers := b.encodeIndexes()
		var isDisplaced atomic.Bool
		err := forEach(ctx, b.upload.writers, func(ctx context.Context, writer *packWriter) error {
			buffer := buffers[writer.id]
			offset, err := s.appendProved(ctx, getIndexPath(writer.id), writer.committed.Index, writer.proved.Index, buffer)
			if err != nil {
				return err
			}
			start := offset - markerSize
			isDisplaced.CompareAndSwap(false, start != writer.proved.Index)
			writer.proved.Index = start + int64(len(buffer))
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
		writer.hasUnproved = false
	}
	return nil
}

// encodeIndexes completes written, and returns the next append to the index file of each pack.
func (b *copyBatch) encodeIndexes() map[lengthlog.ID][]byte {
	starts := map[lengthlog.ID]int64{}
	buffers := map[lengthlog.ID][]byte{}
	for _, writer := range b.upload.writers {
		starts[writer.id] = writer.proved.Index
		buffers[writer.id] = make([]byte, markerSize)
	}
	for index, next := range b.copies {
		header := &Header{}
		if next.GetHeader != nil {
			header = next.GetHeader(b.written[:index])
		}
		header.CommitLength = b.commitLengths[index]
		encoded := header.encode()
		slice := &b.written[index]
		slice.HeaderDigest = lengthlog.ComputeDigest(encoded)
		slice.IndexOffset = starts[slice.Pack] + int64(len(buffers[slice.Pack]))
		slice.HeaderLength = int64(len(encoded))
		slice.TableLength = int64(len(b.tables[index]))
		buffers[slice.Pack] = append(append(buffers[slice.Pack], encoded...), b.tables[index]...)
	}
	return buffers
}

// Translate returns the header of a copy of h's slice. getTarget returns the slice that stands for one of
// h's dependencies on the copy's server, with its header unless it is a part.
func (h *Header) Translate(getTarget func(Link) (lengthlog.Slice, *Header)) *Header {
	translated := &Header{}
	for _, link := range h.Dependencies {
		var header *Header
		link.Slice, header = getTarget(link)
		translated.Dependencies = append(translated.Dependencies, link)
		if header != nil && len(h.Skips) > 0 && len(translated.Skips) == 0 && link.Commit == h.Skips[0].Commit {
			translated.extendChain(link, header)
		}
	}
	// The embedded commits of a span are valid only if the skip link at its start has the same commit.
	if start := h.getSpanStart(h.Span); h.Span == 0 || (!start.IsZero() && start == translated.getSpanStart(h.Span)) {
		translated.Span, translated.Commits = h.Span, h.Commits
	}
	return translated
}

func (h *Header) getSpanStart(span int64) lengthlog.ID {
	for _, link := range h.Skips {
		if link.Depth == h.Depth-span {
			return link.Commit
		}
	}
	return lengthlog.ID{}
}

func (u *upload) releaseLane(l *lane) {
	u.mutex.Lock()
	l.isBusy = false
	u.mutex.Unlock()
	<-u.freeLanes
}
