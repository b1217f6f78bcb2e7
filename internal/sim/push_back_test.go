package sim

import (
	"slices"
	"strings"
)

// checkHeadsArePushedBack checks a read by p that has compared every server. A fetch keeps a lost head as the remote
// branch, so it must have pushed that head back, or have warned that its push failed (I6).
func (w *world) checkHeadsArePushedBack(p *process, read readResult) {
	mayHideLoss := func(s *server) bool {
		return s.hasUntrackedLoss || p.number <= max(s.lastProcessBeforeLoss, s.lastProcessBeforePowerLoss)
	}
	if slices.ContainsFunc(w.servers, mayHideLoss) {
		return
	}
	for _, head := range read.heads {
		if isTag(head.name) || !strings.HasPrefix(head.name, read.prefix) {
			continue
		}
		hasHead := func(s *server) bool { return s.holdsHead(head) || s.auditor.hasAcceptedCommit(head.commit) }
		isFailureWarning := func(warning string) bool {
			return strings.Contains(warning, head.commit.String()[:12]) && strings.Contains(warning, "tries to push it back")
		}
		w.require(slices.ContainsFunc(w.servers, hasHead) || slices.ContainsFunc(p.warnings, isFailureWarning),
			"I6: no server has %s at %.8s, and the fetch of %s has not pushed it back", head.name, head.commit, p.name)
	}
}
