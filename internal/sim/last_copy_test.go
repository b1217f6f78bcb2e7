package sim

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/tree"
)

// runLastCopySchedule builds a random history under the usual faults. Every server then loses the ends of its records,
// or the same few objects, and an operator whose clone has seen nothing repairs the remote.
func runLastCopySchedule(w *world) {
	w.setUpSchedule()
	labs := slices.Clone(w.clients)
	w.runWorkload(labs)
	w.checkRecovery()
	w.killsBackgroundSteps = true
	operator := w.addClone(true)
	seen := w.servers[0].disk.copyFiles()
	for range 1 + w.random.IntN(4) {
		lab := drawElement(w, labs...)
		steps := make([]step, 1+w.random.IntN(3))
		for index := range steps {
			steps[index] = w.commitKeys(drawElement(w, 1, 1, 6))
		}
		w.runCommand(lab, "commit, sync", slices.Concat([]step{switchTo(drawElement(w, sharedBranch, lab.branch))}, steps, []step{syncBranch})...)
	}
	w.runUntilIdle()
	if w.drawBool(0.4) {
		w.checkLostRecordEnds(operator, seen)
	} else {
		intact := w.checkAcceptedLoss(operator)
		w.checkClonesAfterAcceptedLoss(labs, intact)
		w.checkWorkOnIncompleteCommits(labs, intact)
	}
}

// checkLostRecordEnds cuts each record of the first server behind its length in seen, and empties any other server.
func (w *world) checkLostRecordEnds(operator *client, seen disk) {
	w.countEvent("fault: lost end of the record")
	s, analyst := w.servers[0], w.addClone(true)
	saved, heads := w.newStoreView(s.disk.copyFiles(), false), s.auditor.getDurableHeads()
	contents, isTruncated := s.disk.copyFiles(), w.drawBool(0.5)
	for _, name := range contents.listPaths() {
		record, minLength := contents[name], len(seen.getData(name))
		if !isRecordPath(name) || len(record.data) == minLength {
			continue
		}
		length := minLength + w.random.IntN((len(record.data)-minLength+1)/2)
		w.tracef("FAULT %s loses the bytes after %d of %d", name, length, len(record.data))
		if clear(record.data[length:]); isTruncated {
			record.data = record.data[:length]
		}
		record.durableLength = len(record.data)
	}
	s.hasHadBitRot = true
	w.restoreServer(s, contents)
	for _, other := range w.servers[1:] {
		w.restoreServer(other, newDisk())
	}
	w.stopFaults()
	w.waitForExit(w.startCommand(analyst, "ls-remote", listRemote)) // nothing else need show the loss to a pair
	command, acceptsLoss := "repair or maintain", w.drawBool(0.5)
	if acceptsLoss { // This name ends the auditor's checks of released marks.
		command = "repair --accept-loss or maintain"
	}
	for _, next := range []step{runRepair(bkv.RepairOptions{AcceptLoss: acceptsLoss}), runCompleteUpkeep, repairRemote(true)} {
		w.expireLocks()
		w.waitForExit(w.startCommand(operator, command, next))
		w.checkSavedBytes(s, saved)
	}
	w.runCommand(analyst, "repair", repairRemote(false))
	w.writeBackRecords()
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		for _, s := range w.servers {
			w.require(s.reachesCommit(heads[name]), "last copy: the repair has not restored %s on server%d", name, s.index)
		}
	}
}

// checkSavedBytes requires that s still has each pack record that was intact in saved, in a slice that a move there reached.
func (w *world) checkSavedBytes(s *server, saved storeView) {
	current := w.newStoreView(s.disk, false)
	for _, address := range saved.listReachedSlices() {
		remaining := current.listStoredRecords(address)
		for _, stored := range saved.listStoredRecords(address) {
			w.require(slices.ContainsFunc(remaining, func(other storedRecord) bool { return other.Entry == stored.Entry }),
				"last copy: a command has removed saved bytes of %s on server%d", address, s.index)
		}
	}
}

// storedRecord is a pack record on a server. pieces share the memory of each file that has the record, or a part of it.
type storedRecord struct {
	pack.Entry
	pieces [][]byte
}

// listStoredRecords returns the records of the slices at addresses of which the pack files have every byte.
func (v storeView) listStoredRecords(addresses ...slice.Address) (records []storedRecord) {
	for _, address := range addresses {
		stem, sent := getPackStem(address.Pack), v.world.getSlice(address)
		names := v.listFiles(stem)
		for _, entry := range sent.entries {
			stored, start := storedRecord{Entry: entry}, address.Offset+address.GetRecordsOffset()+entry.Offset
			expected := sent.records[entry.Offset:][:entry.Length]
			isFound := make([]bool, len(expected))
			for _, name := range names {
				prefix, _, _ := strings.Cut(name[len(stem)+1:], "-")
				fileStart, err := strconv.ParseInt(prefix, 16, 64)
				data := v.readFile(name)
				from, to := max(start, fileStart), min(start+int64(len(expected)), fileStart+int64(len(data)))
				if (err == nil || prefix == "data") && from < to && bytes.Equal(data[from-fileStart:to-fileStart], expected[from-start:to-start]) {
					stored.pieces = append(stored.pieces, data[from-fileStart:to-fileStart])
					copy(isFound[from-start:], slices.Repeat([]bool{true}, int(to-from)))
				}
			}
			if !slices.Contains(isFound, false) {
				records = append(records, stored)
			}
		}
	}
	return records
}

