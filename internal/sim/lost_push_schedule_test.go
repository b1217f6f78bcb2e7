package sim

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/slice"
)

const firstLostPushSeed = 9_900_000_000_000

var lostPushCoverage = []string{
	"lost push: new epoch before the loss", "lost push: healed by maintenance", "lost push: other disk replaced", "lost push: reported",
	"lost push: restored by its author",
}

func TestLostPushSchedules(t *testing.T) {
	runSchedules(t, firstLostPushSeed, firstLostPushSeed+150)
}

// lostPush is a saved push whose author stays offline, so that only the servers can show its loss.
type lostPush struct {
	*world
	author, operator *client
	labs             []*client
	head             savedHead
	address          slice.Address
}

// runLostPushSchedule removes the entry of a saved push from one server, at any later time. Maintenance must heal that, and if the other
// server loses it too, every report must say so and no command may delete its bytes. The checks read no witness and no mark.
func runLostPushSchedule(w *world) {
	w.setUpSchedule()
	l := &lostPush{world: w, labs: slices.Clone(w.clients)}
	if w.drawBool(0.3) {
		w.runWorkload(l.labs)
		w.checkRecovery()
	}
	w.killsBackgroundSteps = w.drawBool(0.5)
	l.author, l.operator = w.addClone(false), w.addClone(true)
	l.savePush()
	l.runOtherWork(true)
	if len(w.servers) == 2 && w.drawBool(0.4) {
		w.countEvent("lost push: new epoch before the loss")
		w.restoreServer(drawElement(w, w.servers...), newDisk())
		l.finishHealing()
		l.runOtherWork(true)
	}
	first := drawElement(w, w.servers...)
	l.removeEntry(first)
	if other := first.auditor.getPeer().server; other != first && w.drawBool(0.3) {
		l.checkHealingByMaintenance()
	} else {
		if other != first && w.drawBool(0.5) {
			w.countEvent("lost push: other disk replaced")
			w.restoreServer(other, newDisk())
		} else if other != first {
			l.removeEntry(other)
		}
		l.checkLossOnEveryServer()
	}
	w.killsBackgroundSteps = false
	w.checkRecovery()
}

// savePush saves a tag, a new branch, or a move of an existing one.
func (l *lostPush) savePush() {
	branch := drawElement(l.world, sharedBranch, l.author.branch, l.author.branch)
	for range 1 + l.random.IntN(2) {
		l.runCommand(l.author, "commit, sync", switchTo(branch), l.commitKeys(2), syncBranch)
	}
	name := backend.BranchPrefix + branch
	if l.drawBool(0.3) {
		l.runCommand(l.author, "commit, push a tag", l.commitKeys(1), pushContestedTag(l.author, "release"))
		name = backend.TagPrefix + "release"
	}
	l.runUntilIdle()
	l.head, l.address = savedHead{name, l.servers[0].getDurableHead(name)}, l.servers[0].getHeadAddress(name)
}

// runOtherWork runs a few commands that do not move the ref of the push. With mustSucceed, none may fail.
func (l *lostPush) runOtherWork(mustSucceed bool) {
	for range l.random.IntN(6) {
		var p *process
		switch lab := drawElement(l.world, l.labs...); l.random.IntN(8) {
		case 0:
			p = l.startCommand(l.operator, "repair", repairRemote(l.drawBool(0.5)))
		case 1:
			p = l.startCommand(l.operator, "maintenance step", runUpkeepStep)
		case 2:
			p = l.startCommand(l.operator, "maintain", runCompleteUpkeep)
		case 3:
			l.runForDays(2)
			p = l.startCommand(l.operator, unretainedCollection, collectUnretainedGarbage)
		default:
			p = l.startCommand(lab, "commit, sync", switchTo(lab.branch), l.commitKeys(1), syncBranch)
		}
		if l.waitForExit(p); mustSucceed {
			l.requireSuccess(p)
		}
		l.runUntilIdle()
		l.checkBytesAreKept()
	}
}

// finishHealing admits a replaced disk, after which the pair counts as intact again.
func (l *lostPush) finishHealing() {
	l.stopFaults()
	l.runFor(maxClockOffset)
	l.runCommand(l.operator, "repair", repairRemote(l.drawBool(0.5)))
	l.runUntilIdle()
	for _, s := range l.servers {
		s.auditor.checkHealed()
		s.hasLostData = false
	}
}

