package sim

import (
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/commitlog"
)

// unretainedCollection is the command that runs `remote gc` without --include-retained.
const unretainedCollection = "remote gc of unretained packs"

func isMarkPath(name string) bool {
	return trimStore(name) == "marks" || strings.HasPrefix(trimStore(name), "feeds/witness-")
}

// findMarkedMove returns a move that some server has accepted, and whose head mark names. A push can also mark an offered commit
// that only a descendant's move has brought to the ref. The result is then that move, with the marked commit as its head. A release or an
// acceptance of such a commit must follow its mark.
func (w *world) findMarkedMove(mark commitlog.Mark) acceptedMove {
	index := slices.IndexFunc(w.history.moves, func(move acceptedMove) bool {
		return move.Head == mark.Head && commitlog.GetRefID(move.name) == mark.Ref
	})
	isSent := func(sent commitlog.Mark) bool { return sent.Ref == mark.Ref && sent.Head == mark.Head }
	if index < 0 && (!mark.IsRelease && !mark.IsAcceptance || slices.ContainsFunc(w.history.sentMarks, isSent)) {
		index = slices.IndexFunc(w.history.moves, func(move acceptedMove) bool {
			return commitlog.GetRefID(move.name) == mark.Ref && w.history.includesHead(move.Head, savedHead{move.name, mark.Head})
		})
	}
	w.require(index >= 0, "I10: a mark names %.8s, which no server has accepted for that ref", mark.Head)
	move := w.history.moves[index]
	move.Head = mark.Head
	return move
}

// checkMarkAppend checks, when r is sent, that each of its marks is true, and that each release ends the mark of a head that is safe (I10).
func (a *storeAuditor) checkMarkAppend(r *request) {
	w := a.world
	for _, mark := range commitlog.IterateMarks(r.data) {
		head := w.findMarkedMove(mark).getHead()
		for _, s := range w.servers {
			isKept := s.holdsHead(head) || s.hasRecovered(head)
			if mark.IsAcceptance {
				a.require(w.hasAcceptedLoss, "I10: %s accepts the loss of %s at %.8s without --accept-loss,", r, head.name, head.commit)
			} else if !mark.IsRelease {
				a.require(isKept || s.hasEverLostData || s.hasHadFailedSync, "I10: %s marks %s at %.8s, which is not durable on server%d,", r, head.name, head.commit, s.index)
			} else if !isKept && r.process.number > s.lastProcessBeforeLoss && !s.hasHadFailedSync {
				a.require(w.hasAcceptedLoss, "I10: %s ends the mark of %s at %.8s, which server%d lacks,", r, head.name, head.commit, s.index)
			}
		}
		if !mark.IsRelease && !mark.IsAcceptance {
			w.history.sentMarks = append(w.history.sentMarks, mark)
		}
		w.countEvent(map[bool]string{false: "protocol: head marked", true: "protocol: mark released"}[mark.IsRelease])
	}
}

// checkMarked checks that a mark has been sent for head, which p has saved with an entry of its own (I10). A mark has no retry, so a
// fault excuses its absence.
func (w *world) checkMarked(p *process, head savedHead) {
	if !p.entryPaths[getRecordPath(head.name)] || p.hasMetFault != [2]bool{} || p.isKilled.Load() || p.pausedUntil > 0 || w.hasLostData() {
		return
	}
	w.countEvent("command: saved push has a mark")
	w.require(slices.ContainsFunc(w.history.sentMarks, func(mark commitlog.Mark) bool {
		return mark.Ref == commitlog.GetRefID(head.name) && w.history.includesHead(mark.Head, head)
	}), "I10: %s has saved %s at %.8s without a mark", p.name, head.name, head.commit)
}

// checkRetention checks, when the delete r is sent, that it spares the upload of each marked head that no server has any more (I10).
func (a *storeAuditor) checkRetention(r *request) {
	w := a.world
	if r.process.command != unretainedCollection || w.hasAcceptedLoss ||
		slices.ContainsFunc(w.servers, func(s *server) bool { return r.process.number <= s.lastProcessBeforeLoss }) {
		return
	}
	for _, s := range w.servers {
		view := s.auditor.getVisible()
		for _, name := range slices.DeleteFunc(view.listFiles(""), func(name string) bool { return !isMarkPath(view.store + "/" + name) }) {
			for _, mark := range commitlog.IterateMarks(view.readFile(name)) {
				move := w.findMarkedMove(mark)
				hasHead := func(s *server) bool { return s.auditor.hasAcceptedCommit(move.Head) }
				a.require(!strings.HasPrefix(trimStore(r.path), getPackStem(move.Slice.Pack)) || slices.ContainsFunc(w.servers, hasHead),
					"I10: %s deletes the upload of the lost push of %s at %.8s", r, move.name, move.Head)
			}
		}
	}
}
