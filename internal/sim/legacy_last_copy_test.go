package sim

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// runLegacyLastCopySchedule builds a random history under the usual faults. Every server then loses the end of its length record,
// or the same few objects, and an operator whose clone has seen nothing repairs the remote.
func runLegacyLastCopySchedule(w *world) {
	w.setUpSchedule()
	for _, c := range w.clients {
		c.isFirstRelease = false // earlier releases do not know retained packs
	}
	labs := slices.Clone(w.clients)
	w.runWorkload(labs)
	w.checkRecovery()
	w.killsBackgroundSteps = true
	operator := w.addClient()
	operator.isLazy = true
	w.runCommand(operator, "clone")
	recordLength := len(w.servers[0].disk.getData(lengthsPath))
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
		w.checkLostLengthsEnd(operator, recordLength)
	} else {
		intact := w.checkLegacyAcceptedLoss(operator)
		w.checkClonesAfterAcceptedLoss(labs, intact)
		w.checkWorkOnIncompleteCommits(labs, intact)
	}
}

// checkLostLengthsEnd cuts the record of the first server after minLength, and empties any other server.
func (w *world) checkLostLengthsEnd(operator *client, minLength int) {
	w.countEvent("fault: lost end of the record")
	s, analyst := w.servers[0], w.addClone(true)
	saved, heads := s.disk.copyFiles(), s.getDurableRefs()
	contents := s.disk.copyFiles()
	record := contents[lengthsPath]
	record.durableLength = minLength + w.random.IntN((len(record.data)-minLength)/2)
	if w.drawBool(0.5) {
		record.data = record.data[:record.durableLength]
	} else {
		clear(record.data[record.durableLength:])
		record.durableLength = len(record.data)
	}
	w.restoreServer(s, contents)
	for _, other := range w.servers[1:] {
		w.restoreServer(other, newDisk())
	}
	w.stopFaults()
	w.waitForExit(w.startCommand(analyst, "ls-remote", listRemote)) // nothing else need show the loss to a pair
	for _, next := range []step{runRepair(bkv.RepairOptions{AcceptLoss: w.drawBool(0.5)}), runCompleteUpkeep, repairRemote(true)} {
		w.expireLocks()
		w.waitForExit(w.startCommand(operator, "repair or maintain", next))
		w.checkCommittedBytes(s, saved)
	}
	w.runCommand(analyst, "repair", repairRemote(false))
	for _, name := range slices.Sorted(maps.Keys(heads)) {
		for _, s := range w.servers {
			w.require(s.reachesCommit(heads[name].Head), "last copy: the repair has not restored %s on server%d", name, s.index)
		}
	}
}

// checkCommittedBytes requires that s still has the pack bytes that the disk saved had, and that its record had committed.
func (w *world) checkCommittedBytes(s *server, saved disk) {
	state := newLogState().applyPrefix(saved.getData(lengthsPath))
	for _, name := range saved.listPaths() {
		if id, isPack := parsePackPath(name); isPack {
			data := saved.getData(name)
			data = data[:min(int64(len(data)), getCommittedLength(state.tables.Packs[id], name))]
			w.require(bytes.HasPrefix(s.disk.getData(name), data), "last copy: a command has removed saved bytes of %s on server%d", name, s.index)
		}
	}
}

// listCommittedRecords returns the intact records of the slices that the length record of d names.
func listCommittedRecords(d disk) (records []storedRecord) {
	for _, record := range newLogState().extendTo(d.getData(lengthsPath)) {
		for _, slice := range record.Slices {
			index, data := d.getData(getIndexPath(slice.Pack)), d.getData(getDataPath(slice.Pack))
			if end := slice.GetLengths(); int64(len(index)) < end.Index || int64(len(data)) < end.Data {
				continue
			}
			entries, _ := pack.DecodeTable(index[slice.GetTableOffset():][:slice.TableLength]) // a corrupt table has no entries
			for _, entry := range entries {
				start := min(slice.DataOffset+entry.Offset, int64(len(data)))
				stored := data[start:min(start+int64(entry.Length), int64(len(data)))]
				if hash, _ := pack.IdentifyRecord(stored); hash == entry.Hash {
					records = append(records, storedRecord{entry, [][]byte{stored}})
				}
			}
		}
	}
	return records
}

// checkLegacyAcceptedLoss destroys every record of a few objects, and requires that --accept-loss keeps each intact commit. It
// returns those.
func (w *world) checkLegacyAcceptedLoss(operator *client) (intact []object.Hash) {
	w.countEvent("fault: objects lost on every server")
	heads, records := w.servers[0].layout.getDurableHeads(), listCommittedRecords(w.servers[0].disk)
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
	var saved []disk
	for _, s := range w.servers {
		contents := s.disk.copyFiles()
		if s.index == 1 && w.drawBool(0.5) {
			contents = newDisk()
		}
		for _, stored := range listCommittedRecords(contents) {
			if isLost[stored.Hash] {
				clear(stored.pieces[0])
			}
		}
		saved, s.hasHadBitRot = append(saved, contents.copyFiles()), true
		w.restoreServer(s, contents)
	}
	addUndecodableObjects(isLost, slices.Concat(listCommittedRecords(saved[0]), listCommittedRecords(saved[len(saved)-1])))
	w.stopFaults()
	p := w.waitForExit(w.startCommand(operator, "repair --accept-loss", runRepair(bkv.RepairOptions{AcceptLoss: true})))
	w.require(p.err == nil, "accepted loss: the repair fails: %v", p.err)
	intact = w.listIntactCommits(heads, isLost)
	for index, s := range w.servers {
		w.checkCommittedBytes(s, saved[index])
		hasRecord := map[object.Hash]bool{}
		for _, stored := range listCommittedRecords(s.disk) {
			hasRecord[stored.Hash] = true
		}
		isReachable := w.walkCommits(s.layout.getDurableHeads(), func(hash object.Hash) bool { return hasRecord[hash] })
		for _, commit := range intact {
			w.require(isReachable[commit], "accepted loss: no ref of server%d reaches the intact commit %.8s", index, commit)
			w.require(w.hasWholeTree(commit, func(hash object.Hash) bool { return hasRecord[hash] }),
				"accepted loss: server%d lacks an object of the intact commit %.8s", index, commit)
		}
		w.require(maps.EqualFunc(s.getDurableRefs(), w.servers[0].getDurableRefs(), func(a, b lengthlog.Ref) bool { return a.Head == b.Head }),
			"accepted loss: the servers have different heads")
		for name, head := range heads {
			w.require(!slices.Contains(intact, head) || s.getDurableHead(name) == head,
				"accepted loss: %s on server%d has moved from its intact commit", name, index)
		}
	}
	return intact
}
