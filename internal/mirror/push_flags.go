package mirror

import (
	"context"

	"github.com/cuvela/bkv/internal/remote"
)

// recordPreviousRefs copies the pushed refs from the Memory of m, unless the push has moved them. It must not run while
// the upload to m proceeds.
func (p *pairPush) recordPreviousRefs(m *member) {
	if current := p.attempts[m]; current.status != remote.Saved {
		current.previousRefs = nil
		for _, head := range p.heads {
			current.previousRefs = append(current.previousRefs, m.Memory.Refs[head.Name])
		}
	}
}

// flagCatchUp sets remote.FlagCatchUp for m if it is behind the other server on a pushed ref.
func (p *pairPush) flagCatchUp(ctx context.Context, m *member) {
	for headIndex := range p.heads {
		if p.lacksPeerHead(ctx, m, headIndex) {
			p.attempts[m].Flags |= remote.FlagCatchUp
			return
		}
	}
}

// lacksPeerHead reports whether the ref of p.heads[headIndex] on m may lack the head that the other server last showed.
func (p *pairPush) lacksPeerHead(ctx context.Context, m *member, headIndex int) bool {
	peer := p.getPeer(m)
	if peer == nil {
		return false
	}
	head, peerRef := p.attempts[m].previousRefs[headIndex].Head, p.attempts[peer].previousRefs[headIndex]
	if peerRef.Epoch == 0 || peerRef.Head == head {
		return false
	}
	if !p.local.HasHistory(head) {
		return true
	}
	isAncestor, err := p.local.Graph.IsAncestor(ctx, peerRef.Head, head)
	return err != nil || !isAncestor
}

// flagSingleCopy sets remote.FlagSingleCopy for the next entries of m if it is the only usable server of a pair.
func (p *pairPush) flagSingleCopy(m *member) {
	if !p.isEveryServerUsable() {
		p.attempts[m].Flags |= remote.FlagSingleCopy
	}
}

// reportSingleCopy tells the remaining server if the other one failed after the push's last entry there.
func (p *pairPush) reportSingleCopy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	for _, m := range p.listUsable() {
		p.flagSingleCopy(m)
		if err := p.attempts[m].ReportSingleCopy(ctx); err != nil {
			m.Warnf("cannot record that the push reached only this server: %v", err)
		}
	}
}
