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
)

const (
	inventoryFileName = "inventory"
	// The batches of an update double from minInventoryBatchCount moves, so that a slow link completes one. None reads less than it writes.
	minInventoryBatchCount = 64
	// inventoryCursorSize is about the bytes of an inventoryCursor in the file.
	inventoryCursorSize = 80
)

// inventory is the file with the last slice of each pack that the accepted moves on one server reach. It shows a vanished or short
// pack in that server's listing alone, without a walk of the history.
type inventory struct {
	Scope   inventoryScope
	Cursors []inventoryCursor
	// Addresses is the encoding of lastSlices.
	Addresses  []byte
	lastSlices map[codec.ID]slice.Address
	// Gaps is the encoding of gaps, which has the sorted ranges before each of lastSlices in which update has met no slice. It is a hint:
	// release 0.5 drops it, and a range can hold the parts of a slice whose header is lost.
	Gaps []byte `json:",omitempty"`
	gaps map[codec.ID][]packstore.Range
	// IsClosed is set if every update has followed the links that name a move which the record lacks. Release 0.5 does not, and drops it.
	IsClosed bool `json:",omitzero"`
	// Pending is the encoding of pending, which has the slices of such links that no batch has visited yet.
	Pending []byte `json:",omitempty"`
	pending []slice.Link
	// isReadOnly keeps update from storing it.
	isReadOnly bool
}

// inventoryScope changes with each event after which a slice that a move has reached may rightly be absent.
type inventoryScope struct {
	Epoch                        codec.ID
	CollectionCount, RepairCount int64
	ListedSliceCount             int
}

// inventoryCursor states that the inventory has the moves of Ref up to Sequence. Size is that of the record if those were all.
type inventoryCursor struct {
	Ref            commitlog.RefID
	Sequence, Size int64
}

// readInventory returns the inventory of m, which is empty if it has another scope. absent is the list of m.
func readInventory(ctx context.Context, session *replica.Session, m *replica.Member, absent *catchup.Absent) (*inventory, error) {
	snapshot, listedCount := session.GetSnapshot(), len(absent.ListAddresses(catchup.Broken))+len(absent.ListAddresses(catchup.Replaced))
	scope := inventoryScope{m.GetMembership().Epoch, snapshot.CollectionCount, snapshot.RepairCount, listedCount}
	stored, err := readDerivedFile[inventory](ctx, m, inventoryFileName)
	if stored.Scope != scope || (!stored.IsClosed && snapshot.HasMarkFeature()) { // Beside release 0.5, each step would begin again.
		return newInventory(scope), err
	}
	stored.lastSlices, stored.gaps = map[codec.ID]slice.Address{}, map[codec.ID][]packstore.Range{}
	for _, address := range decodeAddresses(stored.Addresses) {
		stored.lastSlices[address.Pack] = address
	}
	for _, address := range decodeAddresses(stored.Pending) {
		stored.pending = append(stored.pending, slice.Link{Address: address})
	}
	for decoder := codec.NewDecoder(stored.Gaps); decoder.Len() > 0; {
		if packID, gap := decoder.ReadID(), (packstore.Range{From: decoder.ReadInt(), To: decoder.ReadInt()}); !decoder.HasFailed() {
			stored.gaps[packID] = append(stored.gaps[packID], gap)
		}
	}
	return &stored, err
}

func newInventory(scope inventoryScope) *inventory {
	return &inventory{Scope: scope, IsClosed: true, lastSlices: map[codec.ID]slice.Address{}, gaps: map[codec.ID][]packstore.Range{}}
}

