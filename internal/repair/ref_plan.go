package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// refPlan collects the ref updates of one entry. It is the only way in which a step moves a ref.
type refPlan struct {
	target *replica
	// refs are the target's refs when the plan was created. Each update expects its token from refs, so it fails if
	// another client has moved that ref since.
	refs    map[string]lengthlog.Ref
	updates map[string]lengthlog.Update
	author  string
}

func newRefPlan(target *replica, author string) *refPlan {
	return &refPlan{target: target, refs: target.tables.Refs, updates: map[string]lengthlog.Update{}, author: author}
}

// getHead returns the head that the ref name has after the planned updates.
func (p *refPlan) getHead(name string) object.Hash {
	return cmp.Or(p.updates[name].Head, p.refs[name].Head)
}

// moveRef plans the move of head.Name to head.Commit, whose closure held has (I5b).
func (p *refPlan) moveRef(head remote.Head, held *closureSlice) {
	p.updates[head.Name] = lengthlog.Update{Name: head.Name, Expected: p.refs[head.Name].Token, Head: head.Commit, Slice: held.slice}
}

// addRecoveredBranch adds a branch that keeps head, unless the target has that branch.
func (p *refPlan) addRecoveredBranch(head remote.Head, held *closureSlice) {
	if name := remote.GetRecoveredName(head); p.getHead(name).IsZero() {
		p.moveRef(remote.Head{Name: name, Commit: head.Commit}, held)
		p.target.server.Warnf("%s has diverged, and its head %s is kept as %s; merge that", head.Name, head.Commit, name)
	}
}

// commitUpdates applies the updates whose refs still have their expected tokens, and reports whether all had.
func (p *refPlan) commitUpdates(ctx context.Context) (hasMovedAll bool, err error) {
	if len(p.updates) == 0 {
		return true, nil
	}
	target := p.target
	var peerPosition lengthlog.Position
	if target.peer != nil {
		peerPosition = target.peer.summary.Position
	}
	sorted := slices.SortedFunc(maps.Values(p.updates), func(a, b lengthlog.Update) int { return cmp.Compare(a.Name, b.Name) })
	movedCount, err := target.server.MoveRefs(ctx, sorted, p.author, peerPosition)
	target.report.MovedRefCount += movedCount
	if err != nil {
		return false, err
	}
	return movedCount == len(sorted), target.finishWrite(ctx)
}
