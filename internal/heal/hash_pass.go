package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// The batches of a pass double from minHashBatchSize, so that a slow link completes one.
	minHashBatchSize, maxHashBatchSize = 1 << 20, 64 << 20
	// Records are read whole and together, up to a total of maxRecordGroupSize.
	maxRecordGroupSize = 128 << 10
	maxListedLostCount = 1 << 14
	// A link is slow if it needs more than slowLinkTimeout for half of minHashBatchSize. A bounded step would occupy it for minutes, so it
	// leaves a pass to the other clients for slowLinkDelay.
	slowLinkTimeout, slowLinkDelay = 4 * time.Second, 24 * time.Hour
)

// errHashRejected tells a rejected request for a slice from the rejections that read-only credentials cause, which a step ignores.
var errHashRejected = errors.New("the scrub cannot continue")

var errSlowLink = errors.New("the link is too slow for the scrub")

// hashPass is the stored position of a pass that hashes every slice which the moves on one server reach. The scrub and repair share it.
type hashPass struct {
	HashStart time.Time
	IsHashing bool
	// RepairID is the getRepairID of the repair that has begun the pass, or zero.
	RepairID codec.ID
	// The pass continues with Pending, from its end, and then with the moves of Ref up to Sequence and those of the later refs.
	// Sequence is 0 after the last ref.
	Pending  []slice.Address
	Ref      commitlog.RefID
	Sequence int64
	Percent  int
	// ByteCount is about what the pass has read.
	ByteCount int64
	// Lost has the first of the LostCount slices without an intact copy.
	Lost      []slice.Address
	LostCount int

	// isUnreadable, if not nil, makes the pass read only headers, and has the slices that count as lost despite theirs.
	isUnreadable map[slice.Address]bool
}

// hasWellFormedAddresses checks the untrusted addresses of p.
func (p *hashPass) hasWellFormedAddresses() bool {
	return !slices.ContainsFunc(slices.Concat(p.Pending, p.Lost), isMalformedAddress)
}

func isMalformedAddress(address slice.Address) bool {
	decoded, isValid := slice.DecodeMarker(slice.EncodeMarker(address))
	return !isValid || decoded != address
}

func newHashPass(now time.Time) hashPass {
	return hashPass{HashStart: now, IsHashing: true, Sequence: math.MaxInt64}
}

// getRepairID identifies the repair of m under snapshot. In service it depends only on the repair count, so that a pass of several days
// outlasts the snapshots of `remote gc`. A new epoch ends every pass.
func getRepairID(snapshot commitlog.Snapshot, m *replica.Member) codec.ID {
	if isStale(m) {
		return snapshot.ID
	}
	return codec.ComputeDigest(codec.AppendInt(nil, snapshot.RepairCount))
}

// retryLost makes p visit its lost slices again, which another client may be able to restore.
func (p *scrubProgress) retryLost() {
	p.keepLost()
	p.IsHashing = p.IsHashing || len(p.Lost) > 0
	p.Pending, p.Lost, p.LostCount = append(p.Pending, p.Lost...), nil, p.LostCount-len(p.Lost)
}

// discardCleanPass makes the next repair hash m again, unless its pass has found a lost slice.
func discardCleanPass(ctx context.Context, m *replica.Member) error {
	progress, err := readScrubProgress(ctx, m)
	if err != nil || progress.IsHashing || progress.LostCount > 0 {
		return err
	}
	progress.RepairID = codec.ID{}
	return progress.write(ctx, m)
}

