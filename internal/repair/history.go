package repair

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// history answers ancestry queries from the clone's graph, and from commits that it downloads into memory.
type history struct{ graph *graph.Graph }

func (s *step) newHistory() history { return history{s.local.Graph.Fork(s.metadata)} }

// ancestry is the relation of a commit to the head of a ref.
type ancestry int

const (
	isIncluded   ancestry = iota // the commit is the head, or an ancestor
	isDescendant                 // the ref can fast-forward to the commit
	isDiverged
	isUnknown // a commit that is needed for the comparison has no readable copy
)

// compareHeads relates commit to head, which is that of the ref name. Zero stands for an absent ref.
func (h history) compareHeads(ctx context.Context, name string, head, commit object.Hash) (ancestry, error) {
	includesCommit, firstErr := h.includes(ctx, name, head, commit)
	if includesCommit || (firstErr != nil && !remote.IsUnavailable(firstErr)) {
		return isIncluded, firstErr
	}
	includesHead, secondErr := h.includes(ctx, name, commit, head)
	switch err := cmp.Or(secondErr, firstErr); {
	case includesHead:
		return isDescendant, nil
	case remote.IsUnavailable(err):
		return isUnknown, nil
	default:
		return isDiverged, err
	}
}

// includes reports whether the ref name includes commit while its head is head.
func (h history) includes(ctx context.Context, name string, head, commit object.Hash) (bool, error) {
	if commit.IsZero() || head == commit {
		return true, nil
	}
	if head.IsZero() || lengthlog.IsTag(name) {
		return false, nil
	}
	return h.graph.IsAncestor(ctx, commit, head)
}

// selectLacked returns the candidates that refs are not known to include.
func (h history) selectLacked(ctx context.Context, refs map[string]lengthlog.Ref, candidates []candidate,
) (lacked []candidate, err error) {
	isInRef := make([]bool, len(candidates))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelQueryCount)
	for index, next := range candidates {
		group.Go(func() (err error) {
			isInRef[index], err = h.includes(ctx, next.name, refs[next.name].Head, next.hash)
			if remote.IsUnavailable(err) {
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	for index, next := range candidates {
		if !isInRef[index] {
			lacked = append(lacked, next)
		}
	}
	return lacked, err
}

const maxParallelQueryCount = 32
