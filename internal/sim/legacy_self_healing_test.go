package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/pack"
)

// The entry that builds on the lost one is in a later batch of the scrub than the position that it reports.
func TestHealingRestoresTheCommitOfALostEntryOnFormat2(t *testing.T) {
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

// The first release does not use a server until then.
func TestPushCompletesTheEpochOfAKilledRepair(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		runDirectedWithFormat(t, serverCount, 1, func(w *world, lab *client) {
			p := w.startCommand(w.addClone(false), "repair", repairRemote(true))
			w.runUntil("an epoch", w.hasUnfinishedEpoch)
			w.killProcess(p)
			w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			w.runUntilIdle()
			w.require(!w.hasUnfinishedEpoch(), "a server still has the mark of the repair")
		})
	}
}

func TestHealingRestoresMissingDirectoriesOnFormat2(t *testing.T) {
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
		part, start, end := w.pushPartsAndOwnBranch(lab)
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
		p := w.startCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(30)), pushBranch)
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

// After a restore, another part of the same size can be appended to the range that a link names.
func TestPartsAndTheirCopiesHaveDistinctHeaders(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.sizes.Part = 300
		backup := w.servers[1].disk.copyFiles()
		w.runCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(10)), pushBranch)
		w.runUntilIdle()
		w.servers[1].replaceDisk(backup, 0)
		w.runCommand(lab, "repair", repairRemote(false))
		for index, s := range w.servers {
			parts, digests := s.listDependencies(sharedRef), map[lengthlog.ID]bool{}
			for _, part := range parts {
				digests[part.HeaderDigest] = true
			}
			w.require(len(parts) >= 10 && len(digests) == len(parts), "server%d has %d parts with %d digests", index, len(parts), len(digests))
		}
	})
}

func TestMissingCommitStaysListedDuringTheNextScrubOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, operator := w.servers[0], w.addClone(false)
		w.sizes.Part = 300 // a pass then takes several batches
		for _, value := range []string{"1", "2", "3"} {
			w.runCommand(lab, "commit, push", commitValue("key", value), pushBranch)
		}
		w.runUntilIdle()
		slice := s.getDurableRefs()[sharedRef].Slice
		s.replaceDisk(s.disk, 0)
		s.disk.getData(getDataPath(slice.Pack))[slice.DataOffset+1] ^= 1 // unlike the commit, the value has no copy in the header
		for range 2 {
			w.runCommand(operator, "sleep", func(*process, *bkv.Repository) error { time.Sleep(time.Hour); return nil })
			w.waitForExit(w.startCommand(operator, "maintenance step", runUpkeepStep))
		}
		w.require(w.lacksCommits(operator), "the scrub has not found the missing commit")
		p := w.startCommand(operator, "maintenance step", runUpkeepStep)
		w.runUntil("the start of a pass", func() bool {
			return bytes.Contains(s.disk.getData("buckets/cursors/scrub"), []byte(`"IsComplete":false`))
		})
		w.killProcess(p)
		w.require(w.lacksCommits(operator), "the missing commit is no longer listed")
	})
}

// listDependencies returns the slices that the slice of the ref name depends on.
func (s *server) listDependencies(name string) []lengthlog.Slice {
	slice := s.getDurableRefs()[name].Slice
	return decodeDependencies(s.disk.getData(getIndexPath(slice.Pack))[slice.IndexOffset:slice.GetTableOffset()])
}
