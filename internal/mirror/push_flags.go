package mirror

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/remote"
)

// flagCatchUps sets remote.FlagCatchUp for each server that is behind the other on a pushed ref. It reads
// Memory, so it must run before the uploads proceed.
func (p *pairPush) flagCatchUps(ctx context.Context) {
	for _, m := range p.listUsable() {
		isBehind := func(head remote.Head) bool { return p.lacksPeerHead(ctx, m, head.Name) }
		if slices.ContainsFunc(p.heads, isBehind) {
			p.attempts[m].Flags |= remote.FlagCatchUp
		}
	}
}

// lacksPeerHead reports whether the ref name on m may lack the head that the other server last showed.
func (p *pairPush) lacksPeerHead(ctx context.Context, m *member, name string) bool {
	peer := p.getPeer(m)
	if peer == nil {
		return false
	}
	head, peerRef := m.Memory.Refs[name].Head, peer.Memory.Refs[name]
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
