package heal

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transport"
)

// OpenSSH omits from a listing what its disk fails to read. The marks, the last sweep and the notes since then name such a record.

// ListKnownRefs returns the refs that m names outside the directories of its records, in order. Some may have no record.
func ListKnownRefs(ctx context.Context, m *replica.Member) ([]commitlog.RefID, error) {
	var marked []commitlog.RefID
	var markRead errgroup.Group
	markRead.Go(func() error {
		server, err := readServerMarks(ctx, m, func(int64) bool { return false })
		marked = listMarkedRefs(server.marks.listSorted())
		return err
	})
	sweep, err := readDerivedFile[noteSweep](ctx, m, noteSweepFileName)
	if sweep.Epoch != m.GetMembership().Epoch { // A restore may have shortened the feeds.
		sweep.FeedSizes = [commitlog.FeedCount]int64{}
	}
	var notes []commitlog.Note
	if err == nil {
		notes, _, err = readNotesAfter(ctx, m, sweep.FeedSizes)
	}
	err = cmp.Or(err, markRead.Wait())
	return listNotedRefs(notes, slices.Concat(marked, sweep.Refs)), err
}

// listNotedRefs returns the refs of notes, and others, in order.
func listNotedRefs(notes []commitlog.Note, others []commitlog.RefID) []commitlog.RefID {
	refs := map[commitlog.RefID]bool{}
	for _, note := range notes {
		refs[note.Ref] = true
	}
	for _, ref := range others {
		refs[ref] = true
	}
	delete(refs, commitlog.RefID{})
	return sortRefs(refs)
}

// readNotesAfter returns the notes of m that follow offsets, within the last maxSweptFeedSize bytes of each feed, and the feeds' sizes.
func readNotesAfter(ctx context.Context, m *replica.Member, offsets [commitlog.FeedCount]int64,
) (_ []commitlog.Note, sizes [commitlog.FeedCount]int64, _ error) {
	var notes [commitlog.FeedCount][]commitlog.Note
	group, ctx := errgroup.WithContext(ctx)
	for index, offset := range offsets {
		group.Go(func() error {
			info, err := m.Client.Stat(ctx, m.Files.GetFeedPath(index))
			if sizes[index] = info.Size; errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size <= offset) {
				return nil
			} else if err != nil {
				return err
			}
			start := max(max(offset, 0)-commitlog.NoteSize, info.Size-maxSweptFeedSize, 0)
			extent, err := m.Files.ReadExtent(ctx, m.Files.GetFeedPath(index), start, info.Size-start)
			for _, note := range commitlog.IterateNotes(extent.Data) {
				notes[index] = append(notes[index], note)
			}
			if errors.Is(err, transport.ErrUnreadable) { // A note is only a hint.
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(notes[:]...), sizes, err
}

// addUnlistedSizes adds to sizes, a result of listRecordSizes, those of refs whose record exists.
func addUnlistedSizes(ctx context.Context, m *replica.Member, sizes map[commitlog.RefID]int64, refs []commitlog.RefID) error {
	var mutex sync.Mutex
	unlisted := slices.DeleteFunc(refs, func(ref commitlog.RefID) bool {
		_, isListed := sizes[ref]
		return isListed
	})
	return replica.RunParallel(ctx, unlisted, func(ctx context.Context, ref commitlog.RefID) error {
		info, err := m.Client.Stat(ctx, m.Files.GetRecordPath(ref))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		sizes[ref] = info.Size
		return err
	})
}
