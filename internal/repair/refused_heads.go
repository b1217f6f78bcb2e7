package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// maxRivalCount bounds the saved heads of a ref among which replaceRefusedHeads looks for one with its closure.
const maxRivalCount = 64

// refusedHeadSearch finds the branches whose heads a corrupt length record may accept only because the entry that had won their
// race is missing. Such a head was not saved if it diverges from one with a receipt, unless a repair has since moved the branch
// or returned it to service.
type refusedHeadSearch struct {
	replay *lenientReplay
	// refs are the current refs of the server.
	refs map[string]lengthlog.Ref
	// saved has the last entries of each ref with a receipt of remote.ReceiptSaved, oldest first.
	saved map[string][]lengthlog.Ref
	// isSingleMove has the branches whose current entry moves no other ref, and was appended in service. A push of several refs
	// cannot be undone as a whole, because no entry deletes a ref.
	isSingleMove map[string]bool
	// namesByReceipt has the keys of isSingleMove by the nonces of the receipts that show their entries to be saved.
	namesByReceipt map[lengthlog.ID]string
	// repairOffset is the end of the last entry that has started an epoch after a loss. endedRepairOffset is the last
	// such offset after which the server may have returned to service.
	repairOffset, endedRepairOffset int64
}

func newRefusedHeadSearch(tables lengthlog.Tables) *refusedHeadSearch {
	return &refusedHeadSearch{
		replay: newLenientReplay(tables), refs: tables.Refs, saved: map[string][]lengthlog.Ref{},
		isSingleMove: map[string]bool{}, namesByReceipt: map[lengthlog.ID]string{},
	}
}

func (f *refusedHeadSearch) applyRecord(record *lengthlog.Record) error {
	if err := f.replay.applyRecord(record); err != nil {
		return err
	}
	// A gap may be a torn append. The loss of the entry that has ended a repair leads to a further epoch.
	if !record.After.IsStale() || (record.Kind == lengthlog.KindEpoch && !record.Void && f.replay.gapEnd > f.repairOffset) {
		f.endedRepairOffset = max(f.endedRepairOffset, f.repairOffset)
	}
	if record.Epoch > record.After.Position.Epoch { // the entry that has started this epoch is missing
		f.endedRepairOffset = record.End
	} else if record.Kind == lengthlog.KindEpoch && !record.Void && record.After.IsStale() {
		f.repairOffset = record.End
	}
	for _, entry := range f.replay.receipts[record.Nonce] {
		if ref := f.replay.confirmed[entry.name]; ref.Token == entry.token {
			earlier := f.saved[entry.name]
			f.saved[entry.name] = append(earlier[max(len(earlier)+1-maxRivalCount, 0):], ref)
		}
	}
	delete(f.isSingleMove, f.namesByReceipt[record.Nonce])
	for _, update := range record.Updates {
		if record.Author == lossAuthor {
			delete(f.saved, update.Name)
		}
		if f.refs[update.Name].Token == record.Nonce && len(record.Updates) == 1 && !lengthlog.IsTag(update.Name) && !record.After.IsStale() {
			f.isSingleMove[update.Name] = true
			for _, nonce := range remote.ListReceiptNonces(record.Nonce, remote.ReceiptSaved) {
				f.namesByReceipt[nonce] = update.Name
			}
		}
	}
	return nil
}

// listSavedRivals returns, by name, the saved heads that may replace the current one if they have diverged from it.
func (f *refusedHeadSearch) listSavedRivals() map[string][]lengthlog.Ref {
	for name, refs := range f.saved {
		f.saved[name] = slices.DeleteFunc(refs, func(ref lengthlog.Ref) bool { return ref.End <= f.endedRepairOffset })
	}
	maps.DeleteFunc(f.saved, func(name string, refs []lengthlog.Ref) bool { return !f.isSingleMove[name] || len(refs) == 0 })
	return f.saved
}

// readSavedRivals is listSavedRivals for the record of r, if salvageHeads would replay that.
func (r *replica) readSavedRivals(ctx context.Context) (map[string][]lengthlog.Ref, error) {
	if !r.server.IsStale() || r.hasIntactPeer() || !r.scrub.IsRecordCorrupt {
		return nil, nil
	}
	search := newRefusedHeadSearch(r.tables)
	err := r.server.ScanRecords(ctx, lengthlog.Position{}, r.summary.Position.Offset, search.applyRecord)
	return search.listSavedRivals(), err
}

// replaceRefusedHeads gives each branch of r that is at a refused push its saved head. A recovered branch keeps that push, since a
// merge whose entry is missing may have saved it.
func (s *step) replaceRefusedHeads(ctx context.Context, r *replica) error {
	for range maxRaceCount {
		rivals, err := s.selectDivergedRivals(ctx, r)
		if err != nil {
			return err
		}
		plan := newRefPlan(r, replacementAuthor)
		for _, name := range slices.Sorted(maps.Keys(rivals)) {
			if err := s.planReplacement(ctx, plan, name, rivals[name]); err != nil {
				return err
			}
		}
		if isDone, err := plan.commitUpdates(ctx); err != nil || isDone {
			return err
		}
	}
	return failure.Errorf(failure.ErrUnreachable, "other repairs interfered %d times", maxRaceCount)
}

// planReplacement adds to plan the move of the branch name to the last of rivals whose closure can be restored.
func (s *step) planReplacement(ctx context.Context, plan *refPlan, name string, rivals []lengthlog.Ref) error {
	refused := newCandidate(plan.target, name, plan.refs[name])
	for _, rival := range slices.Backward(rivals) {
		saved := newCandidate(plan.target, name, rival)
		copied, err := s.copyClosures(ctx, plan.target, []reference{refused.reference, saved.reference})
		if err != nil || copied.closureSlices[refused.Commit] == nil {
			return err
		}
		if held := copied.closureSlices[saved.Commit]; held != nil {
			plan.beginEntry(replacementAuthor)
			plan.addRecoveredBranch(refused.getHead(), copied.closureSlices[refused.Commit])
			plan.moveRef(saved.getHead(), held)
			return nil
		}
	}
	return nil
}

// selectDivergedRivals returns the results of readSavedRivals that have diverged from the heads of r. It omits one that would
// split the pair.
func (s *step) selectDivergedRivals(ctx context.Context, r *replica) (map[string][]lengthlog.Ref, error) {
	rivals, err := r.readSavedRivals(ctx)
	if err != nil || len(rivals) == 0 {
		return nil, err
	}
	var peerRefs map[string]lengthlog.Ref
	if r.peer != nil {
		peerRivals, err := r.peer.readSavedRivals(ctx)
		if err != nil {
			return nil, err
		}
		peerRefs = maps.Clone(r.peer.tables.Refs)
		for name, refs := range peerRivals {
			peerRefs[name] = refs[len(refs)-1]
		}
	}
	history := s.newHistory()
	for _, name := range slices.Sorted(maps.Keys(rivals)) {
		var diverged []lengthlog.Ref
		for _, rival := range rivals[name] {
			order, err := history.compareHeads(ctx, name, r.tables.Refs[name].Head, rival.Head)
			if err != nil {
				return nil, err
			}
			peerOrder, err := history.compareHeads(ctx, name, peerRefs[name].Head, rival.Head)
			if err != nil {
				return nil, err
			}
			if order == isDescendant || order == isIncluded {
				diverged = nil // a merge has saved the current head
			} else if order == isDiverged && peerOrder != isDiverged && peerOrder != isUnknown {
				diverged = append(diverged, rival)
			}
		}
		rivals[name] = diverged
	}
	return rivals, nil
}
