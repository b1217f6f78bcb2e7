package sim

import (
	"slices"

	"github.com/cuvela/bkv/internal/object"
)

// checkRedundancy checks that either server of a healed pair alone has every saved head (I8, I9). It must be on
// its own ref, unless that ref diverged while both servers were in service.
func (w *world) checkRedundancy() {
	for _, s := range w.servers {
		for _, head := range w.history.saved[w.history.exemptCount:] {
			if s.holdsHead(head) {
				continue
			}
			w.require(s.reachesCommit(head.commit), "I8: no ref of the healed server%d leads to %s at %.8s, which was saved",
				s.index, head.name, head.commit)
			isRestoredFromPeer := w.hasIntactServer() && s.hasLostData && s.auditor.wasFlaggedAfterLoss()
			w.require(w.isSplit(head.name) && !isRestoredFromPeer,
				"I9: server%d is in service, and its %s lacks %.8s, which was saved", s.index, head.name, head.commit)
		}
	}
}

// reachesCommit reports whether any durable ref of s leads to commit.
func (s *server) reachesCommit(commit object.Hash) bool {
	for _, head := range s.auditor.getDurableHeads() {
		if s.world.history.containsCommit(head, commit) {
			return true
		}
	}
	return false
}

// destroyServer empties one server of a healed pair. A new clone must refill it from the other server alone.
func (w *world) destroyServer(s *server) {
	w.runUntilIdle()
	w.countEvent("recovery: server destroyed after healing")
	// Until the next sync of a split branch, the survivor has the other head under another name.
	survivor := w.servers[1-s.index]
	w.history.saved = slices.DeleteFunc(w.history.saved, func(head savedHead) bool { return !survivor.holdsHead(head) })
	w.restoreServer(s, newDisk())
	s.downUntil = 0
	w.require(w.runHealing([]*client{w.addHealer(false)}), "I8: server%d alone could not restore server%d", survivor.index, s.index)
	w.checkRedundancy()
	s.hasLostData = false
}
