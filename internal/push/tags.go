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
func (p *pairPush) withholdTag(m *mirror.Member) bool {
	first := p.GetPeer(m)
	// The upload to m may be using its view.
	if m.State.Format.Index == 0 || (first != nil && first.GetError() == nil && p.attempts[first].hasHeads()) {
		return false
	}
	p.withheldTag = p.attempts[m].findNewTag()
	return p.withheldTag != ""
}

// newWithheldTagError returns the error of a push that withholdTag has stopped.
func (p *pairPush) newWithheldTagError() error {
	cause := failure.Errorf(failure.ErrInvalid, "this clone lacks its URL; add it with `bkv remote set-url`")
	for _, m := range p.Members {
		cause = cmp.Or(m.GetError(), cause)
	}
	return fmt.Errorf("tag %q can be created only through the first server of the pair, "+
		"so push the branches without it for now: %w", p.withheldTag, cause)
}
