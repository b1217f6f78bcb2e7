package push

import (
	"slices"

	"github.com/cuvela/bkv/internal/mirror"
	"github.com/cuvela/bkv/internal/remote"
)

// PermitsEarlyCommit reports whether heads qualify for an early commit, which is sent before the tail of the length
// record has been read. This clone must have made the last update of each ref on both servers of a pair, and the stored
// state must show no other writer and no data loss. It performs no request.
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

// planEarlyCommit runs after the first round trip. It selects an early commit for the first server if the replies of
// both servers match their ServerState. If the second has not replied, the entry would need remote.FlagSingleCopy.
func (p *pairPush) planEarlyCommit() {
	usable := p.ListUsable()
	isUnexpected := func(m *mirror.Member) bool {
		current := p.attempts[m]
		return !current.expectsEarlyCommit || current.isChecked || !m.MatchesState(current.startOffset, p.GetPeer(m).State)
	}
	if len(usable) == 2 && !slices.ContainsFunc(usable, isUnexpected) {
		// Use SavedPosition, at which the servers were last compared. A newer position could supersede a peer position
		// that reveals a data loss, before any client has checked it.
		p.attempts[usable[0]].earlyCommitPeer = new(usable[1].State.SavedPosition)
	}
}

// HasPushedHead reports whether the preceding Run has moved the ref to head on each usable server.
func HasPushedHead(session *mirror.Session, head remote.Head) bool {
	return !slices.ContainsFunc(session.ListUsable(), func(m *mirror.Member) bool {
		known := m.State.Refs[head.Name]
		return !known.IsOwn || known.Head != head.Commit
	})
}
