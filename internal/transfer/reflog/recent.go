package reflog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
)

// The newest moves of all refs are found without a listing of the records. The witness file has the order of the saved pushes. Any
// other recent move has a note, which follows the note of an older saved push in its feed.

const (
	// maxRecentCount is the number of moves up to which that search is cheaper than a listing.
	maxRecentCount = 100
	// Witnesses are read in steps until each feed has one, which takes about 54.
	witnessStepCount, maxWitnessCount = 24, 1024
	// firstNoteCount notes are read from the end of each feed, and at most maxNoteCount.
	firstNoteCount, maxNoteCount = 4, 1024
)

// errNeedsListing means that the witnesses and notes do not delimit the recent moves, as on a remote with few pushes or refs.
var errNeedsListing = errors.New("the records must be listed")

// readWitnesses returns the ends of the last recentCount saved pushes on m, and for enough older ones that each feed has one, the last
// end by ref.
func readWitnesses(ctx context.Context, m *replica.Member, recentCount int) (recent []entryEnd, olderEnds map[commitlog.RefID]int64, _ error) {
	stride := m.Files.GetWitnessStride()
	extent, err := m.Files.ReadTail(ctx, m.Files.GetWitnessPath(), int64(recentCount+2*witnessStepCount)*stride)
	for err == nil {
		recent, olderEnds = nil, map[commitlog.RefID]int64{}
		for _, witness := range commitlog.IterateWitnesses(extent.Data) {
			if epoch := witness.Epochs[m.GetIndex()]; epoch == m.GetMembership().Epoch {
				recent = append(recent, entryEnd{witness.Ref, epoch, witness.Positions[m.GetIndex()].Offset})
			}
		}
		feeds := map[int]bool{}
		for ; len(recent) > recentCount; recent = recent[1:] {
			olderEnds[recent[0].ref], feeds[recent[0].ref.GetFeed()] = max(olderEnds[recent[0].ref], recent[0].offset), true
		}
		if len(feeds) == commitlog.FeedCount {
			return recent, olderEnds, nil
		} else if len(feeds) < commitlog.FeedCount/2 || extent.Offset == 0 || int64(len(extent.Data)) > maxWitnessCount*stride {
			return nil, nil, errNeedsListing
		}
		var earlier commitlog.Extent
		length := min(extent.Offset, witnessStepCount*stride)
		earlier, err = m.Files.ReadExtent(ctx, m.Files.GetWitnessPath(), extent.Offset-length, length)
		extent = commitlog.Extent{Offset: earlier.Offset, Data: append(earlier.Data, extent.Data...)}
	}
	return nil, nil, err
}

// selectRecentEntries returns, for each ref that has moved on m since the last witnessCount saved pushes began, the least offset at
// which such an entry can end. saved has the ends of those pushes.
func selectRecentEntries(ctx context.Context, m *replica.Member, witnessCount int) (offsets map[commitlog.RefID]int64, saved []entryEnd, _ error) {
	saved, olderEnds, err := readWitnesses(ctx, m, witnessCount)
	if err != nil {
		return nil, nil, err
	}
	var notes [commitlog.FeedCount][]commitlog.Note
	group, ctx := errgroup.WithContext(ctx)
	for feed := range notes {
		group.Go(func() (err error) {
			notes[feed], err = readRecentNotes(ctx, m, feed, olderEnds)
			return err
		})
	}
	err, offsets = group.Wait(), map[commitlog.RefID]int64{}
	for _, end := range slices.Backward(saved) {
		offsets[end.ref] = max(1, end.offset-maxReceiptSize)
	}
	for _, note := range slices.Concat(notes[:]...) {
		offsets[note.Ref] = min(cmp.Or(offsets[note.Ref], note.BaseOffset), note.BaseOffset)
	}
	return offsets, saved, err
}

// maxReceiptSize bounds the bytes between an entry and the position in its witness.
const maxReceiptSize = commitlog.WindowSize

