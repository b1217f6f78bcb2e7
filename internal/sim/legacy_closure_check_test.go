package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// The paused repair has copied the slices to a disk that is then removed. It must not name them in an entry of the
// next disk's epoch.
func TestPausedRepairMovesNoRefInAnotherEpoch(t *testing.T) {
	isToSecondServer := func(r *request) bool { return r.server.index == 1 }
	forEachRequest(t, 2, isToSecondServer, func(w *world, lab *client, hold func(*process) *request) {
		s, operator := w.servers[1], w.addClone(false)
		w.runUntilIdle()
		w.sizes.CheckpointInterval, w.killsBackgroundSteps = 50, true
		s.replaceDisk(newDisk(), 0)
		p := w.startCommand(lab, "repair", repairRemote(true))
		held := hold(p)
		if held == nil {
			return
		}
		w.pauseProcess(p, 2*time.Second)
		s.replaceDisk(newDisk(), 0)
		w.runCommand(operator, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		w.deliverRequest(held, delivery{})
		w.waitForExit(p)
		tables := newLogState().applyPrefix(s.disk.getData(lengthsPath)).tables
		for name, ref := range tables.Refs {
			w.require(tables.Packs[ref.Slice.Pack].Covers(ref.Slice.GetLengths()), "I5: the slice of %s is not committed", name)
		}
	})
}

// replaceObjects gives each object of kind in slice other content of equal length, and a table that matches it. Only
// the closure check can tell the result from the original.
func (s *server) replaceObjects(slice lengthlog.Slice, kind object.Kind) {
	table := s.disk.getData(getIndexPath(slice.Pack))[slice.GetTableOffset():][:slice.TableLength]
	entries, err := pack.DecodeTable(table)
	s.world.require(err == nil, "decode the table: %v", err)
	for index, entry := range entries {
		record := s.disk.getData(getDataPath(slice.Pack))[slice.DataOffset+entry.Offset:][:entry.Length]
		if pack.GetRecordKind(record) != kind {
			continue
		}
		var body []byte
		for len(pack.AppendRecord(nil, object.KindBlob, body)) < len(record) {
			body = append(body, byte(s.world.random.Uint32()))
		}
		copy(record, pack.AppendRecord(nil, object.KindBlob, body))
		entries[index].Hash = object.ComputeHash(object.KindBlob, body)
	}
	copy(table, pack.EncodeTable(entries))
}

func (s *server) replaceObjectsOfLastPush(kind object.Kind) {
	s.replaceDisk(s.disk, 0)
	for _, slice := range append(s.listDependencies(sharedRef)[1:], s.getDurableRefs()[sharedRef].Slice) {
		s.replaceObjects(slice, kind)
	}
}

func TestRepairRestoresObjectsThatNoTableLists(t *testing.T) {
	for _, kind := range []object.Kind{object.KindBlob, object.KindNode, object.KindCommit} {
		for _, serverCount := range []int{1, 2} {
			runDirectedOnEachFormat(t, serverCount, func(w *world, lab *client) {
				w.sizes.Part = 300
				w.runCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(8)), pushBranch)
				w.runUntilIdle()
				w.servers[0].replaceObjectsOfLastPush(kind)
				w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
				w.checkRepairedServer(w.servers[0])
			})
		}
	}
}

// The auditor of the second server checks that it gets no head without its closure (I5).
func TestReplicationCopiesNoIncompleteUpload(t *testing.T) {
	for _, kind := range []object.Kind{object.KindBlob, object.KindNode} {
		runDirectedOnEachFormat(t, 2, func(w *world, lab *client) {
			operator := w.addClone(false)
			w.sizes.Part = 300
			reconnect := w.refuseConnections(lab, w.servers[1])
			w.requireStatus(w.startCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(8)), pushBranch), bkv.PushPartial)
			w.runUntilIdle()
			reconnect()
			w.servers[0].replaceObjectsOfLastPush(kind)
			p := w.waitForExit(w.startCommand(operator, "repair --quick", repairRemote(true)))
			w.require(p.err != nil, "the repair has succeeded without the objects of the partial push")
			w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
		})
	}
}

