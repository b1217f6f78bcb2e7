package heal

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// A stale member can have files with the right size and wrong bytes, and beside an intact member it must return within about a minute.
// So it hashes what a loss is most likely to have touched, up to a limit. journal/return-to-service.md gives the reasons.
const (
	// defaultReturnHashSize takes 11 s at 100 Mbit/s.
	defaultReturnHashSize = 128 << 20
	// moveOverhead is added to the bytes of each move, since a small slice costs more in requests than in bytes.
	moveOverhead = 6 << 10
)

// returnHash is the position of hashNewest and hashShortPacks.
type returnHash struct {
	// HadPacks and NewestOrder describe the member before any copy. NewestOrder is the highest commitlog.Move.Order.
	HadPacks    bool
	NewestOrder int64
	// The pass continues with Pending, and then skips the MoveCount newest moves. ByteCount is its cost since the last damaged slice.
	Pending   []slice.Address
	MoveCount int
	ByteCount int64
	// ShortPackBytes is the total of hashShortPacks.
	ShortPackBytes int64
}

func (t *task) getReturnHashSize() int64 {
	return cmp.Or(t.session.Config.Environment.Sizes.ReturnHash, defaultReturnHashSize)
}

// hashShortPacks hashes on m the slices that precede the first of missing in each pack, and returns those without an intact copy.
// listings are those of m. A pack that ends with a whole copy has only missed the pushes since the catch-up, and is not short.
func (t *task) hashShortPacks(ctx context.Context, m *replica.Member, c *catchup.Copier, missing []slice.Address, listings map[string]packstore.Directory,
	progress *returnHash,
) (unreadable []slice.Address, _ error) {
	firsts := slices.DeleteFunc(slices.CompactFunc(missing, func(a, b slice.Address) bool { return a.Pack == b.Pack }), func(first slice.Address) bool {
		if !progress.HadPacks || first.Offset == 0 || progress.ShortPackBytes >= t.getReturnHashSize() ||
			listings[packstore.GetDirectoryName(first.Pack)][first.Pack].EndsWithCopyAt(first.Offset) {
			return true
		}
		progress.ShortPackBytes += first.Offset
		return false
	})
	var mutex sync.Mutex
	err := replica.RunParallel(ctx, firsts, func(ctx context.Context, first slice.Address) error {
		source := m.GetPeer().Files.GetPacks()
		directory, err := source.ListDirectory(ctx, packstore.GetDirectoryName(first.Pack))
		var addresses []slice.Address
		if err == nil {
			addresses, err = source.ListSlices(ctx, first.Pack, directory[first.Pack], packstore.Range{To: first.Offset})
		}
		if err != nil {
			return catchup.WrapSourceError(err)
		}
		slices.SortFunc(addresses, catchup.CompareLocations)
		addresses = slices.DeleteFunc(addresses, c.Absent.HasSlice)
		headers, err := t.newRewritingVisitor(m, c)(ctx, addresses)
		mutex.Lock()
		defer mutex.Unlock()
		unreadable = append(unreadable, selectUnreadable(addresses, headers)...)
		return err
	})
	return unreadable, err
}

