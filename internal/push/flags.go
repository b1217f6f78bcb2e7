package push

import (
	"context"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// recordPreviousRefs copies the pushed refs from the ServerState of m, unless the push has moved them. It must not
// run while the upload to m proceeds.
func (p *pairPush) recordPreviousRefs(m *mirror.Member) {
	if current := p.attempts[m]; current.status != serverSaved {
		current.previousRefs = nil
		current.knownRefs, current.unsavedRanges = maps.Clone(m.State.Refs), slices.Clone(m.State.UnsavedCommits)
		for _, head := range p.heads {
			current.previousRefs = append(current.previousRefs, m.State.Refs[head.Name])
		}
	}
}

// flagCatchUp sets remote.FlagCatchUp for m if a pushed ref is behind the other server, or behind its tracking ref.
func (p *pairPush) flagCatchUp(ctx context.Context, m *mirror.Member) {
	for headIndex := range p.heads {
		if p.lacksPeerHead(ctx, m, headIndex) {
			p.attempts[m].flags |= remote.FlagCatchUp
			return
		}
	}
	if p.lacksTrackedHead(ctx, m) {
		p.attempts[m].flags |= remote.FlagCatchUp
	}
}

// lacksTrackedHead reports whether a ref that the push moves on m may lack a head that this clone has seen on the remote.
// Every server may have lost that head's entry.
func (p *pairPush) lacksTrackedHead(ctx context.Context, m *mirror.Member) bool {
	current, trackedHeads := p.attempts[m], map[string][]object.Hash{}
	if current.status != serverPending {
		return false
	}
	for _, head := range p.tracked {
		trackedHeads[head.Name] = append(trackedHeads[head.Name], head.Commit)
	}
	isFound := map[string]bool{}
	for _, update := range current.updates {
		isFound[update.Name] = !update.Expected.IsZero()
	}
	for headIndex, head := range p.heads {
		hasRef, isMoved := isFound[head.Name]
		for _, tracked := range trackedHeads[head.Name] {
			if isMoved && (!hasRef || p.mayLackCommit(ctx, current.previousRefs[headIndex].Head, tracked)) {
				return true
			}
		}
	}
	return false
}

// mayLackCommit reports whether the local history fails to show that head contains commit.
func (p *pairPush) mayLackCommit(ctx context.Context, head, commit object.Hash) bool {
	if head == commit || !p.Local.HasHistory(head) {
		return head != commit
	}
	isAncestor, err := p.Local.Graph.IsAncestor(ctx, commit, head)
	return err != nil || !isAncestor
}

// lacksPeerHead reports whether the ref of p.heads[headIndex] on m may lack the head that the other server last showed.
func (p *pairPush) lacksPeerHead(ctx context.Context, m *mirror.Member, headIndex int) bool {
	peer := p.GetPeer(m)
	if peer == nil {
		return false
	}
	// A ref with Epoch 0 is absent, or only suggested by a tracking ref.
	ref, peerRef := p.attempts[m].previousRefs[headIndex], p.attempts[peer].previousRefs[headIndex]
	if peerRef.Epoch == 0 || (ref.Epoch != 0 && peerRef.Head == ref.Head) {
		return false
	}
	return ref.Epoch == 0 || p.mayLackCommit(ctx, ref.Head, peerRef.Head)
}

// flagSingleCopy sets remote.FlagSingleCopy for the next entries of m if it is the only usable server of a pair.
func (p *pairPush) flagSingleCopy(m *mirror.Member) {
	if len(p.ListUsable()) != m.State.Format.Count { // an upload may be using the views
		p.attempts[m].flags |= remote.FlagSingleCopy
	}
}

// flagLastingLag sets remote.FlagSingleCopy for m if the other server still needs the backlog of a ref whose last move on m
// cannot be a push in progress. The new entry would otherwise hide that lag from the syncs that wait for the catch-up lease.
// It must not run while the upload to m proceeds.
func (p *pairPush) flagLastingLag(ctx context.Context, m *mirror.Member) error {
	current, peer := p.attempts[m], p.GetPeer(m)
	if peer == nil || p.attempts[peer].status != serverPending || p.attempts[peer].flags&remote.FlagCatchUp == 0 {
		return nil
	}
	state, err := m.Resolve(ctx, lengthlog.Selection{Refs: current.getNames()})
	for headIndex, head := range p.heads {
		ref, found := state.Refs[head.Name]
		if isRecent, isSingleCopy := m.DescribePush(ref); found && (isSingleCopy || !isRecent) && p.lacksPeerHead(ctx, peer, headIndex) {
			current.flags |= remote.FlagSingleCopy
		}
	}
	return err
}

// reportSingleCopy records remote.FlagSingleCopy on the remaining server, if the other one failed after the push's last
// entry.
func (p *pairPush) reportSingleCopy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mirror.OptionalWriteTimeout)
	defer cancel()
	for _, m := range p.ListUsable() {
		p.flagSingleCopy(m)
		if err := p.attempts[m].reportSingleCopy(ctx); err != nil {
			m.Warnf("cannot record that the push reached only this server: %v", err)
		}
	}
}
