package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// maxNoteCount is the number of unread notes from which the records are listed instead.
	maxNoteCount = 1 << 20
	// maxMoveCount bounds the moves that are read of one record. The links of their slices lead to the others.
	maxMoveCount = 1024
)

// ReadFeeds advances p.Cursors, and adds the refs with new notes to p.Refs. If a note may be lost, or with listsRecords, it adds every ref.
func (p *Progress) ReadFeeds(ctx context.Context, m *replica.Member, listsRecords bool) error {
	notes, next, isComplete, err := m.ReadNotes(ctx, p.Cursors, maxNoteCount)
	if err != nil {
		return err
	}
	offsets := map[commitlog.RefID]int64{}
	addRef := func(ref commitlog.RefID, offset int64) {
		if previous, found := offsets[ref]; !ref.Digest.IsZero() && (!found || offset < previous) {
			offsets[ref] = offset
		}
	}
	for _, ref := range p.Refs {
		addRef(ref.RefID, ref.BaseOffset)
	}
	for _, note := range notes {
		addRef(note.Ref, note.BaseOffset)
	}
	for _, isTag := range []bool{false, true} {
		if isComplete && !listsRecords {
			break
		}
		records, err := m.Files.ListRecords(ctx, isTag)
		if err != nil {
			return err
		}
		for ref := range records {
			if _, isNoted := offsets[ref]; !isNoted {
				offsets[ref] = 0
			}
		}
	}
	p.Cursors, p.Refs = next, nil
	for _, ref := range slices.SortedFunc(maps.Keys(offsets), commitlog.RefID.Compare) {
		p.Refs = append(p.Refs, ChangedRef{ref, offsets[ref]})
	}
	return nil
}

// MeasureLag returns the bytes of the notes that follow p.Cursors, plus those of a note for each ref and link of p.
func (p Progress) MeasureLag(ctx context.Context, m *replica.Member) (byteCount int64, err error) {
	var sizes [commitlog.FeedCount]int64
	err = replica.RunParallel(ctx, sliceutil.ListIndexes(sizes[:]), func(ctx context.Context, index int) error {
		replies, err := m.Client.RunBatch(ctx, 0, transport.Request{Operation: transport.OperationStat, Path: m.Files.GetFeedPath(index), IsOptional: true})
		if err == nil {
			sizes[index] = replies[0].Info.Size
		}
		return err
	})
	for index, size := range sizes {
		byteCount += max(0, size-max(p.Feeds[index].End, commitlog.NoteSize))
	}
	return byteCount + int64(len(p.Refs)+len(p.Links)+len(p.NewLinks))*commitlog.NoteSize, err
}

// Move is an accepted move that may be in no batch.
type Move struct {
	Ref commitlog.RefID
	commitlog.Move
	// IsNew is set if a note shows that the move's entry has followed the cursors.
	IsNew bool
}

// ReadMoves returns the last move of each of refs, and the others since its BaseOffset. It skips a malformed record.
func ReadMoves(ctx context.Context, m *replica.Member, refs []ChangedRef) ([]Move, error) {
	lists := make([][]Move, len(refs))
	err := replica.RunParallel(ctx, sliceutil.ListIndexes(refs), func(ctx context.Context, index int) (err error) {
		if lists[index], err = readNewMoves(ctx, m, refs[index]); errors.Is(err, failure.ErrCorrupt) && !errors.Is(err, failure.ErrServerLost) {
			return nil
		}
		return err
	})
	return slices.Concat(lists...), err
}

func readNewMoves(ctx context.Context, m *replica.Member, ref ChangedRef) (moves []Move, _ error) {
	record, err := m.ReadRecord(ctx, ref.RefID)
	if err != nil {
		return nil, err
	}
	for entry, err := range m.Files.IterateEntries(ctx, ref.RefID, record.Entry) {
		if err != nil {
			return moves, err
		}
		isNoted := ref.BaseOffset > 0 && entry.Start >= ref.BaseOffset
		for _, move := range slices.Backward(entry.Moves) {
			// Any other kind of move names a slice that an earlier one may have named too.
			moves = append(moves, Move{ref.RefID, move, isNoted && !entry.IsRepeat && !ref.IsTag && move.Kind == commitlog.MovePush})
		}
		if !isNoted || entry.Start < ref.BaseOffset+commitlog.WindowSize || len(moves) >= maxMoveCount {
			break
		}
	}
	return moves, nil
}