func (v storeView) listReachedRecords() []storedRecord {
	return v.listStoredRecords(v.listReachedSlices()...)
}

// checkAcceptedLoss destroys every record of a few objects, and requires that --accept-loss keeps each intact commit. It
// returns those.
func (w *world) checkAcceptedLoss(operator *client) (intact []object.Hash) {
	w.countEvent("fault: objects lost on every server")
	heads, records := w.servers[0].auditor.getDurableHeads(), w.newStoreView(w.servers[0].disk, false).listReachedRecords()
	isLost := map[object.Hash]bool{}
	for range 1 + w.random.IntN(3) {
		isLost[drawElement(w, records...).Hash] = true
	}
	if w.drawBool(0.3) { // as the loss of a pack does
		start := w.random.IntN(len(records))
		for _, stored := range records[start:min(start+2+w.random.IntN(10), len(records))] {
			isLost[stored.Hash] = true
		}
	}
	var saved []storeView
	var remaining []storedRecord
	for _, s := range w.servers {
		contents := s.disk.copyFiles()
		if s.index == 1 && w.drawBool(0.5) {
			contents = newDisk()
		}
		for _, stored := range w.newStoreView(contents, false).listReachedRecords() {
			if !isLost[stored.Hash] {
				remaining = append(remaining, stored)
				continue
			}
			w.printTrace("server%d loses object %.12s", s.index, stored.Hash)
			for _, piece := range stored.pieces {
				clear(piece)
			}
		}
		saved, s.hasHadBitRot = append(saved, w.newStoreView(contents.copyFiles(), false)), true
		w.restoreServer(s, contents)
	}
	addUndecodableObjects(isLost, remaining)
	w.stopFaults()
	p := w.waitForExit(w.startCommand(operator, "repair --accept-loss", runRepair(bkv.RepairOptions{AcceptLoss: true})))
	w.require(p.err == nil, "accepted loss: the repair fails: %v", p.err)
	intact = w.listIntactCommits(heads, isLost)
	for index, s := range w.servers {
		w.checkSavedBytes(s, saved[index])
		stored := w.newStoreView(s.disk, true).getStoredObjects()
		hasRecord := func(hash object.Hash) bool { return stored.Bit(w.history.getIndex(hash)) == 1 }
		isReachable := w.walkCommits(s.auditor.getDurableHeads(), hasRecord)
		for _, commit := range intact {
			w.require(isReachable[commit], "accepted loss: no ref of server%d reaches the intact commit %.8s", index, commit)
			w.require(w.hasWholeTree(commit, hasRecord), "accepted loss: server%d lacks an object of the intact commit %.8s", index, commit)
		}
		w.require(maps.Equal(s.auditor.getDurableHeads(), w.servers[0].auditor.getDurableHeads()), "accepted loss: the servers have different heads")
		for name, head := range heads {
			w.require(!slices.Contains(intact, head) || s.getDurableHead(name) == head, "accepted loss: %s on server%d has moved from its intact commit", name, index)
		}
	}
	return intact
}

// addUndecodableObjects adds to isLost each object whose only records are deltas against lost objects.
func addUndecodableObjects(isLost map[object.Hash]bool, records []storedRecord) {
	bases := map[object.Hash][]object.Hash{} // a standalone record has the zero base
	for _, stored := range records {
		bases[stored.Hash] = append(bases[stored.Hash], stored.Base)
	}
	for hasAdded := true; hasAdded; {
		hasAdded = false
		for hash := range bases {
			if !isLost[hash] && !slices.ContainsFunc(bases[hash], func(base object.Hash) bool { return !isLost[base] }) {
				isLost[hash], hasAdded = true, true
			}
		}
	}
}

// walkCommits returns heads and those of their ancestors to which the commits that isReadable accepts lead.
func (w *world) walkCommits(heads map[string]object.Hash, isReadable func(object.Hash) bool) map[object.Hash]bool {
	queue := slices.Collect(maps.Values(heads))
	isReached := map[object.Hash]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		commit, err := object.ReadCommit(context.Background(), &w.history.objects, queue[0])
		if err == nil && !isReached[queue[0]] && isReadable(queue[0]) {
			isReached[queue[0]], queue = true, append(queue, commit.Parents...)
		}
	}
	return isReached
}

// listIntactCommits returns the ancestors of heads whose commit objects and trees have no object in isLost.
func (w *world) listIntactCommits(heads map[string]object.Hash, isLost map[object.Hash]bool) []object.Hash {
	commits := slices.SortedFunc(maps.Keys(w.walkCommits(heads, func(object.Hash) bool { return true })), object.Hash.Compare)
	return slices.DeleteFunc(commits, func(commit object.Hash) bool {
		return !w.hasWholeTree(commit, func(hash object.Hash) bool { return !isLost[hash] })
	})
}

// hasWholeTree reports whether hasObject accepts commit and every object of its tree.
func (w *world) hasWholeTree(commit object.Hash, hasObject func(object.Hash) bool) bool {
	hasAll := hasObject(commit)
	decoded, err := object.ReadCommit(context.Background(), &w.history.objects, commit)
	if err == nil {
		err = tree.WalkAdded(context.Background(), &w.history.objects, decoded.Tree, nil, func(hash object.Hash, _ object.Kind) error {
			hasAll = hasAll && hasObject(hash)
			return nil
		})
	}
	w.require(err == nil, "the history lacks an object of commit %.8s: %v", commit, err)
	return hasAll
}
