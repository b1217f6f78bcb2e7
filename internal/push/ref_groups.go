package push

import (
	"context"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// While the server that has a push of several refs is unreachable, its entries cannot be searched. The tokens that this
// clone has seen there then show whether a push to the other server could split one (remote.GetGroupSize).

// getGroupSize returns the group size for the tokens of an entry with p.updates. It is remote.UnknownGroupSize if the entry
// replaces only some tokens of a push of several refs that the other server may lack.
func (p *serverPush) getGroupSize() int {
	updateCounts := map[lengthlog.ID]int{}
	for _, update := range p.updates {
		updateCounts[update.Expected]++
	}
	for _, update := range p.updates {
		isOnPeer := p.server.State.Refs[update.Name].Head == p.peerHeads[update.Name]
		if p.server.State.Format.Count > 1 && !isOnPeer && updateCounts[update.Expected] < remote.GetGroupSize(update.Expected) {
			return remote.UnknownGroupSize
		}
	}
	return len(p.updates)
}

// recordPeerHeads passes the previous heads of m to the attempt on the other server.
func (p *pairPush) recordPeerHeads(m *mirror.Member) {
	if peer := p.GetPeer(m); peer != nil {
		heads := map[string]object.Hash{}
		for headIndex, ref := range p.attempts[m].previousRefs {
			if ref.Epoch != 0 {
				heads[p.heads[headIndex].Name] = ref.Head
			}
		}
		p.attempts[peer].peerHeads = heads
	}
}

// checkRefGroups returns an error if the commit on m could give m a part of a push that this clone has seen on the other
// server. It may run while a step of that server does.
func (p *pairPush) checkRefGroups(ctx context.Context, m *mirror.Member) error {
	peer := p.GetPeer(m)
	includedCounts, isMoved := map[lengthlog.ID]int{}, map[string]bool{}
	for _, update := range p.attempts[m].updates {
		isMoved[update.Name] = true
	}
	peerRefs := p.attempts[peer].previousRefs
	for headIndex, head := range p.heads {
		if ref := peerRefs[headIndex]; ref.Epoch != 0 && p.isKnownAncestor(ctx, ref.Head, head.Commit) {
			includedCounts[ref.Token]++
		}
	}
	for headIndex, head := range p.heads {
		token := peerRefs[headIndex].Token
		groupSize := max(remote.GetGroupSize(token), p.attempts[peer].tokenCounts[token]) // an earlier release states no size
		if isMoved[head.Name] && groupSize > max(includedCounts[token], 1) && p.lacksPeerHead(ctx, m, headIndex) {
			return failure.Errorf(failure.ErrUnreachable, "it may lack a push of %q together with other refs, "+
				"which must arrive whole; push those refs together, or push again once %s is back", head.Name, peer.URL)
		}
	}
	return nil
}
