package push

import (
	"context"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// recordPreviousRefs copies the pushed refs from the ServerState of m, unless the push has moved them. It must not
// run while the upload to m proceeds.
func (p *pairPush) recordPreviousRefs(m *mirror.Member) {
	if current := p.attempts[m]; current.status != serverSaved {
		current.previousRefs = nil
		for _, head := range p.heads {
			current.previousRefs = append(current.previousRefs, m.State.Refs[head.Name])
		}
	}
}

// flagCatchUp sets remote.FlagCatchUp for m if it is behind the other server on a pushed ref.
func (p *pairPush) flagCatchUp(ctx context.Context, m *mirror.Member) {
	for headIndex := range p.heads {
		if p.lacksPeerHead(ctx, m, headIndex) {
			p.attempts[m].flags |= remote.FlagCatchUp
			return
		}
	}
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
	if ref.Epoch == 0 || !p.Local.HasHistory(ref.Head) {
		return true
	}
	isAncestor, err := p.Local.Graph.IsAncestor(ctx, peerRef.Head, ref.Head)
	return err != nil || !isAncestor
}

// flagSingleCopy sets remote.FlagSingleCopy for the next entries of m if it is the only usable server of a pair.
func (p *pairPush) flagSingleCopy(m *mirror.Member) {
	if !p.IsEveryServerUsable() {
		p.attempts[m].flags |= remote.FlagSingleCopy
	}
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
