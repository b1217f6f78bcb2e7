package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/pack"
)

// The entry that builds on the lost one is in a later batch of the scrub than the position that it reports.
func TestHealingRestoresTheCommitOfALostEntry(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.sizes.Part, w.sizes.Pack = 1000, 1
		s, other := w.servers[0], w.addClient()
		start := len(s.disk.getData(lengthsPath))
		reconnect := w.refuseConnections(lab, w.servers[1])
		w.runCommand(lab, "switch", switchTo(lab.branch))
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		end := len(s.disk.getData(lengthsPath))

		p := w.startCommand(lab, "commit, sync", w.commitKeys(1), syncBranch)
		commit := w.holdRequest(p, func(r *request) bool { return isCommitAppend(r) && hasUpdate(r) })
		w.killsBackgroundSteps = true
		w.refuseConnections(lab, s)
		w.requireStatus(p, bkv.PushPartial)
		s.replaceDisk(s.disk, 0)
		clear(s.disk.getData(lengthsPath)[start : end-lengthlog.AnchorSize])
		delete(s.disk, "buckets/witness")
		w.refuseConnections(other, w.servers[1])
		for range 3 {
			w.requireStatus(w.startPush(other, 20), bkv.PushPartial)
		}
		w.deliverRequest(commit, delivery{})
		w.runUntilIdle()
	})
}

// hasUpdate reports whether r, an append to the length record, names a ref.
func hasUpdate(r *request) bool {
	isUpdate := func(record lengthlog.Record) bool { return len(record.Updates) > 0 }
	return slices.ContainsFunc(newLogState().extendTo(r.data), isUpdate)
}

func TestHealingFollowsADiskThatIsEmptiedDuringItsAdmission(t *testing.T) {
	isFirstWrite := func(r *request) bool { return r.isWrite() && r.server.index == 0 }
	forEachRequest(t, 2, isFirstWrite, func(w *world, lab *client, hold func(*process) *request) {
		w.servers[0].replaceDisk(newDisk(), 0)
		p := w.startCommand(lab, "repair --start", runRepair(bkv.RepairOptions{Start: true}))
		if held := hold(p); held != nil {
			held.server.replaceDisk(newDisk(), 0)
			w.deliverRequest(held, delivery{})
		}
		w.waitForExit(p)
	})
}

// The first release does not use a server until then.
func TestPushCompletesTheEpochOfAKilledRepair(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDirected(t, serverCount, func(w *world, lab *client) {
			p := w.startCommand(w.addClone(false), "repair", repairRemote(true))
			w.runUntil("an epoch", w.hasUnfinishedEpoch)
			w.killProcess(p)
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			w.runUntilIdle()
			w.require(!w.hasUnfinishedEpoch(), "a server still has the mark of the repair")
		})
	}
}

func TestHealingRestoresMissingDirectories(t *testing.T) {
	result := runWorld(t, 0, nil, func(w *world) {
		w.createRemote(2)
		s := w.servers[0]
		s.replaceDisk(s.disk, 0)
		for _, name := range []string{"packs", "locks", "buckets"} { // some backup programs omit empty directories
			delete(s.disk, name)
		}
		w.checkRecovery()
	})
	if result.Violation != "" {
		t.Fatal(result.Violation)
	}
}

// An append to an index file that has lost its end can put another slice's valid table in the same range.
func TestHealingDoesNotTrustTheTableOfAnotherSlice(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[0]
		var tables [][]byte
		for _, content := range []string{"1", "2"} {
			w.runCommand(lab, "commit, push", commitValue("key", strings.Repeat(content, 500)), pushBranch)
			slice := s.getDurableRefs()[sharedRef].Slice
			tables = append(tables, s.disk.getData(getIndexPath(slice.Pack))[slice.GetTableOffset():])
		}
		w.require(len(tables[0]) == len(tables[1]), "the tables have %d and %d bytes", len(tables[0]), len(tables[1]))
		s.replaceDisk(s.disk, 0)
		copy(tables[1], tables[0])
	})
}

func TestHealingIgnoresACheckpointThatContradictsTheNewEpoch(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[0]
		w.corruptCheckpointedEntry(lab, s)
		p := w.startCommand(lab, "repair", repairRemote(false))
		w.runUntil("a checkpoint of the stale server", func() bool {
			checkpoint, err := lengthlog.DecodeCheckpoint(s.disk.getData("buckets/checkpoint"))
			return err == nil && checkpoint.Summary.IsStale()
		})
		w.killProcess(p)
		newest := s.disk.getData(slices.Max(s.disk.listNonemptyFiles("buckets/checkpoint-")))
		newest[len(newest)-1] ^= 1
	})
}

// The slice index still has the part's key, which its table no longer gives.
func TestHealingOfACorruptRecordEndsDespiteAPartWithoutATable(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[0]
		w.sizes.Part, w.sizes.CheckpointInterval = 300, 50
		w.requireSuccess(w.startPush(lab, 20))
		part := s.listDependencies(sharedRef)[2]
		w.runUntilIdle()
		w.killsBackgroundSteps = true
		start := len(s.disk.getData(lengthsPath))
		w.pushOwnBranch(lab)
		end := len(s.disk.getData(lengthsPath))
		w.pushOwnBranch(lab)
		s.replaceDisk(s.disk, 0)
		clear(s.disk.getData(lengthsPath)[start:end])
		s.disk.getData(getIndexPath(part.Pack))[part.GetTableOffset()] ^= 1
		w.runCommand(lab, "repair twice", repairRemote(false), repairRemote(false))
	})
}

func TestHealingDoesNotIdentifyAPartByTheTableOfAnother(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[0]
		w.sizes.Part = 300
		changes := edits{}
		for range 30 {
			key := register{key: w.drawName()}
			for len(changes[key]) < 2*w.sizes.Part { // each value fills one part
				changes[key] += w.drawName()
			}
		}
		p := w.startCommand(lab, "commit, push", w.commitEdits(changes), pushBranch)
		w.holdRequest(p, func(r *request) bool { return r.server != s && isCommitAppend(r) && hasUpdate(r) })
		w.killProcess(p) // the second server has only the first parts
		w.runUntilIdle()
		s.replaceDisk(s.disk, 0)
		var tables [][]byte
		for _, part := range s.listDependencies(sharedRef)[1:] {
			if part.TableLength == pack.GetTableSize(1) {
				tables = append(tables, s.disk.getData(getIndexPath(part.Pack))[part.GetTableOffset():][:part.TableLength])
			}
		}
		for index := range len(tables) / 2 {
			copy(tables[len(tables)-1-index], tables[index])
		}
		w.waitForExit(w.startCommand(lab, "copy before any scrub", repairRemote(true)))
		w.checkRepairedServer(w.servers[1])
	})
}

// listDependencies returns the slices that the slice of the ref name depends on.
func (s *server) listDependencies(name string) []lengthlog.Slice {
	slice := s.getDurableRefs()[name].Slice
	return decodeDependencies(s.disk.getData(getIndexPath(slice.Pack))[slice.IndexOffset:slice.GetTableOffset()])
}