// readRecentNotes returns the notes that follow one of an entry up to olderEnds. Maintenance may repeat an old note, so it takes the
// first such note of those that it has read.
func readRecentNotes(ctx context.Context, m *replica.Member, feed int, olderEnds map[commitlog.RefID]int64) (notes []commitlog.Note, _ error) {
	for count := int64(firstNoteCount); count <= maxNoteCount; count *= 4 {
		extent, err := m.Files.ReadTail(ctx, m.Files.GetFeedPath(feed), count*commitlog.NoteSize)
		hasOlder := false
		for _, note := range commitlog.IterateNotes(extent.Data) {
			if note.BaseOffset < olderEnds[note.Ref] {
				hasOlder = true
			} else if hasOlder && !note.Ref.Digest.IsZero() {
				notes = append(notes, note)
			}
		}
		if hasOlder || err != nil {
			return notes, err
		}
	}
	return nil, errNeedsListing
}

// readRecentMoves returns at least the newest maxCount moves of all refs, each with its predecessor, or nil if that needs a listing.
func (r Reader) readRecentMoves(ctx context.Context, maxCount int) (map[*replica.Member]refMoves, error) {
	if err := r.session.Refresh(ctx, nil); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.session.CheckRebuildFinished(), r.session.CheckLosses(ctx)); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	servers, offsets, saved := map[*replica.Member]refMoves{}, map[*replica.Member]map[commitlog.RefID]int64{}, map[*replica.Member][]entryEnd{}
	lastRecords := replica.Refs{}
	// The witness of a repeat stands for no move, so the count of witnesses grows until maxCount of them do.
	for witnessCount, missingCount := 0, maxCount; missingCount > 0; {
		witnessCount += max(missingCount, witnessCount/2)
		refs, needsListing := map[commitlog.RefID]bool{}, witnessCount > 4*maxRecentCount
		if err := r.session.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
			own, ends, err := selectRecentEntries(ctx, m, witnessCount)
			mutex.Lock()
			defer mutex.Unlock()
			if errors.Is(err, errNeedsListing) {
				needsListing, err = true, nil
			}
			for ref := range own {
				refs[ref] = true
			}
			offsets[m], saved[m], servers[m], lastRecords[m] = own, ends, refMoves{}, map[string]replica.Record{}
			return err
		}); err != nil || needsListing {
			return nil, err
		}
		if err := r.session.RunAll(ctx, func(ctx context.Context, m *replica.Member) error {
			return replica.RunParallel(ctx, slices.SortedFunc(maps.Keys(refs), commitlog.RefID.Compare), func(ctx context.Context, ref commitlog.RefID) error {
				offset, isRecent := offsets[m][ref]
				moves, err := collectMoves(ctx, m, ref, m.Files.IterateLastEntries(ctx, ref), func(count int, oldest *move) bool {
					isOld := count > 0 && (!isRecent || len(oldest.entryEnds) > 0 && oldest.entryEnds[0].offset < offset)
					return isOld || count >= maxCount
				})
				if mutex.Lock(); len(moves) > 0 && moves[0].Kind != commitlog.MoveRemoval {
					servers[m][moves[0].name], lastRecords[m][moves[0].name] = moves, replica.Record{Ref: ref, Entry: moves[0].lastEntry}
				}
				mutex.Unlock()
				return err
			})
		}); err != nil {
			return nil, err
		}
		first := r.session.GetPrimary()
		missingCount = maxCount
		for _, moves := range servers[first] {
			for _, next := range moves {
				if len(next.entryEnds) > 0 && slices.ContainsFunc(saved[first], func(end entryEnd) bool {
					original := next.entryEnds[len(next.entryEnds)-1]
					return end.ref == original.ref && original.offset <= end.offset && end.offset < original.offset+maxReceiptSize
				}) {
					missingCount--
				}
			}
		}
	}
	return servers, r.session.CheckHeads(ctx, lastRecords)
}
