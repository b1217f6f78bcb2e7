package upload

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	"github.com/cuvela/bkv/internal/sliceutil"
)

// Plan says which commits each head of a push needs.
type Plan struct {
	steps []*step
	// sources has the slice that holds each head, by the name of its ref. That of a step is valid once it has been sent.
	sources map[string]*Source
}

// step is the upload of one head.
type step struct {
	backend.Head
	// commits are in topological order, parents first. They begin with PlanRequest.Resent, which is also in resent.
	commits, resent []object.Hash
	found           []object.Reference
	// parents are the older commits that the step needs, and bases has the source of each.
	parents []object.Hash
	bases   []*Source
	result  Source
}

// PlanRequest is the argument of NewPlan.
type PlanRequest struct {
	Heads []backend.Head
	// Known are slices that the servers probably have. Of two with one head, the first is used.
	Known []Source
	// Current has the head that each ref is known to have.
	Current map[string]object.Hash
	// Resent has, by ref name, ancestors of that head to send although Known include them.
	Resent map[string][]object.Hash
	// Found has, by ref name, further objects to send.
	Found map[string][]object.Reference
}

// ListKnownHeads returns the head of each of r.Known.
func (r PlanRequest) ListKnownHeads() []object.Hash {
	heads := make([]object.Hash, len(r.Known))
	for index, source := range r.Known {
		heads[index] = source.Head
	}
	return heads
}

// NewPlan plans the upload of request.Heads. It sends no request, unless local.Reader downloads a commit.
func NewPlan(ctx context.Context, local backend.Local, request PlanRequest) (*Plan, error) {
	holders, known := map[object.Hash]*Source{}, request.ListKnownHeads()
	for index, source := range slices.Backward(request.Known) {
		holders[source.Head] = &request.Known[index]
	}
	// One query resolves all heads that need no upload, as each query costs time in proportion to known.
	hasLosses := !local.Graph.GetLosses().IsEmpty()
	var unresolved []object.Hash
	for _, head := range request.Heads {
		if holders[head.Commit] == nil {
			unresolved = append(unresolved, head.Commit)
		}
	}
	if len(unresolved) > 1 && !hasLosses {
		_, boundary, err := local.Graph.ListNew(ctx, unresolved, known)
		if err != nil {
			return nil, err
		}
		for _, edge := range boundary {
			holders[edge.Commit] = holders[edge.Known]
		}
	}

	plan := &Plan{sources: map[string]*Source{}}
	// Branches go first, since their uploads usually include the tags' commits.
	for _, head := range slices.SortedStableFunc(slices.Values(request.Heads), func(a, b backend.Head) int { return cmp.Compare(a.Name, b.Name) }) {
		next := &step{Head: head, resent: request.Resent[head.Name], found: request.Found[head.Name], result: Source{Head: head.Commit}}
		boundary := []graph.Boundary{{Commit: head.Commit, Known: head.Commit}}
		if holders[head.Commit] == nil || hasLosses {
			var err error
			next.commits, boundary, err = local.Graph.ListUnsent(ctx, head.Name, head.Commit, request.Current[head.Name], known,
				func(ctx context.Context, commit object.Hash) (bool, error) {
					return objectwalk.HasAddedObjects(ctx, local.Store, commit)
				})
			if err != nil {
				return nil, err
			}
		}
		if next.commits = sliceutil.RemoveDuplicates(slices.Concat(next.resent, next.commits)); len(next.commits)+len(next.found) == 0 {
			plan.sources[head.Name] = holders[boundary[0].Known]
			continue
		}
		for _, edge := range boundary {
			next.parents, next.bases = append(next.parents, edge.Commit), append(next.bases, holders[edge.Known])
		}
		for _, commit := range append(next.commits, head.Commit) {
			holders[commit] = &next.result
		}
		plan.steps, plan.sources[head.Name], known = append(plan.steps, next), &next.result, append(known, head.Commit)
	}
	return plan, nil
}

// GetSource returns the slice that holds the head of the ref name. It follows Uploader.Send.
func (p *Plan) GetSource(name string) Source { return *p.sources[name] }

// HasRef reports whether the plan has the head of the ref name.
func (p *Plan) HasRef(name string) bool { return p.sources[name] != nil }

// IsEmpty reports whether the plan sends nothing.
func (p *Plan) IsEmpty() bool { return len(p.steps) == 0 }
