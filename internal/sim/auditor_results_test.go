package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/slice"
)

// This file answers the format-neutral checks from the bytes of a store, and checks what a push has reported.

// getDurableHead returns the head that the ref name would have after a power loss, and getDurableHeads those of all refs.
func (a *storeAuditor) getDurableHead(name string) object.Hash { return a.getDurable().getHead(name) }

func (a *storeAuditor) getDurableHeads() map[string]object.Hash {
	heads := map[string]object.Hash{}
	for _, entry := range a.getDurable().listAllEntries() {
		if heads[entry.update.Name] = entry.update.GetLastMove().Head; entry.update.GetLastMove().Kind == commitlog.MoveRemoval {
			delete(heads, entry.update.Name)
		}
	}
	return heads
}

// locateUpload returns where the pack records of the last slice of the ref name begin.
func (a *storeAuditor) locateUpload(name string) uploadLocation {
	entries := a.getDurable().listEntries(name)
	address := entries[len(entries)-1].update.GetLastMove().Slice
	return uploadLocation{a.store + "/" + getPackStem(address.Pack) + ".data", address.Offset + address.GetRecordsOffset()}
}

// hasAcceptedCommit reports whether a visible entry has given any ref a head that contains commit.
func (a *storeAuditor) hasAcceptedCommit(commit object.Hash) bool {
	return slices.ContainsFunc(a.getVisible().listAllEntries(), func(entry acceptedEntry) bool {
		return a.world.history.containsCommit(entry.update.GetLastMove().Head, commit)
	})
}

// hasCompletedPush reports whether the push of head by p is complete on the server, or was so before a loss that overlapped p.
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

// hasOwnUploads reports whether the disk that has got the last move of p to head, or a later one, has each object of the slices that
// p must check. A push that finds a slice missing may send its objects again.
func (a *storeAuditor) hasOwnUploads(p *process, head savedHead) bool {
	w, required, present := a.world, new(objectSet), new(objectSet)
	for _, move := range slices.Backward(w.history.moves) {
		if move.sender != p || move.server != a.server || move.getHead() != head {
			continue
		}
		w.walkSlices(move.Slice, map[slice.Address]bool{}, func(address slice.Address) bool {
			sent, objects := w.getSlice(address), present
			if !p.mustCheckUploadOf(sent.sender) {
				return false
			}
			wasPresent := func(lost lostDisk) bool { return w.newStoreView(lost.disk, false).hasSlice(address) }
			if !a.getDurable().hasSlice(address) && !slices.ContainsFunc(a.earlierDisks[move.lossCount:], wasPresent) {
				w.printTrace("server%d lacks %s", a.index, address)
				objects = required
			}
			for _, entry := range sent.entries {
				objects.SetBit(objects, w.history.getIndex(entry.Hash), 1)
			}
			return true
		})
		break
	}
	return isSubset(required, present)
}

// checkNote checks that a durable note follows a saved head, so that every later pattern fetch reads its record.
func (a *storeAuditor) checkNote(p *process, head savedHead) {
	entries := a.getDurable().listEntries(head.name)
	first := slices.IndexFunc(entries, func(entry acceptedEntry) bool {
		return a.world.history.includesHead(entry.update.GetLastMove().Head, head)
	})
	feed := fmt.Sprintf("feeds/%.1s-%d", codec.ComputeDigest([]byte(head.name)), a.getVisible().getSnapshot().FeedGeneration)
	notes := slices.Clip(a.getDurable().readFile(feed))
	for _, r := range a.splitNotes {
		if trimStore(r.path) == feed && r.endOffset <= r.file.durableLength {
			notes = append(notes, r.data...)
		}
	}
	a.require(p.status == bkv.PushPartial || a.hasEverLostData || hasNote(notes, head.name, entries[first].base),
		"promise 1: %s has saved %s at %.8s without a durable note", p.name, head.name, head.commit)
}

// checkRefStatus checks the status that the push of p has reported for one ref.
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

// wasFlaggedAfterLoss reports whether the server has been taken out of service since it last lost data.
func (a *storeAuditor) wasFlaggedAfterLoss() bool { return a.isFlagged }

// needsAdmission reports whether only an operator's repair can return the server to service, and needsAdmitOption whether
// that needs RepairOptions.Admit.
func (a *storeAuditor) needsAdmission() bool { return a.needsAdmitOption() }

