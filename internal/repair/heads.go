package repair

import (
	"cmp"
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// maxRaceCount bounds the attempts of restoreHeads that fail because another client moves a ref first.
const maxRaceCount = 8

// candidate is a head that a ref must include.
type candidate struct {
	reference
	name string
	// isOptional is set for a head that may never have been saved, so that its loss is no problem.
	isOptional bool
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
		updates := map[string]lengthlog.Update{}
		for _, next := range lacked {
			if err := s.planUpdate(ctx, history, target, next, copied, updates); err != nil {
				return err
			}
		}
		if hasMovedAll, err := target.moveRefs(ctx, updates, lengthlog.CopyAuthor); err != nil || hasMovedAll {
			return err
		}
	}
	if target.server.IsStale() {
		return failure.Errorf(failure.ErrUnreachable, "other repairs interfered %d times", maxRaceCount)
	}
	return nil // whoever pushes to a ref also sends what the server lacks of it
}

// planUpdate adds to updates what makes target include next: a fast-forward if possible. A diverged head
// that the other server has is left for a sync to merge, and any other is kept as a new branch. So is that
// of the other server if target is stale, since target alone must serve every saved push (I8).
func (s *step) planUpdate(ctx context.Context, history history, target *replica, next candidate, copied copyResult,
	updates map[string]lengthlog.Update,
) error {
	head := next.getHead()
	current := cmp.Or(updates[head.Name].Head, target.tables.Refs[head.Name].Head)
	if isIncluded, err := history.includes(ctx, head.Name, current, head.Commit); err != nil || isIncluded {
		return err
	}
	slice, isHeld := copied.holders[next.Commit]
	if !isHeld {
		if !next.isOptional {
			target.lostHeads[head] = copied.causes[next.Commit]
		}
		return nil
	}
	delete(target.lostHeads, head)
	isFastForward, err := history.includes(ctx, head.Name, head.Commit, current)
	if err != nil {
		return err
	}
	replacesTag := !isFastForward && target.hasLostTag(head)
	if replacesTag {
		if err := target.keepReplacedTag(ctx, remote.Head{Name: head.Name, Commit: current}, updates); err != nil {
			return err
		}
	}
	if isFastForward || replacesTag {
		token := target.tables.Refs[head.Name].Token
		updates[head.Name] = lengthlog.Update{Name: head.Name, Expected: token, Head: head.Commit, Slice: slice}
		return nil
	}

	if target.peer != nil && target.peer.tables.Refs[head.Name].Head == head.Commit {
		s.result.Splits = removeDuplicates(append(s.result.Splits, head.Name))
		if !target.server.IsStale() {
			return nil
		}
	} else {
		s.result.Superseded = append(s.result.Superseded, head)
	}
	target.planRecoveredBranch(head, slice, updates)
	return nil
}

// planRecoveredBranch adds to updates a branch that keeps head, whose holder is slice, unless r has that branch.
func (r *replica) planRecoveredBranch(head remote.Head, slice lengthlog.Slice, updates map[string]lengthlog.Update) {
	if name := remote.GetRecoveredName(head); r.tables.Refs[name].Head.IsZero() {
		updates[name] = lengthlog.Update{Name: name, Head: head.Commit, Slice: slice}
		r.server.Warnf("%s has diverged from its earlier head %s, which is kept as %s; merge that",
			head.Name, head.Commit, name)
	}
}

// hasLostTag reports whether r is a stale first server, and the intact second one has tag. Another commit that r
// has under that name was then never saved, as the second server would have it too (I8).
func (r *replica) hasLostTag(tag remote.Head) bool {
	return strings.HasPrefix(tag.Name, lengthlog.TagPrefix) && r.server.IsStale() && r.server.GetFormat().Index == 0 &&
		r.hasIntactPeer() && r.peer.tables.Refs[tag.Name].Head == tag.Commit
}

// keepReplacedTag adds to updates a branch for the commit of tag, if r still holds it.
func (r *replica) keepReplacedTag(ctx context.Context, tag remote.Head, updates map[string]lengthlog.Update) error {
	commit := remote.GetCommitID(tag.Commit)
	holders, err := r.findHolders(ctx, []lengthlog.ID{commit})
	if found, isHeld := holders[commit]; err == nil && isHeld {
		r.planRecoveredBranch(tag, found.slice, updates)
	}
	return err
}

// history answers ancestry queries from the clone's graph, and from commits that it downloads into memory.
type history struct{ graph *graph.Graph }

func (s *step) newHistory() history {
	return history{s.local.Graph.Fork(s.session.NewQuietDownloader(mirror.NewMemoryCache(s.local.Store)))}
}

// includes reports whether the ref name includes commit while its head is head. Zero stands for an
// absent ref. History of which no copy is left counts as not included.
func (h history) includes(ctx context.Context, name string, head, commit object.Hash) (bool, error) {
	if commit.IsZero() || head == commit {
		return true, nil
	}
	if head.IsZero() || strings.HasPrefix(name, lengthlog.TagPrefix) {
		return false, nil
	}
	isAncestor, err := h.graph.IsAncestor(ctx, commit, head)
	if remote.IsUnavailable(err) {
		return false, nil
	}
	return isAncestor, err
}

// selectLacked returns the candidates that refs do not include.
func (h history) selectLacked(ctx context.Context, refs map[string]lengthlog.Ref, candidates []candidate,
) (lacked []candidate, err error) {
	isIncluded := make([]bool, len(candidates))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelQueryCount)
	for index, next := range candidates {
		group.Go(func() (err error) {
			isIncluded[index], err = h.includes(ctx, next.name, refs[next.name].Head, next.hash)
			return err
		})
	}
	err = group.Wait()
	for index, next := range candidates {
		if !isIncluded[index] {
			lacked = append(lacked, next)
		}
	}
	return lacked, err
}

const maxParallelQueryCount = 32
