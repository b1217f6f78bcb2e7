package heal

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

const (
	// maxIdleDuration is the time after which the pack of a clone that may never return is closed.
	maxIdleDuration = 24 * time.Hour
	minGrowthDelay  = 2 * time.Second
	// defaultRollbackReplay is the total size of the records up to which a bounded step walks all moves: about 2,000 pushes.
	defaultRollbackReplay = 1 << 20
)

// marks is a walk that records how far accepted moves reach into each pack.
type marks struct {
	storeWalk
	ends map[codec.ID]int64
}

// newMarks returns the marks of m, before any move has been visited. Headers come from either server.
func (t *task) newMarks(ctx context.Context, m *replica.Member) (*marks, error) {
	absent, err := catchup.ReadAbsent(ctx, m)
	members := []*replica.Member{m}
	if peer := getSource(m); peer != nil {
		members = append(members, peer)
	}
	reached, readHeaders := &marks{ends: map[codec.ID]int64{}}, newHeaderVisitor(t.session, members...)
	mark := func(addresses []slice.Address) {
		for _, address := range addresses {
			reached.ends[address.Pack] = max(reached.ends[address.Pack], address.GetEnd())
		}
	}
	mark(absent.ListAddresses(catchup.Broken))
	mark(absent.ListAddresses(catchup.Replaced))
	reached.storeWalk = storeWalk{member: m, absent: absent, visit: func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
		mark(addresses)
		return readHeaders(ctx, addresses)
	}}
	return reached, err
}

// isWalkable reports whether a bounded step may walk all moves of the records with sizes.
func isWalkable(session *replica.Session, sizes map[commitlog.RefID]int64) bool {
	var totalSize int64
	for _, size := range sizes {
		totalSize += size
	}
	return totalSize <= cmp.Or(session.Config.Environment.Sizes.RollbackReplay, defaultRollbackReplay)
}

// markReached returns the marks of all moves on m. With isBounded, it returns nil for a large remote.
func (t *task) markReached(ctx context.Context, m *replica.Member, isBounded bool) (*marks, error) {
	sizes, err := listRecordSizes(ctx, m)
	if err != nil || (isBounded && !isWalkable(t.session, sizes)) {
		return nil, err
	}
	records, err := readRecords(ctx, m, sortRefs(sizes))
	if err != nil {
		return nil, err
	}
	reached, err := t.newMarks(ctx, m)
	if err == nil {
		err = reached.run(ctx, records)
	}
	return reached, err
}

// sweepLocks rolls back the abandoned pushes on m, and closes the idle packs. It skips a pack that was idle at the sweep at
// previous, and returns the time of this one, on the server's clock, and the number of locks.
func (t *task) sweepLocks(ctx context.Context, m *replica.Member, previous time.Time, mayWait bool) (now time.Time, lockCount int, _ error) {
	packs, timeout := m.Files.GetPacks(), t.session.Config.Environment.LockTimeout
	locks, err := packs.ListLocks(ctx)
	if err == nil && len(locks) > 0 {
		now, err = readServerTime(ctx, t.session, m)
	}
	if err != nil {
		return now, 0, err
	}
	closePack := func(ctx context.Context, packID codec.ID) error {
		if err := m.Files.UseReserve(ctx, func() error { return packs.Seal(ctx, packID) }); err != nil {
			return err
		}
		return packs.Unlock(ctx, packID)
	}
	var mutex sync.Mutex
	tornOffsets, recentSizes := map[codec.ID]int64{}, map[codec.ID]int64{}
	// A server whose time is far behind the client's may have file times that never advance.
	// No pack there ever seems idle for a day, so `maintain` closes them all.
	lag := t.session.Config.Environment.Now().Sub(now)
	mayHaveStopped, closesAll := mayWait && lag >= timeout, mayWait && t.duration == 0 && lag >= maxIdleDuration
	err = replica.RunParallel(ctx, locks, func(ctx context.Context, packID codec.ID) error {
		info, err := m.Client.Stat(ctx, packs.GetPackPath(packID, packstore.DataSuffix))
		if errors.Is(err, fs.ErrNotExist) {
			if info, err = m.Client.Stat(ctx, packs.GetLockPath(packID)); errors.Is(err, fs.ErrNotExist) {
				return nil
			}
		}
		idleDuration := now.Sub(info.ModTime)
		if err != nil || (idleDuration < timeout && !mayHaveStopped) || (previous.Sub(info.ModTime) >= timeout && idleDuration < maxIdleDuration) {
			return err
		}
		offset := info.Size
		if info.Size > 0 {
			offset, err = packs.FindTornSlice(ctx, packID, info.Size)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // a power loss has removed the unsynced file
		} else if err == nil && offset < info.Size {
			mutex.Lock()
			defer mutex.Unlock()
			if tornOffsets[packID] = offset; idleDuration < timeout {
				recentSizes[packID] = info.Size
			}
		} else if err == nil && (closesAll || idleDuration >= timeout && (info.Size == 0 || idleDuration >= maxIdleDuration)) {
			err = closePack(ctx, packID)
		}
		return err
	})
	// Only their sizes show whether those appends have ended. One in progress nearly always grows during the first, short delay.
	for _, delay := range []time.Duration{min(timeout, minGrowthDelay), timeout} {
		if err == nil && len(recentSizes) > 0 {
			err = reliable.Sleep(ctx, delay)
		}
		for _, packID := range locks {
			if size, isRecent := recentSizes[packID]; isRecent && err == nil {
				if info, err := m.Client.Stat(ctx, packs.GetPackPath(packID, packstore.DataSuffix)); err != nil || info.Size != size {
					delete(recentSizes, packID)
					delete(tornOffsets, packID)
				}
			}
		}
	}
	if err != nil || len(tornOffsets) == 0 {
		return now, len(locks), err
	}
	// A saved slice that damage has shortened looks torn too, and its remaining bytes may be the last copy. Unless a walk of all
	// moves rules that out, the bytes stay. `remote gc` makes that walk.
	reached, err := t.markReached(ctx, m, t.duration > 0)
	if err != nil {
		return now, 0, err
	}
	return now, len(locks), replica.RunParallel(ctx, locks, func(ctx context.Context, packID codec.ID) error {
		offset, isTorn := tornOffsets[packID]
		if !isTorn {
			return nil
		} else if reached == nil || len(reached.lost) > 0 || reached.ends[packID] > offset {
			return closePack(ctx, packID)
		}
		return m.Files.UseReserve(ctx, func() error {
			_, err := packs.RollBack(ctx, packID, offset)
			if errors.Is(err, transport.ErrRejected) { // The file is append-only, so the bytes stay.
				return closePack(ctx, packID)
			}
			return err
		})
	})
}

