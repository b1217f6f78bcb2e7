package sim

import (
	"bytes"
	"maps"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
)

// pushOwnBranchWithRange saves a new commit on the branch of c, and returns the range of that push in the record of s.
func (w *world) pushOwnBranchWithRange(c *client, s *server) (start, end int) {
	start = len(s.getRecordBytes(backend.BranchPrefix + c.branch))
	w.pushOwnBranch(c)
	w.runUntilIdle()
	return start, len(s.getRecordBytes(backend.BranchPrefix + c.branch))
}

// zeroLastPush makes c push and run maintenance, and then zeroes the push's appends to the record of s, except the last anchor.
func (w *world) zeroLastPush(c *client, s *server) {
	start, end := w.pushOwnBranchWithRange(c, s)
	w.runCommand(c, "maintain", runCompleteUpkeep)
	s.recordLoss()
	clear(s.getRecordBytes(backend.BranchPrefix + c.branch)[start : end-anchorSize])
}

func TestBitRotInBothCopiesStopsEveryWriter(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, outdated := w.servers[0], w.addClone(false)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.tearPush(lab, 3)
		w.expireLocks()
		entries := s.getStoreView().listEntries(sharedRef)
		s.recordLoss()
		entry := s.getRecordBytes(sharedRef)[entries[1].start:]
		frameLength := bytes.IndexByte(entry, 0xFF) + 1
		entry[20] ^= 0x10
		entry[frameLength+20] ^= 0x10
		w.intercept = func(r *request) bool {
			isForbidden := isCommitAppend(r) || r.operation == operationTruncate || matchRequest(operationReplace, "buckets/")(r)
			w.require(!isForbidden, "%s on a damaged record", r)
			return false
		}
		w.requireCorruption(w.startPush(outdated, 1))
		w.requireCorruption(w.startCommand(outdated, "maintain", runCompleteUpkeep))
		w.requireCorruption(w.startCommand(w.addClient(), "clone"))
	})
}

// No other entry depends on the lost one, so the records alone give a consistent state.
func TestVerifyReportsAnEntryThatOnlyTheFeedsShow(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		verifier := w.addClone(false)
		start, end := w.pushOwnBranchWithRange(lab, w.servers[0])
		w.pushOwnBranch(verifier) // its witness is the newest
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		w.servers[0].recordLoss()
		clear(w.servers[0].getRecordBytes(backend.BranchPrefix + lab.branch)[start : end-anchorSize])
		w.requireCorruption(w.startCommand(verifier, "verify", verifyRemote))
	})
}

// The entry that builds on the lost one arrives after three pushes of other refs.
func TestHealingRestoresTheCommitOfALostEntry(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.sizes.Part, w.sizes.Pack, w.killsBackgroundSteps = 1000, 1, true
		s, other, name := w.servers[0], w.addClient(), backend.BranchPrefix+lab.branch
		reconnect := w.refuseConnections(lab, w.servers[1])
		w.runCommand(lab, "switch", switchTo(lab.branch))
		w.requireStatus(w.startPush(lab, 1), bkv.PushPartial)
		reconnect()
		end := len(s.getRecordBytes(name))
		p := w.startCommand(lab, "commit, sync", w.commitKeys(1), syncBranch)
		commit := w.holdRequest(p, matchServer(0, isCommitAppend))
		w.refuseConnections(lab, s)
		w.requireStatus(p, bkv.PushPartial)
		s.recordLoss()
		clear(s.getRecordBytes(name)[:end-anchorSize])
		w.refuseConnections(other, w.servers[1])
		for range 3 {
			w.requireStatus(w.startPush(other, 20), bkv.PushPartial)
		}
		w.deliverRequest(commit, delivery{})
		w.runUntilIdle()
	})
}

// The repair is killed at each write in turn, and then the derived files that it has left are deleted or corrupt.
func TestHealingOfACorruptRecordNeedsNoDerivedFile(t *testing.T) {
	for _, deletesFiles := range []bool{false, true} {
		forEachRequest(t, 2, matchServer(0, (*request).isWrite), func(w *world, lab *client, hold func(*process) *request) {
			s, first := w.servers[0], w.servers[0].getHeadAddress(sharedRef)
			w.zeroLastPush(lab, s)
			s.deletePackFiles(first)
			p := w.startCommand(lab, "repair", repairRemote(true))
			hold(p)
			w.killProcess(p)
			w.runUntilIdle()
			if deletesFiles {
				s.deleteDerivedFiles()
			}
			for _, name := range s.disk.listNonemptyFiles("buckets/") {
				s.disk.getData(name)[len(s.disk.getData(name))-1] ^= 1
			}
			w.runCommand(lab, "repair", repairRemote(true), requireHealthyServers)
			w.requireServed(s, w.getLastCommit())
		})
	}
}

// An entry from before a restore lands before its base. A repair must leave records that need no derived file (I7).
func TestRepairedServerStaysInServiceWithoutItsDerivedFiles(t *testing.T) {
	runDirected(t, 1, func(w *world, first *client) {
		s, lab := w.servers[0], w.addClone(false)
		backup := s.disk.copyFiles()
		p := w.startPush(lab, 1)
		late := w.holdRequest(p, isCommitAppend)
		w.killProcess(p)
		w.runUntilIdle()
		s.replaceDisk(backup, 0)
		w.requireStatus(w.startPush(first, 1), bkv.PushSaved)
		w.runCommand(first, "maintain", runCompleteUpkeep)
		w.deliverRequest(late, delivery{})
		w.runUntilIdle()
		w.runCommand(first, "repair, verify", repairRemote(false), verifyRemote)
		s.deleteDerivedFiles()
		w.runCommand(first, "fetch", fetchEverything)
		w.runCommand(w.addClient(), "clone, verify", verifyRemote)
	})
}

// A paused earlier release, or a backup from during the upgrade, can bring back an old format file beside the store directory.
func TestMaintenanceReplacesAnOldOrCorruptFormatFile(t *testing.T) {
	for _, content := range []string{`{"bkv_format":1}`, `{"bkv_format":2}`, "\x00"} {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			runDirected(t, serverCount, func(w *world, lab *client) {
				w.runUntilIdle()
				expected := w.servers[0].disk.getData(formatPath)
				for _, s := range w.servers {
					s.recordLoss()
					s.disk[formatPath], s.hasLostData = (&file{data: []byte(content)}).copyFile(), false
				}
				w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
				w.runCommand(lab, "maintain", runCompleteUpkeep)
				for _, s := range w.servers {
					w.require(bytes.Equal(s.disk.getData(formatPath), expected), "server%d has the format file %q", s.index, s.disk.getData(formatPath))
				}
			})
		}
	}
}

// Only the file of server1 has the witness of the zeroed entry, and only that of server0 has a later one.
func TestVerifyOfAPairChecksTheWitnessesOfBothServers(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.killsBackgroundSteps = true
		w.runUntilIdle()
		s := w.servers[1]
		witnesses, length := s.disk.selectFiles("feeds/witness"), len(s.getRecordBytes(sharedRef))
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		w.runUntilIdle()
		s.replaceDisk(s.disk, 0)
		maps.Copy(s.disk, witnesses)
		clear(s.getRecordBytes(sharedRef)[windowSize : length-windowSize/8])
		s.hasHadBitRot = true
		w.requireCorruption(w.startCommand(w.addClone(false), "verify", verifyRemote))
	})
}
