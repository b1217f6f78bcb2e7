package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote/upload"
)

// recordSecondPosition appends the second server's durable position to the first, if both have saved the heads and the
// first has no position behind their entries. Otherwise a second server that has lost the push could not be distinguished
// from one that never got it.
func (p *pairPush) recordSecondPosition(ctx context.Context) {
	usable := p.ListUsable()
	isUnsaved := func(m *mirror.Member) bool { return p.attempts[m].verdict != upload.VerdictSaved }
	if len(usable) < 2 || slices.ContainsFunc(usable, isUnsaved) {
		return
	}
	first, second := usable[0], usable[1]
	names, recorded, position := p.attempts[second].getNames(), first.GetSummary().Peer, second.GetDurableSummary().Position
	state, err := second.ResolveDurablePrefix(ctx, lengthlog.Selection{Refs: names})
	isUnrecorded := func(name string) bool { return state.Refs[name].End > recorded.Offset }
	if err == nil && recorded.Epoch == position.Epoch && !slices.ContainsFunc(names, isUnrecorded) {
		return
	}
	p.runIgnoringFailures(ctx, func(ctx context.Context, m *mirror.Member) error {
		if m != first {
			return nil
		}
		return m.SendPeerPosition(ctx, position)
	})
}
