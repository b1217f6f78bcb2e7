package upload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// sliceContent collects the records of one slice.
type sliceContent struct {
	// data begins with room for a marker. commits is appended to it at the end.
	data, commits []byte
	entries       []pack.Entry
	// commitIndexes are the entries whose offsets are relative to commits.
	commitIndexes []int
	isPart        bool
	// dependencies are those of the slice's header.
	dependencies []remote.Link
	// table is the result of encodeTable, after which no record is added.
	table []byte
	// fullCapacity is that of data once it has half of initialCapacity.
	fullCapacity int
}

// initialCapacity spares a small push the zeroing of megabytes, which is a tenth of a watcher's CPU time.
const initialCapacity = 256 << 10

// newSliceContent returns empty content for up to size bytes and a last large record.
func newSliceContent(size int) *sliceContent {
	fullCapacity := remote.MarkerSize + size + size/4
	return &sliceContent{data: make([]byte, remote.MarkerSize, min(fullCapacity, initialCapacity)), fullCapacity: fullCapacity}
}

func (c *sliceContent) getSize() int { return len(c.data) + len(c.commits) }

// encode returns the two appends of the slice, each with room for a marker.
func (c *sliceContent) encode(header []byte) (data, index []byte) {
	return append(c.data, c.commits...), slices.Concat(make([]byte, remote.MarkerSize), header, c.encodeTable())
}

func (c *sliceContent) encodeTable() []byte {
	if c.table != nil {
		return c.table
	}
	entries := slices.Clone(c.entries)
	for _, entryIndex := range c.commitIndexes {
		entries[entryIndex].Offset += int64(len(c.data) - remote.MarkerSize)
	}
	c.table = pack.EncodeTable(entries)
	return c.table
}

// getSplittableSize returns the size of all records but the last. A limit below it splits c.
func (c *sliceContent) getSplittableSize() int {
	if len(c.entries) == 0 {
		return 0
	}
	return c.getSize() - remote.MarkerSize - c.entries[len(c.entries)-1].Length
}

// An addFunc adds an object, whose record appendRecord appends to a buffer.
type addFunc func(hash object.Hash, kind object.Kind, appendRecord func([]byte) ([]byte, error)) error

func (add addFunc) addRecord(hash object.Hash, record []byte) error {
	appendRecord := func(buffer []byte) ([]byte, error) { return append(buffer, record...), nil }
	return add(hash, pack.GetRecordKind(record), appendRecord)
}

// copyRecords passes the records of c to add, in their order.
func (c *sliceContent) copyRecords(add addFunc) error {
	for index, entry := range c.entries {
		buffer := c.data[remote.MarkerSize:]
		if _, isCommit := slices.BinarySearch(c.commitIndexes, index); isCommit {
			buffer = c.commits
		}
		if err := add.addRecord(entry.Hash, buffer[entry.Offset:][:entry.Length]); err != nil {
			return err
		}
	}
	return nil
}

func (c *sliceContent) getPartLink(slice lengthlog.Slice) remote.Link {
	return remote.Link{Slice: slice, HasCommits: len(c.commits) > 0}
}

// chainWriter turns a stream of records into slices: parts without dependencies, written in
// parallel, and then one slice that depends on them.
type chainWriter struct {
	upload  *upload
	content *sliceContent
	group   *errgroup.Group
	ctx     context.Context
	// parts has the links of each call of startPart, which are complete once group has ended.
	parts []*[]remote.Link
	// isSplit is set once the records are known to need more than one slice.
	isSplit bool
	// isDraining is set while writeParts only waits for the parts in progress.
	isDraining atomic.Bool
}

// A recordSource passes records to chainWriter.add. The context ends when a part fails.
type recordSource func(ctx context.Context, chain *chainWriter) error

// writeChain writes the records of source. getHeader is called after source, and returns the header
// of the last slice without the links to its parts. The slices are verified, but not committed.
func (u *upload) writeChain(
	ctx context.Context, source recordSource, getHeader func() remote.Header,
) (lengthlog.Slice, []byte, error) {
	chain := &chainWriter{upload: u}
	parts, err := chain.writeParts(ctx, source)
	if err != nil {
		return lengthlog.Slice{}, nil, err
	}
	header := getHeader()
	for {
		header.Dependencies = append(header.Dependencies, parts...)
		last := chain.content
		slice, encoded, err := u.writeLastSlice(ctx, last, header)
		if !errors.Is(err, errTooLarge) {
			return slice, encoded, err
		}
		chain.isSplit = true
		parts, err = chain.writeParts(ctx, func(context.Context, *chainWriter) error {
			return last.copyRecords(chain.add)
		})
		if err != nil {
			return lengthlog.Slice{}, nil, err
		}
	}
}

