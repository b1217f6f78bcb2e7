package heal

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// getMoveBatchSize returns the number of moves whose slices are visited together.
func getMoveBatchSize(m *replica.Member) int { return cmp.Or(m.Files.GetSizes().WalkMoveCount, 1<<14) }

// visitor is catchup.Walk.Visit.
type visitor = func(context.Context, []slice.Address) ([]*slice.Header, error)

// storeWalk visits every slice that the accepted moves of one server reach. It keeps 8 bytes for each slice.
type storeWalk struct {
	member *replica.Member
	// absent lists moves whose closure is known to be lost. Their slices are not visited.
	absent *catchup.Absent
	visit  visitor

	// isQueued has the slices that have been visited, or will be as those of moves.
	isQueued map[codec.ID]bool
	// starts has the last entry that run has visited in each record.
	starts map[commitlog.RefID]int64
	// lost are the slices for which visit has returned no header.
	lost []slice.Address
	// unreadable are the slices that listCorruptUnreached has found without an intact copy, with or without zeros.
	unreadable []slice.Address
	// covered has the ranges of the visited slices, by pack. Adjacent ones are joined.
	covered map[codec.ID][]packstore.File
}

func getKey(address slice.Address) codec.ID {
	return codec.ComputeDigest(slice.AppendAddress(nil, address))
}

// run visits the slices of the moves up to the last entries of records. A later call continues with newer moves.
func (w *storeWalk) run(ctx context.Context, records []replica.Record) error {
	if w.isQueued == nil {
		w.isQueued, w.starts, w.covered = map[codec.ID]bool{}, map[commitlog.RefID]int64{}, map[codec.ID][]packstore.File{}
	}
	if err := w.queueMoves(ctx, records); err != nil {
		return err
	}
	err := w.forEachBatch(ctx, records, func(roots []slice.Link) error {
		isFirstLevel := true
		closure, err := catchup.Walk{Visit: w.visit, SelectLinks: func(_ context.Context, links []slice.Link) ([]slice.Link, error) {
			defer func() { isFirstLevel = false }()
			return slices.DeleteFunc(links, func(link slice.Link) bool {
				key := getKey(link.Address)
				wasQueued := w.isQueued[key]
				w.isQueued[key] = true
				return (wasQueued && !isFirstLevel) || w.absent.IsReplaced(link)
			}), nil
		}}.Run(ctx, roots)
		w.lost = append(w.lost, closure.ListLost()...)
		for _, address := range slices.SortedFunc(maps.Keys(closure), catchup.CompareLocations) {
			if files := w.covered[address.Pack]; len(files) > 0 && files[len(files)-1].To == address.Offset {
				files[len(files)-1].To = address.GetEnd()
			} else {
				w.covered[address.Pack] = append(files, packstore.File{Range: packstore.Range{From: address.Offset, To: address.GetEnd()}})
			}
		}
		return err
	})
	for _, record := range records {
		w.starts[record.Ref] = record.Start
	}
	return err
}

// queueMoves adds the slices of the moves to w.isQueued. That ends the walk of each batch at its own uploads.
func (w *storeWalk) queueMoves(ctx context.Context, records []replica.Record) error {
	return w.forEachBatch(ctx, records, func(links []slice.Link) error {
		for _, link := range links {
			w.isQueued[getKey(link.Address)] = true
		}
		return nil
	})
}

// isExempt reports whether a walk skips move, in a record whose last move is last. A line of absent is permanent, and a catch-up can copy a
// broken slice again and make it the head, so such a move is skipped only while another has superseded it.
func isExempt(absent *catchup.Absent, move, last commitlog.Move) bool {
	return absent.HasSlice(move.Slice) && (move.Slice != last.Slice || absent.IsReplaced(slice.Link{Address: move.Slice}))
}