// hashMoves continues the pass of progress over m, and writes the damaged slices again. No batch exceeds half of getBudget by much.
func (t *task) hashMoves(ctx context.Context, m *replica.Member, progress *scrubProgress, getBudget func() int64, finishBatch batchFinisher) error {
	c, err := t.getCopier(ctx, m)
	if err != nil {
		return err
	}
	sizes, err := listRecordSizes(ctx, m)
	refs, visit := sortRefs(sizes), t.newRewritingVisitor(m, c)
	if progress.isUnreadable != nil {
		visit = newSearchVisitor(t.session, m, func(address slice.Address) bool { return progress.isUnreadable[address] })
	}
	// A slice that a move names has its own turn. Without a time limit, reading all records is the cheapest way to know those.
	named := storeWalk{member: m, absent: c.Absent, isQueued: map[codec.ID]bool{}}
	if err == nil && t.duration == 0 && progress.Sequence > 0 {
		var records []replica.Record
		if records, err = readRecords(ctx, m, refs); err == nil {
			err = named.queueMoves(ctx, records)
		}
	}
	if isAtStart := progress.Ref == (commitlog.RefID{}) && progress.Sequence > 0; err == nil && !isStale(m) && progress.isUnreadable == nil {
		if t.request.Mode == backend.RepairFull {
			err = checkEveryWitness(ctx, m, math.MaxInt64, m.CheckPosition)
		} else if isAtStart {
			err = t.scrubEarlierEntries(ctx, m)
		}
	}
	byteCount := int64(len(refs)) * listedFileSize
	for continues, batchSize := true, cmp.Or(t.session.GetSizes().HashBatch, minHashBatchSize); err == nil && continues && progress.IsHashing; batchSize = min(2*batchSize, maxHashBatchSize) {
		batchSize = min(batchSize, max(getBudget()/2, 1))
		if len(progress.Pending) == 0 {
			if err := progress.takeMoves(ctx, m, c, refs, sizes, batchSize); err != nil {
				return err
			}
		}
		for _, address := range progress.Pending {
			named.isQueued[getKey(address)] = true
		}
		start := len(progress.Pending)
		for limit := byteCount + batchSize; start > 0 && byteCount < limit; start-- {
			byteCount += progress.Pending[start-1].Length + scrubbedMoveSize
		}
		batch := slices.Compact(slices.SortedFunc(slices.Values(progress.Pending[start:]), catchup.CompareLocations))
		batchContext, cancel := context.WithCancelCause(ctx)
		startBytes := m.Client.GetCounters().ReceivedBytes
		getReceivedBytes := func() int64 { return m.Client.GetCounters().ReceivedBytes - startBytes }
		mayDefer := progress.mayDefer && byteCount >= minHashBatchSize
		timer := time.AfterFunc(slowLinkTimeout, func() {
			if mayDefer && getReceivedBytes() > 0 && getReceivedBytes() < minHashBatchSize/2 {
				cancel(errSlowLink)
			}
		})
		headers, visitErr := visit(batchContext, batch)
		timer.Stop()
		if cancel(nil); visitErr != nil && errors.Is(context.Cause(batchContext), errSlowLink) {
			m.Client.DiscardReplies()
			_, err := finishBatch(getReceivedBytes())
			return cmp.Or(err, errSlowLink)
		} else if errors.Is(visitErr, transport.ErrRejected) {
			return fmt.Errorf("%w: %w", errHashRejected, visitErr)
		} else if visitErr != nil {
			return visitErr
		}
		var links []slice.Link
		for index, header := range headers {
			if header == nil {
				progress.addLost(batch[index])
				continue
			}
			progress.removeLastLost(batch[index])
			for _, link := range header.Links {
				if key := getKey(link.Address); !named.isQueued[key] {
					named.isQueued[key], links = true, append(links, link)
				}
			}
		}
		if links, err = catchup.SelectUnproven(ctx, m, c.Absent, links); err != nil {
			return err
		}
		progress.Pending = progress.Pending[:start]
		for _, link := range links {
			progress.Pending = append(progress.Pending, link.Address)
		}
		if index, _ := slices.BinarySearchFunc(refs, progress.Ref, commitlog.RefID.Compare); len(progress.Pending) > 0 || progress.Sequence > 0 {
			progress.Percent = 100 * index / (len(refs) + 1)
		} else {
			progress.IsHashing, progress.Percent, progress.LastHashEnd = false, 100, m.ReadSharedTime(ctx)
			progress.LastLost, progress.LastLostCount = slices.Clone(progress.Lost), progress.LostCount
			progress.LastHashServerTime, _ = readServerTime(ctx, t.session, m) // The write of progress reports a failure.
		}
		progress.ByteCount, progress.HashedSinceListing = progress.ByteCount+byteCount, progress.HashedSinceListing+byteCount
		continues, err = finishBatch(byteCount)
		byteCount = 0
	}
	return err
}

func (p *hashPass) addLost(address slice.Address) {
	if slices.Contains(p.Lost, address) {
		return
	} else if p.LostCount++; len(p.Lost) < maxListedLostCount {
		p.Lost = append(p.Lost, address)
	}
}

// takeMoves adds the slices of the next moves to p.Pending: those of some small records, or about size bytes of a large one. It fills the
// gaps between them.
func (p *hashPass) takeMoves(ctx context.Context, m *replica.Member, c *catchup.Copier, refs []commitlog.RefID, sizes map[commitlog.RefID]int64, size int64) error {
	start, isFound := slices.BinarySearchFunc(refs, p.Ref, commitlog.RefID.Compare)
	if start == len(refs) || p.Sequence == 0 {
		p.Sequence = 0
		return nil
	} else if !isFound {
		p.Ref, p.Sequence = refs[start], math.MaxInt64
	}
	end, groupSize := start+1, sizes[refs[start]]
	for ; end < len(refs) && groupSize+sizes[refs[end]] <= min(size/16, maxRecordGroupSize); end++ {
		groupSize += sizes[refs[end]]
	}
	var mutex sync.Mutex
	var nextSequence int64
	err := replica.RunParallel(ctx, refs[start:end], func(ctx context.Context, ref commitlog.RefID) error {
		sequence := int64(math.MaxInt64)
		if ref == p.Ref {
			sequence = p.Sequence
		}
		var next commitlog.Move
		for move, err := range m.IterateMoves(ctx, ref, sequence) {
			if err == nil {
				err = c.FillGap(ctx, ref, move, next)
			}
			if next = move; err != nil {
				return err
			} else if end == start+1 && size <= 0 {
				nextSequence = move.Sequence
				return nil
			}
			mutex.Lock()
			if size -= move.Slice.Length + scrubbedMoveSize; !isExempt(c.Absent, move, m.GetCachedRecord(ref).GetMove()) {
				p.Pending = append(p.Pending, move.Slice)
			}
			mutex.Unlock()
		}
		if err := c.FillGap(ctx, ref, commitlog.Move{}, next); err != nil {
			return err
		}
		// The bytes after the last entry may be a zeroed one. A note makes the next step compare the ref with the other server's.
		if record := m.GetCachedRecord(ref); sizes[ref]-record.End > 2*commitlog.WindowSize && getSource(m) != nil && !isStale(m) {
			tail, err := m.Files.ReadExtent(ctx, m.Files.GetRecordPath(ref), record.End, min(sizes[ref]-record.End, maxRecordGroupSize))
			if err != nil || (tail.GetEnd() == sizes[ref] && tail.CountInvalidBytes(record.End) < commitlog.WindowSize) { // Fences need no note.
				return err
			}
			return m.AppendNote(ctx, ref.GetFeed(), commitlog.Note{Ref: ref, BaseOffset: record.GetEntryBase()})
		}
		return nil
	})
	slices.SortFunc(p.Pending, catchup.CompareLocations)
	if p.Sequence = nextSequence; nextSequence == 0 && end < len(refs) {
		p.Ref, p.Sequence = refs[end], math.MaxInt64
	}
	return err
}
