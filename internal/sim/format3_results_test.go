package sim

import (
	"path"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
)

// This file answers the format-neutral checks from the bytes of a store, and checks what a push has reported.

func (a *storeAuditor) getDurableHead(name string) object.Hash { return a.getDurable().getHead(name) }

func (a *storeAuditor) getDurableHeads() map[string]object.Hash {
	heads := map[string]object.Hash{}
	for _, entry := range a.getDurable().listAllEntries() {
		heads[entry.update.Name] = entry.update.GetLastMove().Head
	}
	return heads
}

func (a *storeAuditor) hasAcceptedCommit(commit object.Hash) bool {
	return slices.ContainsFunc(a.getVisible().listAllEntries(), func(entry acceptedEntry) bool {
		return a.world.history.containsCommit(entry.update.GetLastMove().Head, commit)
	})
}

func (a *storeAuditor) hasCompletedPush(p *process, head savedHead) bool {
	h, overlapsLoss := a.world.history, p.number <= a.lastProcessBeforeLoss
	if p.status != bkv.PushPartial && !isTag(head.name) {
		a.require(a.lastProcessInService == 0 || p.number <= a.lastProcessInService, "I9: %s is saved, although it started after a stale flag", p.name)
	}
	switch {
	case a.mayLackSavedTag(head), overlapsLoss && a.hasUntrackedLoss:
		return true
	case !a.hasOwnUploads(p, head):
		return false
	case p.status == bkv.PushPartial && a.hasRecovered(head):
		return true // before p exited, a repair has given the branch the other server's head
	case a.holdsHead(head):
		a.checkNote(p, head)
		return true
	}
	// Unsynced entries count, since a backup makes them durable.
	return slices.ContainsFunc(a.earlierDisks, func(lost lostDisk) bool {
		return p.number <= lost.lastProcess && h.includesHead(a.world.newStoreView(lost.disk, false).getHead(head.name), head)
	})
}

// hasOwnUploads reports whether the disk that has got the last move of p to head, or a later one, has the slices that p must check.
func (a *storeAuditor) hasOwnUploads(p *process, head savedHead) bool {
	w, isComplete := a.world, true
	for _, move := range slices.Backward(w.history.moves) {
		if move.sender != p || move.server != a.server || move.getHead() != head {
			continue
		}
		w.walkSlices(move.Slice, map[slice.Address]bool{}, func(address slice.Address) bool {
			if !p.mustCheckUploadOf(w.getSlice(address).sender) {
				return false
			}
			wasPresent := func(lost lostDisk) bool { return w.newStoreView(lost.disk, false).hasSlice(address) }
			if !a.getDurable().hasSlice(address) && !slices.ContainsFunc(a.earlierDisks[move.lossCount:], wasPresent) {
				w.printTrace("server%d lacks %s", a.index, address)
				isComplete = false
			}
			return true
		})
		break
	}
	return isComplete
}

// checkNote checks that a durable note follows a saved head, so that every later pattern fetch reads its record.
func (a *storeAuditor) checkNote(p *process, head savedHead) {
	entries := a.getDurable().listEntries(head.name)
	first := slices.IndexFunc(entries, func(entry acceptedEntry) bool {
		return a.world.history.includesHead(entry.update.GetLastMove().Head, head)
	})
	a.require(p.status == bkv.PushPartial || a.hasEverLostData || a.getDurable().hasNote(head.name, entries[first].base),
		"promise 1: %s has saved %s at %.8s without a durable note", p.name, head.name, head.commit)
}

func (a *storeAuditor) checkRefStatus(p *process, head savedHead, status bkv.PushStatus) {
	w, overall := a.world, p.status
	p.status = status
	defer func() { p.status = overall }()
	switch {
	case a.index > 0:
	case status == bkv.PushRefused:
		w.history.refusals[p] = append(w.history.refusals[p], head)
		hasMoved := func(move acceptedMove) bool { return move.sender == p && move.isOriginal() && move.getHead() == head }
		w.require(!slices.ContainsFunc(w.history.moves, hasMoved), "promise 3: the push of %s was reported as refused, and has moved %s", p.name, head.name)
	case status == overall: // reportPushed checks it
	case status == bkv.PushSaved || status == bkv.PushUpToDate:
		w.countEvent("command: ref saved by a failed push")
		w.recordSave(p, head)
	case status == bkv.PushPartial:
		w.requireHolders(head, w.countPushHolders(p, head), 1)
	}
}