// writeParts writes the records of source as parts, except for the last ones, which stay in w.content.
func (w *chainWriter) writeParts(ctx context.Context, source recordSource) (parts []remote.Link, err error) {
	w.group, w.ctx = errgroup.WithContext(ctx)
	w.parts = nil
	w.startContent()
	sourceErr := source(w.ctx, w)
	w.isDraining.Store(true)
	defer w.isDraining.Store(false)
	// The failure of a part is the cause of the source's error, not its effect.
	if err := cmp.Or(w.group.Wait(), sourceErr); err != nil {
		return nil, err
	}
	for _, links := range w.parts {
		parts = append(parts, *links...)
	}
	return parts, nil
}

func (u *upload) writeLastSlice(
	ctx context.Context, content *sliceContent, header remote.Header,
) (slice lengthlog.Slice, encodedHeader []byte, err error) {
	header.CommitLength = int64(len(content.commits))
	content.dependencies = header.Dependencies
	header.BindTable(content.encodeTable(), u.isFormat2, content.isPart)
	encodedHeader = header.Encode()
	if len(encodedHeader) > lengthlog.MaxHeaderLength {
		return slice, nil, failure.Errorf(failure.ErrInvalid,
			"a push of %d parts exceeds the slice header limit of %d bytes; push an earlier commit first",
			len(header.ListParts()), lengthlog.MaxHeaderLength)
	}
	slot, err := u.acquireSlot(ctx)
	if err != nil {
		return slice, nil, err
	}
	defer u.releaseSlot(slot)
	slice, err = u.writeSlice(ctx, slot, content, encodedHeader)
	return slice, encodedHeader, err
}

// announce adds content to the planned bytes, as far as it does not repeat a slice that was too large.
func (u *upload) announce(content *sliceContent) {
	size := content.getSize() - remote.MarkerSize
	u.mutex.Lock()
	repeatedSize := min(size, u.withdrawnBytes)
	u.withdrawnBytes -= repeatedSize
	u.mutex.Unlock()
	if !u.isAnnounced {
		u.server.ReportProgress(0, u.planned.add(int64(size-repeatedSize), 0))
	}
}

func (w *chainWriter) startContent() { w.content = newSliceContent(w.getSizeLimit()) }

// add is an addFunc.
func (w *chainWriter) add(hash object.Hash, kind object.Kind, appendRecord func([]byte) ([]byte, error)) error {
	if w.isFull() && !w.isSplit {
		unsplit := w.content
		w.isSplit = true
		w.upload.requestPermit()
		w.startContent()
		if err := unsplit.copyRecords(w.add); err != nil {
			return err
		}
	}
	if w.isFull() {
		if err := w.startPart(); err != nil {
			return err
		}
	}
	return w.content.add(hash, kind, func(buffer []byte) ([]byte, error) {
		extended, err := appendRecord(buffer)
		if err != nil || w.upload.isFormat2 {
			return extended, err
		}
		record, err := pack.ConvertToPlain(extended[len(buffer):])
		return append(extended[:len(buffer)], record...), err
	})
}

func (w *chainWriter) isFull() bool { return w.content.hasReached(w.getSizeLimit()) }

func (c *sliceContent) hasReached(size int) bool { return len(c.entries) > 0 && c.getSize() >= size }

// getSizeLimit returns the size at which the current slice is full. That of an only slice is larger, as it
// takes the fewest requests. Two parts of the second round are smaller, so that the slots do not all wait
// at the same time.
func (w *chainWriter) getSizeLimit() int {
	sizer := &w.upload.sizer
	if !w.isSplit {
		return 2 * sizer.getInterruptionLimit()
	}
	if position := len(w.parts) - slotCount; position == 1 || position == 2 {
		return sizer.getSize() * position / slotCount
	}
	return sizer.getSize()
}

