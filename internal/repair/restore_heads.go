package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// maxRaceCount bounds the attempts of restoreHeads that fail because another client moves a ref first.
const maxRaceCount = 8

// candidate is a head that a ref must include.
type candidate struct {
	reference
	name string
	// isOptional is set for a head that may never have been saved, so that its loss is no problem.
	isOptional bool
	// isUnproven is set for a head that may have lost a race to a saved one, so that it gets only a recovered branch.
	isUnproven bool
}

func newCandidate(server *replica, name string, ref lengthlog.Ref) candidate {
	return candidate{reference: newReference(server, ref.Slice, ref.Head), name: name}
}

func (c candidate) getHead() remote.Head { return remote.Head{Name: c.name, Commit: c.hash} }

func listCandidateReferences(candidates []candidate) []reference {
	references := make([]reference, len(candidates))
	for index, next := range candidates {
		references[index] = next.reference
	}
	return references
}

// restoreHeads makes the refs of target include candidates, of which earlier ones win if two have diverged.
func (s *step) restoreHeads(ctx context.Context, target *replica, candidates []candidate) error {
	history := s.newHistory()
	for range maxRaceCount {
		lacked, err := history.selectLacked(ctx, target.tables.Refs, candidates)
		if err != nil || len(lacked) == 0 {
			return err
		}
		copied, err := s.copyClosures(ctx, target, listCandidateReferences(lacked))
		if err != nil {
			return err
		}
		plan, wasWithholding := newRefPlan(target, lengthlog.CopyAuthor), s.withholdsPushes(target)
		plan.beginEntry(lengthlog.CopyAuthor) // any two of the heads may belong to one push
		for _, next := range lacked {
			if err := s.planUpdate(ctx, history, plan, next, copied, wasWithholding); err != nil {
				return err
			}
		}
		if s.withholdsPushes(target) != wasWithholding {
			continue
		}
		if len(plan.updates) == 0 {
			return nil
		}
		if isDone, err := plan.commitUpdates(ctx); err != nil || isDone {
			return err
		}
	}
	if target.server.IsStale() {
		return failure.Errorf(failure.ErrUnreachable, "other repairs interfered %d times", maxRaceCount)
	}
	return nil // a client that pushes to the ref also sends the history that the server lacks
}

const replacementAuthor = remote.ReplacementAuthor

// withholdsPushes reports whether target is in service, and cannot get one of the other server's heads. Any head that
// replayEntries has left out may belong to the same push, so target must not get those either (promise 2).
func (s *step) withholdsPushes(target *replica) bool {
	return !target.server.IsStale() && slices.ContainsFunc(target.listLostHeads(), target.isPeerHead)
}

// isPeerHead reports whether head is a current head of the other server.
func (r *replica) isPeerHead(head remote.Head) bool {
	return r.peer != nil && r.peer.tables.Refs[head.Name].Head == head.Commit
}

// planUpdate adds to plan what makes its target include next. isWithholding is the result of withholdsPushes.
func (s *step) planUpdate(
	ctx context.Context, history history, plan *refPlan, next candidate, copied copyResult, isWithholding bool,
) error {
	target, head := plan.target, next.getHead()
	order, err := history.compareHeads(ctx, head.Name, plan.getHead(head.Name), head.Commit)
	if err == nil && order == isUnknown {
		order, err = target.compareByRecords(ctx, remote.Head{Name: head.Name, Commit: plan.getHead(head.Name)}, head)
	}
	if err != nil || order == isIncluded {
		return err
	}
	held := copied.closureSlices[next.Commit]
	if held == nil {
		target.addLostHead(next, copied.causes[next.Commit])
		return nil
	}
	if order == isUnknown && !s.isLossAccepted() {
		target.addLostHead(next, errUndecidedHead)
		return nil
	}
	delete(target.lostHeads, head)
	if next.isUnproven {
		plan.addRecoveredBranch(head, held)
		return nil
	}
	if order == isDescendant {
		if !isWithholding || target.isPeerHead(remote.Head{Name: head.Name, Commit: plan.refs[head.Name].Head}) {
			plan.moveRef(head, held)
		}
		return nil
	}
	return s.planDivergedHead(ctx, plan, next, held)
}

// compareByRecords relates next to own, the head of the same ref on r, by the moves in the length records. Unlike the
// commits, those also lead past a lost commit.
func (r *replica) compareByRecords(ctx context.Context, own, next remote.Head) (ancestry, error) {
	fates, err := r.readHeadFates(ctx, []remote.Head{next})
	if err != nil || fates[next] == headIncluded {
		return isIncluded, err
	}
	if r.isPeerHead(next) {
		if fates, err = r.peer.readHeadFates(ctx, []remote.Head{own}); err != nil || fates[own] == headIncluded {
			return isDescendant, err
		}
	}
	return isUnknown, nil
}

// errUndecidedHead means that the server holds a head, but its ref cannot move because the ancestry of the two heads is
// unknown.
var errUndecidedHead = errors.New("a commit in the history of the ref is unreadable")

func (r *replica) addLostHead(lost candidate, cause error) {
	if !lost.isOptional {
		r.lostHeads[lost.getHead()] = cause
	}
	if lost.server != nil {
		lost.server.lostHeadLinks = append(lost.server.lostHeadLinks, lost.Link)
	}
}

// planDivergedHead gives the target a ref for next, from which its own head has diverged.
//
// If next is the other server's head, either head may have been saved, so both get a ref on both servers (I8), and a
// sync of the branch merges them. The exception is a stale target with an intact peer: the target's head was never
// saved, so next replaces it. A tag that an accepted loss has emptied returns to its discarded commit.
func (s *step) planDivergedHead(ctx context.Context, plan *refPlan, next candidate, held *closureSlice) error {
	target, head := plan.target, next.getHead()
	own := remote.Head{Name: head.Name, Commit: plan.getHead(head.Name)}
	isReplaced := target.isPeerHead(head) && target.server.IsStale() && target.hasIntactPeer()
	switch {
	case own.IsEmptiedTag() && s.lossList.IsDiscarded(head.Name, head.Commit):
		plan.moveRef(head, held)
		return nil
	case head.IsEmptiedTag() && s.lossList.IsDiscarded(own.Name, own.Commit) && !isReplaced:
		return nil
	case !target.isPeerHead(head):
		s.result.Superseded = append(s.result.Superseded, head)
		plan.addRecoveredBranch(head, held)
		return nil
	}
	closureSlices, err := target.findClosureSlices(ctx, []lengthlog.ID{remote.GetCommitID(own.Commit)})
	if err != nil {
		return err
	}
	ownClosureSlice, isOwnHeld := closureSlices[remote.GetCommitID(own.Commit)]
	if isOwnHeld {
		plan.addRecoveredBranch(own, ownClosureSlice)
	}
	switch {
	case !isReplaced:
		s.result.Splits = sliceutil.RemoveDuplicates(append(s.result.Splits, head.Name))
		plan.addRecoveredBranch(head, held)
	case isOwnHeld || lengthlog.IsTag(head.Name):
		plan.moveRef(head, held)
		plan.getLastEntry().Author = replacementAuthor
	default:
		target.addLostHead(next, errUndecidedHead) // the clone that pushed own can still restore its objects
	}
	return nil
}
