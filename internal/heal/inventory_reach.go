package heal

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// No move reaches a slice behind the one that an updated inventory has for its pack. That spares a large remote most walks of all moves.

// findReached returns which of addresses the accepted moves on m reach. It writes nothing. With isBounded, it returns nil if that
// needs more moves than a bounded step may walk.
func (t *task) findReached(ctx context.Context, m *replica.Member, addresses []slice.Address, isBounded bool) (map[slice.Address]bool, error) {
	sizes, err := listRecordSizes(ctx, m)
	if err != nil {
		return nil, err
	}
	isReached := map[slice.Address]bool{}
	if !isWalkable(t.session, sizes) {
		packs, err := t.readUpdatedInventory(ctx, m, sizes, isBounded)
		if err != nil || packs == nil {
			return nil, err
		}
		addresses = slices.DeleteFunc(slices.Clone(addresses), func(address slice.Address) bool {
			last := packs.lastSlices[address.Pack]
			isReached[address] = address == last
			return address == last || address.Offset >= last.GetEnd()
		})
		if len(addresses) == 0 {
			return isReached, nil
		}
	}
	reached, err := t.markReached(ctx, m, isBounded)
	if err != nil || reached == nil {
		return nil, err
	}
	for _, address := range addresses {
		isReached[address] = reached.isQueued[getKey(address)]
	}
	return isReached, nil
}

// readUpdatedInventory returns the inventory of m with every move, and stores nothing. sizes are those of the records. With isBounded,
// it returns nil if the stored one lacks more moves than a bounded step may walk.
func (t *task) readUpdatedInventory(ctx context.Context, m *replica.Member, sizes map[commitlog.RefID]int64, isBounded bool) (*inventory, error) {
	absent, err := catchup.ReadAbsent(ctx, m)
	if err != nil {
		return nil, err
	}
	packs, err := readInventory(ctx, t.session, m, absent)
	if !packs.IsClosed {
		packs = newInventory(packs.Scope)
	}
	for _, cursor := range packs.Cursors {
		sizes[cursor.Ref] = max(sizes[cursor.Ref]-cursor.Size, 0)
	}
	if err != nil || (isBounded && !isWalkable(t.session, sizes)) {
		return nil, err
	}
	packs.isReadOnly = true
	_, isUpdated, err := packs.update(ctx, t.session, m, absent, &commitlog.RefID{}, func(int64) (bool, error) { return !isBounded || len(packs.pending) == 0, nil })
	if !isUpdated && err == nil {
		return nil, nil
	}
	return packs, err
}

// hasInventoryOnEither reports whether each slice of the inventory of m is on m or on the other member, and the scrub knows of no lost
// one. The two then complete each other as if one were intact. sizes are those of the records on m.
func (t *task) hasInventoryOnEither(ctx context.Context, m *replica.Member, sizes map[commitlog.RefID]int64) (bool, error) {
	progress, err := readScrubProgress(ctx, m)
	if err != nil || progress.hasLosses() {
		return false, err
	}
	packs, err := t.readUpdatedInventory(ctx, m, maps.Clone(sizes), false)
	if err != nil {
		return false, err
	}
	addresses := packs.listSlices()
	for _, holder := range []*replica.Member{m, m.GetPeer()} {
		headers, err := catchup.FindWholeSlices(ctx, t.session, holder, addresses, func(slice.Address) bool { return true })
		if addresses = selectUnreadable(addresses, headers); err != nil && holder != m {
			return false, catchup.WrapSourceError(err)
		} else if err != nil {
			return false, err
		}
	}
	return len(addresses) == 0, nil
}

// markInventory updates the inventory of m, and returns marks that cover each pack up to its slice there, without the gaps. It returns nil if finishBatch
// ends the update.
func (t *task) markInventory(ctx context.Context, m *replica.Member, absent *catchup.Absent, finishBatch batchFinisher) (*marks, error) {
	packs, err := readInventory(ctx, t.session, m, absent)
	if err != nil {
		return nil, err
	} else if _, isUpdated, err := packs.update(ctx, t.session, m, absent, &commitlog.RefID{}, finishBatch); err != nil || !isUpdated {
		return nil, err
	}
	progress, err := readScrubProgress(ctx, m) // The inventory lacks the parts of a lost slice.
	covered := map[codec.ID][]packstore.File{}
	for packID := range packs.lastSlices {
		covered[packID] = packs.listCoveredRanges(packID)
	}
	return &marks{storeWalk: storeWalk{member: m, absent: absent, covered: covered, lost: progress.Lost}}, err
}