// waitForSlots waits for one free slot, or for all if the next part has commits. Then a server that has a
// commit also has its closure, even after an interrupted upload. A part with a record that is too large for the
// link also waits for all, so that an interruption wastes one such record instead of one on each slot.
func (w *chainWriter) waitForSlots() error {
	count := 1
	lastRecordSize := w.content.entries[len(w.content.entries)-1].Length
	if len(w.content.commits) > 0 || w.upload.sizer.exceedsInterruptionLimit(lastRecordSize) {
		count = slotCount
	}
	slots := w.upload.freeSlots
	for range count {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-w.ctx.Done():
		}
	}
	return context.Cause(w.ctx)
}

func (c *sliceContent) add(hash object.Hash, kind object.Kind, appendRecord func([]byte) ([]byte, error)) (err error) {
	if len(c.data) >= initialCapacity/2 && cap(c.data) < c.fullCapacity {
		c.data = append(make([]byte, 0, c.fullCapacity), c.data...)
	}
	buffer, base := &c.data, remote.MarkerSize
	if kind == object.KindCommit {
		buffer, base = &c.commits, 0
		c.commitIndexes = append(c.commitIndexes, len(c.entries))
	}
	start := len(*buffer)
	if *buffer, err = appendRecord(*buffer); err != nil {
		return err
	}
	record := (*buffer)[start:]
	c.entries = append(c.entries, pack.Entry{Hash: hash, Base: pack.GetDeltaBase(record), Offset: int64(start - base), Length: len(record)})
	return nil
}

// startPart starts to write w.content, unless the part that releases a slot for it raises the size limit.
func (w *chainWriter) startPart() error {
	if err := w.waitForSlots(); err != nil || !w.isFull() {
		return err
	}
	slot, err := w.upload.acquireSlot(w.ctx)
	if err != nil {
		return err
	}
	content, links := w.content, new([]remote.Link)
	w.parts = append(w.parts, links)
	w.group.Go(func() (err error) {
		// After a failure the slot stays taken, so that no part with commits follows.
		if *links, err = w.writePart(slot, content); err == nil {
			w.upload.releaseSlot(slot)
		}
		return err
	})
	w.startContent()
	return nil
}

// writePart writes content on l, as several parts if it is too large for the link.
func (w *chainWriter) writePart(l *slot, content *sliceContent) ([]remote.Link, error) {
	u, start := w.upload, time.Now()
	content.isPart = true
	header := remote.Header{CommitLength: int64(len(content.commits))}
	header.BindTable(content.encodeTable(), u.isFormat2, content.isPart)
	slice, err := u.writeSlice(w.ctx, l, content, header.Encode())
	if errors.Is(err, errTooLarge) {
		return w.splitPart(l, content)
	} else if err != nil {
		return nil, err
	}
	elapsed, target := time.Since(start), u.server.GetPartDuration(u.startTime)
	u.sizer.recordDuration(content.getSize(), elapsed, target, getPartLatency(u.server))
	w.group.Go(func() error {
		if w.isDraining.Load() && elapsed < min(2*target, u.server.GetLockTimeout()/4) {
			return nil // the last slice follows soon, and would wait for this commit
		}
		if err := u.commitIfDue(w.ctx); !errors.Is(err, errUploadStopped) {
			return err
		}
		return nil
	})
	return []remote.Link{content.getPartLink(slice)}, nil
}

func (w *chainWriter) splitPart(l *slot, content *sliceContent) (links []remote.Link, err error) {
	limit := w.upload.sizer.getInterruptionLimit()
	pieces := []*sliceContent{newSliceContent(limit)}
	addToPiece := func(hash object.Hash, kind object.Kind, appendRecord func([]byte) ([]byte, error)) error {
		if pieces[len(pieces)-1].hasReached(limit) {
			pieces = append(pieces, newSliceContent(limit))
		}
		return pieces[len(pieces)-1].add(hash, kind, appendRecord)
	}
	if err := content.copyRecords(addToPiece); err != nil {
		return nil, err
	}
	for _, piece := range pieces {
		pieceLinks, err := w.writePart(l, piece)
		if err != nil {
			return nil, err
		}
		links = append(links, pieceLinks...)
	}
	return links, nil
}
