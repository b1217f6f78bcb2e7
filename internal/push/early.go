package push

import (
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// PermitsEarlyCommit reports whether this clone's last move of each of heads was saved on both servers of a pair, and
// nothing that it has stored since speaks against an early commit. It performs no request.
func PermitsEarlyCommit(session *mirror.Session, heads []remote.Head) bool {
	if len(heads) == 0 || len(session.Members) != 2 {
		return false
	}
	for _, m := range session.Members {
		for _, head := range heads {
			if !m.State.PermitsEarlyCommit(head) || m.State.Refs[head.Name].Head != session.GetPeer(m).State.Refs[head.Name].Head {
				return false
			}
		}
	}
	return session.IsKnownIntactPair()
}

// planEarlyCommit follows the first round trip. It selects an early commit for the first server if both have answered
// as expected. Without an answer of the second, the entry would need remote.FlagSingleCopy.
func (p *pairPush) planEarlyCommit() {
	usable := p.ListUsable()
	isUnexpected := func(m *mirror.Member) bool {
		current := p.attempts[m]
		return !current.expectsEarlyCommit || current.isChecked || !m.MatchesState(current.startOffset, p.GetPeer(m).State)
	}
	if len(usable) == 2 && !slices.ContainsFunc(usable, isUnexpected) {
		// A later position of the second server could replace evidence of a loss that no client has checked yet.
		p.attempts[usable[0]].earlyCommitPeer = new(usable[1].State.SavedPosition)
	}
}

// HasPushedHead follows Run. It reports whether that push has moved the ref to head on each usable server.
func HasPushedHead(session *mirror.Session, head remote.Head) bool {
	return !slices.ContainsFunc(session.ListUsable(), func(m *mirror.Member) bool {
		known := m.State.Refs[head.Name]
		return !known.IsOwn || known.Head != head.Commit
	})
}