// removeEntry cuts or zeroes the record of the push on s, from its first entry with that head.
func (l *lostPush) removeEntry(s *server) {
	contents, path := s.disk.copyFiles(), s.auditor.getHeadPath(l.head.name)
	entries := s.auditor.getVisible().listEntries(l.head.name)
	start := entries[slices.IndexFunc(entries, func(entry acceptedEntry) bool { return entry.update.GetLastMove().Head == l.head.commit })].start
	switch record := contents[path]; l.random.IntN(3) {
	case 0:
		clear(record.data[start:])
		s.hasHadBitRot, s.hasHadCorruptRecord = true, true
	case 1:
		record.data, record.durableLength = record.data[:start], start
	default:
		delete(contents, path)
	}
	if l.drawBool(0.3) {
		maps.DeleteFunc(contents, func(name string, _ *file) bool { return strings.HasPrefix(trimStore(name), "buckets/") })
	}
	l.tracef("FAULT server%d loses the entry of %s at %d", s.index, l.head.name, start)
	l.restoreServer(s, contents)
	l.stopFaults()
}

// checkHealingByMaintenance requires that two days of steps, in a clone that has never seen the push, bring it back to both servers.
func (l *lostPush) checkHealingByMaintenance() {
	for range 2 {
		l.runForDays(1)
		for range 4 {
			if l.needsAdmission() {
				l.runCommand(l.operator, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
			}
			l.runFor(maxClockOffset)
			l.waitForExit(l.startCommand(l.operator, "maintenance step", runUpkeepStep))
		}
	}
	l.writeBackRecords()
	for _, s := range l.servers {
		l.require(s.holdsHead(l.head), "lost push: maintenance has not restored %s at %.8s on server%d", l.head.name, l.head.commit, s.index)
	}
	l.countEvent("lost push: healed by maintenance")
}

// checkLossOnEveryServer requires that no repair, new epoch or collection ends the report of the loss, that the loss stops no lab, and
// that the author's repair ends the report.
func (l *lostPush) checkLossOnEveryServer() {
	l.runFor(maxClockOffset)
	if l.needsAdmission() {
		l.waitForExit(l.startCommand(l.operator, "repair", repairRemote(l.drawBool(0.5))))
	}
	for range 2 {
		l.runOtherWork(false)
		l.checkReports()
	}
	l.waitForExit(l.startCommand(l.operator, "repair", repairRemote(l.drawBool(0.5))))
	l.runUntilIdle()
	lab := drawElement(l.world, l.labs...)
	l.runCommand(lab, "commit, sync", switchTo(lab.branch), l.commitKeys(1), syncBranch)
	l.runForDays(2)
	l.waitForExit(l.startCommand(l.operator, unretainedCollection, collectUnretainedGarbage))
	l.checkBytesAreKept()
	l.checkReports()
	l.runCommand(l.author, "repair", repairRemote(l.drawBool(0.5)))
	l.runCommand(l.operator, "verify, remote status", verifyRemote, requireHealthyRemote)
	l.writeBackRecords()
	for _, s := range l.servers {
		l.require(s.holdsHead(l.head), "lost push: its author's repair has not restored %s on server%d", l.head.name, s.index)
	}
	l.countEvent("lost push: restored by its author")
}

// checkReports requires that verify and remote status report a loss, unless some clone has pushed the head back.
func (l *lostPush) checkReports() {
	name := drawElement(l.world, "verify", "remote status")
	p := l.waitForExit(l.startCommand(l.operator, name, map[string]step{"verify": verifyRemote, "remote status": requireHealthyRemote}[name]))
	l.runUntilIdle()
	l.writeBackRecords()
	if !slices.ContainsFunc(l.servers, func(s *server) bool { return s.holdsHead(l.head) }) {
		l.require(errors.Is(p.err, bkv.ErrCorrupt), "lost push: %s ends with %v, although no server has %s at %.8s", p.name, p.err, l.head.name, l.head.commit)
		l.countEvent("lost push: reported")
	}
}

func (l *lostPush) checkBytesAreKept() {
	hasSlice := func(s *server) bool { return s.auditor.getVisible().hasSlice(l.address) }
	l.require(slices.ContainsFunc(l.servers, hasSlice), "lost push: no server has the slice %s of %s any more", l.address, l.head.name)
}

func collectUnretainedGarbage(p *process, r *bkv.Repository) error {
	_, err := r.CollectRemoteGarbage(p.ctx, bkv.RemoteGCOptions{})
	return err
}
