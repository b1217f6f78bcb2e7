package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
)

// dateTolerance is the documented precision of BRANCH@{DATE}.
const dateTolerance = 2 * time.Second

// checkHistoryQueries reads the reflog in c, and the heads at dates around a few moves.
func (w *world) checkHistoryQueries(c *client) {
	steps := []step{checkReflog}
	for range 4 {
		steps = append(steps, w.drawDateQuery())
	}
	w.runCommand(c, "reflog, dates", steps...)
}

// drawDateQuery returns a query of a branch at a past date near one of its moves.
func (w *world) drawDateQuery() step {
	moves := slices.DeleteFunc(slices.Clone(w.history.moves), func(move acceptedMove) bool { return isTag(move.name) })
	if len(moves) == 0 {
		return checkReflog
	}
	move := drawElement(w, moves...)
	age := max(time.Since(move.time)+drawElement[time.Duration](w, -1, 1)*w.drawDuration(time.Second, time.Minute), 0)
	return w.queryDate(move.name, time.Now().Add(-age).Truncate(time.Second))
}

// queryDate has the head of the branch name at date checked.
func (w *world) queryDate(name string, date time.Time) step {
	return func(p *process, r *bkv.Repository) error {
		revision := fmt.Sprintf("%s@{%s}", strings.TrimPrefix(name, backend.BranchPrefix), date.UTC().Format(time.RFC3339))
		head, err := r.Resolve(p.ctx, revision)
		if errors.Is(err, bkv.ErrInvalid) {
			p.addCheck(func() { w.countEvent("command: date (refused)") })
			return nil
		} else if err != nil && !errors.Is(err, bkv.ErrNotFound) {
			return err
		}
		p.addCheck(func() {
			for _, candidate := range w.history.moves {
				if strings.Contains(fmt.Sprint(err), fmt.Sprintf("was at commit %.12s", candidate.Head)) {
					head = candidate.Head // the clone has not fetched it
				}
			}
			w.checkHeadAtDate(p, savedHead{name, head}, date)
		})
		return nil
	}
}

// checkHeadAtDate checks that some server had accepted found by date, and that it contains each head that every server had kept by then.
func (w *world) checkHeadAtDate(p *process, found savedHead, date time.Time) {
	moves := slices.DeleteFunc(slices.Clone(w.history.moves), func(move acceptedMove) bool { return move.name != found.name })
	for index, move := range moves {
		// A healer dates its move to a recovered/ branch, and keeps the author of that head.
		isCopy := slices.ContainsFunc(moves[:index], func(earlier acceptedMove) bool {
			return earlier.Head == move.Head && earlier.EarliestTime == move.EarliestTime
		})
		if (move.isOriginal() || !isCopy) && move.mayBeMisdated(date) {
			return
		}
	}
	w.countEvent("command: date (checked)")
	isEarlyEnough := func(move acceptedMove) bool {
		return move.Head == found.commit && !move.time.After(date.Add(dateTolerance))
	}
	w.require(found.commit.IsZero() || slices.ContainsFunc(moves, isEarlyEnough),
		"date: %s found %s at %.8s for %s, before any server had accepted it", p.name, found.name, found.commit, date.Sub(w.startTime))
	for _, saved := range w.history.saved[min(w.history.exemptCount, p.savedCount):p.savedCount] {
		isLateOn := func(s *server) bool {
			return !slices.ContainsFunc(moves, func(move acceptedMove) bool {
				// A push sends a new move if a power loss has removed its unacknowledged entry.
				isResent := slices.ContainsFunc(moves, func(later acceptedMove) bool {
					return later.server == s && later.sender == move.sender && later.Head == move.Head && later.EarliestTime > move.EarliestTime &&
						slices.ContainsFunc(s.powerLossTimes, func(lossTime time.Time) bool { return !lossTime.Before(move.time) && !lossTime.After(later.time) })
				})
				return move.server == s && move.getHead() == saved && move.time.Before(date.Add(-dateTolerance)) && w.history.isSavingMove(move) && !isResent
			})
		}
		w.require(saved.name != found.name || slices.ContainsFunc(w.servers, isLateOn) || w.history.includesHead(found.commit, saved) || w.mayHideLoss(p),
			"date: %s found %s at %.8s for %s, when %.8s had been saved", p.name, found.name, found.commit, date.Sub(w.startTime), saved.commit)
	}
}

// isSavingMove reports whether the sender of move has reported it as saved, so that it was durable.
func (h *history) isSavingMove(move acceptedMove) bool {
	return move.sender.status == bkv.PushSaved && move.sender.isFinished && move.sender.number > h.lastExemptProcess && move.isOriginal() &&
		!move.hasVanished()
}

// hasVanished reports whether a power loss has removed the unsynced entry of m. Its sender may still be saved by another client's descendant.
func (m acceptedMove) hasVanished() bool {
	hasHead := func(entry acceptedEntry) bool {
		return slices.ContainsFunc(entry.update.Moves, func(stored commitlog.Move) bool { return stored.Head == m.Head })
	}
	return !m.server.hasEverLostData && slices.ContainsFunc(m.server.powerLossTimes, func(lossTime time.Time) bool { return !lossTime.Before(m.time) }) &&
		!slices.ContainsFunc(m.server.auditor.getVisible().listEntries(m.name), hasHead)
}

// mayHideLoss reports whether p may have read only servers that have lost data and look current.
func (w *world) mayHideLoss(p *process) bool {
	return w.hasLostData() && (!w.hasIntactServer() || !p.client.forbidsPartial)
}