func decodeAddresses(data []byte) (addresses []slice.Address) {
	for decoder := codec.NewDecoder(data); decoder.Len() > 0; {
		if address := slice.ReadAddress(decoder); !decoder.HasFailed() && !address.IsZero() {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// addClosure adds the slices of roots and v.pending, and what they reach other than through a move on m, which has its own turn. A catch-up
// can omit a long chain of moves, so it leaves those after the first maxOmittedCount in v.pending. It returns the number of visited slices.
func (v *inventory) addClosure(ctx context.Context, session *replica.Session, m *replica.Member, absent *catchup.Absent, roots []slice.Link, maxOmittedCount int,
) (sliceCount int64, _ error) {
	roots, v.pending = append(roots, v.pending...), nil
	_, err := catchup.Walk{Visit: newHeaderVisitor(session, m), SelectLinks: func(ctx context.Context, links []slice.Link) ([]slice.Link, error) {
		links, err := catchup.SelectUnproven(ctx, m, absent, slices.DeleteFunc(links, func(link slice.Link) bool {
			return link.IsFallback() || absent.HasSlice(link.Address) || (!link.Ref.IsZero() && v.isCovered(link.Address))
		}))
		links = slices.DeleteFunc(links, func(link slice.Link) bool {
			if link.Ref.IsZero() {
				return false
			} else if maxOmittedCount--; maxOmittedCount < 0 {
				v.pending = append(v.pending, slice.Link{Address: link.Address})
			}
			return maxOmittedCount < 0
		})
		for _, link := range slices.SortedFunc(slices.Values(links), func(a, b slice.Link) int { return catchup.CompareLocations(a.Address, b.Address) }) {
			v.addSlice(link.Address)
		}
		sliceCount += int64(len(links))
		return links, err
	}}.Run(ctx, roots)
	return sliceCount, err
}

// isCovered reports whether addSlice has had address.
func (v *inventory) isCovered(address slice.Address) bool {
	return address.GetEnd() <= v.lastSlices[address.Pack].GetEnd() &&
		!slices.ContainsFunc(v.gaps[address.Pack], func(gap packstore.Range) bool { return gap.From < address.GetEnd() && address.Offset < gap.To })
}

// addSlice records that a move reaches address.
func (v *inventory) addSlice(address slice.Address) {
	gaps, end := v.gaps[address.Pack], v.lastSlices[address.Pack].GetEnd()
	if address.GetEnd() > end {
		v.lastSlices[address.Pack], gaps = address, append(gaps, packstore.Range{From: end, To: address.GetEnd()})
	}
	var remaining []packstore.Range
	for _, gap := range gaps {
		if gap.From < address.Offset {
			remaining = append(remaining, packstore.Range{From: gap.From, To: min(gap.To, address.Offset)})
		}
		if gap.To > address.GetEnd() {
			remaining = append(remaining, packstore.Range{From: max(gap.From, address.GetEnd()), To: gap.To})
		}
	}
	v.gaps[address.Pack] = remaining
}

// listCoveredRanges returns the ranges of the pack up to its last slice, without its gaps.
func (v *inventory) listCoveredRanges(packID codec.ID) (covered []packstore.File) {
	var start int64
	for _, gap := range v.gaps[packID] {
		covered, start = append(covered, packstore.File{Range: packstore.Range{From: start, To: gap.From}}), gap.To
	}
	return append(covered, packstore.File{Range: packstore.Range{From: start, To: v.lastSlices[packID].GetEnd()}})
}

// getSize returns about the size of the file.
func (v *inventory) getSize() int64 {
	return int64((len(v.Addresses)+len(v.Gaps))*4/3 + len(v.Cursors)*inventoryCursorSize)
}

// listSlices returns the slices of v, sorted by location.
func (v *inventory) listSlices() []slice.Address {
	return slices.SortedFunc(maps.Values(v.lastSlices), catchup.CompareLocations)
}

// groupByDirectory returns the slices of v by the name of their pack directory.
func (v *inventory) groupByDirectory() map[string][]slice.Address {
	groups := map[string][]slice.Address{}
	for _, address := range v.listSlices() {
		name := packstore.GetDirectoryName(address.Pack)
		groups[name] = append(groups[name], address)
	}
	return groups
}

// update adds the new moves on m of the refs from nextRef on, and advances that, so that it ends on a busy remote too. It stores v after
// each batch. Unless it has finished, it returns the result of finishBatch. byteCount is what it has not passed to that.
func (v *inventory) update(ctx context.Context, session *replica.Session, m *replica.Member, absent *catchup.Absent, nextRef *commitlog.RefID,
	finishBatch batchFinisher,
) (byteCount int64, continues bool, _ error) {
	sizes, err := listRecordSizes(ctx, m)
	if err != nil {
		return 0, false, err
	}
	stored := map[commitlog.RefID]inventoryCursor{}
	for _, cursor := range v.Cursors {
		stored[cursor.Ref] = cursor
	}
	v.Cursors = make([]inventoryCursor, len(sizes))
	var outdated []*inventoryCursor
	for index, ref := range sortRefs(sizes) {
		if v.Cursors[index] = (inventoryCursor{ref, stored[ref].Sequence, stored[ref].Size}); stored[ref].Size != sizes[ref] && ref.Compare(*nextRef) >= 0 {
			outdated = append(outdated, &v.Cursors[index])
		}
	}
	byteCount = int64(len(sizes)) * listedFileSize
	for moveCount := max(cmp.Or(session.GetSizes().InventoryMoveCount, minInventoryBatchCount), int(v.getSize()/scrubbedMoveSize)); len(outdated)+len(v.pending) > 0; moveCount = min(2*moveCount, getMoveBatchSize(m)) {
		batch := outdated[:min(len(outdated), moveCount)]
		roots, err := advanceCursors(ctx, m, batch, sizes, int64(moveCount/max(len(batch), 1)))
		if err != nil {
			return 0, false, err
		}
		sliceCount, err := v.addClosure(ctx, session, m, absent, roots, cmp.Or(session.GetSizes().InventoryMoveCount, minInventoryBatchCount))
		if err != nil {
			return 0, false, err
		}
		if err := v.write(ctx, m); err != nil {
			return 0, false, err
		}
		byteCount += sliceCount * scrubbedMoveSize
		if outdated = slices.DeleteFunc(outdated, func(cursor *inventoryCursor) bool { return cursor.Size == sizes[cursor.Ref] }); len(outdated) > 0 {
			*nextRef = outdated[0].Ref
		}
		if len(outdated)+len(v.pending) > 0 {
			if continues, err = finishBatch(byteCount); err != nil || !continues {
				return 0, false, err
			}
			byteCount = 0
		}
	}
	return byteCount, true, nil
}

func (v *inventory) write(ctx context.Context, m *replica.Member) error {
	if v.isReadOnly {
		return nil
	}
	v.Addresses, v.Gaps, v.Pending = nil, nil, nil
	for _, link := range v.pending {
		v.Pending = slice.AppendAddress(v.Pending, link.Address)
	}
	for _, address := range v.listSlices() {
		v.Addresses = slice.AppendAddress(v.Addresses, address)
		for _, gap := range v.gaps[address.Pack] {
			v.Gaps = codec.AppendInt(codec.AppendInt(append(v.Gaps, address.Pack[:]...), gap.From), gap.To)
		}
	}
	return writeDerivedFile(ctx, m, inventoryFileName, v)
}

// advanceCursors moves each of cursors over up to moveCount moves, and returns links to their slices. sizes were listed before.
func advanceCursors(ctx context.Context, m *replica.Member, cursors []*inventoryCursor, sizes map[commitlog.RefID]int64, moveCount int64,
) (roots []slice.Link, _ error) {
	var mutex sync.Mutex
	err := replica.RunParallel(ctx, cursors, func(ctx context.Context, cursor *inventoryCursor) error {
		record, err := m.ReadRecord(ctx, cursor.Ref)
		if err != nil {
			return err
		}
		start := cursor.Sequence
		if cursor.Sequence = min(record.GetMove().Sequence, start+moveCount); cursor.Sequence == record.GetMove().Sequence {
			cursor.Size = sizes[cursor.Ref]
		}
		for move, err := range m.IterateExpectedMoves(ctx, cursor.Ref, cursor.Sequence, cursor.Sequence-start+1) {
			if err != nil || move.Sequence <= start {
				return err
			}
			mutex.Lock()
			roots = append(roots, slice.Link{Address: move.Slice})
			mutex.Unlock()
		}
		return nil
	})
	return roots, err
}

// visitUncovered passes those of expected to visit that no file in listings covers, and adds the lost ones to p. expected has the slices
// of an inventory by directory.
func (p *hashPass) visitUncovered(ctx context.Context, visit visitor, expected map[string][]slice.Address, listings map[string]packstore.Directory) error {
	var uncovered []slice.Address
	for _, name := range slices.Sorted(maps.Keys(listings)) {
		for _, address := range expected[name] {
			own := packstore.Pack{Files: []packstore.File{{Range: packstore.Range{From: address.Offset, To: address.GetEnd()}}}}
			if len(own.ListRangesBeyond(listings[name][address.Pack])) > 0 && !slices.Contains(p.Lost, address) {
				uncovered = append(uncovered, address)
			}
		}
	}
	if len(uncovered) == 0 {
		return nil
	}
	headers, err := visit(ctx, uncovered)
	for index, header := range headers {
		if header == nil && err == nil {
			p.addLost(uncovered[index])
		}
	}
	return err
}