// forEachBatch passes the slices of the new moves of records to visit, one call at a time.
func (w *storeWalk) forEachBatch(ctx context.Context, records []replica.Record, visit func([]slice.Link) error) error {
	var mutex sync.Mutex
	var batch []slice.Link
	add := func(moves []commitlog.Move, last commitlog.Move) (err error) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, move := range moves {
			if !isExempt(w.absent, move, last) {
				batch = append(batch, slice.Link{Address: move.Slice})
			}
		}
		if len(batch) >= getMoveBatchSize(w.member) {
			batch, err = nil, visit(batch)
		}
		return err
	}
	err := replica.RunParallel(ctx, records, func(ctx context.Context, record replica.Record) error {
		for entry, err := range w.member.Files.IterateEntries(ctx, record.Ref, record.Entry) {
			// The last entry of an earlier call was provisional, so another one can have replaced it.
			if err != nil || entry.End <= w.starts[record.Ref] {
				return err
			} else if err := add(entry.Moves, record.GetMove()); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return visit(batch)
}

// newHeaderVisitor returns a visitor that only reads the headers, from any of members.
func newHeaderVisitor(session *replica.Session, members ...*replica.Member) visitor {
	return func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
		headers, extents := make([]*slice.Header, len(addresses)), make([]*download.Extent, len(addresses))
		for index, address := range addresses {
			extents[index] = &download.Extent{Address: address, Length: address.GetRecordsOffset(), Consume: func(data []byte) error {
				header, err := slice.DecodeHeader(address, data)
				if err == nil {
					headers[index] = header
				}
				return err
			}}
		}
		reader := download.NewReader(session, members...)
		err := reader.Read(ctx, extents)
		if err == nil && slices.Contains(headers, nil) {
			err = reader.GetFailure() // A server that has not answered may have the header.
		}
		return headers, err
	}
}

// newSearchVisitor is newHeaderVisitor for m, and returns no header for a slice that isLost accepts.
func newSearchVisitor(session *replica.Session, m *replica.Member, isLost func(slice.Address) bool) visitor {
	return func(ctx context.Context, addresses []slice.Address) ([]*slice.Header, error) {
		headers, err := newHeaderVisitor(session, m)(ctx, addresses)
		for index, address := range addresses {
			if isLost(address) {
				headers[index] = nil
			}
		}
		return headers, err
	}
}

// ListRecentSlices returns the slices of about moveCount of the newest moves of records on m, and at least those of each last move,
// with their parts. isComplete is set if it has omitted no move. Otherwise it adds the slices of the inventory, unless moveCount is 0.
func ListRecentSlices(ctx context.Context, session *replica.Session, m *replica.Member, records []replica.Record, moveCount int64,
) (addresses []slice.Address, isComplete bool, _ error) {
	var mutex sync.Mutex
	var roots []slice.Link
	var totalCount int64
	for _, record := range records {
		totalCount += min(record.GetMove().Sequence, moveCount+1)
	}
	isComplete = totalCount <= moveCount
	err := replica.RunParallel(ctx, records, func(ctx context.Context, record replica.Record) error {
		remainingCount := moveCount / int64(len(records))
		for entry, err := range m.Files.IterateEntries(ctx, record.Ref, record.Entry) {
			mutex.Lock()
			for _, move := range entry.Moves {
				roots = append(roots, slice.Link{Address: move.Slice})
			}
			mutex.Unlock()
			if remainingCount -= int64(len(entry.Moves)); err != nil || (remainingCount < 0 && !isComplete) {
				return err
			}
		}
		return nil
	})
	var absent *catchup.Absent
	if err == nil {
		absent, err = catchup.ReadAbsent(ctx, m)
	}
	if err == nil {
		addresses, err = listUploadSlices(ctx, session, m, absent, roots, func(link slice.Link) bool { return link.Address.CommitLength == 0 })
	}
	if err != nil || isComplete || moveCount == 0 {
		return addresses, isComplete, err
	}
	packs, err := readInventory(ctx, session, m, absent)
	return sliceutil.RemoveDuplicates(append(addresses, packs.listSlices()...)), false, err
}

// listUploadSlices returns the slices of roots, and those that they reach through the links that isFollowed accepts. It omits what absent
// lists, and the links of such a slice or of one whose header m has lost.
func listUploadSlices(ctx context.Context, session *replica.Session, m *replica.Member, absent *catchup.Absent, roots []slice.Link, isFollowed func(slice.Link) bool,
) (addresses []slice.Address, _ error) {
	isFirstLevel := true
	_, err := catchup.Walk{Visit: newHeaderVisitor(session, m), SelectLinks: func(_ context.Context, links []slice.Link) ([]slice.Link, error) {
		links = slices.DeleteFunc(links, func(link slice.Link) bool {
			return (!isFirstLevel && !isFollowed(link)) || absent.HasSlice(link.Address)
		})
		for _, link := range links {
			addresses = append(addresses, link.Address)
		}
		isFirstLevel = false
		return links, nil
	}}.Run(ctx, roots)
	return addresses, err
}
