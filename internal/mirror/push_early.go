package mirror

import (
	"slices"

	"github.com/cuvela/bkv/internal/remote"
)

// PermitsEarlyCommit reports whether this clone's last move of each of heads was saved on both servers of a pair, and
// nothing that it has stored since speaks against an early commit. It performs no request.
func (s *Session) PermitsEarlyCommit(heads []remote.Head) bool {
	if len(s.members) != 2 || len(heads) == 0 || s.config.Files == nil || findPairMismatch(s.members[0], s.members[1]) != nil {
		return false
	}
	for _, m := range s.members {
		for _, head := range heads {
			if !m.Memory.PermitsEarlyCommit(head) || m.Memory.Refs[head.Name].Head != s.getPeer(m).Memory.Refs[head.Name].Head {
				return false
			}
		}
		if readLossFlag(s.config.Files, m.fileName) {
			return false
		}
	}
	return true
}

// planEarlyCommit follows the first round trip. It selects an early commit for the first server if both have answered as
// expected. Without an answer of the second, the entry would need remote.FlagSingleCopy.
func (p *pairPush) planEarlyCommit() {
	usable := p.listUsable()
	isUnexpected := func(m *member) bool {
		current := p.attempts[m]
		return !current.ExpectsEarlyCommit || current.isChecked || !current.MatchesMemory(p.getPeer(m).Memory)
	}
	if len(usable) == 2 && !slices.ContainsFunc(usable, isUnexpected) {
		// A later position of the second server could replace evidence of a loss that no client has checked yet.
		p.attempts[usable[0]].earlyCommitPeer = new(usable[1].Memory.SavedPosition)
	}
}

// HasPushedHead follows Push. It reports whether that push has moved the ref to head on each usable server.
func (s *Session) HasPushedHead(head remote.Head) bool {
	return !slices.ContainsFunc(s.listUsable(), func(m *member) bool {
		known := m.Memory.Refs[head.Name]
		return !known.IsOwn || known.Head != head.Commit
	})
}