// The parts are intact, but their entries are not. The push's last entry is in a later batch of the scrub than the
// position that it reports, so no replay shows the loss.
func TestRepairRestoresPartsWhoseEntriesAreLostBeforeTheBatch(t *testing.T) {
	for _, hasCorruptPacks := range []bool{false, true} {
		runDirectedOnEachFormat(t, 2, func(w *world, lab *client) {
			s, other := w.servers[1], w.addClient()
			w.sizes.Part, w.killsBackgroundSteps = 300, true
			w.runCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(8)), pushBranch)
			earlierParts, start := s.listDependencies(sharedRef)[1:], len(s.disk.getData(lengthsPath))

			p := w.startCommand(lab, "commit, push", switchTo(lab.branch), w.commitEdits(w.drawPartEdits(8)), pushBranch)
			commit := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) && hasUpdate(r) })
			w.killProcess(p)
			s.replaceDisk(s.disk, 0)
			record := s.disk.getData(lengthsPath)
			clear(record[start : len(record)-lengthlog.AnchorSize])
			w.refuseConnections(other, w.servers[0])
			for range 3 {
				w.requireStatus(w.startPush(other, 20), bkv.PushPartial)
			}
			w.deliverRequest(commit, delivery{})
			w.runUntilIdle()
			if hasCorruptPacks {
				for _, part := range earlierParts {
					s.disk.getData(getIndexPath(part.Pack))[part.IndexOffset] ^= 1
				}
			}
			w.runCommand(w.addClient(), "clone, repair, verify", repairRemote(false), verifyRemote)
		})
	}
}

// The scrub has passed the part, so it gets no replacement, and a copy that reused it could count as lost.
func TestRepairEndsIfATableIsCorruptedBehindTheScrubOnFormat2(t *testing.T) {
	isCursorWrite := matchRequest(operationReplace, "buckets/cursors/scrub")
	forEachRequest(t, 2, isCursorWrite, func(w *world, lab *client, hold func(*process) *request) {
		s := w.servers[0]
		part, start, end := w.pushPartsAndOwnBranch(lab)
		w.requireSuccess(w.startPush(lab, 1))
		s.replaceDisk(s.disk, 0)
		clear(s.disk.getData(lengthsPath)[start:end])
		p := w.startCommand(lab, "repair", repairRemote(false))
		if held := hold(p); held != nil {
			s.disk.getData(getIndexPath(part.Pack))[part.GetTableOffset()] ^= 1
			w.deliverRequest(held, delivery{})
			w.requireSuccess(p)
		}
	})
}

// An entry from before a restore quotes a lost position that precedes the checkpoint, so only a replay from offset 0
// shows the contradiction. A repair must leave a record that needs no checkpoint (I7).
func TestRepairedServerStaysInServiceWithoutItsCheckpoints(t *testing.T) {
	runDirectedOnEachFormat(t, 1, func(w *world, first *client) {
		s, lab := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		p := w.startCommand(lab, "push", switchTo(lab.branch), pushBranch)
		late := w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.runUntilIdle()
		s.replaceDisk(backup, 0)
		w.requireStatus(w.startPush(first, 1), bkv.PushSaved)
		w.runCommand(first, "maintain", runCompleteUpkeep)
		w.deliverRequest(late, delivery{})
		w.runUntilIdle()
		w.runCommand(first, "repair, verify", repairRemote(false), verifyRemote)
		for _, name := range s.disk.listNonemptyFiles("buckets/checkpoint") {
			delete(s.disk, name)
		}
		w.runCommand(first, "fetch", fetchEverything)
	})
}

// pushPartsAndOwnBranch makes one push in parts and two small ones. It returns one of those parts on the first server,
// and the range of the second push in that server's record.
func (w *world) pushPartsAndOwnBranch(lab *client) (part lengthlog.Slice, start, end int) {
	s := w.servers[0]
	w.sizes.Part, w.sizes.CheckpointInterval = 300, 50
	w.requireSuccess(w.startPush(lab, 20))
	part = s.listDependencies(sharedRef)[2]
	w.runUntilIdle()
	w.killsBackgroundSteps = true
	start = len(s.disk.getData(lengthsPath))
	w.pushOwnBranch(lab)
	end = len(s.disk.getData(lengthsPath))
	w.pushOwnBranch(lab)
	return part, start, end
}
