package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// sendReceipts appends the receipt for each accepted entry. After a saved push, that append also has the result of
// findPeerPosition, which is usually zero for the second server.
func (p *pairPush) sendReceipts(ctx context.Context) {
	usable := p.ListUsable()
	isUnsaved := func(m *mirror.Member) bool { return p.attempts[m].verdict != upload.VerdictSaved }
	isSaved := len(usable) > 0 && len(usable) == usable[0].GetFormat().Count && !slices.ContainsFunc(usable, isUnsaved)
	positions := map[*mirror.Member]lengthlog.Position{}
	if isSaved && len(usable) == 2 {
		for _, m := range usable {
			positions[m] = p.findPeerPosition(ctx, m)
		}
	}
	p.runIgnoringFailures(ctx, func(ctx context.Context, m *mirror.Member) error {
		return m.SendReceipts(ctx, p.attempts[m].listReceipts(isSaved), positions[m])
	})
}

// listReceipts returns the receipt for the accepted entry, if there is one and the receipt states anything.
func (p *serverPush) listReceipts(isSaved bool) []lengthlog.Entry {
	var flags remote.ReceiptFlags
	if p.isPrompt {
		flags |= remote.ReceiptPrompt
	}
	if isSaved {
		flags |= remote.ReceiptSaved
	}
	if p.acceptedToken.IsZero() || flags == 0 {
		return nil
	}
	return []lengthlog.Entry{remote.NewReceipt(p.acceptedToken, flags)}
}

// findPeerPosition returns the durable position of the other server, unless m has one behind that server's entries of the
// heads. Without it, a server that has lost the push could not be distinguished from one that never got it.
func (p *pairPush) findPeerPosition(ctx context.Context, m *mirror.Member) lengthlog.Position {
	peer := p.GetPeer(m)
	names, recorded, position := p.attempts[peer].getNames(), m.GetSummary().Peer, peer.GetDurableSummary().Position
	state, err := peer.ResolveDurablePrefix(ctx, lengthlog.Selection{Refs: names})
	isUnrecorded := func(name string) bool { return state.Refs[name].End > recorded.Offset }
	if err == nil && recorded.Epoch == position.Epoch && !slices.ContainsFunc(names, isUnrecorded) {
		return lengthlog.Position{}
	}
	return position
}