// hashNewest hashes the uploads of the moves that m had before the copy, newest first, and writes the damaged slices again. It ends once
// as many consecutive bytes are intact as m has missed, plus getReturnHashSize. It reports whether a slice has no intact copy.
func (t *task) hashNewest(ctx context.Context, m *replica.Member, c *catchup.Copier, progress *returnProgress) (hasUnreadable bool, _ error) {
	records, err := listRecords(ctx, m)
	if err != nil {
		return false, err
	}
	for isExpired, limit := t.startReturnTimer(), t.getReturnHashSize(); ; {
		maxCount := progress.MoveCount + int(max(limit-progress.ByteCount, 0)/(moveOverhead+scrubbedMoveSize)) + 1
		moves, missedBytes, err := listNewestMoves(ctx, m, c.Absent, records, progress.NewestOrder, maxCount)
		moves = moves[min(progress.MoveCount, len(moves)):]
		if limit = t.getReturnHashSize() + missedBytes; err != nil || progress.ByteCount >= limit || len(moves)+len(progress.Pending) == 0 {
			return false, err
		}
		// The pass takes Pending from its end, and adds the parts there.
		var queue []slice.Address
		for _, move := range slices.Backward(moves) {
			queue = append(queue, move.Slice)
		}
		pass := scrubProgress{hashPass: hashPass{IsHashing: true, Pending: slices.Concat(queue, progress.Pending)}}
		replacedCount := t.totals[m].ReplacedCount
		err = t.hashMoves(ctx, m, &pass, func() int64 { return 2 * (limit - progress.ByteCount) }, func(byteCount int64) (bool, error) {
			for len(queue) > 0 && (len(queue) > len(pass.Pending) || queue[len(queue)-1] != pass.Pending[len(queue)-1]) {
				queue, byteCount = queue[:len(queue)-1], byteCount+moveOverhead
				progress.MoveCount++
			}
			if progress.Pending, progress.ByteCount = pass.Pending[len(queue):], progress.ByteCount+byteCount; t.totals[m].ReplacedCount > replacedCount {
				progress.ByteCount, replacedCount = 0, t.totals[m].ReplacedCount
			}
			if pass.LostCount > 0 {
				return false, nil // The stored position precedes the lost slice.
			}
			return progress.ByteCount < limit && !isExpired(), progress.store(ctx, m)
		})
		if isComplete := progress.ByteCount >= limit || (!pass.IsHashing && progress.MoveCount < maxCount); err != nil || pass.LostCount > 0 || isComplete {
			return pass.LostCount > 0, err
		} else if isExpired() {
			return false, catchup.ErrStopped
		}
	}
}

// listNewestMoves returns, newest first, up to maxCount moves of records whose order is at most maxOrder. missedBytes is the total length of
// the slices of the later moves. The reads of a record grow only while it may have more of the result.
func listNewestMoves(ctx context.Context, m *replica.Member, absent *catchup.Absent, records []replica.Record, maxOrder int64, maxCount int,
) (newest []commitlog.Move, missedBytes int64, err error) {
	type cursor struct {
		ref                   commitlog.RefID
		sequence, missedBytes int64
		moves                 []commitlog.Move
	}
	var cursors []*cursor
	for _, record := range records {
		cursors = append(cursors, &cursor{ref: record.Ref, sequence: record.GetMove().Sequence})
	}
	for readCount := 4; len(cursors) > 0 && err == nil; readCount *= 4 {
		err = replica.RunShortRequests(ctx, m, cursors, func(ctx context.Context, c *cursor) error {
			c.moves, c.missedBytes = nil, 0
			for move, err := range m.IterateExpectedMoves(ctx, c.ref, c.sequence, int64(readCount)) {
				if c.sequence = move.Sequence - 1; err != nil {
					return err
				} else if move.Order > maxOrder {
					c.missedBytes += move.Slice.Length
				} else if !absent.HasSlice(move.Slice) {
					if c.moves = append(c.moves, move); len(c.moves) == readCount {
						break
					}
				}
			}
			return nil
		})
		for _, c := range cursors {
			newest, missedBytes = append(newest, c.moves...), missedBytes+c.missedBytes
		}
		slices.SortFunc(newest, func(a, b commitlog.Move) int {
			return cmp.Or(cmp.Compare(b.Order, a.Order), catchup.CompareLocations(b.Slice, a.Slice))
		})
		minOrder := int64(math.MinInt64)
		if len(newest) >= maxCount {
			newest, minOrder = newest[:maxCount], newest[maxCount-1].Order
		}
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return len(c.moves) < readCount || c.moves[readCount-1].Order < minOrder })
	}
	return newest, missedBytes, err
}
