package push

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// While the server that has a push of several refs is unreachable, its entries cannot be searched. The tokens that this
// clone has seen there then show whether a push to the other server could split one (remote.GetGroupSize).

var errSplitGroup = failure.Errorf(failure.ErrUnreachable, "the commit could split a push of several refs")

// getGroupSize returns the group size for the tokens of an entry with p.updates. It is remote.UnknownGroupSize if the entry
// replaces only some tokens of a push of several refs that the other server may lack.
func (p *serverPush) getGroupSize(ctx context.Context) (int, error) {
	updateCounts := map[lengthlog.ID]int{}
	for _, update := range p.updates {
		updateCounts[update.Expected]++
	}
	for _, update := range p.updates {
		isOnPeer := p.server.State.Refs[update.Name].Head == p.peerHeads[update.Name]
		if p.server.State.Format.Count < 2 || isOnPeer ||
			updateCounts[update.Expected] >= p.server.FindGroupSize(update.Name, update.Expected, p.peerHeads[update.Name]) {
			continue
		}
		if isSaved, err := download.HasSavedReceipt(ctx, p.server, update.Expected, maxMoveScanLength); !isSaved {
			return remote.UnknownGroupSize, err
		}
		updateCounts[update.Expected] = remote.UnknownGroupSize // its other refs need no second search
	}
	return len(p.updates), nil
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

// excludeIfSplitting makes m unusable, and returns true, if the other server has failed and checkRefGroups returns an error.
// A server that has lost data does not count, as it may never supply the rest of a push. Nor does one that
// waitForReplication has excluded, which has searched its entries.
func (p *pairPush) excludeIfSplitting(ctx context.Context, m *mirror.Member) bool {
	if peer := p.GetPeer(m); peer != nil && peer.GetError() != nil &&
		!errors.Is(peer.GetError(), failure.ErrCorrupt) && !errors.Is(peer.GetError(), errMissedPush) {
		m.SetError(p.checkRefGroups(ctx, m))
	}
	return m.GetError() != nil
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
	tokenCounts := map[lengthlog.ID]int{}
	for _, ref := range p.attempts[peer].knownRefs {
		tokenCounts[ref.Token]++
	}
	includesAll := sync.OnceValue(func() bool { return p.includesLaggingRefs(ctx, m) })
	for headIndex, head := range p.heads {
		token := peerRefs[headIndex].Token
		groupSize := max(remote.GetGroupSize(token), peerRefs[headIndex].FoundGroupSize, tokenCounts[token]) // an earlier release states no size
		if isMoved[head.Name] && groupSize > max(includedCounts[token], 1) && p.lacksPeerHead(ctx, m, headIndex) {
			// This clone knows all refs of its own pushes.
			base := p.attempts[m].previousRefs[headIndex].Head
			isOwnRange := func(stored remote.UnsavedRange) bool {
				return stored.Name == head.Name && stored.Head == peerRefs[headIndex].Head && slices.Equal(stored.Bases, []object.Hash{base})
			}
			if peerRefs[headIndex].IsOwn && slices.ContainsFunc(p.attempts[peer].unsavedRanges, isOwnRange) && includesAll() {
				continue
			}
			return failure.Errorf(errSplitGroup, "it may lack a push of %q together with other refs, "+
				"which must arrive whole; push those refs together, or push again once %s is back", head.Name, peer.URL)
		}
	}
	return nil
}

// includesLaggingRefs reports whether m will have, after the commit, every head that this clone has seen on the other server.
func (p *pairPush) includesLaggingRefs(ctx context.Context, m *mirror.Member) bool {
	pushed := map[string]object.Hash{}
	for _, head := range p.heads {
		pushed[head.Name] = head.Commit
	}
	for name, ref := range p.attempts[p.GetPeer(m)].knownRefs {
		next, isPushed := pushed[name]
		if own := p.attempts[m].knownRefs[name]; !isPushed && own.Epoch != 0 {
			next = own.Head
		}
		if ref.Epoch != 0 && (next.IsZero() || !p.isKnownAncestor(ctx, ref.Head, next)) {
			return false
		}
	}
	return true
}
