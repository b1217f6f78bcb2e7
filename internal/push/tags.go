package push

import (
	"cmp"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/mirror"
)

// withholdTag reports whether the push must not commit on m, and records the cause in p.withheldTag. The first server
// decides which commit a tag names, so the second gets a tag only after the first has durably accepted it. Otherwise
// two pushes during alternating outages could permanently give the tag a different commit on each server.
//
// The first server decides only once it has been compared with the second, since a restore may have removed a saved tag.
func (p *pairPush) withholdTag(m *mirror.Member) bool {
	// The upload to m may be using its view.
	format, peer := m.State.Format, p.GetPeer(m)
	mayCreateTag := format.Count == 1 || p.hasComparedPair
	if format.Index > 0 {
		mayCreateTag = peer != nil && peer.GetError() == nil && p.attempts[peer].hasHeads()
	}
	if mayCreateTag {
		return false
	}
	p.withheldTag = p.attempts[m].findNewTag()
	return p.withheldTag != ""
}

// newWithheldTagError returns the error of a push that withholdTag has stopped.
func (p *pairPush) newWithheldTagError() error {
	cause := failure.Errorf(failure.ErrInvalid, "this clone has only one of their URLs; give it both with `bkv remote set-url`")
	for _, m := range p.Members {
		cause = cmp.Or(m.GetError(), cause)
	}
	return fmt.Errorf("tag %q can be created only while both servers of the pair answer and the first is usable, "+
		"so push it again then; a branch that was never pushed with it can be pushed alone now: %w", p.withheldTag, cause)
}