// needsAdmitOption reports whether the newest snapshot that counts does not name the store directory.
func (a *storeAuditor) needsAdmitOption() bool {
	own, other := a.getVisible().getSnapshot(), a.getPeer().getVisible().getSnapshot()
	if other.FindMember(a.getPeer().store) >= 0 && other.Compare(own) >= 0 {
		own = other
	}
	return own.FindMember(a.store) < 0
}

func (*storeAuditor) isCommitAppend(r *request) bool {
	return r.operation == operationAppend && isRecordPath(r.path) && len(r.data) > 2*windowSize
}

// getHeadPath returns the path of the record of the ref name, and movesRef matches the append of an entry that moves that ref.
func (a *storeAuditor) getHeadPath(name string) string { return a.store + "/" + getRecordPath(name) }

func (a *storeAuditor) movesRef(r *request, name string) bool {
	return a.isCommitAppend(r) && r.path == a.getHeadPath(name)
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
	// The sweeps of a large remote skip a pack that was idle at the previous one, until it has been so for a day.
	hasIdleDay := w.drawBool(0.2) || w.sizes.EveryPassRefCount > 0
	if hasIdleDay {
		w.countEvent("recovery: maintenance after an idle day")
		w.runForDays(2)
		w.runCommand(reader, "maintain", runCompleteUpkeep)
	}
	if w.drawBool(0.2) {
		w.checkCollection(reader)
	}
	for _, s := range w.servers {
		a := s.auditor
		a.restartAudit()
		for _, lock := range a.getVisible().listFiles("locks/") {
			id, _ := codec.ParseID(path.Base(lock))
			data := a.getVisible().readFile(getPackStem(id) + ".data")
			mayStayOpen := !hasIdleDay || s.clockResolution > time.Hour // only the file times show that a pack is idle
			a.require(mayStayOpen && findRollbackCopy(data) == len(data),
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

// checkCollection requires that `remote gc` leaves only packs with a slice that an accepted move reaches on some server.
func (w *world) checkCollection(operator *client) {
	w.runCommand(operator, "remote gc, without and with the retained packs", func(p *process, r *bkv.Repository) error {
		_, err := r.CollectRemoteGarbage(p.ctx, bkv.RemoteGCOptions{})
		return err
	}, collectGarbage)
	isKept := map[string]bool{}
	for _, s := range w.servers {
		view := w.newStoreView(s.disk, false)
		if view.readFile("absent") != nil {
			return // the remains of a lost move stay too
		}
		for _, address := range view.listReachedSlices() {
			isKept[getPackStem(address.Pack)] = true
		}
	}
	for _, s := range w.servers {
		view := w.newStoreView(s.disk, false)
		for _, name := range view.listFiles("packs/") {
			stem, _, _ := strings.Cut(name, ".")
			w.require(isKept[stem] || len(view.readFile(name)) == 0, "liveness: gc has left %s on server%d", name, s.index)
		}
	}
}

// withdrawnHead is a head whose sync has ended with a conflict, after the syncCount-th sync of its clone.
type withdrawnHead struct {
	savedHead
	process   *process
	syncCount int64
	// warningTime is when the sync's error said that the commit may still be merged, or zero if it did not.
	warningTime time.Time
}

// checkWithdrawals checks that no leader publishes the offer of a sync that has reported a conflict (promise 5), unless the error
// has said so, and that leader was running then. It precedes the recording of move.
func (w *world) checkWithdrawals(move acceptedMove) {
	for _, head := range w.history.withdrawn {
		author := head.process.client
		hasHead := func(other acceptedMove) bool { return w.history.containsCommit(other.Head, head.commit) }
		isCopy := func(c *client) bool { return c != author && c.branch == author.branch }
		isAnnounced := move.sender.startTime.Before(head.warningTime)
		if head.name == move.name && move.sender.client != author && author.syncCount.Load() == head.syncCount && hasHead(move) && !isAnnounced {
			w.require(slices.ContainsFunc(w.history.moves, hasHead) || slices.ContainsFunc(w.clients, isCopy),
				"promise 5: %s has merged %.8s into %s, although the sync of %s has ended with a conflict", move.sender.name, head.commit, head.name, head.process.name)
		}
	}
}
