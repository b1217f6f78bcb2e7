package mirror

import (
	"cmp"
	"fmt"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/remote"
)

// withholdTag reports whether the push must not commit on m, and records the cause in p.withheldTag. The
// first server decides which commit a tag names, so the second gets a tag only after the first has
// durably accepted it. Otherwise two pushes during alternating outages could split the tag for good.
func (p *pairPush) withholdTag(m *member) bool {
	first := p.getPeer(m)
	if m.GetFormat().Index == 0 || (first != nil && first.getError() == nil && p.attempts[first].hasHeads()) {
		return false
	}
	p.withheldTag = p.attempts[m].FindNewTag()
	return p.withheldTag != ""
}

// newWithheldTagError returns the error of a push that withholdTag has stopped.
func (p *pairPush) newWithheldTagError() error {
	cause := failure.Errorf(failure.ErrInvalid, "this clone lacks its URL; add it with `bkv remote set-url`")
	for _, m := range p.members {
		cause = cmp.Or(m.getError(), cause)
	}
	return fmt.Errorf("tag %q can be created only through the first server of the pair, "+
		"so push the branches without it for now: %w", p.withheldTag, cause)
}

// IsSavedTag follows Fetch. It reports whether every server has shown tag, a single server durably.
func (s *Session) IsSavedTag(tag remote.Head) bool {
	for _, m := range s.members {
		known := m.Memory.Refs[tag.Name]
		if known.Head != tag.Commit || m.Memory.Format.Count != len(s.members) {
			return false
		}
		if len(s.members) == 1 {
			return s.isReportedDurable(m, known.Ref)
		}
	}
	return true
}