// mayBeMisdated reports whether wrong clocks that nothing contradicts may have put m on the other side of date. The clock of its sender
// must be wrong, and either agree with a server's, or be compared with no right one.
func (m acceptedMove) mayBeMisdated(date time.Time) bool {
	p, offsets := m.sender, []time.Duration{0, m.sender.client.clockOffset}
	var hasAgreeingClock, hasRightClock bool
	for _, s := range p.world.servers {
		serverOffsets := p.listClockOffsets(s)
		offsets = append(offsets, serverOffsets...)
		// A reading is as imprecise as its reply is late.
		hasAgreeingClock = hasAgreeingClock || slices.ContainsFunc(serverOffsets, func(offset time.Duration) bool {
			return (offset - p.client.clockOffset).Abs() <= dateTolerance+m.time.Sub(p.startTime)
		})
		hasCopy := slices.ContainsFunc(p.world.history.moves, func(other acceptedMove) bool {
			return other.server == s && other.sender == p && other.getHead() == m.getHead()
		})
		hasRightClock = hasRightClock || len(serverOffsets) == 0 && hasCopy && p.missedStatCounts[s.index] == 0
	}
	// A slow time also refutes the author of a previous move within that error, which then gets the server's time.
	return p.client.clockOffset != 0 && len(offsets) > 2 && (hasAgreeingClock || !hasRightClock) &&
		date.After(p.startTime.Add(2*slices.Min(offsets)-dateTolerance)) && date.Before(m.time.Add(slices.Max(offsets)+dateTolerance))
}

// listClockOffsets returns the errors that the clock of s has had while p ran.
func (p *process) listClockOffsets(s *server) (offsets []time.Duration) {
	for _, step := range s.clockSteps {
		if step.lastProcess < p.number {
			offsets = []time.Duration{step.offset}
		} else if !p.isFinished || step.lastProcess <= p.lastProcessAtExit {
			offsets = append(offsets, step.offset)
		}
	}
	return offsets
}

// checkReflog has the reflog checked: it has only accepted moves, and each saved one unless it shows a gap.
func checkReflog(p *process, r *bkv.Repository) error {
	entries, err := r.ReadReflog(p.ctx, "")
	if err := p.acceptPartial(err); err != nil {
		return err
	}
	isPartial := p.partialURL != ""
	// A warning of a later step of p excuses nothing.
	unusedServers := slices.DeleteFunc(slices.Clone(p.world.servers), func(s *server) bool { return !s.hasHadFailedSync || !p.hasReportedUnused(s) })
	p.addCheck(func() {
		w, isListed, hasGap := p.world, map[savedHead]bool{}, map[string]bool{}
		w.countEvent("command: reflog")
		for _, entry := range entries {
			head := savedHead{backend.BranchPrefix + entry.Name, entry.Commit}
			if entry.IsTag {
				head.name = backend.TagPrefix + entry.Name
			}
			isListed[head], hasGap[head.name] = true, hasGap[head.name] || entry.FollowsGap
			wasAccepted := func(matches func(acceptedMove) bool) bool {
				return slices.ContainsFunc(w.history.moves, func(move acceptedMove) bool { return move.name == head.name && matches(move) })
			}
			w.require(wasAccepted(func(move acceptedMove) bool { return move.Head == head.commit && move.Author == entry.Author }) &&
				(entry.Previous.IsZero() || wasAccepted(func(move acceptedMove) bool { return move.Head == entry.Previous })),
				"reflog: %s read %+v, which no server has accepted", p.name, entry)
			for _, url := range entry.URLs {
				w.require(wasAccepted(func(move acceptedMove) bool { return move.Head == head.commit && move.server.url == url }),
					"reflog: %s read that %s has had %s at %.8s", p.name, url, head.name, head.commit)
			}
		}
		if w.mayHideLoss(p) || (isPartial && w.hasLostData()) {
			return
		}
		for _, move := range w.history.moves {
			wasSaved := w.history.isSavingMove(move) && move.sender.lastProcessAtExit < p.number && slices.Contains(w.history.saved, move.getHead())
			// A server that already had a descendant gets no such move.
			isOnIntactServer := !move.server.hasEverLostData || len(w.servers) == 1
			// A failed fsync takes an intact server out of service. The other one's move, if it has any, is still required.
			isOutOfService := slices.Contains(unusedServers, move.server)
			w.require(!wasSaved || !isOnIntactServer || isOutOfService || isListed[move.getHead()] || hasGap[move.name],
				"reflog: %s read neither a gap nor the move of %s to %.8s, which %s has saved", p.name, move.name, move.Head, move.sender.name)
		}
	})
	return nil
}

// A slow reply gives the fast client an imprecise reading of the server's clock, and a later reply a precise one.
func TestDateOfAFastClientIsRightAfterASlowReplyToAnyRequest(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		forEachRequest(t, serverCount, isAnyRequest, func(w *world, lab *client, hold func(*process) *request) {
			fast, start := w.addClone(false), time.Now().Truncate(time.Second)
			fast.clockOffset = time.Hour
			p := w.startPush(fast, 1)
			if held := hold(p); held != nil {
				w.deliverRequest(held, delivery{})
				w.pauseProcess(p, 6*time.Second)
			}
			w.requireStatus(p, bkv.PushSaved)
			w.runCommand(lab, "commit, sync", w.commitKeys(1), syncBranch)
			w.runCommand(lab, "dates", w.queryDate(sharedRef, start.Add(time.Second)), w.queryDate(sharedRef, start.Add(2*time.Second)))
		})
	}
}
