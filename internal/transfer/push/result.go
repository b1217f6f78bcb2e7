package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// outcome is what the attempts of a push have done to one ref.
type outcome struct {
	// hasMoved is set once a server has accepted a move to the head, or may have.
	hasMoved bool
	// hasOwnMove is hasMoved without the copies of a catch-up, which any healer makes too, and which a refusal need not report.
	hasOwnMove bool
	// completed are the usable servers that have the head, and refuser is one that has diverged. Only the last attempt sets them.
	completed []*replica.Member
	refuser   *replica.Member
}

func (o *outcome) recordOwnMove() { o.hasMoved, o.hasOwnMove = true, true }

func (a *attempt) updateOutcome(r *ref, update func(*outcome)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.outcomes[r.index])
}

// holdsRefusedHead reports whether the branch r on s contains the head that the other server refuses. A sync of any clone then publishes it.
func (a *attempt) holdsRefusedHead(s *server, r *ref) bool {
	return !backend.IsTag(r.Name) && s.refs[r.index].relation == containsHead &&
		slices.ContainsFunc(a.servers, func(other *server) bool { return other.refs[r.index].relation == hasDiverged })
}

// recordVerdicts follows the last check. It completes the outcomes, stores what is now known, and sends the witnesses.
func (a *attempt) recordVerdicts(ctx context.Context) {
	var saved, partial []*ref
	for _, r := range a.refs {
		o, records, hasEntry := &a.outcomes[r.index], []replica.Record{}, false
		for _, s := range a.servers {
			// A server that has failed since its refusal has still kept the other one from its entry.
			current := s.refs[r.index]
			if current.relation == hasDiverged {
				o.refuser = s.Member
			}
			if s.GetError() != nil {
				continue
			} else if isHolder := a.holdsRefusedHead(s, r); isHolder && !current.isDone {
				o.recordOwnMove()
			} else if current.relation != hasDiverged && current.isDone && (s.hasClosures || isHolder) {
				o.completed = append(o.completed, s.Member)
				if move := current.record.GetMove(); move.Head == r.Commit {
					s.SetSeenMove(r.Name, move)
				}
			}
			if hasEntry = hasEntry || current.hasEntry; current.record.IsOwn {
				records = append(records, current.record)
			}
		}
		if memberCount := len(a.session.GetSnapshot().Members); len(o.completed) == memberCount {
			saved = append(saved, r)
			hasSentMark := hasEntry && len(records) == memberCount && a.session.SendWitness(records...)
			if mark := (commitlog.Mark{Ref: commitlog.GetRefID(r.Name), Head: r.Commit, Generation: r.generation}); a.hasRestoredDiscardedHead(r) {
				// Without an acceptance of the first loss, the line in `absent` would excuse the loss of this push too.
				a.session.SendMarks(mark, mark.NewAcceptance(a.session.GenerateID()))
			} else if !hasSentMark && !a.wasSaved(r) {
				a.session.SendMarks(mark)
			}
			a.recordSaved(ctx, r)
		} else if len(o.completed) > 0 {
			if partial = append(partial, r); a.state.Partial == nil {
				a.state.Partial = map[string]partialPush{}
			}
			a.state.Partial[r.Name] = partialPush{r.Commit, o.completed[0].GetIndex()}
		}
	}
	if len(saved) == len(a.refs) {
		a.session.State.SavedAt = a.session.Config.Environment.Now()
	}
	a.updateUnsaved(ctx, saved, partial)
}

// hasRestoredDiscardedHead reports whether this push has moved r to a commit that an accepted loss has discarded from it.
func (a *attempt) hasRestoredDiscardedHead(r *ref) bool {
	losses := a.local.Graph.GetLosses()
	return losses != nil && losses.IsDiscarded(r.Name, r.Commit) && (a.outcomes[r.index].hasMoved || a.state.Partial[r.Name].Head == r.Commit)
}

// wasSaved reports whether an earlier push has saved, and so marked, the head of r or a descendant. It precedes recordSaved.
func (a *attempt) wasSaved(r *ref) bool {
	savedHead := a.session.State.SavedHeads[r.Name]
	return savedHead == r.Commit || slices.ContainsFunc(a.servers, func(s *server) bool {
		record := s.refs[r.index].record
		return record.IsConfirmed || record.GetMove().Head == savedHead
	})
}

// recordSaved stores that the head of r is saved, unless a descendant is known to be.
func (a *attempt) recordSaved(ctx context.Context, r *ref) {
	state := &a.session.State
	delete(a.state.Partial, r.Name)
	if previous := state.SavedHeads[r.Name]; previous == r.Commit {
		return
	} else if head := a.servers[0].refs[r.index].record.GetMove().Head; head == r.Commit {
		delete(state.CommonHeads, r.Name)
	} else if commit, err := object.ReadCommit(ctx, a.local.Store, previous); err == nil && commit.Generation > r.generation {
		return
	}
	state.SavedHeads[r.Name] = r.Commit
}

// statusOrder lists the statuses from the best to the worst.
var statusOrder = []backend.PushStatus{backend.UpToDate, backend.Saved, backend.Partial, backend.Refused, backend.Unknown}

