package repair

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// refPlan collects a sequence of entries, each of which moves all of its refs or none. It is the only way in which a
// step moves a ref.
type refPlan struct {
	target *replica
	// refs are the target's refs when the plan was created. An entry fails if another client has since moved one of its
	// refs, and so does every later entry that shares a ref with a failed one.
	refs    map[string]lengthlog.Ref
	entries []lengthlog.Entry
	// updates has the last planned update of each ref.
	updates map[string]plannedUpdate
	// Until beginEntry sets isGrouping, each move gets an entry of its own by author.
	author     string
	isGrouping bool
}

type plannedUpdate struct {
	head                    object.Hash
	entryIndex, updateIndex int
}

func newRefPlan(target *replica, author string) *refPlan {
	return &refPlan{target: target, refs: target.tables.Refs, updates: map[string]plannedUpdate{}, author: author}
}

// beginEntry starts an entry by author, which gets the following moves.
func (p *refPlan) beginEntry(author string) {
	p.entries, p.isGrouping = append(p.entries, lengthlog.Entry{Author: author}), true
}

func (p *refPlan) getLastEntry() *lengthlog.Entry { return &p.entries[len(p.entries)-1] }

// getHead returns the head that the ref name has after the planned updates.
func (p *refPlan) getHead(name string) object.Hash {
	return cmp.Or(p.updates[name].head, p.refs[name].Head)
}

// moveRef plans the move of head.Name to head.Commit, whose closure held has (I5b).
func (p *refPlan) moveRef(head remote.Head, held *closureSlice) {
	if !p.isGrouping {
		p.entries = append(p.entries, lengthlog.Entry{Author: p.author})
	}
	entry := p.getLastEntry()
	update := lengthlog.Update{Name: head.Name, Expected: p.refs[head.Name].Token, Head: head.Commit, Slice: held.slice}
	planned := plannedUpdate{head.Commit, len(p.entries) - 1, len(entry.Updates)}
	if earlier, found := p.updates[head.Name]; found && earlier.entryIndex == planned.entryIndex {
		planned.updateIndex, entry.Updates[earlier.updateIndex] = earlier.updateIndex, update
	} else {
		entry.Updates = append(entry.Updates, update)
	}
	p.updates[head.Name] = planned
}

// addRecoveredBranch adds a branch that keeps head, unless the target has that branch.
func (p *refPlan) addRecoveredBranch(head remote.Head, held *closureSlice) {
	if name := remote.GetRecoveredName(head); p.getHead(name).IsZero() {
		p.moveRef(remote.Head{Name: name, Commit: head.Commit}, held)
		p.target.server.Warnf("%s has diverged, and its head %s is kept as %s; merge that", head.Name, head.Commit, name)
	}
}

// commitUpdates appends the entries, and reports whether the caller is done. It is not if another client has interfered.
func (p *refPlan) commitUpdates(ctx context.Context) (isDone bool, err error) {
	if len(p.entries) == 0 {
		return true, nil
	}
	target := p.target
	var entries []lengthlog.Entry
	for _, entry := range p.entries {
		parts := splitEntry(entry)
		if len(parts) > 1 && !target.server.IsStale() {
			if !target.mayLeaveService() {
				target.server.Warnf("%d refs must move together, which exceeds one entry; a later `bkv repair` moves them", len(entry.Updates))
				return true, nil
			}
			// Between the parts a reader would see half a push, so the step restarts with the server out of service.
			return false, target.server.FlagLoss(ctx,
				remote.NewLossError("%d refs must move together, which exceeds one entry", len(entry.Updates)))
		}
		entries = append(entries, parts...)
	}
	for attemptCount := 0; len(entries) > 0 && attemptCount < maxRaceCount; attemptCount++ {
		if err := p.appendEntries(ctx, entries); err != nil {
			return false, err
		}
		// A single move whose ref is unchanged was torn by another append. The caller plans grouped moves again.
		entries = slices.DeleteFunc(entries, func(entry lengthlog.Entry) bool {
			return p.isGrouping || target.tables.Refs[entry.Updates[0].Name].Token != entry.Updates[0].Expected
		})
	}
	movedCount := 0
	for name, planned := range p.updates {
		if target.tables.Refs[name].Head == planned.head {
			movedCount++
		}
	}
	target.report.MovedRefCount += movedCount
	return movedCount == len(p.updates), nil
}

func (p *refPlan) appendEntries(ctx context.Context, entries []lengthlog.Entry) error {
	var peerPosition lengthlog.Position
	if p.target.peer != nil {
		peerPosition = p.target.peer.summary.Position
	}
	if err := p.target.server.MoveRefs(ctx, entries, peerPosition); err != nil {
		return err
	}
	return p.target.finishWrite(ctx)
}

// splitEntry divides the updates of entry among entries that each fit in a frame.
func splitEntry(entry lengthlog.Entry) []lengthlog.Entry {
	if len(entry.Updates) <= 1 || entry.HasRoomForHeader() {
		return []lengthlog.Entry{entry}
	}
	first, second, half := entry, entry, len(entry.Updates)/2
	first.Updates, second.Updates = entry.Updates[:half], entry.Updates[half:]
	return slices.Concat(splitEntry(first), splitEntry(second))
}
