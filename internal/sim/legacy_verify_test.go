package sim

import (
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
)

const checkpointMismatch = "does not give the state that its checkpoint has"

// corruptCheckpointedEntry makes c push and write a checkpoint, and then zeroes the push's entry on s.
func (w *world) corruptCheckpointedEntry(c *client, s *server) {
	start := len(s.disk.getData(lengthsPath))
	w.pushOwnBranch(c)
	end := len(s.disk.getData(lengthsPath))
	w.runCommand(c, "maintain", runCompleteUpkeep)
	s.replaceDisk(s.disk, 0)
	clear(s.disk.getData(lengthsPath)[start : end-lengthlog.AnchorSize])
}

// No other entry depends on the lost one, so the replay alone gives a consistent state.
func TestVerifyReportsAnEntryThatOnlyTheCheckpointHas(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.corruptCheckpointedEntry(lab, w.servers[0])
		w.requireCorruption(w.startCommand(w.addClone(false), "verify", verifyRemote), checkpointMismatch)
	})
}

func TestVerifyReportsAValidCheckpointWithAWrongHead(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		earlier := s.getDurableRefs()[sharedRef]
		w.requireSuccess(w.startPush(lab, 1))
		w.runCommand(lab, "maintain", runCompleteUpkeep)
		s.replaceDisk(s.disk, 0)
		for _, name := range s.disk.listNonemptyFiles("buckets/checkpoint") {
			checkpoint, err := lengthlog.DecodeCheckpoint(s.disk.getData(name))
			w.require(err == nil, "decode %s: %v", name, err)
			state := newLogState().applyPrefix(s.disk.getData(lengthsPath)[:checkpoint.Summary.Position.Offset])
			state.tables.Refs[sharedRef] = earlier
			s.disk[name].data, _ = lengthlog.EncodeCheckpoint(checkpoint.Server, checkpoint.Summary, state.tables)
		}
		w.requireCorruption(w.startCommand(w.addClone(false), "verify", verifyRemote), checkpointMismatch)
	})
}

func TestVerifyAcceptsAPowerLossThatShortensTheLastEntryOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		verifier, writer := w.addClone(false), w.startPush(lab, 1)
		entry := w.holdRequest(writer, isCommitAppend)
		w.killProcess(writer)
		w.landUnsynced(entry)
		p := w.startCommand(verifier, "verify", verifyRemote)
		isAuditRead := func(r *request) bool { return r.path == lengthsPath && r.offset+r.length == int64(entry.endOffset) }
		read := w.holdRequest(p, isAuditRead)
		entry.file.durableLength = entry.endOffset - 1
		entry.server.losePower(nil, 0)
		w.deliverRequest(read, delivery{})
		refresh := w.holdRequest(p, func(r *request) bool { return r.path == lengthsPath && !isAuditRead(r) })
		entry.file.data = append(entry.file.data, entry.data[:10]...) // the start of another append
		w.deliverRequest(refresh, delivery{})
		w.requireSuccess(p)
	})
}

func TestVerifyAcceptsAnEntryThatIsAppendedAgainAfterAPowerLossOnFormat2(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		verifier, writer := w.addClone(false), w.startPush(lab, 1)
		entry := w.holdRequest(writer, isCommitAppend)
		w.killProcess(writer)
		w.landUnsynced(entry)
		p := w.startCommand(verifier, "verify", verifyRemote)
		isAuditRead := func(r *request) bool { return r.path == lengthsPath && r.offset+r.length == int64(entry.endOffset) }
		read := w.holdRequest(p, isAuditRead)
		entry.file.durableLength = entry.endOffset - len(entry.data)
		entry.server.losePower(nil, 0)
		w.deliverRequest(read, delivery{})
		refresh := w.holdRequest(p, func(r *request) bool { return r.path == lengthsPath && !isAuditRead(r) })
		entry.file.data = append(entry.file.data, entry.data...)
		w.deliverRequest(refresh, delivery{})
		w.requireSuccess(p)
	})
}

// After a new epoch, the reader must read the history of the provisional head to find its own head in it.
func TestSearchForLostHeadsAcceptsAnEntryThatVanishesOnFormat2(t *testing.T) {
	for name, command := range map[string]step{"verify": verifyRemote, "remote status": requireHealthyRemote} {
		t.Run(name, func(t *testing.T) {
			forEachRequest(t, 1, matchRequest(operationRead, "packs/"), func(w *world, lab *client, hold func(*process) *request) {
				reader, recoverer := w.addClone(false), w.addClone(false)
				w.runCommand(recoverer, "repair", repairRemote(true))
				w.pushOwnBranch(lab)
				w.runCommand(lab, "switch", switchTo(sharedBranch))
				entry := w.abandonUnsyncedEntry(lab, 3)
				p := w.startCommand(reader, name, command)
				if held := hold(p); held != nil {
					w.pauseProcess(p, time.Second)
					entry.server.losePower(nil, 0)
					w.pushOwnBranch(recoverer)
					w.deliverRequest(held, delivery{})
				}
				w.requireSuccess(p)
			})
		})
	}
}
