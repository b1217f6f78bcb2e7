package replica

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/transport"
)

// MaxParallelCount bounds the records, or directories, that one call reads from a server at a time.
const MaxParallelCount = 128

func (m *ServerFiles) newNoteAppend(feed int, note commitlog.Note, mayCreate bool) transport.Request {
	note.Nonce = m.Random.GenerateID()
	return transport.Request{
		Operation: transport.OperationAppend, Path: m.GetFeedPath(feed), Data: note.Encode(),
		MustExist: !mayCreate, HasDurableEntry: !mayCreate, CreatesParent: mayCreate,
		MayPrecedeSync: !note.IsAcknowledged,
	}
}

// AppendNote durably appends note, with a new nonce, to the feed at index. It is for an entry whose writer has left no note.
// laterNotes follow it in the same append.
func (m *Member) AppendNote(ctx context.Context, feed int, note commitlog.Note, laterNotes ...commitlog.Note) error {
	for retry := m.StartRetry(); ; {
		request := m.Files.newNoteAppend(feed, note, true)
		for _, later := range laterNotes {
			request.Data = append(request.Data, m.Files.newNoteAppend(feed, later, true).Data...)
		}
		_, err := m.runWriteBatch(ctx, retry.failureCount, request)
		if err == nil {
			return nil
		} else if err := retry.WaitAfterFailure(ctx, err); err != nil {
			return err
		}
	}
}

// Cursors are a reader's positions in the feeds of one member. The zero value is none. They can be stored as JSON.
type Cursors struct {
	Epoch      codec.ID
	Generation int64
	Feeds      [commitlog.FeedCount]commitlog.Cursor
}

// ReadFeeds returns the refs that have notes after cursors, and the next cursors. Unless isComplete is set, a note may be lost or the
// notes exceed maxNoteCount, and the caller must then call ListRecords. It stores next only after the heads that it reads.
func (m *Member) ReadFeeds(ctx context.Context, cursors Cursors, maxNoteCount int) (refs []commitlog.RefID, next Cursors, isComplete bool, _ error) {
	changes, err := m.readFeeds(ctx, cursors, maxNoteCount)
	noted := map[commitlog.RefID]bool{}
	for _, note := range changes.notes {
		noted[note.Ref] = true
	}
	delete(noted, commitlog.RefID{})
	return slices.SortedFunc(maps.Keys(noted), commitlog.RefID.Compare), changes.next, changes.isComplete, err
}

// ReadNotes is ReadFeeds, and returns the notes themselves. Some may have a zero Ref.
func (m *Member) ReadNotes(ctx context.Context, cursors Cursors, maxNoteCount int) (_ []commitlog.Note, next Cursors, isComplete bool, _ error) {
	changes, err := m.readFeeds(ctx, cursors, maxNoteCount)
	return changes.notes, changes.next, changes.isComplete, err
}

type feedChanges struct {
	notes      []commitlog.Note
	next       Cursors
	isComplete bool
	// hasLostCursor is set if a feed lacks the note of its cursor.
	hasLostCursor bool
	// listings has the result of ListRecords for each value of RefID.IsTag that markOutdated has listed.
	listings map[bool]map[commitlog.RefID]transport.FileInfo
	// modTimes has the file time of each feed whose next cursor has been searched from its end, and is otherwise zero.
	modTimes [commitlog.FeedCount]time.Time
}

// newCursorCheck returns a function that reports whether the note of a record's entry may follow the next cursors. A restore could then
// remove the entry, and no cursor's note.
func (c feedChanges) newCursorCheck() func(Record) bool {
	notedOffsets := map[commitlog.RefID]int64{}
	for _, note := range c.notes {
		notedOffsets[note.Ref] = max(notedOffsets[note.Ref], note.BaseOffset)
	}
	return func(record Record) bool {
		if modTime := c.modTimes[record.Ref.GetFeed()]; !modTime.IsZero() {
			return record.GetMove().EarliestTime > modTime.Unix()
		}
		offset, isNoted := notedOffsets[record.Ref]
		return isNoted && record.GetEntryBase() > offset
	}
}