func (a *storeAuditor) wasFlaggedAfterLoss() bool { return a.isFlagged }

func (a *storeAuditor) needsAdmission() bool { return a.needsAdmitOption() }

// needsAdmitOption reports whether the newest snapshot, or that of the server itself, does not name its store directory.
func (a *storeAuditor) needsAdmitOption() bool {
	own, other := a.getVisible().getSnapshot(), a.getPeer().getVisible().getSnapshot()
	return own.FindMember(a.store) < 0 || (other.Compare(own) >= 0 && other.FindMember(a.store) < 0)
}

func (*storeAuditor) isCommitAppend(r *request) bool {
	return r.operation == operationAppend && isRecordPath(r.path) && len(r.data) > 2*windowSize
}

// The snapshot of a stale member shows that its heads do not count.
func (a *storeAuditor) showsHeads(name string) bool {
	isFeed := strings.HasPrefix(trimStore(name), "feeds/") && !strings.Contains(name, "witness")
	return isRecordPath(name) || isFeed || (trimStore(name) == "state" && (a.hasEverLostData || a.hasHadFailedSync))
}

func (*storeAuditor) listPrimaryPrefixes() []string {
	return []string{formatPath, "state", backend.BranchPrefix, backend.TagPrefix, "feeds/", "packs/"}
}

// checkRecoveredRemote requires that maintenance rolls back every abandoned append, and later closes every pack.
func (a *storeAuditor) checkRecoveredRemote(reader *client) {
	w := a.world
	w.checkSavedHeads()
	w.writeBackRecords()
	w.checkFetchedHeadsAreKept()
	w.checkHistoryQueries(reader)
	w.runCommand(reader, "maintain", runCompleteUpkeep)
	w.runUntilIdle()
	hasIdleDay := w.drawBool(0.2)
	if hasIdleDay {
		w.countEvent("recovery: maintenance after an idle day")
		w.runForDays(2)
		w.runCommand(reader, "maintain", runCompleteUpkeep)
	}
	for _, s := range w.servers {
		a := s.layout.(*storeAuditor)
		a.restartAudit()
		for _, lock := range a.getVisible().listFiles("locks/") {
			id, _ := codec.ParseID(path.Base(lock))
			data := a.getVisible().readFile(getPackStem(id) + ".data")
			a.require(!hasIdleDay && findRollbackCopy(data) == len(data),
				"liveness: %s remains, with %d bytes of an incomplete slice,", lock, len(data)-findRollbackCopy(data))
		}
		if s.hasEverLostData || s.hasHadFailedSync {
			w.checkRepairedServer(s)
		}
	}
}

// writeBackRecords lets the kernel write the records of refs, which it does within seconds. No client syncs the entry of a killed push.
func (w *world) writeBackRecords() {
	for _, s := range w.servers {
		for _, name := range s.disk.listPaths() {
			if f := s.disk[name]; isRecordPath(name) {
				f.durableLength, f.hasUnsyncedEntry = len(f.data), false
				s.disk.syncEntries(name)
			}
		}
	}
}

// renameRetiredStores follows the advice of the error for a directory whose snapshot names other members than the newest one does.
// An operator has restored it from before an admission, under its name of that time.
func (w *world) renameRetiredStores() {
	for _, s := range w.servers {
		a, isFormat3 := s.layout.(*storeAuditor)
		if !isFormat3 {
			return
		}
		own, other := a.getVisible().getSnapshot(), a.getPeer().getVisible().getSnapshot()
		if own.FindMember(a.store) >= 0 && other.FindMember(a.store) < 0 && other.Compare(own) >= 0 && other.FindMember(a.getPeer().store) >= 0 {
			w.countEvent("recovery: retired directory renamed")
			s.replaceDisk(renameStore(s.disk.copyFiles(), storePrefix+w.drawName()), 0)
		}
	}
}