// noteSweep is the file with what the last search for missing notes has seen on one server.
type noteSweep struct {
	Epoch      codec.ID
	Generation int64
	// FeedSizes were read before the records were listed.
	FeedSizes [commitlog.FeedCount]int64
	Refs      []commitlog.RefID
	Sizes     []int64
	// Bases has the replica.Record.GetEntryBase of each record's last entry, which has a note. Release 0.5 stores none.
	Bases []int64
}

const (
	noteSweepFileName = "notes"
	// maxSweptFeedSize bounds the bytes that are read of one feed. A note beyond them is repeated.
	maxSweptFeedSize = 4 << 20
)

// sweepNotes appends a note for each record on m that has changed without one since the last sweep: its writer was killed, or damage
// has shortened it. It returns the number of records.
func (t *task) sweepNotes(ctx context.Context, m *replica.Member) (recordCount int, _ error) {
	previous, err := readDerivedFile[noteSweep](ctx, m, noteSweepFileName)
	if err != nil {
		return 0, err
	}
	next, knownRefs := noteSweep{Epoch: m.GetMembership().Epoch, Generation: t.session.GetSnapshot().FeedGeneration}, previous.Refs
	if previous.Epoch != next.Epoch || previous.Generation != next.Generation || len(previous.Refs) != len(previous.Sizes) || slices.Min(previous.FeedSizes[:]) < 0 {
		previous = noteSweep{}
	}
	type notedEntry struct {
		ref        commitlog.RefID
		baseOffset int64
	}
	var isNoted sync.Map
	notes, feedSizes, err := readNotesAfter(ctx, m, previous.FeedSizes)
	if next.FeedSizes = feedSizes; err != nil {
		return 0, err
	}
	for _, note := range notes {
		isNoted.Store(notedEntry{note.Ref, note.BaseOffset}, true)
	}
	sizes, err := listRecordSizes(ctx, m)
	if err == nil {
		err = addUnlistedSizes(ctx, m, sizes, listNotedRefs(notes, knownRefs))
	}
	if err != nil {
		return 0, err
	}
	next.Refs = sortRefs(sizes)
	for _, ref := range next.Refs {
		next.Sizes = append(next.Sizes, sizes[ref])
	}
	next.Bases = make([]int64, len(next.Refs))
	for index, ref := range previous.Refs {
		// A fence or a barrier changes only the size. Its note would make every clone read the record.
		if position, isListed := slices.BinarySearchFunc(next.Refs, ref, commitlog.RefID.Compare); isListed && index < len(previous.Bases) {
			if next.Bases[position] = previous.Bases[index]; previous.Bases[index] > 0 && sizes[ref] > previous.Sizes[index] {
				isNoted.Store(notedEntry{ref, previous.Bases[index]}, true)
			}
		}
		if size := sizes[ref]; size == previous.Sizes[index] {
			delete(sizes, ref)
		} else {
			sizes[ref] = size // also of a record that has vanished
		}
	}
	if err := replica.RunParallel(ctx, sortRefs(sizes), func(ctx context.Context, ref commitlog.RefID) error {
		record, err := m.ReadRecord(ctx, ref)
		if err == nil {
			err = m.NarrowTime(ctx, record)
		}
		if position, isListed := slices.BinarySearchFunc(next.Refs, ref, commitlog.RefID.Compare); isListed {
			next.Bases[position] = record.GetEntryBase()
		}
		if _, found := isNoted.Load(notedEntry{ref, record.GetEntryBase()}); err != nil || found {
			return err
		}
		return m.AppendNote(ctx, ref.GetFeed(), commitlog.Note{Ref: ref, BaseOffset: record.GetEntryBase()})
	}); err != nil {
		return 0, err
	}
	if len(sizes) == 0 && slices.Equal(next.FeedSizes[:], previous.FeedSizes[:]) {
		return len(next.Refs), nil
	}
	return len(next.Refs), writeDerivedFile(ctx, m, noteSweepFileName, next)
}
