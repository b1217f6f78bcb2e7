package indexer

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/catalog"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
)

const (
	// A batch has up to firstSliceLimit slices, and each further one of an update four times as many, up to maxSliceLimit.
	firstSliceLimit = 64
	maxSliceLimit   = 8 << 10
	// entriesPerSlice, times that limit, bounds the objects of a batch.
	entriesPerSlice = 256
)

// maxEntryCount also bounds the objects of a batch, which then take about 50 MiB for each server. Only tests change it.
var maxEntryCount = 250_000

func getMaxEntryCount() int { return pipeline.SelectBufferSize(maxEntryCount, maxEntryCount/10) }

func (u *update) raiseSliceLimit() {
	u.sliceLimit = min(4*u.sliceLimit, pipeline.SelectBufferSize(maxSliceLimit, maxSliceLimit/8))
}

// planBatch moves some of the work in batch.Progress to batch.Slices, and returns the entries of those.
func (u *update) planBatch(ctx context.Context, batch *catalog.Batch) (entries []objectindex.Entry, err error) {
	// Each batch stores the links that remain. A watcher's batches are small, so it adds the moves of further refs only once few do.
	smallRefCount := max(2*firstSliceLimit-(len(batch.NewLinks)+len(batch.Links))/8, 0)
	refCount := min(len(batch.Refs), u.sliceLimit, pipeline.SelectBufferSize(u.sliceLimit, smallRefCount))
	moves, err := catalog.ReadMoves(ctx, u.member, batch.Refs[:refCount])
	if err != nil {
		return nil, err
	}
	var walk download.Walk
	// A lookup costs more than a table, and a slice that is indexed twice does no harm. So a new push is not looked up.
	isNew := map[slice.Address]bool{}
	for _, move := range moves {
		isNew[move.Slice] = isNew[move.Slice] || move.IsNew
	}
	for _, link := range batch.NewLinks {
		isNew[link.Address] = true
	}
	walk.Add(sliceutil.Map(slices.Concat(batch.NewLinks, batch.Links), func(link slice.Link) download.Target { return download.Target{Link: link} })...)
	walk.Add(sliceutil.Map(moves, func(move catalog.Move) download.Target { return download.NewTarget(move.Ref, move.Move) })...)
	remainingSize := pack.GetTableSize(min(u.sliceLimit*entriesPerSlice, getMaxEntryCount()))
	for checkedCount := 0; !walk.IsDone() && len(batch.Slices) < u.sliceLimit && checkedCount < 4*u.sliceLimit && remainingSize > 0; {
		round := walk.TakeRound(min(u.sliceLimit-len(batch.Slices), cmp.Or(u.roundLimit, u.sliceLimit)))
		checkedCount += len(round)
		if round, err = u.selectUnindexed(ctx, round, isNew); err != nil {
			return nil, err
		}
		tables, err := u.reader.ReadHeaders(ctx, sliceutil.Map(round, getAddress))
		if err != nil {
			return nil, err
		}
		count := 0
		for ; count < len(tables) && remainingSize > 0; count++ {
			if tables[count].Header != nil {
				remainingSize -= tables[count].Header.TableLength
			}
		}
		walk.Restore(round[count:])
		if err := u.reader.ReadEntries(ctx, tables[:count]); err != nil {
			return nil, err
		}
		for index, table := range tables[:count] {
			if table.Header != nil {
				for _, link := range table.Header.Links {
					isNew[link.Address] = isNew[link.Address] || link.IsPart()
				}
				walk.Add(sliceutil.Map(table.Header.Links, round[index].Follow)...)
			}
			if table.HasEntries {
				batch.Slices, entries = append(batch.Slices, table.Address), appendEntries(entries, table)
			} else if !slices.Contains(batch.Unreadable, round[index].Link) {
				batch.Unreadable = append(batch.Unreadable, round[index].Link)
			}
		}
		if err := walk.AddEarlierMoves(ctx, u.reader, round[:count], 4*len(batch.Slices)); err != nil {
			return nil, err
		}
	}
	// The next batch looks up again whatever a round has taken in vain. After large tables, that would be every remaining slice each time.
	if u.roundLimit = 0; remainingSize <= 0 {
		u.roundLimit = len(batch.Slices) + len(batch.Slices)/4 + 1
	}
	batch.Refs, batch.Links, batch.NewLinks = append([]catalog.ChangedRef(nil), batch.Refs[refCount:]...), nil, nil
	for !walk.IsDone() {
		for _, target := range walk.TakeRound(maxSliceLimit) {
			if isNew[target.Address] {
				batch.NewLinks = append(batch.NewLinks, target.Link)
			} else {
				batch.Links = append(batch.Links, target.Link)
			}
		}
	}
	u.raiseSliceLimit()
	return entries, nil
}

func getAddress(target download.Target) slice.Address { return target.Address }

// selectUnindexed returns those of targets that are new, or that the index lacks.
func (u *update) selectUnindexed(ctx context.Context, targets []download.Target, isNew map[slice.Address]bool) ([]download.Target, error) {
	uncertain := slices.DeleteFunc(sliceutil.Map(targets, getAddress), func(address slice.Address) bool { return isNew[address] })
	found, err := catalog.FindIndexed(ctx, u.index, uncertain)
	isIndexed := map[slice.Address]bool{}
	for index := range found {
		isIndexed[uncertain[index]] = found[index]
	}
	return slices.DeleteFunc(targets, func(target download.Target) bool { return isIndexed[target.Address] }), err
}

func appendEntries(entries []objectindex.Entry, table *download.Table) []objectindex.Entry {
	for _, entry := range table.Entries {
		entries = append(entries, objectindex.Entry{Hash: entry.Hash, Location: catalog.GetLocation(table.Address, entry)})
	}
	return append(entries, catalog.GetSliceEntry(table.Address))
}
