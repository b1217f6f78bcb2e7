package repair

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// The replay of a corrupt length record accepts a refused push if the entry that had won the race is missing. So that replay is
// no evidence. A branch loses its head if that is unproven, or has diverged from the last head with a receipt of a saved push.

// maxRivalCount bounds the saved heads of a ref among which replaceRefusedHeads looks for one with its closure.
const maxRivalCount = 64

// refusedHeadSearch collects the heads to which each branch of a corrupt length record can return.
type refusedHeadSearch struct {
	replay *lenientReplay
	// tables is the result of the ordinary replay, and previous has each of its refs before the last move.
	tables   lengthlog.Tables
	previous map[string]lengthlog.Ref
	// saved has the last entries of each ref with a receipt of remote.ReceiptSaved, oldest first.
	saved map[string][]lengthlog.Ref
}

func newRefusedHeadSearch(tables lengthlog.Tables) *refusedHeadSearch {
	return &refusedHeadSearch{
		replay: newLenientReplay(tables), tables: lengthlog.NewTables(), previous: map[string]lengthlog.Ref{}, saved: map[string][]lengthlog.Ref{},
	}
}

func (f *refusedHeadSearch) applyRecord(record *lengthlog.Record) error {
	if err := f.replay.applyRecord(record); err != nil {
		return err
	}
	for _, entry := range f.replay.receipts[record.Nonce] {
		if ref := f.replay.confirmed[entry.name]; ref.Token == entry.token {
			earlier := f.saved[entry.name]
			f.saved[entry.name] = append(earlier[max(len(earlier)+1-maxRivalCount, 0):], ref)
		}
	}
	previous := map[string]lengthlog.Ref{}
	for _, update := range record.Updates {
		if ref := f.tables.Refs[update.Name]; ref.Head != update.Head {
			previous[update.Name] = ref
		}
		if record.Author == lossAuthor {
			delete(f.saved, update.Name)
		}
	}
	if f.tables.Apply(record) == lengthlog.Accepted {
		maps.Copy(f.previous, previous)
	}
	return nil
}

// replaceRefusedHeads takes each branch of r from a push that may have been refused. A recovered branch keeps that push, and a
// clone that has seen it accepted pushes it back.
func (s *step) replaceRefusedHeads(ctx context.Context, r *replica) error {
	if !r.server.IsStale() || r.hasIntactPeer() || !r.scrub.IsRecordCorrupt {
		return nil
	}
	for range maxRaceCount {
		search, history, plan := newRefusedHeadSearch(r.tables), s.newHistory(), newRefPlan(r, replacementAuthor)
		if err := r.server.ScanRecords(ctx, lengthlog.Position{}, r.summary.Position.Offset, search.applyRecord); err != nil {
			return err
		}
		checkpoints, err := r.server.ReadEarlierRefs(ctx)
		if err != nil {
			return err
		}
		search.replay.proveByCheckpoints(checkpoints)
		for _, name := range slices.DeleteFunc(slices.Sorted(maps.Keys(r.tables.Refs)), lengthlog.IsTag) {
			rivals, err := search.listRivals(ctx, history, r.tables.Refs, name)
			if err == nil {
				err = s.planReplacement(ctx, plan, name, rivals)
			}
			if err != nil {
				return err
			}
		}
		if isDone, err := plan.commitUpdates(ctx); err != nil || isDone {
			return err
		}
	}
	return failure.Errorf(failure.ErrUnreachable, "other repairs interfered %d times", maxRaceCount)
}

// listRivals returns the heads that may replace refs[name], the best last, or none if that head stays.
func (f *refusedHeadSearch) listRivals(ctx context.Context, history history, refs map[string]lengthlog.Ref, name string,
) ([]lengthlog.Ref, error) {
	var ancestors, diverged []lengthlog.Ref
	current := refs[name]
	for _, saved := range slices.Backward(f.saved[name]) {
		order, err := history.compareHeads(ctx, name, current.Head, saved.Head)
		if err != nil || order == isDescendant { // a later push has saved the current head
			return nil, err
		}
		if order == isIncluded {
			ancestors = append(ancestors, saved)
			break
		} else if order == isDiverged {
			diverged = slices.Insert(diverged, 0, saved)
		}
	}
	if previous := f.previous[name]; f.replay.isUnproven(current.Token) && !previous.Head.IsZero() {
		return slices.Concat(ancestors, []lengthlog.Ref{previous}, diverged), nil
	}
	if len(diverged) == 0 {
		return nil, nil
	}
	if isKept, err := history.isOnRecoveredBranch(ctx, refs, remote.Head{Name: name, Commit: diverged[len(diverged)-1].Head}); isKept || err != nil {
		return nil, err // an earlier repair has published the current head, so a push of that may have exited 0
	}
	return append(ancestors, diverged...), nil
}

// isOnRecoveredBranch reports whether one of refs is a recovered branch of head.Name that includes head.Commit.
func (h history) isOnRecoveredBranch(ctx context.Context, refs map[string]lengthlog.Ref, head remote.Head) (bool, error) {
	for name, ref := range refs {
		original, isRecovered := remote.GetOriginalBranch(strings.TrimPrefix(name, lengthlog.BranchPrefix), ref.Head)
		if !isRecovered || lengthlog.BranchPrefix+original != head.Name {
			continue
		}
		if order, err := h.compareHeads(ctx, name, ref.Head, head.Commit); order == isIncluded || err != nil {
			return err == nil, err
		}
	}
	return false, nil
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
