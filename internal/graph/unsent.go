package graph

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/loss"
	"github.com/cuvela/bkv/internal/object"
)

// ListUnsent is ListNew for a push of head to the ref name, whose head is current or zero. known are heads of the remote.
//
// After an accepted loss, the remote may lack commits that known include in this graph. The result also has those: a lost
// commit, its ancestors that the remote cannot reach, and a commit that the ref has discarded. Another ref can keep the
// last of these without its lost objects. It also has a commit that the remote stores without its lost objects, if hasObjects,
// which may be nil, reports that the clone has all that it adds: the closure check of a child needs the tree nodes of its parents.
func (g *Graph) ListUnsent(ctx context.Context, name string, head, current object.Hash, known []object.Hash,
	hasObjects func(ctx context.Context, commit object.Hash) (bool, error),
) (commits []object.Hash, boundary []Boundary, err error) {
	commits, queue, err := g.ListNew(ctx, []object.Hash{head}, known)
	if err != nil || g.losses.IsEmpty() {
		return commits, queue, err
	}
	view := &remoteView{local: g, name: name, head: head, current: current, known: known, hasObjects: hasObjects}
	var lacked []*unindexedCommit
	for isVisited := (map[object.Hash]bool{}); len(queue) > 0; queue = queue[1:] {
		edge := queue[0]
		if isVisited[edge.Commit] {
			continue
		}
		isVisited[edge.Commit] = true
		if holder, err := view.findHolder(ctx, edge); err != nil {
			return nil, nil, err
		} else if !holder.IsZero() {
			boundary = append(boundary, Boundary{edge.Commit, holder})
			continue
		}
		commit, err := g.readCommit(ctx, edge.Commit)
		if err != nil {
			return nil, nil, err
		}
		lacked = append(lacked, commit)
		for _, parent := range commit.parents {
			queue = append(queue, Boundary{parent, edge.Known})
		}
	}
	slices.SortStableFunc(lacked, func(a, b *unindexedCommit) int { return cmp.Compare(a.generation, b.generation) })
	return append((&history{commits: lacked}).appendHashes(nil), commits...), boundary, nil
}

// remoteView has the arguments of ListUnsent.
type remoteView struct {
	local         *Graph
	name          string
	head, current object.Hash
	known         []object.Hash
	hasObjects    func(ctx context.Context, commit object.Hash) (bool, error)
	// remote is the graph without the lost commits that the clone has. It is nil until it is needed.
	remote *Graph
}

// findHolder returns a member of v.known with which the remote has edge.Commit, or zero if that must be sent.
func (v *remoteView) findHolder(ctx context.Context, edge Boundary) (holder object.Hash, err error) {
	g := v.local
	// A discarded head must not return under recovered/ without its lost objects either.
	isRecovered := edge.Commit == v.head && strings.HasPrefix(v.name, "heads/recovered/") && g.losses.IsAccepted(v.head) && g.losses.IsIncomplete(v.head)
	if g.losses.IsDiscarded(v.name, edge.Commit) || isRecovered {
		if v.current.IsZero() {
			return holder, nil
		}
		if isIncluded, err := g.IsAncestor(ctx, edge.Commit, v.current); err != nil || !isIncluded {
			return holder, err
		}
	}
	switch {
	case edge.Commit == edge.Known && v.head == v.current: // the ref does not move
	case g.losses.IsLost(edge.Commit): // even a known head, which a clone may record with the slice of a descendant
		return holder, nil
	case g.losses.IsIncomplete(edge.Commit):
		if canSend, err := v.canComplete(ctx, edge.Commit); canSend || err != nil {
			return holder, err
		}
	}
	if edge.Commit == edge.Known {
		return edge.Known, nil
	}
	entries, err := g.losses.ListEntries()
	if err != nil {
		return holder, err
	}
	var localCommits []object.Hash
	for _, entry := range entries {
		if entry.IsLocal && g.Contains(entry.Object) {
			localCommits = append(localCommits, entry.Object)
		}
	}
	if count, err := g.countDescendants(ctx, edge.Commit, localCommits); count == 0 || err != nil {
		return edge.Known, err
	}
	if v.remote == nil {
		remoteLosses := loss.NewSet()
		_ = remoteLosses.Add(entries...) // it is in memory only, and clears IsLocal
		v.remote = New(g.reader).WithLosses(remoteLosses)
	}
	for _, head := range slices.Concat([]object.Hash{edge.Known}, v.known) {
		if err := v.remote.Add(ctx, head); errors.Is(err, object.ErrMissing) {
			continue // a known head may be absent
		} else if err != nil {
			return holder, err
		}
		if isAncestor, err := v.remote.IsAncestor(ctx, edge.Commit, head); isAncestor || err != nil {
			return head, err
		}
	}
	return holder, nil
}

// canComplete reports whether the clone can send the commit hash with all of its objects. A lost parent would have to be sent
// too, which may be impossible.
func (v *remoteView) canComplete(ctx context.Context, hash object.Hash) (bool, error) {
	if v.hasObjects == nil {
		return false, nil
	}
	if hasObjects, err := v.hasObjects(ctx, hash); !hasObjects {
		return false, err
	}
	commit, err := v.local.readCommit(ctx, hash)
	return err == nil && !slices.ContainsFunc(commit.parents, v.local.losses.IsLost), err
}
