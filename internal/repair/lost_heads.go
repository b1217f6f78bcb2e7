package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// lostHeadsName is the cursor file with the heads that a stale server lacks, and that no server shows. Every step requires
// them, since only one clone may know them.
const lostHeadsName = "lost-heads"

// lostHead is a head with the slice of the server that once held it, or zero.
type lostHead struct {
	remote.Head
	Slice lengthlog.Slice
}

// lostHeadsCursor is the content of the file lostHeadsName. It expires once the server returns to service after Position.
type lostHeadsCursor struct {
	Position lengthlog.Position
	Heads    []lostHead
}

// readLostHeads sets storedLostHeads if r is stale.
func (r *replica) readLostHeads(ctx context.Context) error {
	if !r.server.IsStale() {
		return nil
	}
	var cursor lostHeadsCursor
	_, err := r.server.ReadCursor(ctx, lostHeadsName, &cursor)
	if r.storedLostHeads = cursor.Heads; err != nil || len(cursor.Heads) == 0 || cursor.Position.Offset < lengthlog.AnchorSize {
		return err
	}
	err = r.server.ScanRecords(ctx, cursor.Position, -1, func(record *lengthlog.Record) error {
		if record.Kind != lengthlog.KindRestored || record.Void || record.After.IsStale() {
			return nil
		}
		r.storedLostHeads = nil
		return remote.ErrEndOfRange
	})
	if errors.Is(err, remote.ErrAnchorMismatch) {
		return nil // the record has lost more since then
	}
	return err
}

// restoreAddedLostHeads handles the heads that other clients have stored since the step began.
func (s *step) restoreAddedLostHeads(ctx context.Context, r *replica) error {
	known := r.storedLostHeads
	if err := r.readLostHeads(ctx); err != nil {
		return err
	}
	if !slices.ContainsFunc(r.storedLostHeads, func(head lostHead) bool { return !slices.Contains(known, head) }) {
		return nil
	}
	return s.restoreEarlierHeads(ctx, r)
}

// storeLostHeads updates the file lostHeadsName if r is stale. It also lists a head as a missing commit, which keeps
// earlier releases from returning r to service.
func (r *replica) storeLostHeads(ctx context.Context) error {
	if !r.server.IsStale() {
		return nil
	}
	var heads []lostHead
	missingCount := len(r.scrub.Missing)
	for _, head := range slices.DeleteFunc(r.listLostHeads(), r.isPeerHead) {
		next := lostHead{Head: head}
		isOfHead := func(link remote.Link) bool {
			return link.Commit == remote.GetCommitID(head.Commit) && !link.Pack.IsZero()
		}
		if index := slices.IndexFunc(r.lostHeadLinks, isOfHead); index >= 0 {
			next.Slice = r.lostHeadLinks[index].Slice
		}
		if heads = append(heads, next); len(r.scrub.Missing) == 0 {
			r.scrub.addMissing(newReference(r, next.Slice, head.Commit), r.lostHeads[head])
		}
	}
	if len(r.scrub.Missing) != missingCount {
		if err := r.writeScrubCursor(ctx); err != nil {
			return err
		}
	}
	if slices.Equal(heads, r.storedLostHeads) {
		return nil
	}
	r.storedLostHeads = heads
	return r.server.WriteCursor(ctx, lostHeadsName, lostHeadsCursor{r.summary.Position, heads})
}