// getResult returns the verdict. last is the last attempt or nil, and err the error of the operation.
func (p *push) getResult(ctx context.Context, last *attempt, err error) (result Result, _ error) {
	if errors.Is(err, replica.ErrChanged) {
		err = cmp.Or(p.restartCause, err)
	}
	if err != nil {
		result.Status = backend.Unknown
		if slices.ContainsFunc(p.outcomes, func(o outcome) bool { return o.hasMoved }) {
			err = newUncertainError(err)
		}
		return result, err
	} else if p.IsUploadOnly {
		result.Uploads = last.listUploads()
		return result, nil
	}
	var refusal error
	for index, o := range p.outcomes {
		if o.refuser != nil && refusal == nil {
			refusal = failure.Errorf(failure.ErrRefused, "%s %s", o.refuser.URL, describeRefusal(p.session.Config.Name, p.Heads[index].Name))
		}
	}
	if refusal == nil && last.isVetoed {
		refusal = failure.Errorf(failure.ErrRefused, "another sync has changed the offers")
	}
	result.Status, result.WasRefused = backend.UpToDate, refusal != nil
	for index := range p.Heads {
		status, refErr := p.getRefResult(ctx, index, refusal)
		if result.Statuses = append(result.Statuses, status); slices.Index(statusOrder, status) > slices.Index(statusOrder, result.Status) {
			result.Status, err = status, refErr
		}
	}
	if !slices.ContainsFunc(result.Statuses, func(status backend.PushStatus) bool { return status != result.Status }) {
		result.Statuses = nil
	}
	return result, err
}

// getRefResult returns the verdict on the head at index. refusal is that of any head, or nil.
func (p *push) getRefResult(ctx context.Context, index int, refusal error) (backend.PushStatus, error) {
	switch o := p.outcomes[index]; {
	case len(o.completed) == len(p.session.GetSnapshot().Members) && o.hasMoved:
		return backend.Saved, nil
	case len(o.completed) == len(p.session.GetSnapshot().Members):
		return backend.UpToDate, nil
	case len(o.completed) > 0:
		return backend.Partial, p.newPartialError(o, refusal)
	case o.hasOwnMove && refusal != nil:
		return backend.Unknown, newUncertainError(failure.Errorf(failure.ErrUnreachable,
			"an append was not acknowledged, so another client may have read it; now %v", refusal))
	case o.hasMoved && refusal == nil:
		return backend.Unknown, newUncertainError(p.session.GetFailure(ctx))
	case refusal != nil:
		return backend.Refused, fmt.Errorf("push refused: %w", refusal)
	case !backend.IsTag(p.Heads[index].Name):
		return backend.Unknown, p.session.GetFailure(ctx)
	}
	const format = "the new tag %q needs both servers, as tags never move: %v"
	tag := strings.TrimPrefix(p.Heads[index].Name, backend.TagPrefix)
	if len(p.session.Members) == 1 {
		return backend.Unknown, failure.Errorf(failure.ErrInvalid, format, tag, "this clone has only one URL of the pair; give it both with `bkv remote set-url`")
	}
	cause, class := p.session.GetFailure(ctx), failure.ErrUnreachable
	if errors.Is(cause, failure.ErrServerLost) {
		class = failure.ErrServerLost
	} else if errors.Is(cause, transport.ErrNoSpace) {
		class = transport.ErrNoSpace
	}
	return backend.Unknown, failure.Errorf(class, format, tag, cause)
}

func newUncertainError(cause error) error {
	return fmt.Errorf("the push may or may not be saved, and pushing again is safe: %w", cause)
}

// newPartialError returns the error of a head that only one server of a pair has.
func (p *push) newPartialError(o outcome, refusal error) error {
	completed := o.completed[0]
	partial, peer := p.session.NewPartialError(completed, "saved on %s only", completed.URL), completed.GetPeer()
	switch {
	case peer == nil:
		partial.Message += "; give both with `bkv remote set-url`"
	case peer.GetError() == nil && refusal != nil:
		partial.Message, partial.Causes[peer.URL] = fmt.Sprintf("%s: %v", partial.Message, refusal), refusal
	case errors.Is(peer.GetError(), transport.ErrRejected):
		// No retry can succeed, so the error also has the class of its cause.
		partial.Message += "; then push again"
		return failure.Errorf(peer.GetError(), "%w", partial)
	default:
		partial.Message += "; push again to complete it"
	}
	return partial
}

func describeRefusal(remoteName, name string) string {
	if tag, isTag := strings.CutPrefix(name, backend.TagPrefix); isTag {
		return fmt.Sprintf("has tag %q at another commit, and tags never move; choose another name, and push the other tags by name", tag)
	}
	branch := strings.TrimPrefix(name, backend.BranchPrefix)
	return fmt.Sprintf("has commits on %q that the pushed commit lacks; run `bkv sync` if that is the current branch, or `bkv pull %s %s` and push again",
		branch, refname.QuoteForShell(remoteName), refname.QuotePattern(branch))
}

// listUploads returns Result.Uploads.
func (a *attempt) listUploads() (uploads []Uploaded) {
	isOwn := map[slice.Address]bool{}
	for _, u := range a.state.Unsaved {
		for _, written := range u.Slices {
			isOwn[written.Address] = true
		}
	}
	for _, r := range a.refs {
		next := Uploaded{Head: r.Commit, Address: a.sending.plan.GetSource(r.Name).Link.Address, unchecked: map[*replica.Member][]slice.Address{}}
		for _, s := range selectUsable(a.servers) {
			next.Servers[s.index] = s.hasClosures
			for _, address := range s.unchecked {
				if isOwn[address] && address != next.Address {
					next.unchecked[s.Member] = append(next.unchecked[s.Member], address)
				}
			}
		}
		uploads = append(uploads, next)
	}
	return uploads
}