func (m *Member) readFeeds(ctx context.Context, cursors Cursors, maxNoteCount int) (feedChanges, error) {
	changes := feedChanges{next: Cursors{Epoch: m.GetMembership().Epoch, Generation: m.session.GetSnapshot().FeedGeneration}, isComplete: true}
	if cursors.Epoch != changes.next.Epoch || cursors.Generation != changes.next.Generation {
		cursors = Cursors{}
	}
	// One busy ref has all of its notes in one feed.
	maxLength := int64(maxNoteCount/4+2) * commitlog.NoteSize
	var mutex sync.Mutex
	var notesByFeed [commitlog.FeedCount][]commitlog.Note
	group, ctx := errgroup.WithContext(ctx)
	for index, cursor := range cursors.Feeds {
		group.Go(func() (err error) {
			var extent commitlog.Extent
			if cursor.End >= commitlog.NoteSize {
				// SFTP sends a request for each packet of the length, whatever the size of the file.
				const firstLength = 32 << 10
				extent, err = m.Files.ReadExtent(ctx, m.Files.GetFeedPath(index), cursor.End-commitlog.NoteSize, min(maxLength, firstLength))
				if len(extent.Data) == firstLength && maxLength > firstLength {
					extent, err = m.Files.ReadExtent(ctx, m.Files.GetFeedPath(index), extent.Offset, maxLength)
				}
			}
			next, isAtEnd := extent.FindCursor(), int64(len(extent.Data)) < maxLength
			if err == nil && (!isAtEnd || next.End == 0) {
				next, changes.modTimes[index], err = m.Files.findEndOfFeed(ctx, index)
			}
			notes, isComplete := cursor.ReadNotes(extent.Data)
			first := commitlog.Extent{Data: extent.Data[:min(len(extent.Data), commitlog.NoteSize)]}.FindCursor()
			mutex.Lock()
			defer mutex.Unlock()
			changes.next.Feeds[index], changes.isComplete = next, changes.isComplete && isComplete && isAtEnd
			changes.hasLostCursor = changes.hasLostCursor || first.End == 0 || first.Nonce != cursor.Nonce
			notesByFeed[index] = notes
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return feedChanges{next: cursors}, err
	}
	changes.notes = slices.Concat(notesByFeed[:]...)
	return changes, nil
}

func (m *ServerFiles) findEndOfFeed(ctx context.Context, index int) (cursor commitlog.Cursor, modTime time.Time, _ error) {
	feedPath := m.GetFeedPath(index)
	replies, err := m.RunBatch(ctx, 0, newOptionalStat(feedPath))
	for span := int64(2 * commitlog.NoteSize); err == nil; span *= 16 {
		var extent commitlog.Extent
		extent, err = m.readToEnd(ctx, feedPath, max(0, replies[0].Info.Size-span), replies[0].Info.Size)
		if cursor, modTime = extent.FindCursor(), replies[0].Info.ModTime; cursor.End > 0 || extent.Offset == 0 {
			break
		}
	}
	return cursor, modTime, err
}

// findLastNote searches a feed backwards for a note of ref whose entry was acknowledged. The result is zero if there is none.
func (m *ServerFiles) findLastNote(ctx context.Context, ref commitlog.RefID) (last commitlog.Note, _ error) {
	feedPath := m.GetFeedPath(ref.GetFeed())
	replies, err := m.RunBatch(ctx, 0, newOptionalStat(feedPath))
	if err != nil {
		return last, err
	}
	for end, size := replies[0].Info.Size, int64(4<<10); end > 0 && !last.IsAcknowledged && err == nil; end, size = end-size, min(4*size, maxScanSize) {
		var extent commitlog.Extent
		extent, err = m.ReadExtent(ctx, feedPath, max(0, end-size), min(end, size)+commitlog.NoteSize)
		for _, note := range commitlog.IterateNotes(extent.Data) {
			if note.Ref == ref && supersedesNote(note, last) {
				last = note
			}
		}
	}
	return last, err
}

// supersedesNote reports whether note replaces previous, an earlier one of its ref, as the evidence of that ref's last acknowledged entry.
func supersedesNote(note, previous commitlog.Note) bool {
	return note.IsAcknowledged && (note.BaseOffset > previous.BaseOffset || note.BaseOffset == 0) // 0 is from CancelLostNotes
}

// listLastNotes returns the last acknowledged note of each ref in a feed. It skips the unreadable parts, whose notes no reader finds.
func (m *ServerFiles) listLastNotes(ctx context.Context, feed int) (map[commitlog.RefID]commitlog.Note, error) {
	replies, err := m.RunBatch(ctx, 0, newOptionalStat(m.GetFeedPath(feed)))
	if err != nil {
		return nil, err
	}
	lastNotes := map[commitlog.RefID]commitlog.Note{}
	for offset := int64(0); offset < replies[0].Info.Size; offset += maxScanSize {
		extent, err := m.ReadExtent(ctx, m.GetFeedPath(feed), offset, maxScanSize+commitlog.NoteSize-1)
		if err != nil && !errors.Is(err, transport.ErrUnreadable) {
			return nil, err
		}
		for _, note := range commitlog.IterateNotes(extent.Data) {
			if supersedesNote(note, lastNotes[note.Ref]) {
				lastNotes[note.Ref] = note
			}
		}
	}
	return lastNotes, nil
}

// CancelLostNotes is part of the return of a single server to service. For each ref with an acknowledged note of an entry that its record
// lacks, it appends an acknowledged note with the base offset 0, and then one of the record's last entry. A torn append to that record
// then does not pass for the lost entry.
func (m *Member) CancelLostNotes(ctx context.Context) error {
	if len(m.session.GetSnapshot().Members) > 1 {
		return nil
	}
	for feed := range commitlog.FeedCount {
		lastNotes, err := m.Files.listLastNotes(ctx, feed)
		if err != nil {
			return err
		}
		refs := slices.SortedFunc(maps.Keys(lastNotes), commitlog.RefID.Compare)
		if err := RunParallel(ctx, refs, func(ctx context.Context, ref commitlog.RefID) error {
			record, err := m.ReadRecord(ctx, ref)
			if err != nil || lastNotes[ref].BaseOffset <= record.view.entry.Start {
				return err
			}
			return m.AppendNote(ctx, feed, commitlog.Note{Ref: ref, IsAcknowledged: true},
				commitlog.Note{Ref: ref, BaseOffset: record.GetEntryBase(), IsAcknowledged: true})
		}); err != nil {
			return err
		}
	}
	return nil
}

// ListRecords returns the size and modification time of the record of each branch, or of each tag. A record may have no accepted entry.
func (m *ServerFiles) ListRecords(ctx context.Context, isTag bool) (map[commitlog.RefID]transport.FileInfo, error) {
	root := m.GetPath(getRefDirectory(isTag))
	directories, err := m.Client.List(ctx, root)
	if errors.Is(err, fs.ErrNotExist) {
		err = m.CheckDirectory(ctx) // a backup may omit an empty directory
	}
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	records := map[commitlog.RefID]transport.FileInfo{}
	directories = slices.DeleteFunc(directories, func(info transport.FileInfo) bool { return !info.IsDir || len(info.Name) != 2 })
	return records, runLimited(ctx, m.getReadLimit(), directories, func(ctx context.Context, directory transport.FileInfo) error {
		files, err := m.Client.List(ctx, path.Join(root, directory.Name))
		if errors.Is(err, fs.ErrNotExist) {
			err = m.CheckDirectory(ctx) // a power loss can remove an unsynced directory
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, file := range files {
			if digest, isValid := codec.ParseID(file.Name); isValid && file.Name[:2] == directory.Name {
				records[commitlog.RefID{Digest: digest, IsTag: isTag}] = file
			}
		}
		return err
	})
}

// getReadLimit returns the number of short reads to keep in flight. In a pipeline they need no connection each, and fill 100 Mbit/s at 40 ms.
func (m *ServerFiles) getReadLimit() int {
	if m.Client.CanPipeline() {
		return 4 * MaxParallelCount
	}
	return MaxParallelCount
}

// RunParallel calls run for each of items, MaxParallelCount at a time, until one fails.
func RunParallel[T any](ctx context.Context, items []T, run func(context.Context, T) error) error {
	return runLimited(ctx, MaxParallelCount, items, run)
}

func runLimited[T any](ctx context.Context, limit int, items []T, run func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return run(ctx, item)
		})
	}
	return group.Wait()
}
